package rabitq

import (
	"slices"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// lookAhead is how many blocks the prefetches run ahead of the scan. Anything
// from 16 to 64 measured about the same.
const lookAhead = 32

// centroidsAhead is the same for the centroids, in cells.
const centroidsAhead = 6

// touchBatch is how many cells have their first pages touched together. See touchPages.
const touchBatch = 16

// listBlocks lists the blocks that the probes will scan, and lookAhead more. A scan waits
// on memory more than it computes, and knowing every block in advance lets it prefetch across
// cells and indexes.
func (s *Searcher) listBlocks(blocks []*byte) []*byte {
	for i := range s.probes {
		p := &s.probes[i]
		p.rows = int(p.cell.rows.Load())
		if p.rows > 0 {
			p.runs = p.cell.runs()
			kernel.Prefetch(p.runs)
			if p.cell.centroid != nil {
				p.centroid = unsafe.Slice(p.cell.centroid, s.width)
			}
		}
		if i < centroidsAhead {
			kernel.Prefetch(p.centroid)
		}
	}
	for i := range s.probes {
		if p := &s.probes[i]; !p.sparse() {
			blocks = s.appendBlocks(blocks, p)
		}
	}
	if n := len(blocks); n > 0 {
		for range lookAhead {
			blocks = append(blocks, blocks[n-1])
		}
	}
	return blocks
}

// prepare measures the distance to the centroid of probe i, and prepares the query for its cell.
func (s *Searcher) prepare(i int) {
	sc, p := &s.scanner, &s.probes[i]
	if i%touchBatch == 0 {
		s.touchPages(i + centroidsAhead)
	}
	if next := i + centroidsAhead; next < len(s.probes) {
		kernel.Prefetch(s.probes[next].centroid)
	}
	query, prepared, code := s.queryIn(p.source), &sc.queries[i%2], sc.codes[i%2*s.signs:][:s.signs]
	switch {
	case p.sparse():
		p.distance = s.centroidDistance(p)
	case s.metric == vector.IP:
		p.distance = prepared.SetIP(code, query, p.centroid, sc.sigmas)
	default:
		p.distance = prepared.SetL2(code, query, p.centroid, sc.sigmas)
	}
	p.noise = s.noise(p)
}

// touchPages prefetches one line of each of a batch of cells. The first access to a cell
// misses the TLB, and the processor overlaps those misses only if they come close together.
func (s *Searcher) touchPages(first int) {
	for i := first; i < min(first+touchBatch, len(s.probes)); i++ {
		kernel.PrefetchEarly(s.probes[i].centroid[:1])
	}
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
