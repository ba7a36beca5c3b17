package sealed

import (
	"context"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/filter"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

const (
	// firstRing is how many cells are searched before any is judged by the others.
	firstRing = 32
	// ringGrowth keeps a ring from overshooting where the cells grow richer.
	ringGrowth = 1
	// patience is how many times as far as its last gain a search goes before giving up.
	patience = 3
	// flushCells keeps what sifting has loaded in the cache until it is scanned.
	flushCells = 128
	// siftAhead is how many cells the prefetches run ahead.
	siftAhead = 2
	// A quick Reader sifts, and matches row by row, about 3 ms worth.
	quickSifts   = 1 << 13
	quickMatches = 1 << 15
)

// walk is the working memory of a filtered search, which goes outward from the query
// through the cells where a row may pass, until it has seen enough rows that do.
type walk struct {
	stops     []stop
	distances []float32 // of the stops; infinite once visited
	ring      []uint32  // of the stops
	cells     []uint32
	places    []uint32
	indexes   []*filter.Column

	gained  float32 // the worth at which a row last came into the running
	yield   read.Yield
	matches int
	coded   int // rows added to scalar indexes
}

// stop is a cell of one of Reader.scanned.
type stop struct{ source, cell uint32 }

// filtered searches the nearest of the cells that the read names, for its Quota.
func (r *Reader) filtered(ctx context.Context) error {
	if err := r.plan(ctx); err != nil {
		return err
	}
	w, quota := &r.walk, r.q.Quota
	if quota == 0 {
		quota = float32(math.Inf(1))
		r.searcher.Insist()
	}
	w.gained = 0
	w.distances = kernel.PadLanes(w.distances)
	for goal := quota; w.yield.Cells < len(w.stops) && w.yield.Worth < goal; goal = r.goal(quota) {
		// The next ring should reach the goal, if its cells are like those so far.
		size := firstRing
		if w.yield.Cells > 0 {
			size = max(int(min((goal-w.yield.Worth)/w.yield.Worth, ringGrowth)*float32(w.yield.Cells)), firstRing)
		}
		w.ring = slices.Grow(w.ring[:0], len(w.distances))
		w.ring = w.ring[:kernel.Below(w.ring, w.distances, kernel.Cutoff(w.distances, size, size/8))]
		for ring := range slices.Chunk(w.ring, flushCells) {
			if err := r.visit(ctx, ring); err != nil {
				return err
			}
		}
	}
	return r.collect()
}

// goal returns the worth at which to stop. A search with a Rival gives up early if
// the cells that it has lately searched gave it nothing.
func (r *Reader) goal(quota float32) float32 {
	if r.q.Rival.Set {
		return min(quota, max(quota*read.LeastOfQuota, r.walk.gained*patience))
	}
	return quota
}

// plan lists the stops.
func (r *Reader) plan(ctx context.Context) error {
	w, sieve, now := &r.walk, r.q.Filter.Sieve(), seconds()
	w.stops, w.distances = w.stops[:0], w.distances[:0]
	for _, s := range r.sources[:r.asked] {
		if s.region.metric != r.q.Metric { // so its codes are of no use
			if err := r.scan(ctx, s); err != nil {
				return err
			}
			continue
		}
		cells, err := r.candidates(s, sieve, now)
		if err != nil {
			return err
		}
		if len(cells) == 0 {
			continue
		}
		r.searcher.Scan(s.codes.Index, nil, s.accept)
		w.distances = r.searcher.AppendDistances(w.distances, len(r.scanned), cells)
		for _, cell := range cells {
			w.stops = append(w.stops, stop{uint32(len(r.scanned)), cell})
		}
		r.scanned = append(r.scanned, s)
	}
	return nil
}

// candidates readies a source for sifting, and returns the cells that the read
// names, or if it names none, those that the scalar indexes do.
func (r *Reader) candidates(s *source, sieve *filter.Sieve, now int64) ([]uint32, error) {
	w := &r.walk
	s.codes = s.region.pinCodes()
	defer func() { clear(w.indexes) }()
	w.indexes = w.indexes[:0]
	for _, test := range sieve.Tests {
		column, err := r.column(s, test, now)
		if err != nil {
			return nil, err
		}
		w.indexes = append(w.indexes, column)
	}
	if s.sifter.Reset(sieve, w.indexes); len(s.cells) > 0 {
		return r.cellsOf(s)
	}
	w.cells = s.sifter.AppendCells(w.cells[:0], s.codes.Cells())
	return w.cells, nil
}

// visit searches the rows that pass at some stops.
func (r *Reader) visit(ctx context.Context, ring []uint32) error {
	w := &r.walk
	for i, at := range ring {
		if i+siftAhead < len(ring) {
			next := w.stops[ring[i+siftAhead]]
			r.scanned[next.source].sifter.Prefetch(int(next.cell))
		}
		r.sift(w.stops[at])
		w.distances[at] = float32(math.Inf(1))
	}
	if r.searcher.Flush() < r.q.Rival.Distance {
		w.gained = w.yield.Worth
	}
	if r.Patient {
		r.pacer.pause()
	} else if w.yield.Cells > quickSifts || w.matches > quickMatches {
		return ErrSlow
	}
	return ctx.Err()
}

func (r *Reader) sift(at stop) {
	w, s, cell := &r.walk, r.scanned[at.source], int(at.cell)
	rows := s.codes.Rows(cell)
	w.places = s.sifter.Sift(w.places[:0], cell, rows, func(place int) bool {
		w.matches++
		return s.accept(s.codes.Row(cell, place))
	})
	if w.yield.Count(len(w.places), rows); len(w.places) > 0 {
		r.searcher.Pick(int(at.source), cell, w.places)
		s.region.probes.Add(1)
	}
}
