package rabitq

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// pageBytes is the unit in which an index takes memory. Half a page lies
	// unused on average, which is 2% of a region of 40,000 rows.
	pageBytes = 256 << 10
	// slabPages is the unit in which the process does. Indexes share slabs so
	// that all can have huge pages, without which most reranks miss the TLB.
	slabPages = 64
	// hugePages is how many pages make a huge page. Memory goes back to the
	// system in that unit, since giving back less would break one up.
	hugePages = 2 << 20 / pageBytes
	// Up to maxKeptPages that have been freed stay resident for up to keepFor. Under churn the next
	// repack or load soon needs as many, and new pages cost more than filling them does.
	maxKeptPages, keepFor = 4 * slabPages, 5 * time.Second
)

// pages serves every index in the process, as the heap would. It is mapped
// memory because the collector lets garbage grow in proportion to its heap.
var pages pool

type pool struct {
	mu        sync.Mutex // guards the fields below, and the slabs' free bits
	slabs     []*slab    // oldest first
	made      int
	empty     []*slab // that have left slabs, and are still mapped
	kept      int     // pages that are free and still resident
	releasing bool    // a timer will release those
}

type slab struct {
	serial int // how many slabs were made before it
	memory []byte
	free   uint64 // a bit for each page
	kept   uint64 // those of free that are still resident
}

type page struct {
	slab   *slab
	number int
}

func (p page) memory() []byte { return p.slab.memory[p.number*pageBytes:][:pageBytes] }

// get returns the first free page of the oldest slab, so that later ones can drain.
func (p *pool) get() page {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.slabs, func(s *slab) bool { return s.free != 0 })
	if i < 0 {
		i, p.slabs = len(p.slabs), append(p.slabs, p.nextSlab())
	}
	s := p.slabs[i]
	number := bits.TrailingZeros64(s.free)
	p.kept -= int(s.kept >> number & 1)
	s.free &^= 1 << number
	s.kept &= s.free
	return page{s, number}
}

// nextSlab returns an empty slab that is newer than all the others.
func (p *pool) nextSlab() *slab {
	if len(p.empty) == 0 {
		p.empty = append(p.empty, mapSlab())
	}
	s := p.empty[0]
	s.serial, p.empty = p.made, slices.Delete(p.empty, 0, 1)
	p.made++
	return s
}

func (p *pool) put(freed page) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := freed.slab
	s.free |= 1 << freed.number
	s.kept |= 1 << freed.number
	p.kept++
	if s.free == math.MaxUint64 {
		p.slabs, p.empty = slices.DeleteFunc(p.slabs, func(other *slab) bool { return other == s }), append(p.empty, s)
	}
	if p.kept > maxKeptPages {
		p.release()
	} else if !p.releasing {
		p.releasing = true
		time.AfterFunc(keepFor, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.releasing = false
			p.release()
		})
	}
}

// release gives the empty slabs and the free huge pages back to the system. The caller holds p.mu.
func (p *pool) release() {
	for _, s := range p.empty {
		if err := unix.Munmap(s.memory); err != nil {
			panic(fmt.Sprintf("rabitq: unmapping a slab: %v", err))
		}
	}
	const wholeHugePage = 1<<hugePages - 1
	for _, s := range p.slabs {
		for first := 0; s.kept>>first != 0; first += hugePages {
			if s.free>>first&wholeHugePage == wholeHugePage && s.kept>>first&wholeHugePage != 0 {
				// If this fails the memory merely stays resident.
				_ = unix.Madvise(s.memory[first*pageBytes:][:hugePages*pageBytes], unix.MADV_DONTNEED)
			}
		}
		s.kept = 0
	}
	p.empty, p.kept = nil, 0
}

// MappedBytes returns the address space that the process's indexes have outside the heap. Most of it is resident.
func MappedBytes() uint64 {
	pages.mu.Lock()
	defer pages.mu.Unlock()
	return uint64(len(pages.slabs)) * slabPages * pageBytes
}

// HighWaterMark divides the slabs that would hold every page in use from those that
// could be given back. Free pages below it cost memory, unless a whole huge page
// of them lies together.
type HighWaterMark struct {
	serial int // of the newest slab below the mark
	free   int // pages below the mark
}

// FindHighWaterMark describes the memory of all the process's indexes as it is now.
func FindHighWaterMark() HighWaterMark { return pages.highWaterMark() }

func (p *pool) highWaterMark() (t HighWaterMark) {
	p.mu.Lock()
	defer p.mu.Unlock()
	used := 0
	for _, s := range p.slabs {
		used += slabPages - bits.OnesCount64(s.free)
	}
	for _, s := range p.slabs[:(used+slabPages-1)/slabPages] {
		t.serial, t.free = s.serial, t.free+bits.OnesCount64(s.free)
	}
	return t
}

// Strands reports whether x has pages above the mark, and Repack would move all
// of it below. It is for x's writer.
func (t HighWaterMark) Strands(x *Index) bool {
	held := x.arena.pages
	return len(held) <= t.free && slices.ContainsFunc(held, func(p page) bool { return p.slab.serial > t.serial })
}

func mapSlab() *slab {
	memory, err := unix.Mmap(-1, 0, slabPages*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("rabitq: out of memory for codes: %v", err))
	}
	adviseHugePages(memory)
	return &slab{memory: memory, free: math.MaxUint64}
}
