package rabitq

import (
	"math"
	"slices"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// No code under seven bits can give a score to 1%, so a search that has less must read
// its k results from disk anyway. Then the code need only rule the others out.
const (
	// wideFrom is the width at which memory is worth more than those reads. A row then
	// takes 230 bytes in place of 650, and at 768 dimensions 330 in place of 950.
	wideFrom = 512
	// extendedStep is the grid, in standard deviations, that best fits a Gaussian with a sign and
	// two bits of magnitude. For ten results a search read 52, 20, 14 and 12 raw vectors with
	// none to three such bits.
	extendedStep = 0.586
	// prefetchRows bounds the reads that one search has in the disk's queue.
	prefetchRows = 64
)

// extendedRecord precedes the planes of a row's magnitudes and
// signs. They expand to a code, and step*code less the residual is at right angles to
// the residual, so that estimates have no bias. This is extended RaBitQ (Gao and
// others, SIGMOD 2025), with one grid for all rows in place of a search for the best.
type extendedRecord struct {
	record
	miss float32 // the squared distance from the residual to step*code
	// bias is |r|² + 2 step c·code, for the residual r and the centroid c. It lets a rerank do
	// without the centroid, which is twelve times the size of the record, by
	//
	//	|q-c-r|² ≈ |q-c|² + bias - 2 step q·code.
	bias float32
}

func extended(r *record) *extendedRecord { return (*extendedRecord)(unsafe.Pointer(r)) }

func (l layout) planes(r *record) []byte { return l.bytes(r)[unsafe.Sizeof(extendedRecord{}):] }

// encodeExtended stores the extended code of x.residual.
func (x *Index) encodeExtended(r *record, centroid []float32) {
	squares := kernel.Dot(x.residual, x.residual)
	r.norm = sqrt(squares)
	x.expanded = vector.Resize(x.expanded, x.width)
	kernel.SetPlanes(x.planes(r), x.residual, 1/(extendedStep*sqrt(squares/float32(x.width))))
	kernel.Expand(x.expanded, x.planes(r))
	r.step = squares / max(kernel.CodeDot(x.residual, x.expanded), math.SmallestNonzeroFloat32)
	clear(x.scratch)
	extended(r).miss = kernel.CodeL2(x.residual, x.scratch, x.expanded, r.step)
	extended(r).bias = squares + 2*r.step*kernel.CodeDot(centroid, x.expanded)
}

// extendedDistance returns a row's distance by its extended code, and a doubt that is
// never zero unless the distance is exact.
func (s *Searcher) extendedDistance(w queuedRow) (distance, sigma float32) {
	p, r := w.probe, extended(w.record)
	if s.metric == vector.Cosine && (r.step == noDirection || s.length == 0) {
		return rightAngle, 0
	}
	toCentroid := p.distance
	if p.listed {
		toCentroid = s.centroidDistance(p)
	}
	src, deviation := &s.sources[p.source], sqrt(r.miss/float32(s.width))
	var product, rounding float32 // the latter is the standard error that the rounded query adds to the former
	if p.cell.local {
		product = r.step * kernel.CodeDot(src.query, s.integers(w.record, &s.expanded))
	} else {
		product, rounding = r.step*src.step*kernel.PlanesDot(src.code, s.planes(w.record)), src.step*s.rounding*r.norm
	}
	if s.metric == vector.IP {
		distance, sigma = toCentroid-product, s.length*(deviation+p.noise)
	} else {
		distance = max(0, toCentroid+r.bias-2*product)
		sigma = 2*sqrt(distance+r.miss)*(deviation+p.noise) + float32(s.width)*p.noise*p.noise
		// The terms may be much larger than their sum, and so may their rounding errors.
		sigma += roundoff * (toCentroid + max(r.bias, -r.bias) + src.length*r.norm)
		rounding *= 2
	}
	sigma = hypot(sigma, rounding+p.distanceError)
	return finite(distance, max(sigma, math.SmallestNonzeroFloat32))
}

// withoutUnlikely drops the candidates that are not worth a disk read. They are in order of their
// estimates. The last few rows of a result are spares, which the gateway asked for in case some are
// deleted. So a row whose estimate is more than a standard error beyond the kth is two or more beyond
// the last row that the client will see. That does not hold where the estimates crowd together, as among
// near-duplicates, since their order then says little.
func (s *Searcher) withoutUnlikely(candidates []candidate) []candidate {
	k := s.best.k
	if !s.wide || k == 0 || len(candidates) <= k || s.thorough() {
		return candidates
	}
	kth, near := candidates[k-1].distance, 0
	for _, c := range candidates {
		if max(c.distance-kth, kth-c.distance) <= c.sigma {
			near++
		}
	}
	if near > 1+k/3 {
		return candidates
	}
	return slices.DeleteFunc(candidates, func(c candidate) bool { return c.distance-c.sigma > kth })
}

// prefetchRaw is called before candidate i is read. It tells Expect of the next ones
// that will probably be read too, unless it has done so already.
func (s *Searcher) prefetchRaw(candidates []candidate, i int) {
	if s.Expect == nil || i < s.prefetched {
		return
	}
	limit := s.best.limit
	if limit == infinity {
		limit = candidates[min(s.best.k, len(candidates))-1].distance
	}
	s.prefetched = min(i+prefetchRows, len(candidates))
	for _, c := range candidates[i:s.prefetched] {
		if c.sigma > 0 && c.distance-rankSigmas*c.sigma <= limit {
			s.Expect(int(c.source), c.row)
		}
	}
}
