package vector

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// pointsAhead is how many points the prefetches run ahead of the sum.
const pointsAhead = 4

// Mean sets dst to the mean of n points, at least one. It sums their differences
// from the first, so that data far from zero keeps its precision.
func Mean(dst []float32, n int, point func(i int) []float32) {
	first, difference := point(0), make([]float32, len(dst))
	clear(dst)
	for i := range n {
		if i+pointsAhead < n {
			kernel.Prefetch(point(i + pointsAhead))
		}
		kernel.AddScaled(difference, point(i), first, -1)
		kernel.AddScaled(dst, dst, difference, 1/float32(n))
	}
	kernel.AddScaled(dst, dst, first, 1)
}

// Middle is like Mean, but leaves out any points that lie far beyond most. Codes
// are only as precise as their origin is near, and one absurd vector would
// otherwise drag the origin away from all the others.
func Middle(dst []float32, n int, point func(i int) []float32) {
	const (
		sample  = 512 // which places the middle to within 5% of the spread
		farther = 4   // than the median point
	)
	kept := make([][]float32, min(n, sample))
	for i := range kept {
		kept[i] = point(i * n / len(kept))
	}
	for before := 0; len(kept) != before; {
		Mean(dst, len(kept), func(i int) []float32 { return kept[i] })
		distances := make([]float32, len(kept))
		for i, p := range kept {
			distances[i] = SquaredL2(p, dst)
		}
		slices.Sort(distances)
		limit := farther * farther * distances[len(kept)/2]
		before, kept = len(kept), slices.DeleteFunc(kept, func(p []float32) bool { return SquaredL2(p, dst) > limit })
	}
}
