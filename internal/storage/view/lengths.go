package view

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Lengths describes the lengths of a region's vectors. Under IP it tells a search which distant regions have
// a row long enough to win. The zero value means that they are unknown, as they are before compat.Audited.
type Lengths struct {
	Usual   float32 // the median in the base file
	Longest float32 // no row that the region has held is longer, in the base file or in a delta
}

// LongRatio times the usual length makes a row long. Query nodes list their long rows from the same ratio.
const LongRatio = 1.14

// MeasureLengths returns the Lengths of some vectors, which lie end to end. Those of no vectors are unknown.
func MeasureLengths(vectors []float32, dim int) Lengths {
	if len(vectors) == 0 {
		return Lengths{}
	}
	squares := make([]float32, 0, len(vectors)/dim)
	for vec := range slices.Chunk(vectors, dim) {
		squares = append(squares, min(kernel.Dot(vec, vec), math.MaxFloat32))
	}
	slices.Sort(squares)
	root := func(square float32) float32 { return float32(math.Sqrt(float64(square))) }
	return Lengths{Usual: root(squares[len(squares)/2]), Longest: roundUp(root(squares[len(squares)-1]))}
}

// roundUp raises a length by 1% to 4%, and above zero. The 1% covers rounding to a stored precision. The
// steps of 3% keep the longest from changing with most seals, which would spell the region out in each Diff.
func roundUp(length float32) float32 {
	const droppedBits = 18
	return math.Float32frombits((math.Float32bits(1.01*length)>>droppedBits + 1) << droppedBits)
}

// Known reports whether the lengths were measured.
func (l Lengths) Known() bool { return l.Longest > 0 }

// With returns the lengths once a delta has added rows whose Longest is given, or is zero if they were not measured.
func (l Lengths) With(longest float32) Lengths {
	if !l.Known() || longest == 0 {
		return Lengths{}
	}
	return Lengths{Usual: l.Usual, Longest: max(l.Longest, longest)}
}
