package rabitq

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// journal/search/principal-axes.md has the measurements behind these.
const (
	// maxAxes bounds the work of projecting a row. Text embeddings of 768 dimensions use about 170.
	maxAxes = 256
	// With fewer than minBits, a scan would read little but the rows' scales and biases.
	minBits, maxBits = 64, 384
	// powerIterations need not converge, since axes of nearly equal variance serve equally well.
	powerIterations = 5
	// A code has the fewest bits that bring its error down to targetError, as a share of the product of two lengths.
	targetError = 0.043
	// No code is trusted to err by less than leastError over the square root of the width, which is 40% of
	// what plain signs do. A sample that is mostly copies of one vector would suggest no error at all.
	leastError = 0.3
	// trainedSigmas is below plainSigmas because the estimates of true neighbours lean low: they agree
	// with the query more on the principal axes than on the rest.
	trainedSigmas = 1.7
)

// These describe the best uniform quantiser of a unit Gaussian, for each number of bits (Max, 1960).
var (
	gaussianSteps  = [...]float32{0, 1.596, 0.996, 0.586, 0.335}
	gaussianErrors = [...]float32{1, 0.3634, 0.1188, 0.0374, 0.0115} // mean squared
)

// axis is a direction, and what a short code does with it.
type axis struct {
	direction []float32
	variance  float32 // of the residuals along it
	// weight is the share of a query's squared distance from a neighbour that lies along it. That
	// is spread more evenly than the variance is, about as its square root.
	weight float32
	bits   int
}

// trainAxes returns axes for residuals of unit length. It finds their directions from one sample and
// their variances from another, since the first overstates those of its own axes. It returns the plain
// axes if they are about as good, and nil if ctx ends.
func trainAxes(ctx context.Context, training, heldOut [][]float32) *axes {
	width := len(training[0])
	directions := principalDirections(ctx, training, min(width, maxAxes))
	if directions == nil {
		return nil
	}
	spectrum, most := measureSpectrum(directions, heldOut), min(width, maxBits)
	var trained *axes
	for bits := minBits; bits <= most && (trained == nil || trained.errorOn(heldOut) > targetError); bits += 32 {
		spectrum.allot(bits)
		trained = spectrum.axes()
		trained.deviation, trained.captured = spectrum.measure(trained, heldOut)
	}
	if plain := plainAxes(width); !trained.beats(plain, heldOut) {
		return plain
	}
	return trained
}

// beats reports whether a is clearly the better code for some residuals. Over the useful range, a
// code's error falls about in inverse proportion to its bits.
func (a *axes) beats(other *axes, residuals [][]float32) bool {
	return worthRetraining*a.errorOn(residuals)*float32(a.bits) < other.errorOn(residuals)*float32(other.bits)
}

// principalDirections returns n orthonormal directions along which some vectors vary most, by orthogonal iteration.
func principalDirections(ctx context.Context, vectors [][]float32, n int) [][]float32 {
	const batch = 8 // directions, which stay in the nearest cache while the vectors pass
	width, random := len(vectors[0]), rand.New(rand.NewPCG(0, 0))
	directions, products := make([][]float32, n), make([][]float32, n)
	for i := range directions {
		directions[i], products[i] = make([]float32, width), make([]float32, width)
		for j := range width {
			directions[i][j] = float32(random.NormFloat64())
		}
	}
	for range powerIterations {
		for first := 0; first < n; first += batch {
			if ctx.Err() != nil {
				return nil
			}
			// A little of each direction stays, so that they remain independent if the vectors span fewer.
			for i := first; i < first+batch; i++ {
				clear(products[i])
				kernel.AddScaled(products[i], products[i], directions[i], 0.01*float32(len(vectors))/float32(width))
			}
			for _, v := range vectors {
				for i := first; i < first+batch; i++ {
					kernel.AddScaled(products[i], products[i], v, kernel.Dot(v, directions[i]))
				}
			}
		}
		directions, products = products, directions
		orthonormalise(directions)
	}
	return directions
}

// orthonormalise is the modified Gram-Schmidt process.
func orthonormalise(vectors [][]float32) {
	for i, v := range vectors {
		for _, earlier := range vectors[:i] {
			kernel.AddScaled(v, v, earlier, -kernel.Dot(v, earlier))
		}
		vector.Normalize(v, v)
	}
}

// spectrum is the candidates for a code's axes, in falling order of variance.
type spectrum struct {
	candidates []axis
	rest       axis // stands for each of the other dimensions
	others     int  // how many those are
	bits       int  // of all the candidates
}

