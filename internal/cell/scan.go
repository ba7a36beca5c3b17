package cell

import (
	"math"

	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

const (
	// batchRows is the most rows scanned before the limit is looked at again.
	batchRows = 32 * kernel.Lanes

	// A Gaussian vector makes an angle with its signs whose cosine is
	// sqrt(2/π). The signs' estimate of an inner product u·r then errs by
	// the tangent of that angle times |u||r|/sqrt(width).
	signCosine  = 0.7979
	signTangent = 0.7555
)

// scanSigmas is how many of those errors lie between an estimate and its bound.
const scanSigmas = 1.6

var infinity = float32(math.Inf(1))

// scanner is the working memory of a scan.
type scanner struct {
	code   []int8
	tables []byte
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
}

func (s *Searcher) scanProbes() {
	s.makePlan()
	sc, blocks := &s.scanner, s.plan.blocks
	sc.code, sc.tables = resize(sc.code, s.width), resize(sc.tables, kernel.TableBytes(s.width))
	for _, key := range s.plan.order {
		p := &s.probes[uint32(key)]
		estimate, querySum := s.prepare(p)
		for first := 0; first < p.rows; first += batchRows {
			rows := min(batchRows, p.rows-first)
			bounds := sc.bounds[:kernel.WholeLanes(rows)]
			n := len(bounds) / kernel.Lanes
			kernel.ScanBlocks(bounds, blocks[:n], blocks[lookAhead:], sc.tables, querySum, estimate)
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

// prepare builds the tables for a cell, and returns the function that turns
// their sums into lower bounds. With r a row's residual and c its centre,
//
//	|q-c-r|² = |u|² + |r|² - 2 u·r     where u = q - c
//	-q·(c+r) = -q·c - a c·r - u·r      where u = q - a c, at right angles to c
//
// The middle term is the row's bias, so that only u·r is estimated.
func (s *Searcher) prepare(p *probe) (e kernel.Estimate, querySum float32) {
	query, along, weight := s.queryIn(p.source), float32(1), float32(2)
	if s.metric == vector.IP {
		dot, square := kernel.Dot(query, p.centre), kernel.Dot(p.centre, p.centre)
		along, weight = dot/max(square, 1e-30), 1
		e.Base, e.BiasWeight = -dot, -along
		p.noise = roundoff * sqrt(square)
	} else {
		p.noise = roundoff * s.sources[p.source].length / sqrt(float32(s.width))
	}
	kernel.AddScaled(s.scratch, query, p.centre, -along)
	u := kernel.Encode(s.scanner.code, s.scratch, kernel.TablePeak)
	kernel.BuildTables(s.scanner.tables, s.scanner.code)
	if s.metric != vector.IP {
		e.Base, e.BiasWeight = u.Exact, 1-1.0/256 // less the rounding of the bias
	}
	weight /= sqrt(float32(s.width))
	e.Slope = -weight * u.Step / signCosine
	e.Intercept = -weight * scanSigmas * signTangent * sqrt(u.Exact)
	return e, u.Sum
}

// sift picks the suspects out of a batch of rows that begins at first.
func (s *Searcher) sift(p *probe, first, rows int) {
	sc := &s.scanner
	bounds := sc.bounds[:kernel.WholeLanes(rows)]
	for i := rows; i < len(bounds); i++ {
		bounds[i] = infinity
	}
	if s.best.limit == infinity {
		// With no limit yet every row would pass, so set one from the likeliest.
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
		s.queue(p, first+int(i), bounds[i])
	}
	return passed
}

// suspectTheRest queues every row but those done, even one whose bound
// overflowed: a search must find k rows if there are k.
func (s *Searcher) suspectTheRest(p *probe, first, rows int, done []uint32) {
	for i := range rows {
		if len(done) > 0 && int(done[0]) == i {
			done = done[1:]
		} else {
			s.queue(p, first+i, -infinity)
		}
	}
}

func (s *Searcher) queue(p *probe, n int, bound float32) {
	i := 0
	for i+1 < len(p.runs) && p.runs[i+1].first <= n {
		i++
	}
	r := s.record(p.runs[i], n)
	s.prefetch(r)
	s.scanner.waiting = append(s.scanner.waiting, suspect{p, r, bound})
}
