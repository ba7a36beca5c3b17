package rabitq

import (
	"math/bits"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Lists is a second set of inverted lists over the rows of an Index. The caller chooses each
// row's list by the value of a field, so that the rows which pass a filter lie together.
//
// An entry is a short code and the row's position in the Index, which has its SQ8 code. The
// short codes are all relative to one centroid, so a search needs one lookup table for any
// number of lists. They are less accurate than the cells' own, which costs more reranks.
//
// Lists only grow, as cells do. One goroutine at a time may Add, while any number search.
type Lists struct {
	layout   // whose records are positions
	index    *Index
	centroid []float32 // in the coordinates of the index
	cellBits int       // a position is a row's place in its cell, above so many bits of the cell
	lists    []cell
	arena    arena
}

// Entry puts the row at a place in a cell into a list.
type Entry struct{ List, Cell, Place uint32 }

const positionBytes = 4

func (x *Index) cellBits() int { return bits.Len(uint(len(x.cells))) }

// CanList reports whether Lists can describe the positions of so many rows of x.
func (x *Index) CanList(rows int) bool {
	return len(x.cells) > 0 && bits.Len(uint(rows))+x.cellBits() <= 8*positionBytes
}

// NewLists returns n empty lists, for about so many rows. They must be closed, and must not
// be used after x is closed.
func (x *Index) NewLists(n, rows int) *Lists {
	l := &Lists{
		layout: layout{width: x.width, blockBytes: kernel.BlockBytes(x.width), recordBytes: positionBytes},
		index:  x, centroid: make([]float32, x.width), cellBits: x.cellBits(), lists: make([]cell, n),
	}
	l.arena.large = rows*l.blockBytes/kernel.Lanes > pageBytes
	vector.Middle(l.centroid, len(x.cells), x.centroid)
	return l
}

// entriesAhead is how many entries the prefetches of records run ahead of Add.
const entriesAhead = 8

// Add appends entries to their lists. It is for the writer of the Index. Searches are fastest
// when the entries of a list are added together.
func (l *Lists) Add(entries []Entry) {
	x := l.index
	x.mustBeOpen()
	for i, e := range entries {
		if i+entriesAhead < len(entries) {
			next := entries[i+entriesAhead]
			kernel.Prefetch(x.bytes(x.recordIn(x.cells[next.Cell].runs(), int(next.Place))))
		}
		residual := x.residual
		excess := x.decode(residual, int(e.Cell), int(e.Place))
		kernel.AddScaled(residual, residual, l.centroid, -1)
		squares := kernel.Dot(residual, residual)
		bias := squares - excess
		if x.metric == vector.IP {
			bias = kernel.Dot(residual, l.centroid)
		}

		list := &l.lists[e.List]
		n := int(list.rows.Load())
		last := l.arena.runFor(l.layout, list, n)
		kernel.SetBlock(unsafe.Slice(l.block(last, n), l.blockBytes), n%kernel.Lanes, residual, bias, sqrt(squares))
		*l.position(last, n) = e.Place<<l.cellBits | e.Cell
		list.rows.Store(int32(n + 1))
	}
}

// decode sets dst to a row's vector in the coordinates of the index, as its codes give it. It
// returns how much their error may add to a squared distance from that vector. That is
// negligible unless the row is much farther from its cell's centroid than from the lists'.
func (x *Index) decode(dst []float32, cell, place int) (excess float32) {
	r := x.recordIn(x.cells[cell].runs(), place)
	switch {
	case r.step == noDirection:
		clear(dst)
		x.rotate(dst, dst, x.scratch)
		return 0
	case x.wide:
		addCode(dst, x.centroid(cell), x.integers(r, &x.expanded), r.step)
		return extended(r).miss
	}
	addCode(dst, x.centroid(cell), x.code(r), r.step)
	return float32(x.width) * r.step * r.step / 4 // Rounding is off by at most half a step.
}

// addCode sets dst to centroid + step*code.
func addCode(dst, centroid []float32, code []int8, step float32) {
	copy(dst, centroid)
	kernel.AddCode(dst, code, step)
}

// position returns where entry n of a list, which lies in r, keeps its position.
func (l *Lists) position(r run, n int) *uint32 {
	return (*uint32)(unsafe.Add(r.blocks, int(r.records)+(n-int(r.first))*positionBytes))
}

func (l *Lists) split(position uint32) (cell, place int) {
	return int(position & (1<<l.cellBits - 1)), int(position >> l.cellBits)
}

// At returns the cell and the place of a list's nth entry.
func (l *Lists) At(list, n int) (cell, place int) {
	return l.split(*l.position(runAt(l.lists[list].runs(), n), n))
}

// PrefetchHeader starts to load what Prefetch will need for a list.
func (l *Lists) PrefetchHeader(list int) { kernel.Prefetch(l.lists[list:][:1]) }

// Prefetch starts to load what PickList will need for a list.
func (l *Lists) Prefetch(list int) {
	if first := l.lists[list].first.Load(); first != nil {
		kernel.Prefetch(unsafe.Slice(first, 1))
	}
}

// Bytes returns the memory that the lists hold.
func (l *Lists) Bytes() int64 {
	return l.arena.bytes.Load() + int64(4*len(l.centroid)+len(l.lists)*int(unsafe.Sizeof(cell{})))
}

// Close frees the lists' memory for reuse at once, so every search of them must have finished.
func (l *Lists) Close() { l.arena.free() }
