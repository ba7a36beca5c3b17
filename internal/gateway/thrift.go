package gateway

import "math"

// A search's last cells are scattered over many nodes, and a call to a node costs as
// much as dozens of cells. So a node that has only a few unlikely cells is left out.
// The recall that this loses shows in the samples, which raise the effort to make it
// up from the nodes that are asked anyway. journal/full-load.md has the trials.

const (
	// visitCost is the processor time of a call, at both ends, counted in cells searched.
	visitCost = 40
	// certain is the worth of a part that must be searched. Were it much higher, the
	// nearest cells would choose their owners with no regard for the rest.
	certain = 4 * visitCost
)

// cellWorth returns how many of a search's last cells the one of a rank is worth,
// less the one that it costs. The chance of a cell's holding a neighbour falls
// about as the 1.5th power of its rank. The first few are never given up, so that
// a row is always found by its own vector.
func cellWorth(rank, cells int) float32 {
	if rank < leastEffort {
		return certain
	}
	ratio := float64(cells) / float64(rank+1)
	return float32(ratio*math.Sqrt(ratio) - 1)
}

// weight returns what a part adds to its owners' claims.
func (p *part) weight(thrifty bool) float32 {
	if !thrifty || p.cells == nil {
		return certain
	}
	return min(p.worth, certain)
}

// lighten gives up the farther half of the cells in each part that has many.
func lighten(parts []part) {
	for i := range parts {
		if cells := parts[i].cells; len(cells) > leastEffort {
			parts[i].cells = cells[:max(leastEffort, len(cells)/2)]
		}
	}
}

// inBurst reports whether a route has more cells than its effort explains. They then tie,
// as in a burst of near-duplicates, and the last is as likely as the first.
func inBurst(cells int, effort float64) bool { return float64(cells) > 2*effort+leastEffort }

// spread returns over how many nodes the regions lie, in effect: nodes that have only
// begun to fill count for little. Thrift loses more recall as it grows.
func (v *heldView) spread() float64 {
	held, copies, squares := map[*peer]int{}, 0, 0
	for _, region := range v.regions {
		for _, owner := range region.owners {
			copies, squares = copies+1, squares+2*held[owner]+1
			held[owner]++
		}
	}
	return float64(copies) * float64(copies) / float64(max(squares, 1))
}
