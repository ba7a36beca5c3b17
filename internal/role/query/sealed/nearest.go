package sealed

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

// sliceCells is how many cells make about a slice of work.
const sliceCells = 2048

// nearest searches the cells that the read names.
func (r *Reader) nearest() error {
	r.beginSearch()
	r.prefetchCodes()
	if r.q.Filter != nil {
		return r.filtered()
	}
	pending := 0
	for _, s := range r.sources[:r.asked] {
		if s.region.metric != r.q.Metric {
			if err := r.scanWhole(s); err != nil {
				return err
			}
			continue
		}
		s.codes = s.region.pinCodes()
		if !r.Patient && s.codes.Wide() && r.q.Limit > quickExpectedRows {
			return ErrSlow // It would otherwise find that out after most of the work.
		}
		cells, err := r.cellsOf(s)
		if err != nil {
			return err
		}
		mixed := r.setAsideUniform(s, cells)
		r.searcher.Scan(s.codes.Index, mixed, s.shows)
		if r.q.LongRows {
			r.searcher.PickLongRows(len(r.scanned), cells, s.shows)
		}
		r.scanned = append(r.scanned, s)
		r.countProbes(s, len(cells))
		pending += len(mixed)
		if pending > sliceCells {
			if err := r.finishSlice(); err != nil {
				return err
			}
			pending = 0
		}
	}
	if err := r.pickCopies(); err != nil {
		return err
	}
	return r.collect()
}

// countProbes adds to a region's load, by which the planner places copies and paces compaction. It
// leaves out a precise search of the whole region. That is how recall is sampled, in every region alike.
func (r *Reader) countProbes(s *source, cells int) {
	if len(s.cells) > 0 || !r.q.Precise {
		s.region.probes.Add(uint64(cells))
	}
}

// prefetchCodes carries on from Snapshot.lookUp, to the headers of the regions' indexes.
func (r *Reader) prefetchCodes() {
	for _, s := range r.sources[:r.asked] {
		kernel.PrefetchValue(s.region.codes.Load())
	}
	for _, s := range r.sources[:r.asked] {
		kernel.PrefetchValue(s.region.codes.Load().Index)
	}
}

// beginSearch leaves the searcher with the read's query, and no regions.
func (r *Reader) beginSearch() {
	if r.original == nil {
		r.original, r.searcher.Expect = r.readOriginal, r.expectOriginal
		r.searcher.Stored, r.searcher.Rows = (*searchedRows)(r), (*searchedRows)(r)
	}
	r.resetSearcher()
	r.scanned = r.scanned[:0]
}

func (r *Reader) resetSearcher() {
	r.searcher.Reset(r.q.Vector, r.q.Metric, r.q.Limit)
	if r.q.Guessed {
		r.searcher.SetGuessedDistance(r.q.MaxDistance.Distance)
	} else if r.q.MaxDistance.Set {
		r.searcher.SetMaxDistance(r.q.MaxDistance.Distance)
	}
	if r.q.Precise {
		r.searcher.SetPrecise()
	}
}

// scanWhole compares the query with every row of a region whose codes were made for another metric.
func (r *Reader) scanWhole(s *source) error {
	r.complete = append(r.complete, uint32(s.id))
	return r.scan(s)
}

// collect offers the rows that the searcher finds.
func (r *Reader) collect() error {
	hits, err := r.searcher.Finish(r.original)
	r.offerHits(hits)
	return err
}

func (r *Reader) offerHits(hits []rabitq.Hit) {
	for _, hit := range hits {
		r.scanned[hit.Source].columns.prefetch(hit.Row)
	}
	for _, hit := range hits {
		r.found = append(r.found, r.withRow(r.scanned[hit.Source], hit.Row, read.Hit{
			Distance: hit.Distance, Error: hit.Error, Fingerprint: hit.Fingerprint,
			CentroidDistance: hit.CentroidDistance, Residual: hit.Residual,
		}))
	}
	// Rows that were scored in another way may be copies of these, so all are offered afresh.
	r.found = append(r.found, r.partial.Hits()...)
	read.ScoreCopiesAlike(r.found)
	r.partial.Reset(r.q.Collector)
	for _, hit := range r.found {
		if r.q.Floor.Admits(hit.Distance) {
			r.partial.Offer(hit)
		}
	}
	clear(r.found)
	r.found = r.found[:0]
}

// finishSlice does the work that the searcher has put off so far.
func (r *Reader) finishSlice() error {
	if !r.Patient {
		return ErrSlow
	}
	if _, err := r.searcher.Finish(r.original); err != nil {
		return err
	}
	return r.meter.Check()
}

// firstCells returns the numbers below n.
func (r *Reader) firstCells(n int) []uint32 {
	for len(r.cells) < n {
		r.cells = append(r.cells, uint32(len(r.cells)))
	}
	return r.cells[:n]
}

// cellsOf returns the cells to search in a region, checked: they came over the
// network, and one named twice would give its rows twice.
func (r *Reader) cellsOf(s *source) ([]uint32, error) {
	n := s.codes.Cells()
	if len(s.cells) == 0 {
		return r.firstCells(n), nil
	}
	r.named = slices.Grow(r.named[:0], n/64+1)[:n/64+1]
	clear(r.named)
	for _, c := range s.cells {
		if int(c) >= n || r.named.has(c) {
			return nil, failure.Invalid.Errorf("cell %d is repeated, or not one of region %d's %d", c, s.id, n)
		}
		r.named.add(c)
	}
	return s.cells, nil
}

func (r *Reader) readOriginal(source int, row uint32, dst []float32) error {
	vec, err := r.vector(r.scanned[source], row)
	copy(dst, vec)
	return err
}

func (r *Reader) expectOriginal(source int, row uint32) {
	r.readAhead.add(r.scanned[source].region.originals, row)
}
