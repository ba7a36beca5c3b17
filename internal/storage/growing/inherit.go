package growing

import (
	"math"
	"slices"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// A row is above the frontier of several views in turn, and nearly always in the same cell. So an index starts with
// a copy of the last one's codes, less those that have been sealed. That reads a quarter of the bytes that encoding the rows
// again would, mostly in order. It also puts each region's codes side by side, so that a search touches fewer pages.
// See journal/log/inheriting-growing-rows.md.

// ListingTagger is a Tagger that can describe its view without being given a vector.
type ListingTagger interface {
	Tagger
	HasCell(schema.Tag) bool
	// Metric is that of every search which is limited to some cells.
	Metric() vector.Metric
}

// Inherit takes over the rows that an earlier index has filed, if that is possible. It must come before any other
// use of x, apart from Retag. The earlier index may be in use meanwhile.
func (x *Cells) Inherit(earlier *Cells) {
	tagger, lists := x.tagger.(ListingTagger)
	held := earlier.published.Load()
	if !lists || lacksCells(earlier.tagger) || earlier.frontier > x.frontier || !slices.Equal(earlier.segments, x.segments) || len(held.rows) == 0 {
		return
	}
	h := heir{Cells: x, held: held, from: earlier}
	x.width = held.width
	h.slice.Start()
	h.keepUnsealed()
	blocks := earlier.directory.blocks()
	for i := range blocks {
		if b := blocks[i].block.Load(); b != nil {
			h.copyBlock(blocks[i].key, b, tagger)
			h.slice.YieldIfOver()
		}
	}
	h.copyDisplaced()
	for shard, through := range held.rowsThrough {
		x.through[shard] = max(through, x.frontier)
	}
	x.chunks.Store(new(x.extents.chunks))
	x.publish()
	x.filed.Store(uint64(slices.Min(x.through)))
}

// heir is an index that is inheriting.
type heir struct {
	*Cells
	from  *Cells
	held  *filedRows // the rows of from that count
	slice cpu.TimeSlice

	rowOf     []int32 // by held's rows, their indexes in the heir's, or -1 if they are sealed
	displaced []*code // those whose cells the new view lacks
	chains    []chain // kept for its memory, like codes
	codes     []*code
}

// chain is the newest extent of a cell.
type chain struct {
	cell   uint32
	newest extentID
}

// keepUnsealed lists the changes and the rows that are above the frontier, in their order.
func (h *heir) keepUnsealed() {
	h.rowOf = make([]int32, len(h.held.rows))
	for i, f := range h.held.rows {
		change := h.held.changes[f.change]
		if change.time <= h.frontier {
			h.rowOf[i] = -1
			continue
		}
		if f.row == 0 {
			h.changes = append(h.changes, change)
		}
		h.rowOf[i] = int32(len(h.rows))
		h.rows = append(h.rows, filed{change: int32(len(h.changes) - 1), row: f.row})
	}
}

// copyBlock copies the codes of a block's cells.
func (h *heir) copyBlock(key uint64, b *block, tagger ListingTagger) {
	h.chains = h.chains[:0]
	for i := range b {
		if id := extentID(b[i].Load()); id != 0 {
			h.chains = append(h.chains, chain{uint32(i), id})
		}
	}
	chunks, size := *h.from.chunks.Load(), codeBytes(h.width) // after the IDs, so that it has their extents
	for _, c := range h.chains {
		kernel.Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(chunks.extent(c.newest))), unitBytes+size))
	}
	for _, c := range h.chains {
		h.codes = h.codes[:0]
		for id := c.newest; id != 0; id = chunks.extent(id).prev {
			e := chunks.extent(id)
			count, _ := e.size()
			for i := range count {
				if code := e.code(i, size); int(code.row) < len(h.rowOf) && h.rowOf[code.row] >= 0 {
					h.codes = append(h.codes, code)
				}
			}
		}
		cell := cellInBlock(key, c.cell)
		switch {
		case len(h.codes) == 0:
		case tagger.HasCell(cell):
			h.copyCell(cell, h.codes)
		default:
			h.displaced = append(h.displaced, h.codes...)
		}
	}
}

// copyDisplaced copies the codes whose cells are gone to the cells that the new view has for them.
func (h *heir) copyDisplaced() {
	tags := make([][]schema.Tag, len(h.changes)) // A change's rows are tagged all together, and may be thousands.
	for _, c := range h.displaced {
		f := h.rows[h.rowOf[c.row]]
		if tags[f.change] == nil {
			change := h.changes[f.change]
			tags[f.change] = h.segments[change.shard].retagged.tags(change.Change, h.tagger)
		}
		cell := tags[f.change][f.row]
		h.copyCode(c, cell, h.extentWithRoom(h.directory.newest(cell), codeBytes(h.width)))
		h.slice.YieldIfOver()
	}
}

// copyCell gives a cell that has no rows yet some codes, in extents that they fill.
func (h *heir) copyCell(cell schema.Tag, codes []*code) {
	newest, id := h.directory.newest(cell), extentID(0)
	for len(codes) > 0 {
		id = h.extents.allocate(id, len(codes), codeBytes(h.width))
		_, capacity := h.extents.chunks.extent(id).size()
		for _, c := range codes[:capacity] {
			h.copyCode(c, cell, id)
		}
		codes = codes[capacity:]
	}
	*unshared(newest) = uint32(id)
	h.cellsFilled++
}

// copyCode adds a code to an extent of its cell, which has room.
func (h *heir) copyCode(from *code, cell schema.Tag, id extentID) {
	e := h.extents.chunks.extent(id)
	count, _ := e.size()
	c := e.code(count, codeBytes(h.width))
	*c = *from
	copy(c.integers(h.width), from.integers(h.width))
	c.row = h.rowOf[from.row]
	*unshared(&e.sizes)++
	f := &h.rows[c.row]
	f.extent, f.place = id, int32(count)
	if h.listsLong {
		change, square := h.changes[f.change], c.square
		if math.IsNaN(float64(square)) {
			vec := change.Rows.Row(int(f.row)).Vector
			square = vector.Dot(vec, vec)
		}
		h.noteLength(change.shard, longRow{c.row, cell, square})
	}
}
