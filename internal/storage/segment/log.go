package segment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// A log segment has every change to one shard over an interval, in order:
//
//	events  for each change its time, cause, deleted keys, written keys and bans; then how many rows each block has
//	blocks  the vectors and attributes of the written rows, in the same order
//
// The events are a few percent of the file and can be read alone. So a reader can merge shards before it
// fetches any row, and the records of deletes and bans could be built from them. See journal/log/change-feed.md.

// logBlockBytes is about the least that a reader fetches to get one row. It is twice maxGap.
const logBlockBytes = 256 << 10

// Event is a change without the contents of its rows. Its deletes apply first.
type Event struct {
	Time             hlc.Timestamp
	Cause            schema.DeleteCause
	Deletes, Written []schema.Key
	Bans             []ban.Record
}

// WriteLog stores changes, which are oldest first, as a log segment. Several replicas may store
// the same one. It fails if the name has other changes, as it may after a forced recovery.
func WriteLog(ctx context.Context, store blob.Store, name string, changes []*growing.Change) error {
	blocks, rowBytes := logBlocks(changes)
	size := 0
	for _, c := range changes {
		size += c.Size() + 16
	}
	b := newBuilder(logFile, 1+len(blocks), size)
	b.add(0, func(w *codec.Writer) { encodeEvents(w, changes, blocks) })
	for _, rows := range blocks {
		b.add(0, func(w *codec.Writer) {
			for _, row := range rows {
				w.Floats(row.Vector)
				w.Bytes(row.Attrs)
			}
		})
	}
	err := b.put(reserveIfFewRows(ctx, rowBytes), store, name)
	if !errors.Is(err, blob.ErrExists) {
		return err
	}
	stored, err := store.Get(ctx, name)
	if err == nil && !bytes.Equal(stored, b.Buf) {
		return fmt.Errorf("another replica has stored different changes as %s", name)
	}
	return err
}

// logBlocks divides the changes' rows into blocks, and returns their total size too.
func logBlocks(changes []*growing.Change) (blocks [][]schema.Row, total int) {
	count := 0
	for _, c := range changes {
		count += c.Rows.Len()
	}
	rows, size := make([]schema.Row, 0, count), 0
	for _, c := range changes {
		for i := range c.Rows.Len() {
			row := c.Rows.Row(i)
			rows, size, total = append(rows, row), size+row.Size(), total+row.Size()
			if size >= logBlockBytes {
				blocks, rows, size = append(blocks, rows), rows[len(rows):], 0
			}
		}
	}
	if len(rows) > 0 {
		blocks = append(blocks, rows)
	}
	return blocks, total
}

func encodeEvents(w *codec.Writer, changes []*growing.Change, blocks [][]schema.Row) {
	w.Count(len(changes))
	for _, c := range changes {
		w.Uint64(uint64(c.Time))
		w.Byte(byte(c.Cause))
		schema.EncodeKeys(w, c.Deletes)
		schema.EncodeKeys(w, c.Rows.Keys)
		ban.Encode(w, c.Bans)
	}
	for _, rows := range blocks {
		w.Count(len(rows))
	}
}

// Log is a log segment whose events have been read.
type Log struct {
	Events []Event

	file   *file
	starts []int // the position of each block's first row among the written rows, and then their number
}

// OpenLog reads the events of what WriteLog stored.
func OpenLog(ctx context.Context, store blob.Store, name string) (*Log, error) {
	f, err := open(ctx, store, name, logFile)
	if err != nil {
		return nil, err
	}
	l := &Log{file: f}
	err = f.read(ctx, f.parts[:1], func(_ part, r *codec.Reader) error {
		l.decodeEvents(r)
		return f.finish(r)
	})
	return l, err
}

func (l *Log) decodeEvents(r *codec.Reader) {
	const leastEventBytes = 12
	l.Events = make([]Event, r.Count(leastEventBytes))
	written := 0
	for i := range l.Events {
		l.Events[i] = Event{
			Time: hlc.Timestamp(r.Uint64()), Cause: schema.DeleteCause(r.Byte()),
			Deletes: schema.DecodeKeys(r), Written: schema.DecodeKeys(r), Bans: ban.Decode(r),
		}
		written += len(l.Events[i].Written)
	}
	l.starts = make([]int, len(l.file.parts))
	for i := 1; i < len(l.starts); i++ {
		l.starts[i] = l.starts[i-1] + int(min(r.Uint(), uint64(written)))
	}
	if l.starts[len(l.starts)-1] != written {
		r.Fail("the blocks do not match the written keys")
	}
}

// RowBytes returns the mean size of the rows in the block that has the row at a position.
func (l *Log) RowBytes(position int) int {
	block := l.blockOf(position)
	return int(l.file.parts[1+block].size) / (l.starts[block+1] - l.starts[block])
}

func (l *Log) blockOf(position int) int {
	return sort.SearchInts(l.starts, position+1) - 1
}

// Rows returns the written rows at the positions from first up to end, without their keys.
func (l *Log) Rows(ctx context.Context, first, end int) ([]schema.Row, error) {
	if first == end {
		return nil, nil
	}
	from, to := l.blockOf(first), l.blockOf(end-1)+1
	rows, block := make([]schema.Row, 0, l.starts[to]-l.starts[from]), from
	err := l.file.read(ctx, l.file.parts[1+from:1+to], func(_ part, r *codec.Reader) error {
		for range l.starts[block+1] - l.starts[block] {
			rows = append(rows, schema.Row{Vector: r.Floats(), Attrs: r.Bytes()})
		}
		block++
		return l.file.finish(r)
	})
	if err != nil {
		return nil, err
	}
	return rows[first-l.starts[from] : end-l.starts[from]], nil
}
