package rabitq

import (
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// axes defines a short code. A residual is scaled to unit length and projected on some axes, and each
// coordinate is rounded to a sum of signed weights, one for each bit that its axis has. The decoded
// residual is therefore linear in the bits, and a scan sums it with a table lookup for every four.
//
// An axes value is immutable, and is shared by all the indexes that use it, so that a search builds
// one table for all their cells. See journal/search/principal-axes.md.
type axes struct {
	width int // of a residual
	bits  int // of a code; a multiple of 32
	// matrix holds the axes as int8 blocks. If it is nil, they are a residual's first coordinates.
	matrix []byte
	// planes[j][i] is the weight of bit j of axis i. Axes with more bits come first, so each plane
	// covers a prefix of them. A code is the planes end to end.
	planes [][]float32
	// deviation is the standard error of the product of a unit vector with a decoded code.
	deviation float32
	// captured is what shortCoder.encode returns for a typical row.
	captured float32
	// sigmas is how many standard errors an ordinary search allows for.
	sigmas float32
}

const (
	// signCosine is the cosine of the angle between a Gaussian vector and its signs.
	signCosine = 0.7979
	// plainSigmas loses about 0.08% of the neighbours.
	plainSigmas = 2.2
)

var plainAxesByWidth sync.Map

// plainAxes returns the axes that need no training and suit any data: one bit for each rotated
// coordinate, as in RaBitQ, or for the first half of a wide row's.
func plainAxes(width int) *axes {
	if a, ok := plainAxesByWidth.Load(width); ok {
		return a.(*axes)
	}
	bits := width
	if width >= wideFrom {
		bits = width / 2 &^ 31
	}
	captured := signCosine * signCosine * float32(bits) / float32(width)
	a, _ := plainAxesByWidth.LoadOrStore(width, &axes{
		width: width, bits: bits, planes: [][]float32{slices.Repeat([]float32{signCosine / sqrt(float32(width))}, bits)},
		deviation: sqrt(captured * (1 - captured) / float32(width)), captured: captured, sigmas: plainSigmas,
	})
	return a.(*axes)
}

// count returns the number of axes.
func (a *axes) count() int { return len(a.planes[0]) }

// projection is a vector's coordinates on some axes, and the working memory to find them.
type projection struct {
	coordinates []float32
	rounded     []int8
}

// set projects scale*v. It returns the step to which v was rounded on the way, or zero if it was not.
func (p *projection) set(a *axes, v []float32, scale float32) (step float32) {
	p.coordinates = vector.Resize(p.coordinates, kernel.WholeLanes(a.count()))
	if a.matrix == nil {
		clear(p.coordinates)
		kernel.AddScaled(p.coordinates, p.coordinates, v, scale)
		return 0
	}
	p.rounded = vector.Resize(p.rounded, a.width)
	code := kernel.Encode(p.rounded, v, kernel.QueryPeak)
	kernel.ScoreInt8Blocks(p.coordinates, a.matrix, p.rounded, code.Sum, 0, 0, code.Step*scale)
	return code.Step
}

// leastCaptured bounds the scale of a residual that is at right angles to the axes. The error allowed
// for then exceeds the residual itself, so such a row is always reranked.
const leastCaptured = 1.0 / 256

// shortCoder makes short codes. The zero value is ready for use.
type shortCoder struct {
	unit    projection // of the residual at unit length
	decoded []float32  // the same, rounded
	signs   []float32  // whose signs are the code
}

// encode makes the code of a residual of some length. It returns the product of the decoded code with
// the residual at unit length. That is low if the axes suit the residual badly.
func (c *shortCoder) encode(a *axes, residual []float32, norm float32) (captured float32) {
	c.unit.set(a, residual, 1/norm)
	c.decoded, c.signs = vector.Resize(c.decoded, a.count()), vector.Resize(c.signs, a.bits)
	clear(c.decoded)
	signs := c.signs
	for _, weights := range a.planes {
		kernel.AddSigns(c.decoded, signs, c.unit.coordinates, weights)
		signs = signs[len(weights):]
	}
	captured = kernel.Dot(c.decoded, c.unit.coordinates)
	if !(captured > leastCaptured) {
		return leastCaptured
	}
	return captured
}
