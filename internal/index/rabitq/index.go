// Package rabitq is the in-memory index of one region: its rows, grouped in cells.
//
// A row is kept as two codes of its residual, the rotated difference from its
// cell's centroid. The short code, the residual's signs as in RaBitQ, is scanned
// for every row of a probed cell and gives a likely lower bound on the
// distance. The SQ8 code, one byte a dimension, is read only where that bound
// beats the kth best so far. Wide vectors have an extended RaBitQ code of three bits a
// dimension in its place, and are scored from disk. A short code is derived from the
// other code, and so is never stored or sent.
//
// For filtered searches, Lists hold further short codes of the same rows, grouped
// by the value of a field.
//
// Invariant: a row's codes never move or change once its cell's count includes
// it, so a search takes no lock.
package rabitq

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Index holds the rows of one region. One goroutine at a time may Add, while
// any number search. Rows are never removed: a search hides them, or Repack
// leaves them behind.
type Index struct {
	layout
	metric   vector.Metric
	rotation *vector.Rotation
	// origin is subtracted before rotating, so that data far from zero keeps
	// its precision. It is nil for other data, so that a search can rotate its query
	// once for all their indexes, and under IP, which a shift would change.
	origin    []float32
	centroids []float32 // rotated
	cells     []cell
	radii     []atomic.Uint32 // see radius
	long      longRows
	closed    atomic.Bool
	// centroidChecksum covers origin and the centroids, as they were first computed.
	centroidChecksum uint32

	// These belong to the writer.
	arena             arena
	residual, scratch []float32
	expanded          []int8    // an extended code
	spare             []float32 // for checksumCodes
}

// cell lists its rows as runs. A writer stores the fields from last to first and a
// reader loads them in the other order, so the runs always cover the rows. A slice
// behind the pointer would cost each probe a cache miss, and the collector an object.
type cell struct {
	rows, count atomic.Int32
	first       atomic.Pointer[run] // of count runs, in an array whose length is the next power of two
	// These are set before the first row is counted, and never change. Each saves a probe a
	// visit to another page, which in a virtual machine costs more than the cache miss does.
	centroid unsafe.Pointer // a copy that lies just before the first block, or nil; see centroidBytes
	square   float32        // of the centroid's length
	local    bool           // see short.go
	inline   [4]run         // the array of runs, until there are more; a cell is repacked at two on average
}

func (c *cell) runs() []run {
	count := c.count.Load()
	return unsafe.Slice(c.first.Load(), count)
}

// New returns an empty index with one cell for each of the centroids, which lie
// end to end. It does not keep the slice.
func New(metric vector.Metric, dim int, centroids []float32) *Index {
	n := len(centroids) / dim
	x := newIndex(metric, dim, make([]float32, n*vector.CodeWidth(dim)))
	if metric != vector.IP && n > 0 {
		x.origin = chooseOrigin(centroids, dim, x.width)
	}
	for c := range n {
		centroid := x.centroid(c)
		copy(centroid, centroids[c*dim:][:dim])
		x.rotate(centroid, centroid, x.scratch)
	}
	x.centroidChecksum = Centroids{Rotated: x.centroids, Origin: x.origin}.checksum()
	return x
}

func newIndex(metric vector.Metric, dim int, rotated []float32) *Index {
	l := newLayout(dim)
	n := len(rotated) / l.width
	x := &Index{
		layout: l, metric: metric, rotation: vector.RotationOf(l.width),
		centroids: rotated, cells: make([]cell, n), radii: make([]atomic.Uint32, n),
		residual: make([]float32, l.width), scratch: make([]float32, l.width),
	}
	x.arena.large = n >= largeCells
	return x
}

// maxOffset is how far from zero the centroids may lie, as a multiple of their spread, before
// they get an origin of their own. Rounding errors grow by up to this factor. They matter only
// in a cell whose rows are some 10,000 times closer together than the centroids are.
const maxOffset = 4

// chooseOrigin returns the middle of some centroids, padded to a width, or nil if zero is near enough.
func chooseOrigin(centroids []float32, dim, width int) []float32 {
	origin, squares := make([]float32, width), make([]float32, len(centroids)/dim)
	centroid := func(c int) []float32 { return centroids[c*dim:][:dim] }
	vector.Middle(origin[:dim], len(squares), centroid)
	for c := range squares {
		squares[c] = kernel.SquaredL2(centroid(c), origin[:dim])
	}
	slices.Sort(squares)
	if kernel.Dot(origin, origin) < maxOffset*maxOffset*squares[len(squares)/2] {
		return nil
	}
	return origin
}

