package ivf

import (
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

const (
	// sketchedBytes is the size of a table's panels above which they no longer stay
	// in a core's cache from one vector to the next, and so are worth halving.
	sketchedBytes = 256 << 10
	// A sketch's distance errs by about 2% of the geometric mean of itself and the squared
	// distance to the origin. Down to this share of the latter, that is far less than a
	// region's middle errs by as a guide to its cells.
	sketchedShare = 1.0 / 8
)

// sketches is like panels, with 4 bits for each coordinate. The zero value holds nothing.
type sketches struct {
	size int // of one sketch
	data []byte
}

// reset makes room for n points, all infinitely far away.
func (s *sketches) reset(width, n int) {
	s.size = kernel.SketchBytes(width)
	s.data = vector.Resize(s.data, kernel.WholeLanes(n)/kernel.Lanes*s.size)
	for i := range kernel.WholeLanes(n) {
		kernel.SetSketch(s.data[i/kernel.Lanes*s.size:], i%kernel.Lanes, nil, 0, infinity)
	}
}

// set stores point i, which has been rounded for panels.
func (s *sketches) set(i int, o *offset) {
	kernel.SetSketch(s.data[i/kernel.Lanes*s.size:], i%kernel.Lanes, o.code, o.Step, o.square())
}

// distances fills out with the squared distances from q to the points,
// and reports whether they are close enough to the truth.
func (s *sketches) distances(out []float32, q *offset) bool {
	if s.data == nil {
		return false
	}
	kernel.ScoreSketches(out, s.data, q.code, q.Sum, q.square(), 1, -2*q.Step)
	return kernel.Min(out) >= sketchedShare*q.Exact
}
