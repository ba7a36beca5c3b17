package bench

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

const (
	// sketchAxes leave so little of a synthetic row that a few in a thousand
	// need their true distance.
	sketchAxes = 2 * kernel.Lanes
	// A sketch is a vector's place along each axis, the length of what is left
	// over, and the vector's own term in a distance.
	sketchSize = sketchAxes + 2
	// sketchSlack is a share of each squared length, far above float32's rounding.
	sketchSlack = 1e-4
	// Any axes at right angles are correct, so rough ones will do.
	axisRows, axisRounds = 500, 4
)

// A sketcher shortens vectors to a few numbers, from which comes a distance that
// is never above the true one. So the brute force can rule out most rows cheaply,
// and still be exact. It rests on
//
//	q·x ≤ Aq·Ax + |q - Aq| |x - Ax|     where A projects on to the axes.
type sketcher struct {
	metric vector.Metric
	axes   []float32 // a row of sketchAxes for each dimension
	every  []uint32  // 0, 1, 2 and so on
}

func newSketcher(metric vector.Metric, source workload.Source) *sketcher {
	dim := source.Dim()
	s := &sketcher{metric: metric, axes: make([]float32, dim*sketchAxes)}
	for i := range uint32(max(dim, sketchSize)) {
		s.every = append(s.every, i)
	}
	rows := make([][]float32, axisRows)
	for n := range rows {
		rows[n] = source.AppendRow(nil, uint64(n))
	}
	for a, axis := range principalAxes(rows) {
		for i, x := range axis {
			s.axes[i*sketchAxes+a] = float32(x)
		}
	}
	return s
}

// principalAxes returns unit vectors at right angles, along which rows vary most.
func principalAxes(rows [][]float32) (axes [][]float64) {
	wide := make([][]float64, len(rows))
	for n, row := range rows {
		for _, x := range row {
			wide[n] = append(wide[n], float64(x))
		}
	}
	axes = wide[:sketchAxes]
	for range axisRounds {
		var next [][]float64
		for _, axis := range axes {
			pulled := make([]float64, len(axis))
			for _, row := range wide {
				addScaled(pulled, row, dot(row, axis))
			}
			next = appendOrthogonal(next, pulled)
		}
		axes = next
	}
	return axes
}

// appendOrthogonal appends the direction of v that axes lack, if there is one.
func appendOrthogonal(axes [][]float64, v []float64) [][]float64 {
	before := dot(v, v)
	for _, axis := range slices.Concat(axes, axes) { // twice, to undo rounding
		addScaled(v, axis, -dot(v, axis))
	}
	left := dot(v, v)
	if !(left > 1e-16*before) {
		return axes
	}
	unit := make([]float64, len(v))
	addScaled(unit, v, 1/math.Sqrt(left))
	return append(axes, unit)
}

func dot(a, b []float64) (sum float64) {
	for i, x := range a {
		sum += x * b[i]
	}
	return sum
}

func addScaled(dst, v []float64, scale float64) {
	for i, x := range v {
		dst[i] += scale * x
	}
}

// ofRow returns a row's sketch.
func (s *sketcher) ofRow(v []float32) (sketch [sketchSize]float32) {
	along, square := sketch[:sketchAxes], vector.Dot(v, v)
	kernel.Combine(along, s.axes, s.every[:len(v)], v)
	sketch[sketchAxes] = float32(math.Sqrt(float64(max(0, square*(1+sketchSlack)-vector.Dot(along, along)))))
	if s.metric == vector.L2 {
		sketch[sketchAxes+1] = square * (1 - sketchSlack)
	} else if s.metric == vector.Cosine && square > 0 {
		var zero [sketchSize]float32
		kernel.AddScaled(sketch[:], zero[:], sketch[:], float32(1/math.Sqrt(float64(square))))
	}
	return sketch
}

// A bound is a query's sketch. No row is nearer than base, plus the inner product
// of its sketch with weights.
type bound struct {
	weights [sketchSize]float32
	base    float32
}

func (s *sketcher) ofQuery(v []float32) (b bound) {
	sketch, scale := s.ofRow(v), float32(-1)
	switch s.metric {
	case vector.L2:
		b.base, scale = sketch[sketchAxes+1], -2
	case vector.Cosine:
		b.base = 1
	}
	kernel.AddScaled(b.weights[:], b.weights[:], sketch[:], scale)
	b.weights[sketchAxes+1] = 1
	return b
}
