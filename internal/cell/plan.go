package cell

import (
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// lookAhead is how many blocks the prefetches run ahead of the scan. Anything
// from 6 to 48 measured the same.
const lookAhead = 12

// centresAhead is the same for the centres, while their distances are worked out.
const centresAhead = 4

// plan is the order of a scan. A scan waits on memory more than it computes,
// and knowing every block in advance lets it prefetch across cells and indexes.
type plan struct {
	distances []float32 // to each probe's centre
	order     []uint32  // of the probes, the nearest first
	blocks    []*byte   // of those probes in that order, and lookAhead more
}

// makePlan puts near cells first because they tighten the limit soonest, and a
// tight limit saves reranks.
func (s *Searcher) makePlan() {
	p := &s.plan
	p.distances, p.blocks = p.distances[:0], p.blocks[:0]
	for i := range s.probes {
		probe := &s.probes[i]
		if probe.rows = int(probe.cell.rows.Load()); probe.rows > 0 {
			probe.runs = probe.cell.runs()
		}
	}
	for i := range s.probes {
		if next := i + centresAhead; next < len(s.probes) {
			kernel.Prefetch(s.probes[next].centre)
		}
		probe := &s.probes[i]
		if probe.rows > 0 {
			kernel.Prefetch(probe.runs)
		}
		probe.distance = s.centreDistance(probe)
		p.distances = append(p.distances, probe.distance)
	}
	p.distances = kernel.PadLanes(p.distances)
	p.order = kernel.Order(p.order, p.distances, len(s.probes))
	for _, i := range p.order {
		if !s.probes[i].sparse() {
			p.blocks = s.appendBlocks(p.blocks, &s.probes[i])
		}
	}
	if n := len(p.blocks); n > 0 {
		for range lookAhead {
			p.blocks = append(p.blocks, p.blocks[n-1])
		}
	}
}

func (s *Searcher) centreDistance(p *probe) float32 {
	if s.metric == vector.IP {
		return -kernel.Dot(s.queryIn(p.source), p.centre)
	}
	return kernel.SquaredL2(s.queryIn(p.source), p.centre)
}

func (l layout) appendBlocks(blocks []*byte, p *probe) []*byte {
	for i, r := range p.runs {
		end := p.rows
		if i+1 < len(p.runs) {
			end = min(end, p.runs[i+1].first)
		}
		for n := r.first; n < end; n += kernel.Lanes {
			blocks = append(blocks, l.block(r, n))
		}
	}
	return blocks
}
