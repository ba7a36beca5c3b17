package sealed

import (
	"cmp"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

// An exact search bounds every row's distance from its codes in memory, and reads an original
// only for a finalist: a row whose lower bound is no greater than the limit, a distance within
// which the whole answer is known to lie.

const (
	// maxFinalists bounds the memory of a search among rows that the codes cannot tell apart,
	// such as copies of one vector. It reads those that it has, and then goes on.
	maxFinalists = 1 << 16
	// minBatch is the fewest finalists that are read together, beyond the number of rows asked for.
	minBatch = 32
)

var infinity = float32(math.Inf(1))

// exactSearch is the working memory of an exact search.
type exactSearch struct {
	bounder   rabitq.Bounder
	order     []rankedSource
	intervals []rabitq.Interval
	finalists []finalist
	// uppers holds the least upper bounds among the rows that surely belong to the answer's range.
	uppers []float32
	// limit only falls. A row that is farther is not in the answer.
	limit float32
	// last is the last row of the answer so far, if full says that the answer has all its rows.
	last read.Hit
	full bool
}

type rankedSource struct {
	source   int32
	distance float32
}

type finalist struct {
	source int32
	row    uint32
	lower  float32
}

// exact offers the nearest rows at their true distances.
func (r *Reader) exact() error {
	if !r.Patient {
		return ErrSlow
	}
	e := &r.exactSearch
	e.bounder.Reset(r.q.Vector, r.q.Metric)
	e.order, e.finalists, e.uppers = e.order[:0], e.finalists[:0], e.uppers[:0]
	e.limit, e.last, e.full = infinity, read.Hit{}, false
	if r.q.MaxDistance.Set {
		e.limit = r.q.MaxDistance.Distance
	}
	err := r.orderSources()
	if err != nil {
		return err
	}
	for _, next := range e.order {
		err = r.boundRegion(next.source)
		if err != nil {
			return err
		}
	}
	return r.scoreFinalists()
}

// orderSources lists the regions nearest first, so that the limit falls early. A region whose
// codes were made for another metric has no bounds, and is scanned whole instead.
func (r *Reader) orderSources() error {
	e := &r.exactSearch
	for i, s := range r.sources[:r.asked] {
		if s.region.metric != r.q.Metric {
			err := r.scan(s)
			if err != nil {
				return err
			}
			continue
		}
		s.codes = s.region.pinCodes()
		e.bounder.SetIndex(s.codes.Index)
		e.order = append(e.order, rankedSource{int32(i), e.bounder.NearestCentroid()})
		r.step()
	}
	slices.SortFunc(e.order, func(a, b rankedSource) int { return cmp.Compare(a.distance, b.distance) })
	return nil
}

// boundRegion adds a region's finalists to the list.
func (r *Reader) boundRegion(source int32) error {
	e, s := &r.exactSearch, r.sources[source]
	e.bounder.SetIndex(s.codes.Index)
	for c := range s.codes.Cells() {
		r.step()
		e.intervals = e.bounder.AppendCell(e.intervals[:0], c, e.limit)
		for _, in := range e.intervals {
			if e.rulesOut(s, in.Row, in.Lower) || !r.q.Floor.Admits(in.Upper) || !s.visible.has(in.Row) || !r.passes(s, in.Row) {
				continue
			}
			if r.q.Floor.Admits(in.Lower) && r.q.After.Precedes(in.Lower) {
				e.addUpper(in.Upper, r.q.Limit)
			}
			if in.Lower == in.Upper {
				r.offer(s, in.Row, read.Hit{Distance: in.Lower})
			} else {
				e.finalists = append(e.finalists, finalist{source, in.Row, in.Lower})
			}
		}
		if len(e.finalists) >= maxFinalists {
			err := r.scoreFinalists()
			if err != nil {
				return err
			}
		}
	}
	return r.meter.Check()
}

// rulesOut reports whether a row with that lower bound cannot be in the answer. Ties go to the
// lower key, so once the answer is full of copies of the query, most other copies need no read.
func (e *exactSearch) rulesOut(s *source, row uint32, lower float32) bool {
	return lower > e.limit || e.full && lower >= e.last.Distance && s.visible.has(row) && s.columns.key(row).Compare(e.last.Key) > 0
}

// addUpper records the upper bound of one more row that may be among the k nearest.
func (e *exactSearch) addUpper(upper float32, k int) {
	if upper >= e.limit {
		return
	}
	e.uppers = append(e.uppers, upper)
	if len(e.uppers) >= 2*k {
		e.lowerLimit(k)
	}
}

// lowerLimit brings the limit down to the kth least upper bound.
func (e *exactSearch) lowerLimit(k int) {
	if len(e.uppers) >= k {
		slices.Sort(e.uppers)
		e.uppers = e.uppers[:k]
		e.limit = min(e.limit, e.uppers[k-1])
	}
}

// scoreFinalists empties the list, and offers the finalists that can still be in the answer. It
// takes the likeliest first, because their true distances rule out many of the rest, and doubles
// the batch each time, so that a long list takes few rounds of reads.
func (r *Reader) scoreFinalists() error {
	e, k := &r.exactSearch, r.q.Limit
	e.lowerLimit(k)
	rest := e.finalists
	e.finalists = e.finalists[:0]
	slices.SortFunc(rest, func(a, b finalist) int {
		if c := cmp.Compare(a.lower, b.lower); c != 0 {
			return c // without reading the keys
		}
		return r.sources[a.source].columns.key(a.row).Compare(r.sources[b.source].columns.key(b.row))
	})
	for size := k + minBatch; ; size *= 2 {
		rest = slices.DeleteFunc(rest, func(f finalist) bool { return e.rulesOut(r.sources[f.source], f.row, f.lower) })
		if len(rest) == 0 {
			return nil
		}
		n := min(size, len(rest))
		err := cmp.Or(r.scoreBatch(rest[:n]), r.meter.Check())
		if err != nil {
			return err
		}
		rest = rest[n:]
		if hits := r.partial.Hits(); len(hits) == k {
			e.last, e.full = hits[k-1], true
			e.limit = min(e.limit, e.last.Distance)
		}
	}
}

// scoreBatch reads the originals of some finalists, and offers them. Neighbouring rows share a read.
func (r *Reader) scoreBatch(batch []finalist) error {
	slices.SortFunc(batch, func(a, b finalist) int { return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.row, b.row)) })
	for len(batch) > 0 {
		source := batch[0].source
		s := r.sources[source]
		r.rows = r.rows[:0]
		for len(batch) > 0 && batch[0].source == source && !endsRun(s, r.rows, batch[0].row) {
			r.rows, batch = append(r.rows, batch[0].row), batch[1:]
		}
		err := r.score(s, r.rows)
		if err != nil {
			return err
		}
	}
	return r.scoreStored()
}

// distanceTo returns the distance from the query to an original. An inner product in which
// infinities of both signs were summed has no value, and ranks last.
func distanceTo(metric vector.Metric, query, original []float32) float32 {
	distance := metric.Distance(query, original)
	if distance != distance {
		return infinity
	}
	return distance
}
