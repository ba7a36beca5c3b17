package cell

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

const (
	// pageBytes is the unit in which an index takes memory. Half a page lies
	// unused on average, which is 2% of a region of 40,000 rows.
	pageBytes = 256 << 10
	// slabBytes is the unit in which the process does. Indexes share slabs so
	// that all can have huge pages, without which most reranks miss the TLB.
	slabBytes = 16 << 20
	// An index with largeCells cells has some thousands of rows on the way.
	largeCells = 16
)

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
		a.pages, a.current = append(a.pages, p), p.memory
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

// pages serves every index in the process, as the heap would. It is mapped
// memory because the collector lets garbage grow in proportion to its heap.
var pages pool

type pool struct {
	mu    sync.Mutex // guards slabs and their free lists
	slabs []*slab
}

type slab struct {
	memory []byte
	free   []page
}

type page struct {
	slab   *slab
	memory []byte
}

// get prefers the oldest slab with room, so that younger ones can drain.
func (p *pool) get() page {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.slabs, func(s *slab) bool { return len(s.free) > 0 })
	if i < 0 {
		i, p.slabs = len(p.slabs), append(p.slabs, mapSlab())
	}
	s := p.slabs[i]
	taken := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	return taken
}

func (p *pool) put(freed page) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := freed.slab
	if s.free = append(s.free, freed); len(s.free) < slabBytes/pageBytes {
		return
	}
	p.slabs = slices.DeleteFunc(p.slabs, func(other *slab) bool { return other == s })
	if err := unix.Munmap(s.memory); err != nil {
		panic(fmt.Sprintf("cell: unmapping a slab: %v", err))
	}
}

func mapSlab() *slab {
	memory, err := unix.Mmap(-1, 0, slabBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("cell: out of memory for codes: %v", err))
	}
	adviseHugePages(memory)
	s := &slab{memory: memory}
	for end := slabBytes; end > 0; end -= pageBytes {
		s.free = append(s.free, page{s, memory[end-pageBytes : end]})
	}
	return s
}
