package takedown

import (
	"cmp"
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
)

// Scan passes to visit, in batches, the deletes later than wanted.After. Some may come twice.
// It returns the parts of wanted in which some shard's deletes have expired, or are lost or damaged.
// Like every reading of the record, it fails if the store does.
//
// The interval must end at the frontier of a published view or, for a dropped collection,
// at hlc.Max.
func (r Record) Scan(ctx context.Context, wanted Interval, shards int, visit func([]Entry) error) (gaps []Interval, err error) {
	return r.scan(ctx, wanted, wanted, shards, func(entries []Entry) error {
		if len(entries) == 0 {
			return nil
		}
		return visit(entries)
	})
}

// ScanWithin is Scan for just the deletes in an interval, which may end at any time that has been sealed.
func (r Record) ScanWithin(ctx context.Context, wanted Interval, shards int, visit func([]Entry) error) (gaps []Interval, err error) {
	if shards == 0 { // Its collection's definition is lost, so nothing can show that the record is complete.
		return []Interval{wanted}, nil
	}
	// The file that has the interval's end may reach beyond it, and be in a later hour's folder.
	return r.scan(ctx, wanted, Interval{wanted.After, hlc.Max}, shards, func(entries []Entry) error {
		return visit(slices.DeleteFunc(entries, func(e Entry) bool { return e.Time > wanted.Through }))
	})
}

// scan reads the files of the listed interval, and returns the gaps in the wanted one.
func (r Record) scan(ctx context.Context, wanted, listed Interval, shards int, visit func([]Entry) error) (gaps []Interval, err error) {
	covered := make([][]Interval, shards)
	read := func(files []file) error {
		return r.readInBatches(ctx, files, func(intact []file, entries []Entry) error {
			for _, f := range intact {
				if f.tail {
					f.Through = hlc.Max
				}
				if f.shard < shards {
					covered[f.shard] = append(covered[f.shard], f.Interval)
				}
			}
			return visit(slices.DeleteFunc(entries, func(e Entry) bool { return e.Time <= wanted.After }))
		})
	}
	return r.readDespiteMerges(ctx, listed, read, func() (gaps []Interval) {
		for _, intervals := range covered {
			gaps = append(gaps, wanted.Without(intervals)...)
		}
		// Taking the complement twice merges the gaps that several shards share.
		return wanted.Without(wanted.Without(gaps))
	})
}

// ScanShard passes to visit, in batches, all that is left of one shard's deletes in an interval. Some may come twice.
// It returns the parts of wanted in which others may have expired, or be lost or damaged, oldest first.
func (r Record) ScanShard(ctx context.Context, shard int, wanted Interval, visit func([]Entry) error) (gaps []Interval, err error) {
	var covered []Interval
	read := func(files []file) error {
		files = slices.DeleteFunc(files, func(f file) bool { return f.shard != shard || f.After >= wanted.Through })
		return r.readInBatches(ctx, files, func(intact []file, entries []Entry) error {
			for _, f := range intact {
				covered = append(covered, f.Interval)
			}
			return visit(slices.DeleteFunc(entries, func(e Entry) bool { return e.Time <= wanted.After || e.Time > wanted.Through }))
		})
	}
	// The file that has the interval's end may reach beyond it, and be in a later hour's folder.
	return r.readDespiteMerges(ctx, Interval{wanted.After, hlc.Max}, read, func() []Interval { return wanted.Without(covered) })
}

// readDespiteMerges passes to read the files that may hold deletes in an interval, and returns the gaps that then remain.
// A merge may replace files while they are being listed or read, so it lists again for as long as that finds a new file in a gap.
func (r Record) readDespiteMerges(ctx context.Context, wanted Interval, read func([]file) error, findGaps func() []Interval) ([]Interval, error) {
	seen := map[string]bool{}
	files, err := r.list(ctx, wanted)
	for err == nil {
		for _, f := range files {
			seen[f.object] = true
		}
		if err := read(files); err != nil {
			return nil, err
		}
		gaps := findGaps()
		if len(gaps) == 0 {
			return nil, nil
		}
		files, err = r.list(ctx, wanted)
		files = slices.DeleteFunc(files, func(f file) bool {
			overlaps := func(gap Interval) bool { return f.After < gap.Through && gap.After < f.Through }
			return seen[f.object] || !slices.ContainsFunc(gaps, overlaps)
		})
		if err == nil && len(files) == 0 {
			return gaps, nil
		}
	}
	return nil, err
}

// readInBatches reads several files at once. It passes to visit those of each
// batch that were intact, and their entries. It fails if the store does.
func (r Record) readInBatches(ctx context.Context, files []file, visit func(intact []file, entries []Entry) error) error {
	for len(files) > 0 {
		n := 0
		for entries := 0; n < min(len(files), requestsAtOnce) && entries < fullFile; n++ {
			entries += files[n].count
		}
		contents, good := make([][]Entry, n), make([]bool, n)
		var reads panics.Group
		for i, f := range files[:n] {
			reads.Go(func() (err error) {
				contents[i], good[i], err = r.read(ctx, f)
				return err
			})
		}
		failed := reads.Wait()
		if err := cmp.Or(ctx.Err(), failed); err != nil {
			return err
		}
		var intact []file
		for i, f := range files[:n] {
			if good[i] {
				intact = append(intact, f)
			}
		}
		if err := visit(intact, slices.Concat(contents...)); err != nil {
			return err
		}
		files = files[n:]
	}
	return nil
}
