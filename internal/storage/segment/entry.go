package segment

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Entry identifies a row in about 14 bytes. A base file and a run each list their rows' entries in a part of its own.
type Entry struct {
	Key  schema.Key
	Hash uint64 // see RowHash
}

const minEntrySize = 10

func (e Entry) encode(w *codec.Writer) {
	e.Key.Encode(w)
	w.Uint64(e.Hash)
}

// RowHash covers all of a row. It is stored, so it must never change.
// A region's digest is the sum of its live rows' hashes, in 32 bits.
func RowHash(key schema.Key, attrs []byte, fingerprint vector.Fingerprint) uint64 {
	return codec.Mix(key.Hash() ^ codec.Mix(xxhash.Sum64(attrs)+uint64(fingerprint)))
}

func entryOf(row schema.Row) Entry {
	return Entry{row.Key, RowHash(row.Key, row.Attrs, vector.FingerprintOf(row.Vector))}
}

// Digest returns the digest that a query node reports for a region with these live rows.
func (b *Block) Digest() (digest uint32) {
	for i := range b.Len() {
		digest += uint32(entryOf(b.Row(i)).Hash)
	}
	return digest
}

// encodeEntries writes the entries of b's rows in an order, and returns their digest.
func (b *Block) encodeEntries(w *codec.Writer, order []int32) (digest uint32) {
	hashes := make([]uint64, b.Len())
	for i := range hashes { // Reading the vectors in their order in memory is quicker.
		hashes[i] = entryOf(b.Row(i)).Hash
		digest += uint32(hashes[i])
	}
	w.Count(len(order))
	for _, i := range order {
		Entry{b.Keys[i], hashes[i]}.encode(w)
	}
	return digest
}

// entriesSize returns a little more than the bytes that encodeEntries writes.
func (b *Block) entriesSize() int {
	size := 20 * b.Len()
	for i := range b.Keys {
		size += len(b.Keys[i].Str)
	}
	return size
}

// Entries is the entry at each of a region's positions. They stay encoded, since that takes under half the memory.
type Entries struct {
	lists []codec.Reader // of the base, and of each run
	files []*file        // that have them
	count int
}

// Len returns the number of positions.
func (e *Entries) Len() int { return e.count }

// Visit passes each entry to visit, in order of position.
func (e *Entries) Visit(visit func(position int, entry *Entry)) error {
	var entry Entry
	position := 0
	for i, r := range e.lists {
		if e.files[i] == nil {
			continue // The run is empty, and was not read.
		}
		for range r.Count(minEntrySize) {
			entry.Key.Decode(&r)
			entry.Hash = r.Uint64()
			visit(position, &entry)
			position++
		}
		if err := e.files[i].finish(&r); err != nil {
			return err
		}
	}
	return nil
}

// ReadEntries returns the entries of each of the regions.
func ReadEntries(ctx context.Context, regions []*Stored) ([]Entries, error) {
	all := make([]Entries, len(regions))
	var reads partReads
	for i, s := range regions {
		e := &all[i]
		e.lists, e.files = make([]codec.Reader, 1+len(s.runs)), make([]*file, 1+len(s.runs))
		for j, run := range s.runs {
			if s.state.sizes[1+j] > 0 {
				e.files[1+j] = run.file
				reads.add(run.file, run.entries, &e.lists[1+j])
			}
		}
		e.files[0] = s.Base.file
		if p, found := s.Base.entriesPart(); found {
			reads.add(s.Base.file, p, &e.lists[0])
			continue
		}
		list, err := s.Base.deriveEntries(ctx)
		if err != nil {
			return nil, err
		}
		e.lists[0] = *codec.NewReader(list)
	}
	if err := reads.run(ctx); err != nil {
		return nil, err
	}
	for i, s := range regions {
		for _, list := range all[i].lists {
			all[i].count += list.Count(minEntrySize)
		}
		if len(s.runs) > 0 && all[i].count != len(s.state.dead) {
			return nil, s.runs[len(s.runs)-1].file.damaged("its deletion vector for %s has %d positions, not %d", s.Base.file.name, len(s.state.dead), all[i].count)
		}
	}
	return all, nil
}

// deriveEntries reads all of a base file from an older release, and returns the list of entries that it lacks.
func (b *Base) deriveEntries(ctx context.Context) ([]byte, error) {
	var list, entries codec.Writer
	rows := 0
	err := b.Stream(ctx, func(block *Block, _ Origin) error {
		for i := range block.Len() {
			entryOf(block.Row(i)).encode(&entries)
		}
		rows += block.Len()
		return nil
	})
	list.Count(rows)
	return append(list.Buf, entries.Buf...), err
}
