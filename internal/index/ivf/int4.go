package ivf

import (
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

const (
	// int4From is the size of a table's int8 blocks above which they no longer stay
	// in a core's cache from one vector to the next, and so are worth halving.
	int4From = 256 << 10
	// An int4 block's distance errs by about 2% of the geometric mean of itself and the squared
	// distance to the origin. Down to this share of the latter, that is far less than a
	// region's middle errs by as a guide to its cells.
	int4Share = 1.0 / 8
)

// int4 blocks is like int8 blocks, with 4 bits for each coordinate. The zero value holds nothing.
type int4Blocks struct {
	size int // of one block
	data []byte
}

// reset makes room for n points, all infinitely far away.
func (s *int4Blocks) reset(width, n int) {
	s.size = kernel.Int4BlockBytes(width)
	s.data = vector.Resize(s.data, kernel.WholeLanes(n)/kernel.Lanes*s.size)
	for i := range kernel.WholeLanes(n) {
		kernel.SetInt4Lane(s.data[i/kernel.Lanes*s.size:], i%kernel.Lanes, nil, 0, infinity)
	}
}

// set stores point i, which has been rounded for int8 blocks.
func (s *int4Blocks) set(i int, o *offset) {
	kernel.SetInt4Lane(s.data[i/kernel.Lanes*s.size:], i%kernel.Lanes, o.code, o.Step, o.square())
}

// distances fills out with the squared distances from q to the points,
// and reports whether they are close enough to the truth.
func (s *int4Blocks) distances(out []float32, q *offset) bool {
	if s.data == nil {
		return false
	}
	kernel.ScoreInt4Blocks(out, s.data, q.code, q.Sum, q.square(), 1, -2*q.Step)
	return kernel.Min(out) >= int4Share*q.Exact
}
