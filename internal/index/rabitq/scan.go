package rabitq

import (
	"math"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// batchRows is the most rows scanned before the limit is looked at again.
const batchRows = 32 * kernel.Lanes

// A short code's bound lies scanSigmas standard errors below its estimate. For 13 results from
// five million rows, 1.8, 2, 2.2 and 2.5 rerank 190, 220, 260 and 335 rows, and lose 0.2%,
// 0.14%, 0.08% and 0.05% of the neighbours.
const (
	scanSigmas     = 2.2
	thoroughSigmas = 3.5
)

var infinity = float32(math.Inf(1))

// scanner is the working memory of a scan.
type scanner struct {
	sigmas float32
	signs  vector.SignScanner
	blocks []*byte // see listBlocks
	// The query is prepared for the next cell before the current one is scanned, so that the
	// two overlap. Even and odd probes take turns with these.
	queries [2]vector.SignQuery
	codes   []int8 // the memory of queries
	pending pending
	// Rows that have been chosen for reranking wait here while their records arrive.
	waiting []queuedRow
}

// queuedRow is a row that its short code could not rule out.
type queuedRow struct {
	probe  *probe
	record *record
	bound  float32
	place  int32 // in the cell
}

// scanProbes scans the cells in the order in which they were named. Any order gives a right
// answer, but near cells first tighten the limit soonest.
func (s *Searcher) scanProbes() {
	if len(s.probes) == 0 {
		return
	}
	sc := &s.scanner
	sc.blocks, sc.codes = s.listBlocks(sc.blocks[:0]), vector.Resize(sc.codes, len(sc.queries)*s.width)
	blocks := sc.blocks
	for _, block := range blocks[:min(len(blocks), lookAhead)] {
		kernel.PrefetchEarly(unsafe.Slice(block, s.blockBytes))
	}
	sc.pending.reset()
	s.prepare(0)
	for i := range s.probes {
		if i+1 < len(s.probes) {
			s.prepare(i + 1)
		}
		p := &s.probes[i]
		if p.sparse() {
			s.queuePicked(p)
			continue
		}
		sc.signs.Load(&sc.queries[i%2])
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

// aimAt prepares to scan short codes that are relative to a centroid in a source's index.
func (s *Searcher) aimAt(source int, centroid []float32) {
	if query := s.queryIn(source); s.metric == vector.IP {
		s.scanner.signs.AimIP(query, centroid, s.scanner.sigmas)
	} else {
		s.scanner.signs.AimL2(query, centroid, s.scanner.sigmas)
	}
}

// noise returns what probe.noise holds.
func (s *Searcher) noise(p *probe) float32 {
	if s.metric == vector.IP {
		return roundoff * sqrt(kernel.Dot(p.centroid, p.centroid))
	}
	return roundoff * s.sources[p.source].length / sqrt(float32(s.width))
}

func (s *Searcher) queue(p *probe, n int, bound float32) {
	r := s.recordIn(p.runs, n)
	kernel.Prefetch(s.bytes(r))
	s.scanner.waiting = append(s.scanner.waiting, queuedRow{p, r, bound, int32(n)})
}