// rotate sets dst to a placed vector in the coordinates of the centroids and codes.
func (x *Index) rotate(dst, placed, scratch []float32) {
	if x.origin == nil {
		copy(dst, placed)
	} else {
		kernel.AddScaled(dst, placed, x.origin, -1)
	}
	x.rotation.Apply(dst, scratch)
}

func (x *Index) centroid(c int) []float32 { return x.centroids[c*x.width:][:x.width] }

// Wide reports whether every search of the index reads raw vectors.
func (x *Index) Wide() bool { return x.wide }

// Metric returns the metric that the codes are for.
func (x *Index) Metric() vector.Metric { return x.metric }

// Cells returns the number of cells.
func (x *Index) Cells() int { return len(x.cells) }

// Add encodes vec, a raw vector under any metric, into a cell. Row
// numbers must rise within a cell if refinements are used. Searches are
// fastest when a batch of rows is added cell by cell.
func (x *Index) Add(cell int, row uint32, vec []float32) {
	r, block, lane := x.nextPlace(cell)
	x.encode(r, cell, x.setResidual(cell, vec))
	r.row = row
	x.finishAdding(cell, r, block, lane)
}

// finishAdding gives a new row, whose record is complete, its short code, and commits it.
func (x *Index) finishAdding(cell int, r *record, block []byte, lane int) {
	if c := &x.cells[cell]; c.rows.Load() == 0 {
		c.local = r.norm < localShare*sqrt(c.square)
	}
	x.setShortCode(cell, r, block, lane)
	x.commit(cell, r)
}

// nextPlace returns the memory for the codes of a cell's next row.
func (x *Index) nextPlace(cell int) (r *record, block []byte, lane int) {
	x.mustBeOpen()
	c := &x.cells[cell]
	n := int(c.rows.Load())
	if n == 0 {
		c.centroid = x.arena.storeCentroid(x.layout, x.centroid(cell))
		c.square = kernel.Dot(x.centroid(cell), x.centroid(cell))
	}
	last := x.arena.runFor(x.layout, c, n)
	return x.record(last, n), unsafe.Slice(x.block(last, n), x.blockBytes), n % kernel.Lanes
}

// commit lets searches see the row that has been written to a cell's next place.
func (x *Index) commit(cell int, r *record) {
	x.extendRadius(cell, r.norm)
	place := x.cells[cell].rows.Add(1) - 1
	x.noteLength(cell, int(place), r)
}

// encode stores the code of x.residual in a record.
func (x *Index) encode(r *record, cell int, directionless bool) {
	if x.wide {
		x.encodeExtended(r, x.centroid(cell))
	} else {
		code := kernel.Encode(x.code(r), x.residual, kernel.BytePeak)
		r.step, r.norm = code.Step, sqrt(code.Exact)
	}
	if directionless {
		r.step = noDirection
	}
}

// setResidual sets x.residual, and reports whether vec is a zero vector under Cosine.
func (x *Index) setResidual(cell int, vec []float32) (directionless bool) {
	x.metric.Place(x.residual, vec)
	directionless = x.metric == vector.Cosine && kernel.Dot(x.residual, x.residual) == 0
	x.rotate(x.residual, x.residual, x.scratch)
	kernel.AddScaled(x.residual, x.residual, x.centroid(cell), -1)
	return directionless
}

// runFor returns the run that will hold row n of c, which has n rows.
func (a *arena) runFor(l layout, c *cell, n int) run {
	runs := c.runs()
	if n%kernel.Lanes != 0 {
		return runs[len(runs)-1]
	}
	next, follows := a.take(l, c)
	if follows {
		return runs[len(runs)-1]
	}
	next.first = int32(n)
	a.runs++
	count := len(runs)
	if count == 0 {
		c.first.Store(&c.inline[0])
	} else if count >= len(c.inline) && count&(count-1) == 0 {
		roomy := append(make([]run, 0, 2*count), runs...)
		a.bytes.Add(int64(cap(roomy)-count) * int64(unsafe.Sizeof(next)))
		c.first.Store(unsafe.SliceData(roomy))
	}
	unsafe.Slice(c.first.Load(), count+1)[count] = next // where no reader looks yet
	c.count.Store(int32(count + 1))
	return next
}

// Bytes returns the memory that the index holds.
func (x *Index) Bytes() int64 {
	return x.arena.bytes.Load() + int64(4*(len(x.centroids)+len(x.radii)+3*x.width)+len(x.cells)*int(unsafe.Sizeof(cell{})))
}

// Close frees the index's memory for reuse at once, so every search that
// scanned it must have finished.
func (x *Index) Close() {
	if !x.closed.Swap(true) {
		x.arena.free()
	}
}

func (x *Index) mustBeOpen() {
	if x.closed.Load() {
		panic("rabitq: an index is in use after Close, and its memory may be another's")
	}
}
