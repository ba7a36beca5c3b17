package cell

import (
	"sync/atomic"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// An index with largeCells cells has some thousands of rows on the way.
const largeCells = 16

// arena is the memory of one index.
type arena struct {
	bytes atomic.Int64
	large bool // the index is expected to fill many pages

	pages       []page
	current     []byte // blocks, and then their records
	used, room  int    // of current, in blocks
	taken       int    // blocks ever handed out
	latestTaker *cell
}

// take returns room for kernel.Lanes more rows of c, and whether that directly
// follows the room that c had last.
func (a *arena) take(l layout, c *cell) (r run, follows bool) {
	if a.used == a.room {
		a.grow(l.blockBytes + kernel.Lanes*l.recordBytes)
	}
	r.blocks = unsafe.Pointer(&a.current[a.used*l.blockBytes])
	r.records = unsafe.Pointer(&a.current[a.room*l.blockBytes+a.used*kernel.Lanes*l.recordBytes])
	follows = a.used > 0 && a.latestTaker == c
	a.used, a.taken, a.latestTaker = a.used+1, a.taken+1, c
	return r, follows
}

// grow starts on the heap, in small steps, so that a tiny index stays tiny.
func (a *arena) grow(unit int) {
	if !a.large && a.taken*unit < pageBytes {
		a.current = make([]byte, (1+a.taken/4)*unit)
	} else {
		p := pages.get()
		a.pages, a.current = append(a.pages, p), p.memory()
	}
	a.used, a.room = 0, len(a.current)/unit
	a.bytes.Add(int64(len(a.current)))
}

func (a *arena) free() {
	for _, p := range a.pages {
		pages.put(p)
	}
	a.pages, a.current = nil, nil
	a.bytes.Store(0)
}
