package growing

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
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

// Cells files the rows that a collection's segments hold above one view's frontier under that
// view's cells, so that a search reads only those in the cells it probes. All the shards share
// it, since a cell's rows then lie together. Like a segment's history, it is brought up to date by its readers.
type Cells struct {
	segments   []*Segment // by shard
	frontier   hlc.Timestamp
	tagger     Tagger
	listsLong  bool    // a search may be by IP, and so need the long rows
	longSquare float32 // see longSquareOf
	ranks      rankCache

	// Searches take no lock, so one that loses its processor holds up no other.
	directory directory
	chunks    atomic.Pointer[chunks]    // those of every extent in the directory
	published atomic.Pointer[filedRows] // as of the last step
	filed     atomic.Uint64             // the lowest of through, once its rows are published

	filing sharedWork // runs fileStep, which alone uses the fields below
	filedRows
	through     []hlc.Timestamp // by shard
	firstExtent int             // how many rows the first extent of each cell has room for
	step        []taggedChange  // kept for its memory, like the next two
	places      []*atomic.Uint32
	padded      []float32
}

type shardChange struct {
	*Change
	shard int
	time  hlc.Timestamp // the change's, which saves a cache miss
}

type taggedChange struct {
	shardChange
	cells []schema.Tag // by row
}

// filed says where a row and its code are. It holds no pointer, so the garbage collector skips it.
type filed struct {
	change, row int32 // indexes in Cells.changes, and in that change's rows
	extent      extentID
	place       int32 // in the extent
}

// filedRows is what has been filed up to some step. A copy stays valid, though rows may be filed in its
// extents afterwards. Those are later than the snapshot of a search that has the copy, and are not in its rows.
type filedRows struct {
	extents     extentAllocator
	changes     []shardChange // those with rows
	rows        []filed
	long        []longRow       // all those over Cells.longSquare
	longest     [][]longRow     // of the others: by shard, longest first; replaced, never modified
	cellsFilled int             // how many have rows
	width       int             // of each code
	rowsThrough []hlc.Timestamp // by shard; there is no other row up to these times
}

// NewCells returns an index of the rows above frontier in each shard's segment.
func NewCells(frontier hlc.Timestamp, tagger Tagger, segments ...*Segment) *Cells {
	for _, s := range segments {
		s.retagged.forget(frontier)
	}
	x := &Cells{segments: segments, frontier: frontier, tagger: tagger, through: slices.Repeat([]hlc.Timestamp{frontier}, len(segments))}
	x.longSquare, x.longest = longSquareOf(tagger), make([][]longRow, len(segments))
	x.listsLong = maySearchByProduct(tagger)
	x.chunks.Store(new(chunks))
	x.publish()
	x.filed.Store(uint64(frontier))
	return x
}

// Next returns an empty index of the same segments, for a later view. The caller should
// then call Inherit and File, so that the first searches of that view need not wait for it.
func (x *Cells) Next(frontier hlc.Timestamp, tagger Tagger) *Cells {
	next := NewCells(frontier, tagger, x.segments...)
	held := x.published.Load()
	rows, changes, cells := len(held.rows), len(held.changes), held.cellsFilled
	// It will come to hold about as many, or more if x was soon replaced. Searches would wait while these grew.
	next.rows, next.changes = make([]filed, 0, rows+rows/2), make([]shardChange, 0, changes+changes/2)
	next.firstExtent = rows / max(cells, 1)
	return next
}

// Retag finds the cells of one shard's rows. That is the slow part of filing them if their regions have been
// rewritten, and it can be done for several shards at once.
func (x *Cells) Retag(shard int) {
	s := x.segments[shard]
	for _, c := range s.Since(x.frontier) {
		s.retagged.tags(c, x.tagger)
	}
}

// Segments returns the segments that x indexes.
func (x *Cells) Segments() []*Segment { return x.segments }

