package rabitq

import (
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Fragmented reports whether rows added since x was packed have given its cells an extra run
// each, on average. Every run costs a probe a visit to another page. It is for x's writer.
func (x *Index) Fragmented() bool {
	a := &x.arena
	return a.large && a.runs > 2*len(x.cells)+len(a.pages)
}

// Repack returns a new index of the rows that keep approves, with each cell in
// one piece. It copies codes, which is several times cheaper than making them.
// Like Add it is for x's one writer, who must close both indexes.
func (x *Index) Repack(keep func(row uint32) bool) *Index {
	x.mustBeOpen()
	packed := &Index{
		layout: x.layout, metric: x.metric, rotation: x.rotation, origin: x.origin, centroids: x.centroids, radii: x.radii,
		cells: make([]cell, len(x.cells)), residual: make([]float32, x.width), scratch: make([]float32, x.width),
		centroidChecksum: x.centroidChecksum,
	}
	packed.arena.large = x.arena.large
	for i := range x.cells {
		packed.copyCell(i, x, keep)
	}
	return packed
}

// Repack returns the lists for an index that was repacked from l's, with each list in one piece.
// It calls move for every entry in order, to learn the row's new place or that it was left behind.
func (l *Lists) Repack(packed *Index, move func(list, cell, place int) (newPlace int, kept bool)) *Lists {
	to := &Lists{layout: l.layout, index: packed, centroid: l.centroid, cellBits: l.cellBits, lists: make([]cell, len(l.lists))}
	to.arena.large = l.arena.large
	for list := range l.lists {
		runs, copied := l.lists[list].runs(), 0
		for n := range int(l.lists[list].rows.Load()) {
			if secondBegins(runs, n) {
				runs = runs[1:]
			}
			cell, place := l.split(*l.position(runs[0], n))
			place, kept := move(list, cell, place)
			if !kept {
				continue
			}
			last := to.arena.runFor(l.layout, &to.lists[list], copied)
			*l.position(last, copied) = uint32(place<<l.cellBits | cell)
			kernel.CopyLane(
				unsafe.Slice(l.block(last, copied), l.blockBytes), copied%kernel.Lanes,
				unsafe.Slice(l.block(runs[0], n), l.blockBytes), n%kernel.Lanes)
			copied++
		}
		to.lists[list].rows.Store(int32(copied))
	}
	return to
}

func (x *Index) copyCell(c int, old *Index, keep func(row uint32) bool) {
	from, to := &old.cells[c], &x.cells[c]
	rows, kept := int(from.rows.Load()), 0
	if rows == 0 {
		return
	}
	to.square, to.local = from.square, from.local
	runs := from.runs()
	for n := range rows {
		if secondBegins(runs, n) {
			runs = runs[1:]
		}
		r := old.record(runs[0], n)
		if !keep(r.row) {
			continue
		}
		if kept == 0 {
			to.centroid = x.arena.storeCentroid(x.layout, x.centroid(c))
		}
		last := x.arena.runFor(x.layout, to, kept)
		copy(x.bytes(x.record(last, kept)), x.bytes(r))
		block := unsafe.Slice(x.block(last, kept), x.blockBytes)
		kernel.CopyLane(block, kept%kernel.Lanes, unsafe.Slice(old.block(runs[0], n), old.blockBytes), n%kernel.Lanes)
		x.noteLength(c, kept, r)
		kept++
	}
	to.rows.Store(int32(kept))
}
