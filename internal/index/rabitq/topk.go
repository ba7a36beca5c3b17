package rabitq

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// maxTies bounds the rows kept beyond k because their codes cannot be told
// apart, and so the raw vectors that one search may read: about 20 ms of work.
// It does not apply to rows that may equal the query, or a row could not be found by its own vector.
const maxTies = 16384

// candidate is an accepted row, whose distance is known to within a Gaussian error.
type candidate struct {
	distance, sigma            float32
	source                     int32
	row                        uint32
	centroidDistance, residual float32 // as in Hit
	// refined is not zero once a refinement has scored the row well enough. It is then part of the vector's hash.
	refined uint32
	// tied says that its order against a neighbour in the result is in doubt. See markTies.
	tied bool
	// These are set by thinCopies. A copy has the same vector as another candidate.
	copy, surplus bool
	fingerprint   vector.Fingerprint
}

// ownSigmas is the doubt allowed for in deciding that a row is not the query itself.
const ownSigmas = 4

// mayBeQuery reports whether a candidate's distance is in doubt, and may be that of the query from itself.
func (l *topK) mayBeQuery(c candidate) bool {
	return max(c.distance-l.own, l.own-c.distance) < ownSigmas*c.sigma
}

// topK keeps the candidates that may yet be among the k nearest.
type topK struct {
	k    int
	rows Rows // may be nil
	// limit is just above a distance within which k candidates surely lie, or is the ceiling, from which on
	// none is wanted. A row that ties with the kth is therefore below it.
	limit, ceiling float32
	uppers         []float32 // a max-heap of the k least upper bounds
	candidates     []candidate
	own            float32 // the distance of a row that equals the query
	kept           int     // how many candidates the last trim left

	// These are the working memory of sort.
	distances []float32
	order     []uint32
	unsorted  []candidate
	// These are the working memory of thinCopies.
	entries []uint64
	lowest  []keyed
}

func (l *topK) reset(k int, ceiling float32) {
	l.k, l.limit, l.ceiling, l.uppers, l.candidates = k, ceiling, ceiling, l.uppers[:0], l.candidates[:0]
	l.kept = 0
}

func (l *topK) wants(c candidate) bool {
	return c.distance-rankSigmas*c.sigma < l.limit || len(l.uppers) < l.k && l.ceiling == infinity
}

// justAbove returns the next float32, so that a test for less than it admits x.
func justAbove(x float32) float32 { return math.Nextafter32(x, infinity) }

func (l *topK) add(c candidate) { l.addScanned(c, -infinity) }

// addScanned adds a candidate whose short code gave a lower bound. About one such bound in seventy is
// too high. The limit stays above it, or the scan would pass over the row's copies, which have the same code.
func (l *topK) addScanned(c candidate, bound float32) {
	if len(l.candidates) >= 2*max(l.k+maxTies, l.kept) {
		l.trim(true)
	}
	l.candidates = append(l.candidates, c)
	upper := c.distance + rankSigmas*c.sigma
	if bound > upper {
		upper = bound
	}
	switch {
	case len(l.uppers) < l.k:
		if l.uppers = append(l.uppers, upper); len(l.uppers) < l.k {
			return
		}
		for i := l.k/2 - 1; i >= 0; i-- {
			l.sink(i, l.uppers[i])
		}
	case upper < l.uppers[0]:
		l.sink(0, upper)
	default:
		return
	}
	l.limit = justAbove(l.uppers[0])
	if l.limit > l.ceiling {
		l.limit = l.ceiling
	}
}

// sink puts x in the heap at position i or below.
func (l *topK) sink(i int, x float32) {
	heap := l.uppers
	for child := 2*i + 1; child < len(heap); i, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1] > heap[child] {
			child++
		}
		if heap[child] <= x {
			break
		}
		heap[i] = heap[child]
	}
	heap[i] = x
}

// trim drops the candidates that the limit has overtaken, and surplus copies if thin is set. It sorts the rest.
func (l *topK) trim(thin bool) {
	l.candidates = slices.DeleteFunc(l.candidates, func(c candidate) bool {
		return c.distance-rankSigmas*c.sigma > l.limit
	})
	if thin {
		l.thinCopies()
	}
	l.sort()
	if most := l.k + maxTies; len(l.candidates) > most {
		l.orderTieAt(most)
		rest := slices.DeleteFunc(l.candidates[most:], func(c candidate) bool { return !l.mayBeQuery(c) })
		l.candidates = l.candidates[:most+len(rest)]
	}
	l.kept = len(l.candidates)
}

// shrink gives up the memory that a search of a very large burst took.
func (l *topK) shrink() {
	if cap(l.candidates) > 4*(l.k+maxTies) {
		*l = topK{}
	}
}

// sort orders the candidates by distance. A comparison sort of a hundred would spend most of its
// time on mispredicted branches, which kernel.Order does not have.
func (l *topK) sort() {
	l.distances = l.distances[:0]
	for i := range l.candidates {
		l.distances = append(l.distances, l.candidates[i].distance)
	}
	if slices.IsSorted(l.distances) {
		return
	}
	l.distances = kernel.PadLanes(l.distances)
	l.order = kernel.Order(l.order, l.distances, len(l.candidates))
	l.unsorted = append(l.unsorted[:0], l.candidates...)
	for to, from := range l.order {
		l.candidates[to] = l.unsorted[from]
	}
}

// drain empties the list and returns its candidates, nearest first. They share
// its memory, which is safe for a caller who adds each back at most once, in order.
func (l *topK) drain() []candidate {
	l.trim(true)
	all := l.candidates
	l.reset(l.k, l.ceiling)
	return all
}

// top returns the k nearest candidates, in order.
func (l *topK) top() []candidate {
	l.trim(false)
	if l.k > 0 && len(l.candidates) > l.k {
		l.orderTieAt(l.k)
	}
	return l.candidates[:min(l.k, len(l.candidates))]
}