// Nearest answers q from the rows in cells that are above the frontier, live at through, and no farther
// than bound. Nil cells means all of them, and under a filter it may look in others too. If it is
// given a time for each shard, that takes the place of q.DeletedThrough.
func (x *Cells) Nearest(through hlc.Timestamp, cells []schema.Tag, bound float32, q *read.Request, deletedThrough ...hlc.Timestamp) (read.Result, error) {
	if err := x.Prepare(context.Background(), through, q); err != nil {
		return read.Result{}, err
	}
	allFiled := hlc.Timestamp(x.filed.Load()) >= through // before the rows are taken
	r := ranking{filedRows: *x.published.Load(), segments: x.segments, deletedThrough: deletedThrough, query: newCodeQuery(q), bound: bound}
	r.snapshot, r.q = through, q
	r.partial.Reset(q.Collector)
	switch {
	case q.Filter != nil:
		x.walkFiltered(&r, cells)
	case cells == nil:
		r.addAll()
	default:
		for some := range slices.Chunk(cells, chainsAbreast) {
			x.walk(&r, some, nil)
		}
		r.addLongRows(cells)
	}
	for range fetchAhead {
		r.add(nil, 0)
	}
	if !allFiled {
		r.addUnfiled(cells, x.tagger)
	}
	// A trim may have taken part of the interval meanwhile.
	if err := cmp.Or(q.Meter.Err(), x.checkHolds(through), r.partial.Err()); err != nil {
		return read.Result{}, err
	}
	return r.partial.Result(), nil
}

func (x *Cells) checkHolds(through hlc.Timestamp) error {
	for _, s := range x.segments {
		if _, err := s.holding(x.frontier, through); err != nil {
			return err
		}
	}
	return nil
}

const (
	// chainsAbreast is how many cells' chains of extents are walked together, so that their cache misses overlap.
	chainsAbreast = 256
	// extentsAhead is how far the prefetches of extents are ahead of their use.
	extentsAhead = 12
)

// walk gives r the rows in up to chainsAbreast cells, some perhaps later than its snapshot. If admits is not nil,
// it must approve each row.
func (x *Cells) walk(r *ranking, cells []schema.Tag, admits func(row int32) bool) {
	var queue [chainsAbreast]extentID // a ring, with the next extent of each chain
	end := x.newestExtents(&queue, cells)
	chunks, size := *x.chunks.Load(), codeBytes(len(r.query.padded))
	for next, fetched := uint(0), uint(0); next < end; next++ {
		for ; fetched < min(next+extentsAhead, end); fetched++ {
			kernel.PrefetchValue(chunks.extent(queue[fetched%chainsAbreast]))
		}
		e := chunks.extent(queue[next%chainsAbreast])
		if e.prev != 0 {
			queue[end%chainsAbreast] = e.prev
			end++
		}
		count, _ := e.size()
		if admits == nil {
			r.add(e.code(0, size), count)
			continue
		}
		for i := range count {
			if c := e.code(i, size); admits(c.row) {
				r.add(c, 1)
			}
		}
	}
}

// newestExtents lists the newest extent of each cell that has one, and returns how many do.
func (x *Cells) newestExtents(ids *[chainsAbreast]extentID, cells []schema.Tag) (n uint) {
	blocks, places := x.directory.blocks(), make([]*atomic.Uint32, 0, chainsAbreast)
	for _, cell := range cells {
		if _, b := blocks.find(blockKey(cell)); b != nil {
			places = append(places, b.place(cell))
		}
	}
	for i, place := range places { // With no branch on what they read, these loads overlap.
		ids[i] = extentID(place.Load())
	}
	for _, id := range ids[:len(places)] {
		ids[n] = id
		n += uint(min(id, 1))
	}
	return n
}

// fetchAhead is how many runs of codes the prefetches are ahead of the distances.
const fetchAhead = 8

// ranking is a reading of the rows that are no farther than bound. Its segment is that of the row in hand.
type ranking struct {
	reading
	filedRows
	segments       []*Segment
	deletedThrough []hlc.Timestamp // by shard, or nil
	query          codeQuery
	bound          float32
	waiting        [fetchAhead]codeRun // for their integers to arrive
	added          uint
}

// codeRun is some codes that lie end to end.
type codeRun struct {
	first *code
	count int
}

// add takes a run of codes, which may be empty, and ranks the run that has waited longest.
func (r *ranking) add(first *code, count int) {
	size := codeBytes(len(r.query.padded))
	if count > 0 {
		kernel.PrefetchEarly(unsafe.Slice((*byte)(unsafe.Pointer(first)), count*size))
	}
	turn := &r.waiting[r.added%fetchAhead]
	run := *turn
	*turn = codeRun{first, count}
	r.added++
	if run.count == 0 {
		return
	}
	var bounds [maxExtentRows]float32
	r.query.lowerBounds(bounds[:run.count], run.first)
	for i, least := range bounds[:run.count] {
		if !(least > r.bound) { // NaN rules nothing out.
			r.rank(run.first.after(i, size), least)
		}
	}
}

