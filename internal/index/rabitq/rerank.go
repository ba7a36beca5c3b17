package rabitq

import (
	"math"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

const (
	// A distance from an SQ8 code has a Gaussian error of known size. It is
	// reported only if scoreSigmas of those are within scoreTolerance, which
	// leaves under one wrong score in ten million even of those at the edge.
	scoreTolerance = 0.01
	scoreSigmas    = 5.5
	// rankSigmas is the doubt allowed for when ranking, where a slip costs
	// only a little recall.
	rankSigmas = 3
	// crowdedSigmas keeps what the SQ8 codes lose to about 1% of recall. See closeCall.
	crowdedSigmas = 0.05

	// roundoff bounds the relative error of rotating in float32.
	roundoff = 4e-7
	// rightAngle is the squared distance between unit vectors of cosine 0.
	// Cosine is searched as that distance, which is twice Metric.Distance.
	rightAngle = 2
)

// ErrorSigmas is how many standard errors make a Hit's Error.
const ErrorSigmas = scoreSigmas

// roundingError returns the standard deviation of rounding, in steps.
func roundingError(dim int) float32 {
	if dim < 8 {
		// So few values are behind all the rotated coordinates that their
		// errors are not independent, and the sum has heavier tails.
		return 2 / sqrt(12)
	}
	return 1 / sqrt(12)
}

func (s *Searcher) fetchWaiting() {
	sc := &s.scanner
	sc.lines = vector.Resize(sc.lines, len(sc.waiting))
	for i := range sc.lines {
		sc.lines[i] = (*byte)(unsafe.Pointer(sc.waiting[i].record))
	}
	kernel.PrefetchAll(sc.lines, s.recordBytes)
	clear(sc.lines) // An idle Searcher must keep no region in memory.
}

// screenWaiting drops the waiting rows that their SQ8 codes put well beyond the limit, as most are. One kernel
// measures them all, with no branch between one row and the next. It serves the usual case only.
func (s *Searcher) screenWaiting() {
	sc := &s.scanner
	if s.wide || s.metric == vector.IP || s.length == 0 || len(s.queries) != s.width || s.best.limit == infinity {
		return
	}
	sc.coded, sc.squares = vector.Resize(sc.coded, len(sc.waiting)), vector.Resize(sc.squares, len(sc.waiting))
	for i, w := range sc.waiting {
		sc.coded[i] = kernel.Coded{Centroid: &w.probe.centroid[0], Code: &s.code(w.record)[0], Step: &w.record.step}
	}
	kernel.CodesL2(sc.squares, s.queries, sc.coded, sc.coded)
	clear(sc.coded)
	// Rounding moves a row by under sqrt(width) of its steps, and sq8Distance allows for rankSigmas more.
	reach, steps := sqrt(s.best.limit)*(1+8*roundoff), sqrt(float32(s.width))+rankSigmas
	kept := 0
	for i, w := range sc.waiting {
		sc.waiting[kept] = w
		radius := reach + 2*steps*(w.record.step*s.rounding+w.probe.noise)
		if !(sc.squares[i] > radius*radius) || sc.squares[i] == infinity || w.record.step == noDirection {
			kept++
		}
	}
	s.work.Reranked += len(sc.waiting) - kept
	clear(sc.waiting[kept:])
	sc.waiting = sc.waiting[:kept]
}

func (s *Searcher) rerankWaiting() {
	s.fetchWaiting()
	s.screenWaiting()
	for _, w := range s.scanner.waiting {
		if w.bound >= s.best.limit {
			continue
		}
		source := w.probe.source
		s.work.Reranked++
		c := candidate{source: int32(source), row: w.record.row}
		if s.wide {
			c.distance, c.sigma = s.extendedDistance(w)
		} else {
			c.distance, c.sigma = s.sq8Distance(w.probe, w.record)
		}
		if accept := s.sources[source].accept; s.best.wants(c) && (accept == nil || accept(c.row)) {
			// A residual of zero stands for a row that was found without codes.
			c.centroidDistance, c.residual = w.probe.distance, max(w.record.norm, math.SmallestNonzeroFloat32)
			if w.probe.listed {
				c.centroidDistance = s.centroidDistance(w.probe)
			}
			s.best.addScanned(c, w.bound)
		}
	}
	clear(s.scanner.waiting) // or they would keep closed indexes in memory
	s.scanner.waiting = s.scanner.waiting[:0]
}

// sq8Distance returns a row's distance by its SQ8 code, and the standard
// deviation of that figure.
func (s *Searcher) sq8Distance(p *probe, r *record) (distance, sigma float32) {
	query := s.queryIn(p.source)
	switch {
	case s.metric == vector.IP:
		distance = -kernel.Dot(query, p.centroid) - r.step*kernel.CodeDot(query, s.code(r))
		sigma = s.length * (r.step*s.rounding + p.noise)
	case s.metric == vector.Cosine && (r.step == noDirection || s.length == 0):
		return rightAngle, 0
	default:
		distance = kernel.CodeL2(query, p.centroid, s.code(r), r.step)
		sigma = 2*sqrt(distance)*(r.step*s.rounding+p.noise) + roundoff*distance
		sigma += float32(s.width) * p.noise * p.noise // even a distance of zero may be all noise
		distance = max(0, distance-float32(s.width)*r.step*r.step/12)
	}
	return finite(distance, sigma)
}

// finite passes on a distance and its doubt, unless they overflowed: then only the
// raw vector can say.
func finite(distance, sigma float32) (float32, float32) {
	if sum := distance + sigma; sum-sum != 0 {
		return overflow, overflow / 8
	}
	return distance, sigma
}

const overflow = math.MaxFloat32 / 2

// settle replaces the distances that are too doubtful with exact ones.
func (s *Searcher) settle(read ReadRaw) error {
	candidates := s.withoutUnlikely(s.best.drain())
	closeCall := s.closeCall(candidates)
	s.markTies(candidates)
	s.markCrowds(candidates)
	s.prefetched, s.doubtful = 0, s.doubtful[:0]
	for i, c := range candidates {
		if i >= s.best.k+maxTies && s.best.limit <= justAbove(s.best.own) && !c.copy {
			continue // It was kept in case it equals the query, and k rows are already as good as that.
		}
		if !s.mayPlace(c) {
			continue
		}
		if !c.settled() && (c.tied || c.distance+rankSigmas*c.sigma >= closeCall || !s.accurate(c)) {
			if s.wide {
				s.prefetchRaw(candidates, i)
			}
			if err := s.improve(&c, read); err != nil {
				return err
			}
			if !c.settled() {
				s.doubtful = append(s.doubtful, c)
				continue
			}
		}
		s.best.add(c)
	}
	return s.settleFromRaw(read)
}

const (
	// shortResult is the most rows that a gateway asks for when its client wants five.
	shortResult = 7
	// twinResidual is the share by which the residuals of two near-duplicates may differ in length.
	twinResidual = 1.0 / 64
	// tieWindow is how many of the next candidates each is compared with.
	tieWindow = 4
)

// markTies marks the candidates, which are in order, that their codes may have put in the wrong order.
// The client's cut may fall between any two, since the gateway merges several nodes' rows. In a long
// result a chance tie seldom lies at the cut, and costs little recall if it does. But near-duplicates
// always tie, so those are marked: rows of one cell whose residuals are equally long.
func (s *Searcher) markTies(candidates []candidate) {
	for i := range candidates {
		a := &candidates[i]
		for j := i + 1; j < min(i+1+tieWindow, len(candidates)); j++ {
			b := &candidates[j]
			if b.distance-a.distance >= rankSigmas*sqrt(a.sigma*a.sigma+b.sigma*b.sigma) {
				break
			}
			if a.source == b.source && a.centroidDistance == b.centroidDistance &&
				max(a.residual, b.residual) <= (1+twinResidual)*min(a.residual, b.residual) {
				a.tied, b.tied = true, true
			}
		}
	}
}

// settled reports whether the local disk has nothing more to say about a candidate.
func (c candidate) settled() bool { return c.sigma == 0 || c.refined != 0 }

// mayPlace reports whether a candidate could still enter the result. Under L2, once k rows equal the
// query, only another copy of it can.
func (s *Searcher) mayPlace(c candidate) bool {
	return s.best.wants(c) && (s.metric != vector.L2 || s.best.limit > math.SmallestNonzeroFloat32 || c.fingerprint == s.queryFingerprint())
}

// improve scores a candidate from the local disk, which has its refinement or its raw vector.
func (s *Searcher) improve(c *candidate, read ReadRaw) error {
	if s.Stored != nil {
		refinement, err := s.Stored.Refinement(int(c.source), c.row)
		if err != nil {
			return err
		}
		if refinement != nil {
			s.work.Read++
			s.refine(c, refinement)
			return nil
		}
	}
	return s.readExact(c, read)
}

func (s *Searcher) readExact(c *candidate, read ReadRaw) error {
	raw := s.scratch[:len(s.query)]
	if err := read(int(c.source), c.row, raw); err != nil {
		return err
	}
	s.work.Read++
	s.makeExact(c, raw)
	return nil
}

// closeCall returns the distance from which a candidate's place in the result
// is in enough doubt to be settled by its raw vector.
func (s *Searcher) closeCall(candidates []candidate) float32 {
	// In a short result any row may tie with one that another node or the growing side has.
	if s.wide || s.precise || s.best.k <= shortResult {
		return -infinity
	}
	k := s.best.k
	// A gateway asks for a few more rows than its client did, so the cut that matters lies
	// somewhere in the last two thirds of the result. The fraction of the answer that the
	// SQ8 codes put on the wrong side of it is about a quarter of sigma over the distances'
	// range there. That is usually too little to be worth the disk, but not among near-copies.
	if n := min(k, len(candidates)); n > 1 {
		first, last := candidates[(n-1)/3], candidates[n-1]
		if last.sigma > crowdedSigmas*(last.distance-first.distance) {
			return first.distance
		}
	}
	from := infinity
	if len(candidates) > k+k/2+6 || s.thorough() { // Many rows vie for the last place, or any is too many.
		for _, outsider := range candidates[min(k, len(candidates)):] {
			from = min(from, outsider.distance-rankSigmas*outsider.sigma)
		}
	}
	return from
}

// accurate reports whether a candidate's distance is good enough to report. Under IP one that may be the
// query's own is not, since the row that equals the query may be on another node, or still growing.
func (s *Searcher) accurate(c candidate) bool {
	if s.metric == vector.IP && s.best.mayBeQuery(c) {
		return false
	}
	size := max(c.distance, -c.distance)
	if s.metric == vector.Cosine {
		size = min(size, max(rightAngle-size, size-rightAngle))
	}
	return scoreSigmas*c.sigma <= scoreTolerance*size
}

func (s *Searcher) makeExact(c *candidate, raw []float32) {
	c.distance, c.sigma = s.stretch()*s.metric.Distance(s.query, raw), 0
	if c.distance != c.distance { // infinities of both signs were summed
		c.distance = infinity
	}
}

// stretch returns the ratio of a candidate's distance to Metric.Distance.
func (s *Searcher) stretch() float32 {
	if s.metric == vector.Cosine {
		return rightAngle
	}
	return 1
}
