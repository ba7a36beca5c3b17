package ivf

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

var infinity = float32(math.Inf(1))

// int8 blocks holds points as 8-bit offsets from some origin, ready to be scored
// against a query 16 at a time. The score is the exact squared distance between
// the two rounded points, so its error shrinks as the origin comes nearer.
type int8Blocks struct {
	size int // of one block
	data []byte
}

// reset makes room for n points, all infinitely far away.
func (p *int8Blocks) reset(width, n int) {
	p.size = kernel.Int8BlockBytes(width)
	p.data = vector.Resize(p.data, kernel.WholeLanes(n)/kernel.Lanes*p.size)
	for i := range kernel.WholeLanes(n) {
		kernel.SetInt8Lane(p.data[i/kernel.Lanes*p.size:], i%kernel.Lanes, nil, 0, infinity)
	}
}

// set stores point i, of the int8 blocks' width, using o as working memory.
func (p *int8Blocks) set(i int, point, origin []float32, o *offset) {
	o.encode(point, origin, kernel.BytePeak)
	kernel.SetInt8Lane(p.data[i/kernel.Lanes*p.size:], i%kernel.Lanes, o.code, o.Step, o.square())
}

// gather makes p hold the chosen points of another, in that order.
func (p *int8Blocks) gather(from *int8Blocks, chosen []uint32) {
	p.size = from.size
	p.data = vector.Resize(p.data, kernel.WholeLanes(len(chosen))/kernel.Lanes*p.size)
	for i := range kernel.WholeLanes(len(chosen)) {
		block := p.data[i/kernel.Lanes*p.size:][:p.size]
		if i < len(chosen) {
			source := int(chosen[i])
			kernel.CopyInt8Lane(block, i%kernel.Lanes, from.data[source/kernel.Lanes*p.size:], source%kernel.Lanes)
		} else {
			kernel.SetInt8Lane(block, i%kernel.Lanes, nil, 0, infinity)
		}
	}
}

// distances fills out with the squared distances from q to the points.
func (p *int8Blocks) distances(out []float32, q *offset) {
	kernel.ScoreInt8Blocks(out, p.data, q.code, q.Sum, q.square(), 1, -2*q.Step)
}

// offset is a point's rounded difference from an origin.
type offset struct {
	kernel.Code
	code  []int8
	exact []float32
}

func (o *offset) encode(point, origin []float32, peak float32) {
	o.code, o.exact = vector.Resize(o.code, len(point)), vector.Resize(o.exact, len(point))
	kernel.AddScaled(o.exact, point, origin, -1)
	o.Code = kernel.Encode(o.code, o.exact, peak)
}

func (o *offset) square() float32 { return o.Step * o.Step * o.Squares }

// argMin returns the position of the least of whole lanes, or 0 if none is finite.
func argMin(v []float32, scratch []uint32) int {
	if kernel.Below(scratch, v, math.Nextafter32(kernel.Min(v), infinity)) == 0 {
		return 0
	}
	return int(scratch[0])
}

// matrix is a list of points.
type matrix struct {
	width int
	data  []float32
}

func newMatrix(width, n int) matrix { return matrix{width, make([]float32, n*width)} }

// padded returns points of dim values padded with zeros to whole lanes, copying
// only if it must.
func padded(points []float32, dim int) matrix {
	if dim == kernel.WholeLanes(dim) {
		return matrix{dim, points}
	}
	m := newMatrix(kernel.WholeLanes(dim), len(points)/dim)
	for i := range m.len() {
		copy(m.row(i), points[i*dim:][:dim])
	}
	return m
}

func (m matrix) len() int            { return len(m.data) / m.width }
func (m matrix) row(i int) []float32 { return m.data[i*m.width:][:m.width] }

// mean sets dst to the mean of some rows.
func (m matrix) mean(dst []float32, rows []int32) {
	vector.Mean(dst, len(rows), func(i int) []float32 { return m.row(int(rows[i])) })
}

// sequence returns 0, 1, … n-1.
func sequence(n int) []int32 {
	s := make([]int32, n)
	for i := range s {
		s[i] = int32(i)
	}
	return s
}

// extend lengthens s to n elements, of which the new ones have any contents.
func extend[T any](s []T, n int) []T { return slices.Grow(s, n-len(s))[:n] }