// addAll takes every code, in the order of their memory.
func (r *ranking) addAll() {
	size, unchecked := codeBytes(len(r.query.padded)), 0
	for e := range r.extents.all(size) {
		count, _ := e.size()
		r.add(e.code(0, size), count)
		unchecked += count
		if unchecked >= checkRows {
			if r.q.Meter.Check() != nil {
				return
			}
			unchecked = 0
		}
	}
}

// rank reads the vector of a row that is no nearer than least, unless that is of no use.
func (r *ranking) rank(c *code, least float32) {
	if int(c.row) >= len(r.rows) || !math.IsNaN(float64(least)) && !r.partial.Admits(least) {
		return
	}
	f := r.rows[c.row]
	change := r.changes[f.change]
	r.rankRow(change, int(f.row), r.q.Metric.Distance(r.q.Vector, change.Rows.Row(int(f.row)).Vector))
}

// addUnfiled ranks the rows of some cells, or of all if those are nil, that are in the snapshot and have not been filed.
func (r *ranking) addUnfiled(cells []schema.Tag, tagger Tagger) {
	for shard, s := range r.segments {
		changes := s.Since(r.rowsThrough[shard])
		for _, c := range changes[:countThrough(changes, r.snapshot)] {
			for row := range c.Rows.Len() {
				distance := r.q.Metric.Distance(r.q.Vector, c.Rows.Row(row).Vector)
				if distance <= r.bound && r.partial.Admits(distance) && (cells == nil || slices.Contains(cells, s.retagged.tags(c, tagger)[row])) {
					r.rankRow(shardChange{c, shard, c.Time}, row, distance)
				}
			}
		}
	}
}

func (r *ranking) rankRow(change shardChange, row int, distance float32) {
	if distance <= r.bound && r.partial.Admits(distance) {
		r.segment = r.segments[change.shard]
		if r.deletedThrough != nil {
			r.q.DeletedThrough = r.deletedThrough[change.shard]
		}
		r.offer(change.Change, row, distance)
	}
}

// File files every row that a search could need so far.
func (x *Cells) File() {
	through := hlc.Max
	for _, s := range x.segments {
		_, newest := s.Bounds()
		through = min(through, newest)
	}
	_ = x.FileThrough(context.Background(), through) // A search would get the same error.
}

// Prepare does the filing that Nearest would, but gives up when ctx ends. It does not wait for another call that has
// few rows to file: that call may have lost its processor, and every search would stand still with it.
func (x *Cells) Prepare(ctx context.Context, through hlc.Timestamp, q *read.Request) error {
	onlyItsCells := q.Filter == nil && q.Metric != vector.IP // The others choose further rows from among those filed.
	if hlc.Timestamp(x.filed.Load()) >= through || onlyItsCells && x.filing.busy() && x.hasUnfiledAtMost(through, scannedUnfiled) {
		return nil
	}
	return x.FileThrough(ctx, through)
}

// scannedUnfiled rows take about 0.3 ms to compare with a query. At the full load they come in 70 ms.
const scannedUnfiled = 4096

// FileThrough files the rows up to a snapshot, but gives up when ctx ends.
// What it has filed by then stays filed.
func (x *Cells) FileThrough(ctx context.Context, through hlc.Timestamp) error {
	for hlc.Timestamp(x.filed.Load()) < through {
		if err := cmp.Or(x.checkHolds(through), ctx.Err()); err != nil {
			return err
		}
		// The others wake only at the end. Thousands that woke after each step would starve the replication streams.
		x.filing.join(ctx, func() {
			for hlc.Timestamp(x.filed.Load()) < through && ctx.Err() == nil {
				x.fileStep()
			}
		})
	}
	return nil
}

// KeepUp files a few more rows if x is some way behind a snapshot, and no other call is filing.
// It is for an index that is not searched yet, and soon will be.
func (x *Cells) KeepUp(snapshot hlc.Timestamp) {
	if snapshot.Time().Sub(hlc.Timestamp(x.filed.Load()).Time()) > keepUpWithin {
		x.filing.try(x.fileStep)
	}
}

// keepUpWithin is about a millisecond's filing at the full load.
const keepUpWithin = 20 * time.Millisecond

// stepRows is about how many of each shard's rows are filed together.
const stepRows = 128

