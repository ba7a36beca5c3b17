package reader

import (
	"math"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/index/recall"
)

// A search's last cells are scattered over many nodes, and a call to a node costs as
// much as dozens of cells. So a node that has only a few unlikely cells is left out.
// The recall that this loses shows in the samples, which raise nprobe to make it
// up from the nodes that are asked anyway. journal/performance/full-load.md has the trials.

// cellBenefit estimates the recall that the cell of some rank adds, as a multiple of what the search's
// last cell adds, less one for the cost of scanning it. The chance of a cell's holding a neighbour falls
// about as the 1.5th power of its rank. The first few are never given up, so that
// a row is always found by its own vector.
func cellBenefit(rank, cells int) float32 {
	if rank < recall.MinNProbe {
		return fanout.Required
	}
	ratio := float64(cells) / float64(rank+1)
	return float32(ratio*math.Sqrt(ratio) - 1)
}

// inBurst reports whether a route has over twice the cells of its nprobe. They then nearly tie,
// as in a burst of near-duplicates, and the last is as likely as the first.
func inBurst(cells int, nprobe float64) bool { return float64(cells) > 2*nprobe+recall.MinNProbe }
