package lastwrite

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/takedown"
)

// A gap in the deletes and calls is mended from two sources. A replica that still has a copy of a lost run stores
// it again. Failing that, and for what was sealed before there was a record, the deletes are in package takedown's
// record for a week. They are copied into a recovered run, which is kept for ever. No calls can be recovered so.

// sortedAtOnce is how many recovered deletes are sorted in memory.
const sortedAtOnce = 1 << 20

// recoverDeletes adds a recovered run to those held, for each gap in c that has none.
func (f *folder) recoverDeletes(ctx context.Context, c coverage) error {
	for _, gap := range c.unrecovered() {
		r, err := f.deletesIn(ctx, gap)
		if err != nil {
			return err
		}
		f.held[r.header] = r
	}
	return nil
}

func (f *folder) deletesIn(ctx context.Context, gap takedown.Interval) (*run, error) {
	var sorted []*run
	defer func() {
		for _, r := range sorted {
			r.close()
		}
	}()
	var entries []entry
	missing, err := takedown.NewRecord(f.store, uint64(f.owner.Collection)).ScanShard(ctx, f.owner.Index, gap, func(batch []takedown.Entry) error {
		for _, e := range batch {
			entries = append(entries, entry{shorten(e.Key), e.Time})
		}
		if len(entries) < sortedAtOnce {
			return nil
		}
		inMemory := newRun(0, 0, entries)
		onDisk, err := merge(f.dir, header{}, []cursor{inMemory.cursor()}, inMemory.size())
		if err == nil {
			sorted, entries = append(sorted, onDisk), entries[:0]
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	sorted = append(sorted, newRun(0, 0, entries))
	var cursors []cursor
	var size int64
	for _, r := range sorted {
		cursors, size = append(cursors, r.cursor()), size+r.size()
	}
	h := header{after: gap.After, through: gap.Through, lost: gap.Through}
	if incomplete := max(gap.After, endOf(missing)); incomplete < gap.Through {
		h.completeFrom = incomplete + 1
	}
	return merge(f.dir, h, cursors, size)
}

// endOf returns the end of the last of some rising intervals, or zero if there are none.
func endOf(intervals []takedown.Interval) hlc.Timestamp {
	if len(intervals) == 0 {
		return 0
	}
	return intervals[len(intervals)-1].Through
}

// putMissing stores those of some runs that a listing lacks.
func (f *folder) putMissing(ctx context.Context, runs []*run, objects []blob.Object) error {
	whole := wholeRuns(objects)
	for _, r := range runs {
		if slices.Contains(whole, r.header) {
			continue
		}
		next := r.cursor() // It checks that the local copy is intact.
		_, err := next()
		for err == nil {
			_, err = next()
		}
		if errors.Is(err, io.EOF) {
			err = f.put(blob.Gently(ctx), r)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