func measureSpectrum(directions, residuals [][]float32) *spectrum {
	const leastVariance = 1e-7
	s := &spectrum{others: len(directions[0]) - len(directions)}
	var explained, weights float32
	for _, direction := range directions {
		a := axis{direction: direction, variance: leastVariance}
		for _, r := range residuals {
			x := kernel.Dot(r, direction)
			a.variance += x * x / float32(len(residuals))
		}
		s.candidates, explained, weights = append(s.candidates, a), explained+a.variance, weights+sqrt(a.variance)
	}
	s.rest.variance = max(1-explained, 0)/float32(max(s.others, 1)) + leastVariance
	weights += float32(s.others) * sqrt(s.rest.variance)
	s.rest.weight = sqrt(s.rest.variance) / weights
	for i := range s.candidates {
		s.candidates[i].weight = sqrt(s.candidates[i].variance) / weights
	}
	slices.SortStableFunc(s.candidates, func(a, b axis) int { return cmp.Compare(b.variance, a.variance) })
	return s
}

// allot brings the bits up to a total, giving each to the axis where it saves the most error.
func (s *spectrum) allot(bits int) {
	saving := func(a axis) float32 {
		if a.bits+1 == len(gaussianErrors) {
			return 0
		}
		return a.weight * a.variance * (gaussianErrors[a.bits] - gaussianErrors[a.bits+1])
	}
	for ; s.bits < bits; s.bits++ {
		best := 0
		for i, a := range s.candidates {
			if saving(a) > saving(s.candidates[best]) {
				best = i
			}
		}
		s.candidates[best].bits++
	}
}

// coded returns the candidates that have bits.
func (s *spectrum) coded() []axis {
	if n := slices.IndexFunc(s.candidates, func(a axis) bool { return a.bits == 0 }); n >= 0 {
		return s.candidates[:n]
	}
	return s.candidates
}

// gains returns by how much each coded axis is overstated, to make up for the variance that the code
// loses. The error is least when the excess is in inverse proportion to the axis's weight.
func (s *spectrum) gains() (gains []float32) {
	const maxGain = 4
	var kept, keptOverWeight float32
	for _, a := range s.coded() {
		variance := a.variance * (1 - gaussianErrors[a.bits])
		kept, keptOverWeight = kept+variance, keptOverWeight+variance/a.weight
	}
	for _, a := range s.coded() {
		gains = append(gains, min(1+max(1-kept, 0)/keptOverWeight/a.weight, maxGain))
	}
	return gains
}

// axes returns the code that the bits so far describe. Rows and queries share the projection, so
// each direction is stretched by the square root of its gain.
func (s *spectrum) axes() *axes {
	coded, width := s.coded(), len(s.candidates[0].direction)
	blockBytes, rounded := kernel.Int8BlockBytes(width), make([]int8, width)
	a := &axes{
		width: width, bits: s.bits, sigmas: trainedSigmas, planes: make([][]float32, coded[0].bits),
		matrix: make([]byte, kernel.WholeLanes(len(coded))/kernel.Lanes*blockBytes),
	}
	for i, gain := range s.gains() {
		step := kernel.Encode(rounded, coded[i].direction, kernel.BytePeak).Step
		kernel.SetInt8Lane(a.matrix[i/kernel.Lanes*blockBytes:], i%kernel.Lanes, rounded, step*sqrt(gain), 0)
		span := gaussianSteps[coded[i].bits] * sqrt(coded[i].variance*gain) * float32(int(1)<<coded[i].bits)
		for plane := range coded[i].bits {
			a.planes[plane] = append(a.planes[plane], span/float32(int(4)<<plane))
		}
	}
	return a
}

// measure returns the fields of axes that have the same names, for some residuals.
func (s *spectrum) measure(a *axes, residuals [][]float32) (deviation, captured float32) {
	coded, gains := s.coded(), s.gains()
	lost, lostWeight := float32(s.others)*s.rest.variance, float32(s.others)*s.rest.variance*s.rest.weight
	for _, uncoded := range s.candidates[len(coded):] {
		lost, lostWeight = lost+uncoded.variance, lostWeight+uncoded.variance*uncoded.weight
	}
	lostWeight /= max(lost, math.SmallestNonzeroFloat32)

	var coder shortCoder
	var sum float32
	for _, r := range residuals {
		product, outside := coder.encode(a, r, 1), float32(1)
		for i, gain := range gains {
			exact := coder.unit.coordinates[i] / sqrt(gain)
			miss := coder.decoded[i]*sqrt(gain) - product*exact
			sum, outside = sum+coded[i].weight*miss*miss, outside-exact*exact
		}
		sum += lostWeight * product * product * max(outside, 0)
		captured += product
	}
	n := float32(len(residuals))
	return max(sqrt(sum/n), leastError*captured/n/sqrt(float32(a.width))), captured / n
}

// errorOn returns the mean standard error of the codes of some residuals of unit length.
func (a *axes) errorOn(residuals [][]float32) (mean float32) {
	var coder shortCoder
	for _, r := range residuals {
		mean += a.deviation / coder.encode(a, r, 1) / float32(len(residuals))
	}
	return mean
}
