package placement

import (
	"math"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

const (
	// sketchDim bounds a sketch, of which every view carries one for each region.
	sketchDim = 128
	// loyalty is how much nearer another node must be to win a region. It stops
	// regions on a border from going to and fro as the homes drift.
	loyalty = 0.9
	// blur is the share of a centre's squared length that a sketch cannot resolve.
	// Every cost includes it, so that rounding is never a reason to move.
	blur = 1e-5
)

// Sketch returns a short form of a region's centre, which keeps distances roughly:
// a scale, and a signed byte for each dimension. Dimensions beyond sketchDim are
// folded on to the first, with scrambled signs.
func Sketch(centre []float32) []byte {
	folded, peak := make([]float64, min(len(centre), sketchDim)), 0.0
	for i, x := range centre {
		sign := float64(uint32(i)*0x9e3779b1*uint32(i)>>31)*2 - 1
		folded[i%sketchDim] += sign * float64(x)
	}
	for _, x := range folded {
		peak = max(peak, math.Abs(x))
	}
	var w codec.Writer
	w.Float32(float32(peak / math.MaxInt8))
	for _, x := range folded {
		w.Byte(byte(int8(math.Round(x / max(peak, math.SmallestNonzeroFloat64) * math.MaxInt8))))
	}
	return w.Buf
}

func unsketch(sketch []byte) []float32 {
	r, centre := codec.NewReader(sketch), make([]float32, sketchDim)
	scale := r.Float32()
	for i := range min(r.Len(), sketchDim) {
		centre[i] = scale * float32(int8(r.Byte()))
	}
	return centre
}

// weigh adds some rows at r's centre to the node, or takes them away.
func (n *node) weigh(r *region, rows int) {
	kernel.AddScaled(n.sum, n.sum, r.centre, float32(rows))
	n.rows, n.moved = n.rows+rows, true
}

// cost is the squared distance from a region to the mean of a node's rows.
// An empty node suits any region.
func cost(r *region, n *node) float64 {
	if n.rows == 0 {
		return 0
	}
	if n.moved {
		for i, x := range n.sum {
			n.home[i] = x / float32(n.rows)
		}
		n.moved = false
	}
	return float64(vector.SquaredL2(r.centre, n.home) + r.blur)
}

// better reports whether r suits a by enough more than b to be worth a move.
func better(r *region, a, b *node) bool { return cost(r, a) < loyalty*cost(r, b) }
