package growing

import (
	"math"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// A search of growing rows spends its time waiting for their vectors to arrive from memory,
// and hardly any of those rows is near enough to matter. So a mirror also keeps each vector
// rounded to a byte for each dimension (scalar quantisation). The code gives a lower bound on
// the distance, and the vector is read only if that bound does not rule the row out. Answers
// are the same as without the codes.

// code is a row's vector rounded to step times some integers. It is only a header: codeWidth
// integers follow it in memory.
type code struct {
	step   float32 // each element is within half of this of the vector's
	square float32 // the squared length of the vector itself; NaN if that cannot be trusted
	row    int32   // in Cells.rows
	_      int32
}

// codeBytes returns the size of a code with its integers.
func codeBytes(width int) int { return int(unsafe.Sizeof(code{})) + width }

func (c *code) integers(width int) []int8 {
	return unsafe.Slice((*int8)(unsafe.Add(unsafe.Pointer(c), unsafe.Sizeof(*c))), width)
}

// after returns the code that lies n places after c, given the bytes that each takes.
func (c *code) after(n, codeBytes int) *code {
	return (*code)(unsafe.Add(unsafe.Pointer(c), n*codeBytes))
}

// set encodes a vector, whose length has been padded with zeros to its codeWidth.
func (c *code) set(padded []float32) {
	rounded := kernel.Encode(c.integers(len(padded)), padded, kernel.BytePeak)
	c.step, c.square = rounded.Step, trustedSquare(rounded.Exact)
}

// codeWidth pads a dimension to what the kernels take.
func codeWidth(dim int) int { return (dim + 31) &^ 31 }

// trustedSquare returns a squared length, or NaN if it is so large or small that float32 sums
// may overflow or lose their precision. A bound that is NaN rules nothing out.
func trustedSquare(square float32) float32 {
	if square > 1e-30 && square < 1e30 {
		return square
	}
	return float32(math.NaN())
}

// codeQuery is a query that is ready to be compared with codes.
type codeQuery struct {
	metric vector.Metric
	padded []float32
	square float32
	// errorPerStep times a code's step bounds the error of its inner product with the query.
	errorPerStep float32
}

func newCodeQuery(q *read.Request) codeQuery {
	cq := codeQuery{metric: q.Metric, padded: q.Vector, square: trustedSquare(vector.Dot(q.Vector, q.Vector))}
	if width := codeWidth(len(q.Vector)); width != len(q.Vector) {
		cq.padded = make([]float32, width)
		copy(cq.padded, q.Vector)
	}
	// Each element is out by at most half a step. The margin covers float32 rounding.
	const margin = 1.05
	cq.errorPerStep = margin / 2 * kernel.SignDot(cq.padded, cq.padded)
	return cq
}

// lowerBound returns no more than the query's distance to the vector of a code, or NaN.
func (q *codeQuery) lowerBound(c *code) float32 {
	var least [1]float32
	q.lowerBounds(least[:], c)
	return least[0]
}

// lowerBounds fills out with the lowerBound of each of some codes that lie end to end.
func (q *codeQuery) lowerBounds(out []float32, first *code) {
	// This covers the rounding of float32 sums over thousands of dimensions.
	const rounding = 1e-4
	size := codeBytes(len(q.padded))
	kernel.CodeDots(out, q.padded, first.integers((len(out)-1)*size+len(q.padded)), size)
	for i, dot := range out {
		c := first.after(i, size)
		product, squares := c.step*(dot+q.errorPerStep), q.square+c.square
		switch q.metric {
		case vector.L2:
			out[i] = squares*(1-rounding) - 2*product
		case vector.IP:
			out[i] = -product - squares*rounding
		default:
			out[i] = 1 - rounding - product/float32(math.Sqrt(float64(q.square)*float64(c.square)))
		}
	}
}
