package ivf

import (
	"math"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// These were fitted on ten million rows, where they need 22% fewer cells than a
// fixed count for the same recall. Powers from 4 to 8 do as well.
const (
	taperPower = 6
	// taperBudget makes the mean number of cells come near the effort.
	taperBudget = 10
	// The yardstick is the cell at 1/taperYardstick of the effort. The very
	// nearest would be noisier, and at a distance of zero for a duplicate.
	taperYardstick = 20
)

// taper spends effort where it is needed. It returns a limit below which lie
// between a quarter of effort and most of the squared distances to cells.
//
// Where distances rise steeply after the first few cells, the neighbours are in
// those few; where they are flat, the neighbours may be anywhere. So the cell of
// rank i is probed while
//
//	i × (its distance / the yardstick's)^taperPower ≤ taperBudget × effort.
func taper(distances []float32, effort, most int) float32 {
	yardstick := kernel.Cutoff(distances, effort/taperYardstick+1, 0)
	low, high := kernel.Cutoff(distances, effort/4+1, effort/16), kernel.Cutoff(distances, most, 0)
	for range 8 { // halvings, which come within a cell or so
		mid := (low + high) / 2
		cost := float64(kernel.CountBelow(distances, mid)) * math.Pow(float64(mid/yardstick), taperPower)
		if cost > float64(taperBudget*effort) {
			high = mid
		} else {
			low = mid
		}
	}
	return high
}
