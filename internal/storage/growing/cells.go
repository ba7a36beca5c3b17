package growing

import (
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Tagger knows the cells of one view.
type Tagger interface {
	// Retag returns hint if that cell is in the view, or else the cell for vec.
	Retag(hint schema.Tag, vec []float32) schema.Tag
}

// PartialTagger is a Tagger that may not know all its view's cells.
type PartialTagger interface {
	Tagger
	// LacksCells reports that it does not, so that its choices are no hints for later views.
	LacksCells() bool
}

// Cells files the rows that a segment holds above one view's frontier under that
// view's cells, so that a search reads only those in the cells it probes. Like
// a segment's history, it is brought up to date by its readers.
type Cells struct {
	segment  *Segment
	frontier hlc.Timestamp
	tagger   Tagger
	ranks    rankCache
	filing   sharedWork

	mu      sync.RWMutex // guards the fields below
	through hlc.Timestamp
	filled  cellSet                  // the cells of rows
	last    [1 << chainBits]extentID // each hash chain's newest extent
	extents extentAllocator
	changes []*Change // those with rows
	rows    []filed
	longest []longRow // longest first; replaced, never modified
	padded  []float32 // for encoding a vector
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

// filed says where a row and its code are. It holds no pointer, so the garbage collector skips it.
type filed struct {
	change, row int32 // indexes in Cells.changes, and in that change's rows
	extent      extentID
	place       int32 // in the extent
}

// filedRows is the part of a Cells that a search reads without the lock. Rows may be filed in
// its extents afterwards. Those are later than the search's snapshot, and are not in rows.
type filedRows struct {
	chunks  chunks
	changes []*Change
	rows    []filed
	longest []longRow
}

// NewCells returns an index of the rows of s above frontier.
func NewCells(s *Segment, frontier hlc.Timestamp, tagger Tagger) *Cells {
	s.retagged.forget(frontier)
	return &Cells{segment: s, frontier: frontier, tagger: tagger, through: frontier}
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
	if err := x.segment.checkHolds(x.frontier, through); err != nil {
		return read.Result{}, err
	}
	x.readLockAt(through)
	held := filedRows{x.extents.chunks, x.changes, x.rows, x.longest}
	x.mu.RUnlock()
	r := ranking{reading: x.segment.newReading(through, q), filedRows: held, query: newCodeQuery(q), bound: bound}
	if q.Filter != nil {
		x.walkFiltered(&r, cells)
		return r.finish(x.frontier)
	}
	for some := range slices.Chunk(cells, chainsAbreast) {
		x.walk(&r, some, nil)
	}
	r.addLongRows(cells)
	return r.finish(x.frontier)
}

// readLockAt takes the read lock, once the rows up to a snapshot have been filed.
func (x *Cells) readLockAt(snapshot hlc.Timestamp) {
	x.mu.RLock()
	for x.through < snapshot {
		x.mu.RUnlock()
		x.filing.join(func() { x.catchUp(snapshot) })
		x.mu.RLock()
	}
}

// chainsAbreast is how many chains are walked together, so that their cache misses overlap.
const chainsAbreast = 256

// walk gives r the rows in cells, some perhaps later than its snapshot. If admits is not nil,
// it must approve each row.
func (x *Cells) walk(r *ranking, cells []schema.Tag, admits func(row int32) bool) {
	type place struct {
		cell schema.Tag
		at   extentID
	}
	places, n := make([]place, chainsAbreast), 0
	x.mu.RLock()
	for _, cell := range cells {
		places[n].cell = cell
		n += x.filled.count(cell)
	}
	chunks, going := x.extents.chunks, places[:0]
	for _, p := range places[:n] {
		p.at = x.last[slot(p.cell, chainBits)]
		if p.at != 0 {
			going = append(going, p)
		}
	}
	x.mu.RUnlock()
	for _, p := range going {
		kernel.Prefetch(unsafe.Slice(chunks.extent(p.at), 1))
	}
	size := codeBytes(len(r.query.padded))
	for len(going) > 0 {
		places, going = going, going[:0]
		for _, p := range places {
			e := chunks.extent(p.at)
			if e.prev != 0 {
				kernel.Prefetch(unsafe.Slice(chunks.extent(e.prev), 1))
				going = append(going, place{p.cell, e.prev})
			}
			if e.cell != p.cell {
				continue
			}
			count, _ := e.size()
			for i := range count {
				c := e.code(i, size)
				if admits == nil || admits(c.row) {
					r.add(c)
				}
			}
		}
	}
}

// fetchAhead is how many rows the prefetches run ahead of the distances.
const fetchAhead = 16

// ranking is a reading of the rows that are no farther than bound.
type ranking struct {
	reading
	filedRows
	query   codeQuery
	bound   float32
	waiting [fetchAhead]*code // for their integers to arrive
	added   uint
}

// add takes a row's code, or nil, and ranks the row that has waited longest.
func (r *ranking) add(c *code) {
	if c != nil {
		kernel.PrefetchEarly(unsafe.Slice((*byte)(unsafe.Pointer(c)), codeBytes(len(r.query.padded))))
	}
	turn := &r.waiting[r.added%fetchAhead]
	c, *turn, r.added = *turn, c, r.added+1
	if c == nil || int(c.row) >= len(r.rows) {
		return
	}
	least := r.query.lowerBound(c)
	if !math.IsNaN(float64(least)) && (least > r.bound || !r.partial.Admits(least)) {
		return
	}
	f := r.rows[c.row]
	change := r.changes[f.change]
	distance := r.q.Metric.Distance(r.q.Vector, change.Rows.Row(int(f.row)).Vector)
	if distance <= r.bound && r.partial.Admits(distance) {
		r.offer(change, int(f.row), distance)
	}
}

func (r *ranking) finish(after hlc.Timestamp) (read.Result, error) {
	for range fetchAhead {
		r.add(nil)
	}
	return r.reading.finish(after)
}

// catchUp files every row so far, which the caller knows to reach through. Only one call may run at a time.
// It finds the rows' cells before it takes the lock, so that searches of earlier snapshots go on.
func (x *Cells) catchUp(through hlc.Timestamp) {
	changes := x.segment.Since(x.through)
	tags := make([][]schema.Tag, len(changes))
	for n, c := range changes {
		tags[n] = x.segment.retagged.tags(c, x.tagger)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for n, c := range changes {
		if c.Rows.Len() > 0 {
			x.changes = append(x.changes, c)
		}
		for i, cell := range tags[n] {
			x.file(cell, int32(i), c.Rows.Row(i).Vector)
		}
		x.through = c.Time
	}
	x.through = max(x.through, through)
}

// file adds a row of the newest change to a cell.
func (x *Cells) file(cell schema.Tag, row int32, vec []float32) {
	if x.padded == nil {
		x.padded = make([]float32, codeWidth(len(vec)))
	}
	if len(vec) < len(x.padded) {
		copy(x.padded, vec)
		vec = x.padded
	}
	size := codeBytes(len(vec))
	id := x.extentWithRoom(cell, size)
	e := x.extents.chunks.extent(id)
	count, _ := e.size()
	c := e.code(count, size)
	c.set(vec)
	c.row = int32(len(x.rows))
	e.sizes.Add(1)
	x.noteLength(longRow{c.row, cell, kernel.Dot(vec, vec)})
	x.rows = append(x.rows, filed{change: int32(len(x.changes) - 1), row: row, extent: id, place: int32(count)})
}

// extentWithRoom returns the extent that will hold a cell's next row.
func (x *Cells) extentWithRoom(cell schema.Tag, codeBytes int) extentID {
	last, capacity := &x.last[slot(cell, chainBits)], 1
	for id := *last; id != 0 && x.filled.count(cell) > 0; {
		e := x.extents.chunks.extent(id)
		if e.cell != cell {
			id = e.prev
			continue
		}
		count, full := e.size()
		if count < full {
			return id
		}
		capacity = 2 * full
		break
	}
	x.filled.add(cell)
	*last = x.extents.allocate(cell, *last, capacity, codeBytes)
	return *last
}
