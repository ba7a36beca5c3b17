package lastwrite

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// A gap in the deletes and calls is mended from two sources. A replica that still has a copy of a lost run stores
// it again. Failing that, and for what was sealed before there was a record, the deletes are in package takedown's
// record too. They are copied into a recovered run, which expires like any other. No calls can be recovered so.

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
			entries = appendDelete(entries, shorten(e.Key), e.Time, e.Cause)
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

// MendDropped recovers the deletes that the records of dropped collections lack, until ctx ends. Those have no replicas
// to do it, and a drop does not wait for them. It finds its work in the store, when it starts and after each drop
// that the current catalog shows, so a crash loses none. Nodes need not coordinate. It keeps large runs in dir.
func MendDropped(ctx context.Context, store blob.Store, dir string, current func() *catalog.Catalog, log *slog.Logger) {
	previous, failures := &catalog.Catalog{}, 0
	for wait.Sleep(ctx, refreshEvery) == nil {
		c := current()
		dropped := slices.ContainsFunc(previous.Collections, func(def *catalog.Collection) bool { return c.Dropped(def.ID) })
		first := previous.Version == 0 && c.Version != 0
		previous = c
		if !first && !dropped && failures == 0 {
			continue
		}
		err := mendDropped(ctx, store, dir, c)
		if err == nil {
			failures = 0
			continue
		}
		failures++
		if failures == 2 && ctx.Err() == nil {
			log.Warn("cannot recover the deletes that a dropped collection's record of last writes lacks", "error", err)
		}
	}
}

// mendDropped fills the gaps of every collection that c has dropped. One that fails does not stop the others.
func mendDropped(ctx context.Context, store blob.Store, dir string, c *catalog.Catalog) error {
	objects, failure := store.List(ctx, root)
	if failure != nil {
		return failure
	}
	byFolder := map[string][]blob.Object{}
	for _, object := range objects {
		digest, _, _ := strings.Cut(strings.TrimPrefix(object.Name, root), "/")
		nameFolder := root + digest + "/"
		byFolder[nameFolder] = append(byFolder[nameFolder], object)
	}
	for nameFolder, objects := range byFolder {
		for _, n := range namesakesIn(nameFolder, objects) {
			for index, objects := range n.byShard {
				stored := wholeRuns(objects)
				if !c.Dropped(n.id) || len(stored) == 0 { // A shard with no runs is left to the Migration.
					continue
				}
				path := nameFolder + fmt.Sprintf(shardFolderFormat, n.id, index, len(n.byShard))
				f := &folder{store: store, path: path, dir: dir, owner: &catalog.ShardID{Collection: n.id, Index: index}}
				if err := f.fillGaps(ctx, stored); err != nil {
					failure = err
				}
			}
			if n.allInherited() {
				break
			}
		}
	}
	return failure
}

// fillGaps stores the deletes that a dropped shard's runs lack. The drop may have come before any replica had recovered them.
func (f *folder) fillGaps(ctx context.Context, stored []header) error {
	chosen, lost, _ := choose(stored, hlc.Max)
	c := coverage{lost: lost}
	for _, h := range chosen {
		c.runs = append(c.runs, &run{header: h})
	}
	for _, gap := range c.unrecovered() {
		r, err := f.deletesIn(ctx, gap)
		if err != nil {
			return err
		}
		err = f.put(ctx, r) // An empty run saves looking again.
		r.close()
		if err != nil {
			return err
		}
	}
	return nil
}
