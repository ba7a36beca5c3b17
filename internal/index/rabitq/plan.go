package rabitq

import (
	"slices"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// lookAhead is how many blocks the prefetches run ahead of the scan. Anything
// from 16 to 64 measured about the same.
const lookAhead = 32

// centroidsAhead is the same for the centroids, in cells.
const centroidsAhead = 6

// touchBatch is how many cells have their first pages touched together. See touchPages.
const touchBatch = 32

// smallPage is the unit of the TLB in a virtual machine whose host has no huge pages.
const smallPage = 4096

// listBlocks lists the blocks that the probes will scan, and lookAhead more. A scan waits
// on memory more than it computes, and knowing every block in advance lets it prefetch across
// cells and indexes.
func (s *Searcher) listBlocks(blocks blockList) blockList {
	s.prefetchHeaders()
	lines := s.scanner.lines[:0]
	for i := range s.probes {
		p := &s.probes[i]
		p.rows = int(p.cell.rows.Load())
		if p.rows > 0 {
			p.runs, p.local = p.cell.runs(), p.cell.local
			s.useStoredCentroid(p)
		}
		if len(p.runs) > len(p.cell.inline) {
			lines = append(lines, (*byte)(unsafe.Pointer(&p.runs[0])), (*byte)(unsafe.Pointer(&p.runs[len(p.runs)-1].blocks)))
		}
	}
	kernel.PrefetchEach(lines, 0)
	s.scanner.lines = lines
	s.touchPages(0, centroidsAhead)
	for i := range min(centroidsAhead, len(s.probes)) {
		kernel.Prefetch(s.centroidMemory(&s.probes[i]))
	}
	for i := range s.probes {
		p := &s.probes[i]
		if p.sparse() {
			continue
		}
		first := len(blocks)
		blocks = blocks.appendCell(p, s.blockBytes)
		for b := first; b < min(len(blocks), lookAhead); b++ {
			kernel.PrefetchEarly(unsafe.Slice(blocks.pointers()[b], s.blockBytes))
		}
	}
	if n := len(blocks); n > 0 {
		for range lookAhead {
			blocks = append(blocks, blocks[n-1])
		}
	}
	return blocks
}

func (s *Searcher) prefetchHeaders() {
	headers := vector.Resize(s.scanner.headers, len(s.probes))
	for i := range headers {
		headers[i] = s.probes[i].cell
	}
	kernel.PrefetchAll(headers, int(unsafe.Sizeof(cell{})))
	clear(headers)
	s.scanner.headers = headers
}

// useStoredCentroid makes a probe, whose cell has rows, use the exact copy of its centroid if there is one.
func (s *Searcher) useStoredCentroid(p *probe) {
	if !s.wide && p.cell.centroid != nil {
		p.centroid = unsafe.Slice((*float32)(p.cell.centroid), s.width)
	}
}

// usesRoundedCentroid reports whether a probe's distance is measured to the rounded copy of its centroid.
func (s *Searcher) usesRoundedCentroid(p *probe) bool {
	return s.wide && p.rows > 0 && p.cell.centroid != nil && !p.cell.local
}

// centroidMemory returns what prepare will read for a probe.
func (s *Searcher) centroidMemory(p *probe) []byte {
	if s.usesRoundedCentroid(p) {
		return unsafe.Slice((*byte)(p.cell.centroid), s.centroidBytes())
	}
	return codec.FloatBytes(p.centroid)
}

// prepare measures the distance to the centroid of probe i.
func (s *Searcher) prepare(i int) {
	if i%touchBatch == 0 {
		s.touchPages(i+centroidsAhead, touchBatch)
	}
	if next := i + centroidsAhead; next < len(s.probes) {
		kernel.PrefetchEarly(s.centroidMemory(&s.probes[next]))
	}
	p := &s.probes[i]
	if p.rows == 0 {
		return
	}
	p.noise = s.noise(p)
	if !s.usesRoundedCentroid(p) {
		p.distance = s.centroidDistance(p)
		return
	}
	src := &s.sources[p.source]
	code, step := s.roundedCentroid(p.cell.centroid)
	product := *step * src.step * kernel.Int8Dot(src.code, code)
	deviation := s.rounding * hypot(*step*src.length, src.step*sqrt(p.cell.square))
	p.distance, p.distanceError = -product, deviation
	if s.metric != vector.IP {
		p.distance, p.distanceError = max(0, src.length*src.length+p.cell.square-2*product), 2*deviation
	}
}

// touchPages prefetches one line from each of the first two pages of a batch of cells, and
// from each of their later runs, so that the misses of the TLB overlap.
func (s *Searcher) touchPages(first, cells int) {
	lines := s.scanner.lines[:0]
	for i := first; i < min(first+cells, len(s.probes)); i++ {
		lines = append(lines, &s.centroidMemory(&s.probes[i])[0])
	}
	kernel.PrefetchEach(lines, 0)
	kernel.PrefetchEach(lines, smallPage)
	lines = lines[:0]
	for i := first; i < min(first+cells, len(s.probes)); i++ {
		for r := 1; r < len(s.probes[i].runs); r++ {
			lines = append(lines, (*byte)(s.probes[i].runs[r].blocks))
		}
	}
	kernel.PrefetchEach(lines, 0)
	s.scanner.lines = lines
}

func (s *Searcher) centroidDistance(p *probe) float32 {
	if s.metric == vector.IP {
		return -kernel.Dot(s.queryIn(p.source), p.centroid)
	}
	return kernel.SquaredL2(s.queryIn(p.source), p.centroid)
}

// blockList lists blocks by their addresses, which are hidden from the collector. Pointers would each take a write
// barrier while it runs, and keep closed indexes in memory. The sources keep the blocks alive for as long as they are read.
type blockList []uintptr

// pointers returns the list in the form that kernels take. It must not be written to.
func (b blockList) pointers() []*byte {
	return unsafe.Slice((**byte)(unsafe.Pointer(unsafe.SliceData(b))), len(b))
}

// appendCell appends the blocks of a probe. It writes eight at a time, since the end of a loop is seldom predicted.
func (b blockList) appendCell(p *probe, blockBytes int) blockList {
	used, step := len(b), uintptr(blockBytes)
	b = slices.Grow(b, p.rows/kernel.Lanes+1+8)
	b = b[:cap(b)]
	for i := range p.runs {
		end := p.rows
		if i+1 < len(p.runs) {
			end = min(end, int(p.runs[i+1].first))
		}
		last := used + max(0, end-int(p.runs[i].first)+kernel.Lanes-1)/kernel.Lanes
		for at := uintptr(p.runs[i].blocks); used < last; used, at = used+8, at+8*step {
			to := (*[8]uintptr)(b[used:])
			to[0], to[1], to[2], to[3] = at, at+step, at+2*step, at+3*step
			to[4], to[5], to[6], to[7] = at+4*step, at+5*step, at+6*step, at+7*step
		}
		used = last
	}
	return b[:used]
}
