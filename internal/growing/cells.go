package growing

import (
	"math"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// Tagger knows the cells of one view.
type Tagger interface {
	// Retag returns hint if that cell is in the view, or else the cell for vec.
	Retag(hint schema.Tag, vec []float32) schema.Tag
}

// Cells files the rows that a segment holds above one view's frontier under that
// view's cells, so that a search reads only those in the cells it probes. Like
// a segment's history, it is brought up to date by its readers.
type Cells struct {
	segment  *Segment
	frontier hlc.Timestamp
	tagger   Tagger
	ranks    rankCache

	mu      sync.RWMutex // guards the fields below
	through hlc.Timestamp
	filled  cellSet               // the cells of rows
	last    [1 << chainBits]int32 // each chain's newest entry in rows
	rows    []filed               // entry 0 ends every chain
}

const (
	// chainBits keeps chains to a cell or two, at any rate that one shard can take.
	chainBits = 16
	// setBits leaves all but a few bits in a hundred of a cellSet clear.
	setBits = 21
)

// slot hashes a cell to so many bits. A region's cells stay side by side, since
// they are probed together.
func slot(cell schema.Tag, bits int) uint32 {
	return ((cell.Region*0x9e3779b1)>>(32-bits) + cell.Cell) & (1<<bits - 1)
}

// cellSet holds some cells, and a few others by chance. In a large collection nearly
// every cell has no growing row, and the set says so from a cache line for each region,
// where the chains would take one or two for each cell.
type cellSet [1 << setBits / 64]uint64

func (s *cellSet) add(cell schema.Tag) {
	at := slot(cell, setBits)
	s[at/64] |= 1 << (at % 64)
}

// count returns 1 or 0, so that a caller need not branch on a word that has yet to arrive.
func (s *cellSet) count(cell schema.Tag) int {
	at := slot(cell, setBits)
	return int(s[at/64] >> (at % 64) & 1)
}

// filed is one row, and a link to the row before it in its chain. A search waits
// for memory more than it computes, so all that it needs of most rows is here.
type filed struct {
	code      code
	cell      schema.Tag
	change    *Change
	row, prev int32
}

// NewCells returns an index of the rows of s above frontier.
func NewCells(s *Segment, frontier hlc.Timestamp, tagger Tagger) *Cells {
	s.retagged.forget(frontier)
	return &Cells{segment: s, frontier: frontier, tagger: tagger, through: frontier, rows: make([]filed, 1)}
}

// Next returns an index of the same segment for a later view, with the rows so far
// filed, so that the first searches of that view need not wait while they are.
func (x *Cells) Next(frontier hlc.Timestamp, tagger Tagger) *Cells {
	next := NewCells(x.segment, frontier, tagger)
	x.mu.RLock()
	next.rows = slices.Grow(next.rows, len(x.rows)+len(x.rows)/8) // it will come to hold about as many
	x.mu.RUnlock()
	next.catchUp(frontier)
	next.catchUp(frontier) // what came meanwhile
	return next
}

// Segment returns the segment that x indexes.
func (x *Cells) Segment() *Segment { return x.segment }

// Nearest answers q from the rows in cells that are above the frontier, live at
// through, and no farther than bound. Under a filter it may look in other cells
// too, and nil means all of them.
func (x *Cells) Nearest(through hlc.Timestamp, cells []schema.Tag, bound float32, q *read.Request) (read.Result, error) {
	if _, err := x.segment.Changes(x.frontier, through); err != nil {
		return read.Result{}, err
	}
	r := x.segment.newRanking(through, bound, q)
	if q.Filter != nil {
		x.walkFiltered(&r, cells)
		return r.finish(x.frontier)
	}
	for some := range slices.Chunk(cells, chainsAbreast) {
		x.walk(&r, some, nil)
	}
	return r.finish(x.frontier)
}

// readLockAt takes the read lock, once the rows up to a snapshot have been filed.
func (x *Cells) readLockAt(snapshot hlc.Timestamp) {
	x.mu.RLock()
	if x.through < snapshot {
		x.mu.RUnlock()
		x.catchUp(snapshot)
		x.mu.RLock()
	}
}

// chainsAbreast is how many chains are walked together, so that their cache misses overlap.
const chainsAbreast = 256

// walk gives r the rows in cells, some perhaps later than its snapshot. A popular
// cell's chain outlasts the others, and each of its links then arrives while a
// distance is being worked out. If admits is not nil, it must approve each row.
func (x *Cells) walk(r *ranking, cells []schema.Tag, admits func(row int32) bool) {
	type place struct {
		cell schema.Tag
		at   int32
	}
	x.readLockAt(r.snapshot)
	rows, places, n := x.rows, make([]place, chainsAbreast), 0
	for _, cell := range cells {
		places[n].cell = cell
		n += x.filled.count(cell)
	}
	places = places[:n]
	for i, p := range places {
		places[i].at = x.last[slot(p.cell, chainBits)]
	}
	x.mu.RUnlock()
	for _, p := range places {
		kernel.Prefetch(rows[p.at:][:1])
	}
	for len(places) > 0 {
		going := places[:0]
		for _, p := range places {
			f := &rows[p.at]
			if f.prev != 0 {
				kernel.Prefetch(rows[f.prev:][:1])
				going = append(going, place{p.cell, f.prev})
			}
			if f.cell == p.cell && p.at != 0 && (admits == nil || admits(p.at)) {
				r.add(f)
			}
		}
		places = going
	}
}

// fetchAhead is how many rows the prefetches run ahead of the distances.
const fetchAhead = 8

// ranking is a reading of the rows that are no farther than bound.
type ranking struct {
	reading
	query   codeQuery
	bound   float32
	waiting [fetchAhead]*filed // for their codes to arrive
	added   uint
}

func (s *Segment) newRanking(snapshot hlc.Timestamp, bound float32, q *read.Request) ranking {
	return ranking{reading: s.newReading(snapshot, q), query: newCodeQuery(q), bound: bound}
}

// add takes a row, or nil, and ranks the one that has waited longest.
func (r *ranking) add(f *filed) {
	if f != nil {
		kernel.Prefetch(r.query.integers(&f.code))
	}
	turn := &r.waiting[r.added%fetchAhead]
	f, *turn, r.added = *turn, f, r.added+1
	if f == nil {
		return
	}
	least := r.query.lowerBound(&f.code)
	if !math.IsNaN(float64(least)) && (least > r.bound || !r.top.Admits(least)) {
		return
	}
	if d := r.q.Metric.Distance(r.q.Vector, f.change.Rows.Row(int(f.row)).Vector); d <= r.bound && r.top.Admits(d) {
		r.offer(f.change, int(f.row), d)
	}
}

func (r *ranking) finish(after hlc.Timestamp) (read.Result, error) {
	for range fetchAhead {
		r.add(nil)
	}
	return r.reading.finish(after)
}

// catchUp files every row so far, which the caller knows to reach through.
func (x *Cells) catchUp(through hlc.Timestamp) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, c := range x.segment.Since(x.through) {
		codes := c.rowCodes()
		for i, cell := range x.segment.retagged.tags(c, x.tagger) {
			f := filed{code: codes[i], cell: cell, change: c, row: int32(i)}
			x.filled.add(cell)
			last := &x.last[slot(cell, chainBits)]
			f.prev, *last = *last, int32(len(x.rows))
			x.rows = append(x.rows, f)
		}
		x.through = c.Time
	}
	x.through = max(x.through, through)
}
