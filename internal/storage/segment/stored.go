package segment

import (
	"context"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Stored is a region as of its newest checkpoint, or of its base if it has none. Its rows have
// positions: those of the base file in the file's order, and then those of each run.
type Stored struct {
	Base    *Base
	Through hlc.Timestamp // the region needs the deltas after this

	runs  []run // oldest first
	state state // the zero value if there are no runs
}

// run is one region's parts of a checkpoint file.
type run struct {
	file                 *file
	through              hlc.Timestamp
	state, entries, rows part
}

// OpenStored reads the regions' centroids and deletion vectors, and none of their rows.
// The checkpoints must be those of a view that lists the regions.
func OpenStored(ctx context.Context, store blob.Store, regions []view.Region, checkpoints []view.Checkpoint) ([]*Stored, error) {
	return new(Opener).OpenStored(ctx, store, regions, checkpoints)
}

// Opener remembers the directories of one store's checkpoints, for opening their regions one at a time.
// The zero value is ready to use, and is safe for concurrent use.
type Opener struct {
	directories sync.Map // from a file's name to the result of openCheckpoint
}

// Forget frees the directories.
func (o *Opener) Forget() { o.directories.Clear() }

func (o *Opener) runs(ctx context.Context, store blob.Store, c view.Checkpoint) (map[view.RegionID]run, error) {
	if known, found := o.directories.Load(c.File); found {
		return known.(map[view.RegionID]run), nil
	}
	runs, err := openCheckpoint(ctx, store, c)
	if err == nil {
		o.directories.Store(c.File, runs)
	}
	return runs, err
}

// OpenStored is like the function of that name.
func (o *Opener) OpenStored(ctx context.Context, store blob.Store, regions []view.Region, checkpoints []view.Checkpoint) ([]*Stored, error) {
	var all []*Stored
	openBase := func(ctx context.Context, r view.Region) (*Base, error) { return OpenBase(ctx, store, r.File) }
	err := Ahead(ctx, regions, fetchesAtOnce, openBase, func(r view.Region, base *Base, err error) error {
		all = append(all, &Stored{Base: base, Through: r.Base})
		return err
	})
	if err != nil {
		return nil, err
	}
	checkpoints = slices.DeleteFunc(slices.Clone(checkpoints), func(c view.Checkpoint) bool {
		return !slices.ContainsFunc(regions, func(r view.Region) bool { return c.Covers(r.ID) })
	})
	openRuns := func(ctx context.Context, c view.Checkpoint) (map[view.RegionID]run, error) {
		return o.runs(ctx, store, c)
	}
	err = Ahead(ctx, checkpoints, fetchesAtOnce, openRuns, func(c view.Checkpoint, runs map[view.RegionID]run, err error) error {
		for i := range regions {
			if run, found := runs[regions[i].ID]; found {
				all[i].runs, all[i].Through = append(all[i].runs, run), c.Through
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var reads partReads
	for _, s := range all {
		if len(s.runs) > 0 {
			newest := s.runs[len(s.runs)-1]
			reads.add(newest.file, newest.state, func(r *codec.Reader) { s.state.decode(r, 1+len(s.runs)) })
		}
	}
	return all, reads.run(ctx)
}

// Dead returns the deletion vector, which the caller must not change. It is nil if there is no checkpoint.
func (s *Stored) Dead() []bool { return s.state.dead }

// DeadRows returns how many positions are dead.
func (s *Stored) DeadRows() int { return len(s.state.dead) - s.state.live }

// LeadsTo reports whether a Fetcher that was given an origin would look in the file that has a position.
func (s *Stored) LeadsTo(origin Origin, position int) bool {
	if len(s.runs) == 0 || position < s.state.sizes[0] {
		return origin&inBase != 0
	}
	end := s.state.sizes[0]
	for i := range s.runs {
		first := end
		end += s.state.sizes[1+i]
		if origin <= Origin(s.runs[i].through) {
			return first <= position && position < end
		}
	}
	return false
}

// Check fails with ErrDamaged unless a reader has found the rows that the checkpoint was published with.
func (s *Stored) Check(live int, digest uint32) error {
	if len(s.runs) == 0 || live == s.state.live && digest == s.state.digest {
		return nil
	}
	return s.runs[len(s.runs)-1].file.damaged("it gives the region of %s %d rows with digest %08x, and should give %d with %08x",
		s.Base.file.name, live, digest, s.state.live, s.state.digest)
}

// Stream passes the rows to visit, which may keep nothing of them, in the order of their positions. It leaves out those
// that skip marks, and does not read a file of which none is wanted. Pass Dead to get the live rows.
func (s *Stored) Stream(ctx context.Context, skip []bool, visit func(*Block, []Origin) error) error {
	// skips divides skip among the base and the runs.
	skips := [][]bool{skip}
	if len(s.runs) > 0 {
		skips = nil
		for _, size := range s.state.sizes {
			skips, skip = append(skips, skip[:size]), skip[size:]
		}
	}
	filter := func(source int, from *file, b *Block, first Origin) error {
		origins, skipped := first.Run(b), skips[source]
		if skipped == nil {
			return visit(b, origins)
		}
		if b.Len() > len(skipped) {
			return from.damaged("it has more rows than its deletion vector")
		}
		skips[source] = skipped[b.Len():]
		kept := origins[:0]
		b.Retain(func(i int) bool {
			if !skipped[i] {
				kept = append(kept, origins[i])
			}
			return !skipped[i]
		})
		return visit(b, kept)
	}
	if skips[0] == nil || slices.Contains(skips[0], false) {
		err := s.Base.Stream(ctx, func(b *Block, first Origin) error { return filter(0, s.Base.file, b, first) })
		if err != nil {
			return err
		}
	}
	var wanted []int
	for i := range s.runs {
		if slices.Contains(skips[1+i], false) {
			wanted = append(wanted, i)
		}
	}
	fetch := func(ctx context.Context, i int) (*Block, error) { return s.runs[i].read(ctx) }
	return Ahead(ctx, wanted, spansAtOnce, fetch, func(i int, b *Block, err error) error {
		if err != nil {
			return err
		}
		return filter(1+i, s.runs[i].file, b, Origin(s.runs[i].through))
	})
}

func (r run) read(ctx context.Context) (b *Block, err error) {
	err = r.file.read(ctx, []part{r.rows}, func(_ part, in *codec.Reader) error {
		b = decodeBlock(in)
		return r.file.finish(in)
	})
	return b, err
}

// ReadEntries returns the entry at each position of each of the regions.
func ReadEntries(ctx context.Context, regions []*Stored) ([][]Entry, error) {
	lists := make([][][]Entry, len(regions)) // by region, and then by source
	var reads partReads
	for i, s := range regions {
		lists[i] = make([][]Entry, 1+len(s.runs))
		for j, run := range s.runs {
			if s.state.sizes[1+j] > 0 {
				reads.add(run.file, run.entries, func(r *codec.Reader) { lists[i][1+j] = appendEntries(nil, r) })
			}
		}
		if p, found := s.Base.entriesPart(); found {
			reads.add(s.Base.file, p, func(r *codec.Reader) { lists[i][0] = appendEntries(make([]Entry, 0, len(s.state.dead)), r) })
			continue
		}
		err := s.Base.Stream(ctx, func(b *Block, _ Origin) error {
			for row := range b.Len() {
				lists[i][0] = append(lists[i][0], entryOf(b.Row(row)))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if err := reads.run(ctx); err != nil {
		return nil, err
	}
	entries := make([][]Entry, len(regions))
	for i, s := range regions {
		entries[i] = lists[i][0]
		for _, list := range lists[i][1:] {
			entries[i] = append(entries[i], list...)
		}
		if len(s.runs) > 0 && len(entries[i]) != len(s.state.dead) {
			return nil, s.runs[len(s.runs)-1].file.damaged("its deletion vector for %s has %d positions, not %d", s.Base.file.name, len(s.state.dead), len(entries[i]))
		}
	}
	return entries, nil
}

// partReads gathers parts of several files, so that neighbours in one file share a request.
type partReads struct {
	files    []*file
	decoders map[*file]map[part]func(*codec.Reader)
}

func (p *partReads) add(f *file, wanted part, decode func(*codec.Reader)) {
	if p.decoders == nil {
		p.decoders = map[*file]map[part]func(*codec.Reader){}
	}
	if p.decoders[f] == nil {
		p.files, p.decoders[f] = append(p.files, f), map[part]func(*codec.Reader){}
	}
	p.decoders[f][wanted] = decode
}

// run reads and decodes the parts. Those of different files are decoded concurrently.
func (p *partReads) run(ctx context.Context) error {
	read := func(ctx context.Context, f *file) (struct{}, error) {
		decoders := p.decoders[f]
		parts := slices.DeleteFunc(slices.Clone(f.parts), func(each part) bool { return decoders[each] == nil })
		return struct{}{}, f.read(ctx, parts, func(each part, r *codec.Reader) error {
			decoders[each](r)
			return f.finish(r)
		})
	}
	return Ahead(ctx, p.files, fetchesAtOnce, read, func(_ *file, _ struct{}, err error) error { return err })
}
