package segment

import (
	"context"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Seal is the net effect of one shard's writes over an interval.
type Seal struct {
	Changed []Changed    // every key written or deleted, once
	Rows    schema.Rows  // those live at the interval's end
	Tags    []schema.Tag // one for each row; a row written without one names no region that exists
}

var untagged = schema.Tag{Region: math.MaxUint32}

// WriteSeal stores the net effect of changes, which are oldest first. The same
// changes always give the same bytes.
func WriteSeal(ctx context.Context, store blob.Store, name string, changes []*growing.Change) error {
	changed, rows, tags := netEffect(changes)
	size, dim := changedSize*len(changed), 0
	for _, row := range rows {
		dim = len(row.Vector)
		size += 4*dim + 2*len(row.Key.Str) + len(row.Attrs) + 24
	}
	b := newBuilder(sealFile, 2, size)
	b.add(changedLabel, func(w *codec.Writer) { encodeChanged(w, changed) })
	b.add(0, func(w *codec.Writer) {
		encodeRows(w, len(rows), dim, schema.Float32Vector, func(i int) schema.Row { return rows[i] })
		schema.EncodeTags(w, tags)
	})
	return b.put(reserveIfFewRows(ctx, size-changedSize*len(changed)), store, name)
}

// netEffect walks backward, so that the first sight of a key is its last change.
func netEffect(changes []*growing.Change) (changed []Changed, rows []schema.Row, tags []schema.Tag) {
	written, deleted := 0, 0
	for _, c := range changes {
		written, deleted = written+c.Rows.Len(), deleted+len(c.Deletes)
	}
	rows, tags = make([]schema.Row, 0, written), make([]schema.Tag, 0, written)
	seen := emptyChangeTable(make([]Changed, 0, written+deleted), written+deleted)
	for _, c := range slices.Backward(changes) {
		isLast := func(key schema.Key) bool { return seen.add(Changed{key, c.Time}, key.SeededHash()) }
		for i, key := range slices.Backward(c.Rows.Keys) {
			if !isLast(key) {
				continue
			}
			rows, tags = append(rows, c.Rows.Row(i)), append(tags, untagged)
			if len(c.Tags) > 0 {
				tags[len(tags)-1] = c.Tags[i]
			}
		}
		for _, key := range c.Deletes {
			isLast(key)
		}
	}
	changed = seen.changed
	slices.Reverse(changed)
	slices.Reverse(rows)
	slices.Reverse(tags)
	return changed, rows, tags
}

// ReadSeal reads what WriteSeal stored.
func ReadSeal(ctx context.Context, store blob.Store, name string) (*Seal, error) {
	return readSeal(ctx, store, name, true)
}

// ReadSealKeys reads a seal file's Changed, and none of its rows.
func ReadSealKeys(ctx context.Context, store blob.Store, name string) (*Seal, error) {
	return readSeal(ctx, store, name, false)
}

func readSeal(ctx context.Context, store blob.Store, name string, withRows bool) (*Seal, error) {
	f, err := open(ctx, store, name, sealFile)
	if err != nil {
		return nil, err
	}
	if len(f.parts) != 2 || f.parts[0].label != changedLabel {
		return nil, f.damaged("it is not a list of keys and then their rows")
	}
	if !withRows {
		f.parts = f.parts[:1]
	}
	seal := &Seal{}
	err = f.read(ctx, f.parts, func(p part, r *codec.Reader) error {
		if p.label == changedLabel {
			seal.Changed = decodeChanged(r)
		} else {
			seal.decodeRows(r)
		}
		return f.finish(r)
	})
	if err != nil {
		return nil, err
	}
	return seal, nil
}

func (s *Seal) decodeRows(r *codec.Reader) {
	if s.Rows, s.Tags = decodeRows(r), schema.DecodeTags(r); len(s.Tags) != s.Rows.Len() {
		r.Fail("the tags do not match the rows")
	}
}
