package cell

import (
	"unsafe"

	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// Repack returns a new index of the rows that keep approves, with each cell in
// one piece. It copies codes, which is several times cheaper than making them.
// Like Add it is for x's one writer, who must close both indexes.
func (x *Index) Repack(keep func(row uint32) bool) *Index {
	x.mustBeOpen()
	packed := &Index{
		layout: x.layout, metric: x.metric, rotation: x.rotation, origin: x.origin, centres: x.centres,
		cells: make([]cell, len(x.cells)), residual: make([]float32, x.width), scratch: make([]float32, x.width),
	}
	packed.arena.large = x.arena.large
	for i := range x.cells {
		packed.copyCell(&packed.cells[i], &x.cells[i], keep)
	}
	return packed
}

func (x *Index) copyCell(to, from *cell, keep func(row uint32) bool) {
	rows, kept := int(from.rows.Load()), 0
	if rows == 0 {
		return
	}
	runs := from.runs()
	for n := range rows {
		if len(runs) > 1 && runs[1].first == n {
			runs = runs[1:]
		}
		if fine := x.record(runs[0], n); keep(fine.row) {
			last := x.arena.runFor(x.layout, to, kept)
			copy(x.bytes(x.record(last, kept)), x.bytes(fine))
			kernel.CopyLane(
				unsafe.Slice(x.block(last, kept), x.blockBytes), kept%kernel.Lanes,
				unsafe.Slice(x.block(runs[0], n), x.blockBytes), n%kernel.Lanes)
			kept++
		}
	}
	to.rows.Store(int32(kept))
}
