package rabitq

import (
	"math"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// An exact search cannot use the Searcher's error estimates, which hold only with high
// probability. The bounds in this file always hold. They follow from the triangle inequality
// under L2 and Cosine, and from the Cauchy-Schwarz inequality under IP, given a point that is
// known to lie within some distance of the row:
//
//   - the centroid, within the cell's radius, which rules out a whole cell;
//   - the centroid, within the norm of the row's residual, which is in its record;
//   - the decoded row, within the worst error that its code can have.
//
// They enclose the float32 that Metric.Distance returns, so they also allow for its rounding
// and for their own. Wherever a step overflows, they rule nothing out.

const (
	// underflow is added to every length. It exceeds the length of any vector whose
	// squared coordinates are too small for float32 to hold accurately.
	underflow = 1e-18
	// normMargin covers the float32 error in a stored norm, with much to spare.
	normMargin = 1 + 1.0/64
	// maxProduct is a product of two lengths below which an inner product cannot overflow.
	maxProduct = 1e37
)

// Interval encloses the distance from the query to a row. If Lower equals Upper, that is the distance.
type Interval struct {
	Row          uint32
	Lower, Upper float32
}

// Bounder bounds the distances from one query to the rows of one index at a time, without
// reading a raw vector. The zero value is ready for Reset. It is for one goroutine.
type Bounder struct {
	metric vector.Metric
	// epsilon bounds the relative error of rotating a vector and summing over it in float32.
	// A sum of n terms errs by at most n/2^24, and a rotation by at most 64/2^24. A bound and
	// the distance that it encloses involve two of each, and epsilon has more to spare.
	epsilon float64
	zero    bool // the query is the zero vector

	index           *Index
	placed, rotated []float32
	length          float64 // of rotated
	scratch         []float32
	expanded        []int8
}

// Reset begins a search.
func (b *Bounder) Reset(query []float32, metric vector.Metric) {
	width := vector.CodeWidth(len(query))
	b.metric, b.epsilon, b.index = metric, float64(width+128)/(1<<23), nil
	b.placed, b.rotated, b.scratch = vector.Resize(b.placed, width), vector.Resize(b.rotated, width), vector.Resize(b.scratch, width)
	metric.Place(b.placed, query)
	b.zero = true
	for _, x := range query {
		b.zero = b.zero && x == 0
	}
}

// SetIndex chooses the index that later calls refer to. It must have the query's metric and
// dimension, and stay open until the last of them.
func (b *Bounder) SetIndex(x *Index) {
	x.mustBeOpen()
	b.index = x
	x.rotate(b.rotated, b.placed, b.scratch)
	b.length = lengthOf(b.rotated)
}

func lengthOf(v []float32) float64 { return math.Sqrt(float64(kernel.Dot(v, v))) + underflow }

// NearestCentroid returns a figure by which to order indexes, the most promising first.
func (b *Bounder) NearestCentroid() float32 {
	nearest := infinity
	for c := range b.index.cells {
		var distance float32
		if b.metric == vector.IP {
			distance = -kernel.Dot(b.rotated, b.index.centroid(c))
		} else {
			distance = kernel.SquaredL2(b.rotated, b.index.centroid(c))
		}
		if distance < nearest {
			nearest = distance
		}
	}
	return nearest
}

// AppendCell appends an interval for every row of a cell that may be no farther than limit.
func (b *Bounder) AppendCell(dst []Interval, cell int, limit float32) []Interval {
	x := b.index
	rows := x.Rows(cell)
	if rows == 0 {
		return dst
	}
	at := b.centroidTerms(x.centroid(cell))
	minNorm := b.minNorm(at, float64(limit))
	if float64(x.radius(cell)) < minNorm {
		return dst
	}
	runs := x.cells[cell].runs()
	for n := range rows {
		if secondBegins(runs, n) {
			runs = runs[1:]
		}
		r := x.record(runs[0], n)
		norm := float64(r.norm)
		if norm < minNorm {
			continue
		}
		lower, upper := b.boundRow(at, r, norm*normMargin+underflow)
		if lower <= limit {
			dst = append(dst, Interval{r.row, lower, upper})
		}
	}
	return dst
}

// centroidTerms is what the bounds of a cell's rows have in common.
type centroidTerms struct {
	centroid []float32
	// distance is from the query: Euclidean and not squared, or under IP the negated product.
	distance float64
	// slack bounds the part of the float32 error in a row's distance that does not depend on the row.
	slack float64
}

func (b *Bounder) centroidTerms(centroid []float32) centroidTerms {
	if b.metric == vector.IP {
		product := b.length * lengthOf(centroid)
		if !(product < maxProduct) {
			product = math.Inf(1)
		}
		return centroidTerms{centroid, -float64(kernel.Dot(b.rotated, centroid)), b.epsilon*product + underflow*underflow}
	}
	slack := 2*b.epsilon*b.length + underflow
	if b.metric == vector.Cosine {
		slack += 2 * b.epsilon // Normalised vectors are only nearly of unit length.
	}
	return centroidTerms{centroid, math.Sqrt(float64(kernel.SquaredL2(b.rotated, centroid))), slack}
}

// minNorm returns a norm such that any row with a shorter residual is farther than limit.
func (b *Bounder) minNorm(at centroidTerms, limit float64) float64 {
	var norm float64
	switch b.metric {
	case vector.IP:
		norm = min(at.distance-at.slack-limit, maxProduct) / b.length
	case vector.Cosine:
		norm = at.distance*(1-b.epsilon) - at.slack - math.Sqrt(rightAngle*(limit+2*b.epsilon))
	default:
		norm = at.distance*(1-b.epsilon) - at.slack - math.Sqrt(limit)
	}
	if norm-norm != 0 {
		return 0
	}
	return (norm - underflow) / normMargin
}

// boundRow bounds a row's distance by its SQ8 or extended code, given an upper bound on its residual's norm.
func (b *Bounder) boundRow(at centroidTerms, r *record, norm float64) (lower, upper float32) {
	x := b.index
	switch {
	case b.metric == vector.Cosine && (b.zero || r.step == noDirection):
		return 1, 1
	case b.metric == vector.IP && b.zero:
		return 0, 0
	}
	// The decoded row is centroid + step*code, and the row lies within codeError of it.
	code, codeError := x.integers(r, &b.expanded), float64(r.step)/2*math.Sqrt(float64(x.width))
	if x.wide {
		codeError = math.Sqrt(float64(extended(r).miss))
	}
	codeError += 4*b.epsilon*(norm+codeError) + underflow

	var low, high float64
	if b.metric == vector.IP {
		if !(b.length*(norm+codeError) < maxProduct) {
			return -infinity, infinity
		}
		distance := at.distance - float64(r.step)*float64(kernel.CodeDot(b.rotated, code))
		low, high = distance-b.length*codeError-at.slack, distance+b.length*codeError+at.slack
	} else {
		distance := math.Sqrt(float64(kernel.CodeL2(b.rotated, at.centroid, code, r.step)))
		margin := codeError + at.slack + b.epsilon*distance
		low, high = max(0, distance-margin), distance+margin
		low, high = low*low, high*high
	}
	if b.metric == vector.Cosine {
		low, high = max(0, low/rightAngle-2*b.epsilon), high/rightAngle+2*b.epsilon
	}
	if !(high-low < math.MaxFloat32) {
		return -infinity, infinity
	}
	// Rounding is monotonic, so the float32 distance lies between the rounded bounds too.
	return float32(low), float32(high)
}

// radius returns the greatest norm of the residuals that a cell has ever held, which is NaN if one overflowed.
func (x *Index) radius(cell int) float32 { return math.Float32frombits(x.radii[cell].Load()) }

// extendRadius makes a cell's radius cover a residual. Norms are not negative, so their bits
// sort as they do, with NaN last.
func (x *Index) extendRadius(cell int, norm float32) {
	if bits := math.Float32bits(norm); bits > x.radii[cell].Load() {
		x.radii[cell].Store(bits)
	}
}
