package backup

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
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

// flags are takedown.Flags.
type flags uint8

const (
	known     = flags(takedown.Known)
	applied   = flags(takedown.Applied)
	settled   = flags(takedown.Settled)
	held      = flags(takedown.Held)
	released  = flags(takedown.Released)
	banned    = flags(takedown.Banned)
	withdrawn = flags(takedown.Withdrawn)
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

// deletionsPerFile makes files of about 7 MB.
const deletionsPerFile = 1 << 18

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
	stored := make([]takedown.Deletion, len(w.pending))
	for i, x := range w.pending {
		in := takedown.Collection{Cluster: x.in.cluster, ID: uint64(x.in.id), Name: x.in.name, Restored: x.in.restored}
		stored[i] = takedown.Deletion{Key: x.key, Time: x.time, In: in, Flags: takedown.Flags(x.flags)}
	}
	w.pending = w.pending[:0]
	return w.store(takedown.MarshalDeletions(stored))
}

// readDeletions reads one file of a deletionWriter.
func readDeletions(file []byte, visit func(deletion) error) error {
	stored, err := takedown.UnmarshalDeletions(file)
	if err != nil {
		return err
	}
	for _, x := range stored {
		in := collection{x.In.Cluster, catalog.ID(x.In.ID), x.In.Name, x.In.Restored}
		if err := visit(deletion{x.Key, x.Time, in, flags(x.Flags)}); err != nil {
			return err
		}
	}
	return nil
}

// readSettled passes to visit the deletes that a collection's restore settled. It returns how many of their files are lost.
func readSettled(ctx context.Context, records records, id catalog.ID, visit func(deletion) error) (damaged int, err error) {
	return records.Settled(ctx, id, func(file []byte) error { return readDeletions(file, visit) })
}
