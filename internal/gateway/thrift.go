package gateway

import "math"

// A search's last cells are scattered over many nodes, and a call to a node costs as
// much as dozens of cells. So a node that has only a few unlikely cells is left out.
// The recall that this loses shows in the samples, which raise the effort to make it
// up from the nodes that are asked anyway. journal/scaling.md has the trials.

// visitCost is the processor time of a call, at both ends, counted in cells searched.
const visitCost = 40

// cellWorth returns how many of a search's last cells the one of a rank is worth,
// less the one that it costs. The chance of a cell's holding a neighbour falls
// about as the 1.5th power of its rank. The first few are never given up, so that
// a row is always found by its own vector.
func cellWorth(rank, cells int) float32 {
	if rank < leastEffort {
		return math.MaxFloat32
	}
	ratio := float64(cells) / float64(rank+1)
	return float32(ratio*math.Sqrt(ratio) - 1)
}

// weak reports whether a share would add less to the answer than a visit costs.
func (s share) weak() bool {
	var worth float32
	for _, p := range s.parts {
		if worth += p.worth; p.cells == nil {
			return false
		}
	}
	return worth < visitCost
}
