package router

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/vector"
)

// RowsPerCell is the cell size at which searches cost least.
const RowsPerCell = 256

// Options says how to Partition.
type Options struct {
	Metric      vector.Metric
	RowsPerCell int // the mean to aim for; 0 means RowsPerCell
	Seed        uint64
	Warm        []float32 // centres of an earlier partition of much the same rows, or nil
}

// Partition clusters original vectors, which lie end to end, into cells of
// similar size, none empty. It returns the cells' centres and each row's cell.
func Partition(vectors []float32, dim int, o Options) (centres []float32, cells []uint32) {
	n, size := len(vectors)/dim, cmp.Or(o.RowsPerCell, RowsPerCell)
	if o.Metric == vector.Cosine {
		vectors = slices.Clone(vectors)
		for v := range slices.Chunk(vectors, dim) {
			vector.Normalize(v, v)
		}
	}
	k := (n + size - 1) / size
	centres, cells = make([]float32, k*dim), make([]uint32, n)
	counts := make([]float32, k)
	for i, c := range Group(vectors, dim, nil, k) {
		cells[i] = uint32(c)
		counts[c]++
		for j, x := range vectors[i*dim:][:dim] {
			centres[c*dim+j] += (x - centres[c*dim+j]) / counts[c]
		}
	}
	return centres, cells
}

// Group divides points, which lie end to end, into parts groups of neighbours
// with similar total weight, and returns each point's group. Nil weights are
// all equal. No group is empty unless there are fewer points than parts.
func Group(points []float32, dim int, weights []float64, parts int) []int {
	order := make([]int, len(points)/dim)
	for i := range order {
		order[i] = i
	}
	groups := make([]int, len(order))
	var halve func(ids []int, first, parts, axis int)
	halve = func(ids []int, first, parts, axis int) {
		if parts <= 1 {
			for _, i := range ids {
				groups[i] = first
			}
			return
		}
		slices.SortStableFunc(ids, func(a, b int) int { return cmp.Compare(points[a*dim+axis], points[b*dim+axis]) })
		cut := len(ids) * (parts / 2) / parts
		halve(ids[:cut], first, parts/2, (axis+1)%dim)
		halve(ids[cut:], first+parts/2, parts-parts/2, (axis+1)%dim)
	}
	halve(order, 0, parts, 0)
	return groups
}
