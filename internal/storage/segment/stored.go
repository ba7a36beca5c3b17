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
	return all, readStates(ctx, all)
}

// readStates gives each region that has runs the state from its newest checkpoint.
func readStates(ctx context.Context, all []*Stored) error {
	var reads partReads
	encoded := make([]codec.Reader, len(all))
	for i, s := range all {
		if n := len(s.runs); n > 0 {
			reads.add(s.runs[n-1].file, s.runs[n-1].state, &encoded[i])
		}
	}
	err := reads.run(ctx)
	for i, s := range all {
		if n := len(s.runs); n > 0 && err == nil {
			s.state.decode(&encoded[i], 1+n)
			err = s.runs[n-1].file.finish(&encoded[i])
		}
	}
	return err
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

// partReads gathers parts of several files, so that neighbours in one file share a request.
type partReads struct {
	files []*file
	into  map[*file]map[part]*codec.Reader
}

// add has run set a reader to the verified bytes of a part.
func (p *partReads) add(f *file, wanted part, into *codec.Reader) {
	if p.into == nil {
		p.into = map[*file]map[part]*codec.Reader{}
	}
	if p.into[f] == nil {
		p.files, p.into[f] = append(p.files, f), map[part]*codec.Reader{}
	}
	p.into[f][wanted] = into
}

func (p *partReads) run(ctx context.Context) error {
	read := func(ctx context.Context, f *file) (struct{}, error) {
		into := p.into[f]
		parts := slices.DeleteFunc(slices.Clone(f.parts), func(each part) bool { return into[each] == nil })
		return struct{}{}, f.read(ctx, parts, func(each part, r *codec.Reader) error {
			*into[each] = *r
			return nil
		})
	}
	return Ahead(ctx, p.files, fetchesAtOnce, read, func(_ *file, _ struct{}, err error) error { return err })
}