// fileStep files each shard's next few changes, and publishes them.
func (x *Cells) fileStep() {
	step, through := x.step[:0], append(make([]hlc.Timestamp, 0, 64), x.through...)
	for shard, s := range x.segments {
		_, newest := s.Bounds()
		changes := s.Since(through[shard])
		for rows := 0; len(changes) > 0 && rows < stepRows; changes = changes[1:] {
			c := changes[0]
			kernel.PrefetchValue(changes[min(2, len(changes)-1)])
			if c.Rows.Len() > 0 {
				step = append(step, taggedChange{shardChange{c, shard, c.Time}, s.retagged.tags(c, x.tagger)})
			}
			rows, through[shard] = rows+c.Rows.Len(), c.Time
		}
		if len(changes) == 0 {
			through[shard] = max(through[shard], newest)
		}
	}

	places := x.findPlaces(step)
	for i, c := range step {
		if i+1 < len(step) {
			prefetchRows(step[i+1].Change)
		}
		x.changes = append(x.changes, c.shardChange)
		for row, cell := range c.cells {
			x.file(c.shard, cell, places[row], int32(row), c.Rows.Row(row).Vector)
		}
		places = places[len(c.cells):]
	}
	lowest := hlc.Max
	for shard, t := range through {
		x.through[shard], lowest = t, min(lowest, t)
	}
	if len(step) > 0 {
		x.publish()
	}
	x.step = step
	x.filed.Store(uint64(lowest))
}

// publish lets searches see the rows that have been filed.
func (x *Cells) publish() {
	x.rowsThrough = slices.Clone(x.through)
	x.published.Store(new(x.filedRows))
}

// prefetchRows begins to fetch the first of a change's vectors.
func prefetchRows(c *Change) {
	const mostFloats = 1024
	if vectors := c.Rows.Vectors; len(vectors) > 0 {
		kernel.PrefetchEarly(vectors[:min(len(vectors), mostFloats)])
	}
}

// findPlaces returns the place in the directory of each row's cell, and begins to fetch its newest extent.
func (x *Cells) findPlaces(step []taggedChange) []*atomic.Uint32 {
	x.places = x.places[:0]
	for _, c := range step {
		for _, cell := range c.cells {
			x.places = append(x.places, x.directory.newest(cell))
		}
	}
	for _, place := range x.places {
		kernel.PrefetchValue(place)
	}
	for _, place := range x.places {
		if id := extentID(place.Load()); id != 0 {
			kernel.PrefetchValue(x.extents.chunks.extent(id))
		}
	}
	return x.places
}

// file adds a row of the newest change to a cell, given its place in the directory.
func (x *Cells) file(shard int, cell schema.Tag, newest *atomic.Uint32, row int32, vec []float32) {
	if x.padded == nil {
		x.width = codeWidth(len(vec))
		x.padded = make([]float32, x.width)
	}
	if len(vec) < len(x.padded) {
		copy(x.padded, vec)
		vec = x.padded
	}
	size := codeBytes(len(vec))
	id := x.extentWithRoom(newest, size)
	e := x.extents.chunks.extent(id)
	count, _ := e.size()
	c := e.code(count, size)
	c.set(vec)
	c.row = int32(len(x.rows))
	e.sizes.Add(1)
	if x.listsLong {
		x.noteLength(shard, longRow{c.row, cell, kernel.Dot(vec, vec)})
	}
	x.rows = append(x.rows, filed{change: int32(len(x.changes) - 1), row: row, extent: id, place: int32(count)})
}

// extentWithRoom returns the extent that will hold a cell's next row.
func (x *Cells) extentWithRoom(newest *atomic.Uint32, codeBytes int) extentID {
	last, capacity := extentID(newest.Load()), max(x.firstExtent, 1)
	if last == 0 {
		x.cellsFilled++
	} else {
		count, full := x.extents.chunks.extent(last).size()
		if count < full {
			return last
		}
		capacity = 2 * full
	}
	id := x.extents.allocate(last, capacity, codeBytes)
	if len(x.extents.chunks) > len(*x.chunks.Load()) {
		x.chunks.Store(new(x.extents.chunks))
	}
	newest.Store(uint32(id))
	return id
}

// fewUnfiled is how many rows can be filed in a few milliseconds.
const fewUnfiled = 8192

// NearlyFiled reports whether a search at a snapshot would have few rows to file, or to wait for.
func (x *Cells) NearlyFiled(snapshot hlc.Timestamp) bool {
	return x.hasUnfiledAtMost(snapshot, fewUnfiled)
}

func (x *Cells) hasUnfiledAtMost(snapshot hlc.Timestamp, most int) bool {
	filed, rows := hlc.Timestamp(x.filed.Load()), 0
	if filed >= snapshot {
		return true
	}
	for _, s := range x.segments {
		for _, c := range s.Since(filed) {
			rows += c.Rows.Len()
			if rows > most {
				return false
			}
		}
	}
	return true
}
