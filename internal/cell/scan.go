package cell

import (
	"math"

	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// batchRows is the most rows scanned before the limit is looked at again.
const batchRows = 32 * kernel.Lanes

// A short code's bound lies scanSigmas standard errors below its estimate. On a
// million rows 1.2, 1.6 and 3 rerank 100, 140 and 400 rows, and lose 0.8%, 0.3%
// and none of the neighbours; 2 loses 0.1%.
const (
	scanSigmas     = 2
	thoroughSigmas = 3.5
)

var infinity = float32(math.Inf(1))

// scanner is the working memory of a scan.
type scanner struct {
	sigmas float32
	signs  vector.SignScanner
	bounds [batchRows]float32
	passed [batchRows]uint32
	// Rows that passed wait here for one batch, while their records arrive.
	waiting []suspect
}

// suspect is a row that its short code could not rule out.
type suspect struct {
	probe  *probe
	record *record
	bound  float32
	place  int32 // in the cell
}

func (s *Searcher) scanProbes() {
	s.makePlan()
	sc, blocks := &s.scanner, s.plan.blocks
	for _, i := range s.plan.order {
		p := &s.probes[i]
		if p.sparse() {
			s.queuePicked(p)
			continue
		}
		s.aimAt(p.source, p.centre)
		p.noise = s.noise(p)
		for first := 0; first < p.rows; first += batchRows {
			rows := min(batchRows, p.rows-first)
			bounds := sc.bounds[:kernel.WholeLanes(rows)]
			n := len(bounds) / kernel.Lanes
			sc.signs.Scan(bounds, blocks[:n], blocks[lookAhead:])
			blocks = blocks[n:]
			s.rerankWaiting()
			s.sift(p, first, rows)
		}
		s.work.Scanned += p.rows
	}
	s.rerankWaiting()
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
		return roundoff * sqrt(kernel.Dot(p.centre, p.centre))
	}
	return roundoff * s.sources[p.source].length / sqrt(float32(s.width))
}

// sift picks the suspects out of a batch of rows that begins at first.
func (s *Searcher) sift(p *probe, first, rows int) {
	sc := &s.scanner
	bounds := kernel.PadLanes(sc.bounds[:rows])
	if s.best.limit == infinity {
		// With no limit yet every row would pass, so set one from the likeliest.
		if p.picked != nil {
			p.keepPicked(bounds, first)
		}
		likeliest := s.suspect(p, first, bounds, kernel.Cutoff(bounds, 2*s.best.k, s.best.k))
		s.rerankWaiting()
		for _, i := range likeliest {
			bounds[i] = infinity
		}
		if s.best.limit == infinity {
			s.suspectTheRest(p, first, rows, likeliest)
			return
		}
	}
	s.suspect(p, first, bounds, s.best.limit)
}

// suspect queues the rows whose bound is below limit, and returns their places in bounds.
func (s *Searcher) suspect(p *probe, first int, bounds []float32, limit float32) []uint32 {
	passed := s.scanner.passed[:kernel.Below(s.scanner.passed[:], bounds, limit)]
	for _, i := range passed {
		if p.includes(first + int(i)) {
			s.queue(p, first+int(i), bounds[i])
		}
	}
	return passed
}

// suspectTheRest queues every row but those done, even one whose bound
// overflowed: a search must find k rows if there are k.
func (s *Searcher) suspectTheRest(p *probe, first, rows int, done []uint32) {
	for i := range rows {
		if len(done) > 0 && int(done[0]) == i {
			done = done[1:]
		} else if p.includes(first + i) {
			s.queue(p, first+i, -infinity)
		}
	}
}

func (s *Searcher) queue(p *probe, n int, bound float32) {
	r := s.recordIn(p.runs, n)
	kernel.Prefetch(s.bytes(r))
	s.scanner.waiting = append(s.scanner.waiting, suspect{p, r, bound, int32(n)})
}
