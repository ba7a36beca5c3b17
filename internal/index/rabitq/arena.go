package rabitq

import (
	"sync/atomic"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// An index with largeCells cells has some thousands of rows on the way.
const largeCells = 16

// A page has room for a centroid with every blocksPerCentroid blocks. The usual cell has 16.
const blocksPerCentroid = 14

// arena is the memory of one index.
type arena struct {
	bytes atomic.Int64
	large bool // the index is expected to fill many pages

	pages        []page
	current      []byte // blocks with centroids among them, and then the blocks' records
	used, room   int    // of current, in blocks
	spare, spent int    // bytes of current for centroids among the blocks, and how many of those are in use
	taken        int    // blocks ever handed out
	runs         int    // made for all the cells
	latestTaker  *cell
}

// take returns room for kernel.Lanes more rows of c, and whether that directly
// follows the room that c had last.
func (a *arena) take(l layout, c *cell) (r run, follows bool) {
	if a.used == a.room {
		a.grow(l)
	}
	blocks, records := a.spent+a.used*l.blockBytes, a.spare+a.room*l.blockBytes+a.used*kernel.Lanes*l.recordBytes
	r.blocks, r.records = unsafe.Pointer(&a.current[blocks]), int32(records-blocks)
	follows = a.used > 0 && a.latestTaker == c
	a.used, a.taken, a.latestTaker = a.used+1, a.taken+1, c
	return r, follows
}

// storeCentroid copies a centroid to just before the next block. It returns nil if there is no
// room, as when cells are small.
func (a *arena) storeCentroid(l layout, centroid []float32) unsafe.Pointer {
	if a.used == a.room {
		a.grow(l)
	}
	size := l.centroidBytes()
	if a.spent+size > a.spare {
		return nil
	}
	stored := unsafe.Pointer(&a.current[a.spent+a.used*l.blockBytes])
	if l.wide {
		code, step := l.roundedCentroid(stored)
		*step = kernel.Encode(code, centroid, kernel.BytePeak).Step
	} else {
		copy(unsafe.Slice((*float32)(stored), len(centroid)), centroid)
	}
	a.spent, a.latestTaker = a.spent+size, nil
	return stored
}

// grow starts on the heap, in small steps, so that a tiny index stays tiny.
func (a *arena) grow(l layout) {
	unit, reserved := l.blockBytes+kernel.Lanes*l.recordBytes, 0
	if !a.large && a.taken*unit < pageBytes {
		a.current = make([]byte, (1+a.taken/4)*unit)
	} else {
		p := pages.get()
		a.pages, a.current = append(a.pages, p), p.memory()
		if l.recordBytes != positionBytes { // Lists have no centroids of their own.
			reserved = pageBytes / (blocksPerCentroid * unit) * l.centroidBytes()
		}
	}
	a.used, a.room = 0, (len(a.current)-reserved)/unit
	a.spent, a.spare = 0, len(a.current)-a.room*unit
	a.bytes.Add(int64(len(a.current)))
}

func (a *arena) free() {
	for _, p := range a.pages {
		pages.put(p)
	}
	a.pages, a.current = nil, nil
	a.bytes.Store(0)
}
