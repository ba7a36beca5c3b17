package segment

import (
	"slices"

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
		b.Keys[i].Encode(w)
		w.Uint64(hashes[i])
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

func appendEntries(entries []Entry, r *codec.Reader) []Entry {
	n := r.Count(10)
	entries = slices.Grow(entries, n)
	for range n {
		var e Entry
		e.Key.Decode(r)
		e.Hash = r.Uint64()
		entries = append(entries, e)
	}
	return entries
}
