package rabitq

import (
	"math"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// batchRows is the most rows scanned before the limit is looked at again.
const batchRows = 32 * kernel.Lanes

var infinity = float32(math.Inf(1))

// scanner is the working memory of a scan.
type scanner struct {
	thorough bool
	blocks   blockList // see listBlocks

	// These are for the cell being scanned. The table is local or shared.
	table    *lookupTable
	estimate kernel.Estimate
	spare    float32 // times a row's scale, what is added to its bound to test it against a guessed ceiling

	local, shared lookupTable
	sharedFor     *float32 // the rotated query of which shared is the table

	pending pending
	// Rows that have been chosen for reranking wait here, so that their records are fetched together.
	waiting []queuedRow

	// These are scratch space for kernel.PrefetchEach, and for screenWaiting.
	headers []*cell
	lines   []*byte
	coded   []kernel.Coded
	squares []float32
}

// queuedRow is a row that its short code could not rule out.
type queuedRow struct {
	probe  *probe
	record *record
	bound  float32
}

// scanProbes scans the cells in the order in which they were named. Any order gives a right
// answer, but near cells first tighten the limit soonest.
func (s *Searcher) scanProbes() {
	if len(s.probes) == 0 {
		return
	}
	sc := &s.scanner
	sc.blocks = s.listBlocks(sc.blocks[:0])
	blocks := sc.blocks.pointers()
	sc.pending.reset()
	for i := range s.probes {
		s.prepare(i)
		p := &s.probes[i]
		if p.rows == 0 {
			continue
		}
		if p.sparse() {
			s.queuePicked(p)
			continue
		}
		s.aim(p)
		for first := 0; first < p.rows; first += batchRows {
			n := kernel.WholeLanes(min(batchRows, p.rows-first)) / kernel.Lanes
			s.scanBatch(i, first, blocks[:n], blocks[lookAhead:])
			blocks = blocks[n:]
			s.rerankIfDue(n * s.blockBytes)
		}
		s.work.Scanned += p.rows
	}
	s.rerankPending()
	clear(s.probes)
	s.probes = s.probes[:0]
}

// noise returns what probe.noise holds.
func (s *Searcher) noise(p *probe) float32 {
	if s.metric == vector.IP {
		return roundoff * sqrt(p.cell.square)
	}
	return roundoff * s.sources[p.source].length / sqrt(float32(s.width))
}

func (s *Searcher) queue(p *probe, n int, bound float32) {
	s.scanner.waiting = append(s.scanner.waiting, queuedRow{p, s.recordIn(p.runs, n), bound})
}
