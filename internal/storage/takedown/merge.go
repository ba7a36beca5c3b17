package takedown

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

const (
	// fullFile is about the most entries that a merge puts in one file, which then has 18 MB.
	fullFile = 1 << 20
	// windowsPerSpan divides the newest span, so that its files need not wait for its end.
	windowsPerSpan = 12
)

// Merge replaces the small files that seals leave, in every record, with one for each shard and span of time. A span
// is an hour, or maxSpan if that is less, since a file expires only as a whole. Each entry is rewritten about twice.
//
// It leaves alone any file that ends after the time which published gives for its collection. That must
// not pass a live collection's frontier, since a forced recovery may discard what lies beyond: see DiscardAfter.
//
// A file is deleted only once another that includes it has been read back, so any number of merges and scans may run at once.
func Merge(ctx context.Context, store blob.Store, maxSpan time.Duration, published func(collection uint64) hlc.Timestamp) error {
	objects, err := store.List(ctx, root)
	if err != nil {
		return err
	}
	type window struct {
		folder string
		shard  int
		end    hlc.Timestamp
	}
	span, windows := min(maxSpan, time.Hour), map[window][]file{}
	for _, object := range objects {
		collection, f, ok := parseObject(object.Name)
		if !ok || f.tail || f.count >= fullFile/2 {
			continue
		}
		for _, length := range []time.Duration{span, span / windowsPerSpan} {
			if end := hlc.At(f.Through.Time().Truncate(length).Add(length)); max(end, f.Through) <= published(collection) {
				w := window{path.Dir(path.Dir(f.object)) + "/", f.shard, min(end, endOfHour(f.Through))}
				windows[w] = append(windows[w], f)
				break
			}
		}
	}
	for w, files := range windows {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		slices.SortFunc(files, func(a, b file) int { return cmp.Compare(a.After, b.After) })
		for _, run := range adjoining(files) {
			err = cmp.Or(err, Record{store, w.folder}.merge(ctx, run))
		}
	}
	return err
}

// endOfHour ends a window early, since a scan looks for a seal's entries only up to the folder of that seal's hour.
func endOfHour(t hlc.Timestamp) hlc.Timestamp { return hlc.At(time.Unix((hourOf(t)+1)*3600, 0)) }

// adjoining divides files, in the order of their starts, into runs that have no gap and fit in one file. It leaves out the runs of one.
func adjoining(files []file) (runs [][]file) {
	for len(files) > 0 {
		n, through, entries := 1, files[0].Through, files[0].count
		for ; n < len(files) && files[n].After <= through && entries+files[n].count <= fullFile; n++ {
			through, entries = max(through, files[n].Through), entries+files[n].count
		}
		if n > 1 {
			runs = append(runs, files[:n])
		}
		files = files[n:]
	}
	return runs
}

// merge replaces a run of files. If any is damaged or gone, it merges only around that one, so that the gap still shows.
func (r Record) merge(ctx context.Context, run []file) error {
	var inputs []file
	var entries []Entry
	err := r.readInBatches(ctx, run, func(intact []file, batch []Entry) error {
		inputs, entries = append(inputs, intact...), append(entries, batch...)
		return nil
	})
	if err != nil {
		return err
	}
	if len(inputs) < len(run) {
		for _, shorter := range adjoining(inputs) {
			err = cmp.Or(err, r.merge(ctx, shorter))
		}
		return err
	}

	merged := file{shard: run[0].shard, Interval: run[0].Interval}
	for _, f := range run {
		merged.Through = max(merged.Through, f.Through)
	}
	// Equal contents must give equal names, or two merges could each delete the other's output.
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.Time, b.Time), bytes.Compare(a.Key[:], b.Key[:])) })
	merged, err = r.put(ctx, merged, slices.Compact(entries))
	if err != nil {
		return err
	}
	if data, err := r.store.Get(ctx, merged.object); err != nil || merged.sum(data) != merged.checksum {
		return errors.Join(fmt.Errorf("%s cannot be read back", merged.object), err)
	}
	var deletes panics.Group
	deletes.SetLimit(requestsAtOnce)
	for _, f := range run {
		if f.object != merged.object { // An earlier merge may have stopped part of the way through its deletes.
			deletes.Go(func() error { return r.store.Delete(ctx, f.object) })
		}
	}
	return deletes.Wait()
}
