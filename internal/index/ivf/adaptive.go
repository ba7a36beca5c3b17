package ivf

import (
	"math"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// These were fitted on ten million rows, where they need 22% fewer cells than a
// fixed count for the same recall. Powers from 4 to 8 do as well.
const (
	adaptivePower = 6
	// adaptiveBudget makes the mean number of cells come near the nprobe.
	adaptiveBudget = 10
	// The reference is the cell at 1/referenceRank of the nprobe. The very
	// nearest would be noisier, and at a distance of zero for a duplicate.
	referenceRank = 20
)

// MaxRouteFactor times the nprobe is the most cells that a query gets for being hard. Most queries
// of text reached a limit of 2, and so were all treated alike; see journal/search/effort-on-text.md.
const MaxRouteFactor = 4

// adaptiveLimit spends nprobe where it is needed. It returns a limit below which lie
// between a quarter of nprobe and most of the squared distances to cells.
//
// Where distances rise steeply after the first few cells, the neighbours are in
// those few; where they are flat, the neighbours may be anywhere. So the cell of
// rank i is probed while
//
//	i × (its distance / the reference's)^adaptivePower ≤ adaptiveBudget × nprobe.
func adaptiveLimit(distances []float32, nprobe, most int) float32 {
	reference := kernel.Cutoff(distances, nprobe/referenceRank+1, 0)
	low, high := kernel.Cutoff(distances, nprobe/4+1, nprobe/16), kernel.Cutoff(distances, most, 0)
	for range 8 { // halvings, which come within a cell or so
		mid := (low + high) / 2
		cost := float64(kernel.CountBelow(distances, mid)) * math.Pow(float64(mid/reference), adaptivePower)
		if cost > float64(adaptiveBudget*nprobe) {
			high = mid
		} else {
			low = mid
		}
	}
	return high
}
