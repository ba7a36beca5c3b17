package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// collection says where a delete was made.
type collection struct {
	cluster  string
	id       catalog.ID
	name     string
	restored bool
}

func collectionOf(r admin.Relative) collection {
	return collection{r.Cluster, r.ID, r.Name, r.Restored}
}

// deletion is one delete of one key. Its key, time and collection identify it in every copy of the record.
type deletion struct {
	key   takedown.Digest
	time  hlc.Timestamp
	in    collection
	flags flags
}

// flags are what a backup or a restore has found out about a delete. They are stored, so their values must not change.
type flags uint8

const (
	// known means that the backup was made with the delete in sight, and had the row all the same.
	known flags = 1 << iota
	// applied means that the delete is in the backed-up collection's own history, so the row is a later one.
	applied
	// settled means that a restore has seen the delete, and held that it left the row out for it.
	settled
	held
	// released means that an operator has since had the row written to the restored collection.
	released
	// banned marks an entry that is no delete. It says that a restore left the row out because its key was banned.
	banned
)

func (f flags) has(flag flags) bool { return f&flag != 0 }

func anyHas(deletions []deletion, flag flags) bool {
	return slices.ContainsFunc(deletions, func(x deletion) bool { return x.flags.has(flag) })
}

// collectionTable numbers collections, so that each deletion need not spell out its own.
type collectionTable struct {
	list    []collection
	numbers map[collection]uint32
}

func (t *collectionTable) number(c collection) uint32 {
	n, ok := t.numbers[c]
	if !ok {
		if t.numbers == nil {
			t.numbers = map[collection]uint32{}
		}
		n = uint32(len(t.list))
		t.list, t.numbers[c] = append(t.list, c), n
	}
	return n
}

const (
	deletionsFormat = 1
	// deletionsPerFile makes files of about 7 MB.
	deletionsPerFile = 1 << 18
	// deletionBytes is the least that a deletion takes in a file.
	deletionBytes = len(takedown.Digest{}) + 8 + 1 + 1
)

// deletionWriter writes deletions as a series of files. Whoever stores those keeps their checksums.
type deletionWriter struct {
	store   func(file []byte) error
	pending []deletion
}

// add takes the deletions of one key, which it keeps in one file.
func (w *deletionWriter) add(deletions []deletion) error {
	w.pending = append(w.pending, deletions...)
	if len(w.pending) < deletionsPerFile {
		return nil
	}
	return w.flush()
}

func (w *deletionWriter) flush() error {
	if len(w.pending) == 0 {
		return nil
	}
	var collections collectionTable
	var body, file codec.Writer
	body.Count(len(w.pending))
	for _, x := range w.pending {
		body.Raw(x.key[:])
		body.Uint64(uint64(x.time))
		body.Uint(uint64(collections.number(x.in)))
		body.Byte(byte(x.flags))
	}
	file.Byte(deletionsFormat)
	file.Count(len(collections.list))
	for _, c := range collections.list {
		file.Text(c.cluster)
		file.Uint(uint64(c.id))
		file.Text(c.name)
		file.Bool(c.restored)
	}
	file.Raw(body.Buf)
	file.EndExtensions()
	w.pending = w.pending[:0]
	return w.store(file.Buf)
}

// readDeletions reads one file of a deletionWriter.
func readDeletions(file []byte, visit func(deletion) error) error {
	r := codec.NewReader(file)
	if format := r.Byte(); format != deletionsFormat {
		return fmt.Errorf("a list of deletes has version %d, and this program reads only %d", format, deletionsFormat)
	}
	collections := make([]collection, r.Count(4))
	for i := range collections {
		collections[i] = collection{r.Text(), catalog.ID(r.Uint()), r.Text(), r.Bool()}
	}
	deletions := make([]deletion, r.Count(deletionBytes))
	for i := range deletions {
		x := &deletions[i]
		copy(x.key[:], r.Take(len(x.key)))
		x.time = hlc.Timestamp(r.Uint64())
		if n := r.Uint(); n < uint64(len(collections)) {
			x.in = collections[n]
		} else {
			r.Fail("a delete names no collection")
		}
		x.flags = flags(r.Byte())
	}
	r.Extensions(nil)
	if err := r.Finish(); err != nil {
		return err
	}
	for _, x := range deletions {
		if err := visit(x); err != nil {
			return err
		}
	}
	return nil
}

// readSettled passes to visit the deletes that a collection's restore settled. It returns how many of their files it could not read.
func readSettled(ctx context.Context, records records, id catalog.ID, visit func(deletion) error) (damaged int, err error) {
	return records.Settled(ctx, id, func(file []byte) error { return readDeletions(file, visit) })
}
