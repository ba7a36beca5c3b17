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
func (s *Searcher) listBlocks(blocks []*byte) []*byte {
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
		x, first := s.sources[p.source].index, len(blocks)
		blocks = x.appendBlocks(blocks, p)
		for b := first; b < min(len(blocks), lookAhead); b++ {
			kernel.PrefetchEarly(unsafe.Slice(blocks[b], x.blockBytes))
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

func (l layout) appendBlocks(blocks []*byte, p *probe) []*byte {
	for i, r := range p.runs {
		end := p.rows
		if i+1 < len(p.runs) {
			end = min(end, p.runs[i+1].first)
		}
		used, count := len(blocks), max(0, end-r.first+kernel.Lanes-1)/kernel.Lanes
		blocks = slices.Grow(blocks, count)[:used+count]
		for j := range blocks[used:] {
			blocks[used+j] = (*byte)(unsafe.Add(r.blocks, j*l.blockBytes))
		}
	}
	return blocks
}
