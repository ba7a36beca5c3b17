package gateway

import (
	"math"

	"github.com/parcelbright/tidewater/internal/index/recall"
)

// A search's last cells are scattered over many nodes, and a call to a node costs as
// much as dozens of cells. So a node that has only a few unlikely cells is left out.
// The recall that this loses shows in the samples, which raise nprobe to make it
// up from the nodes that are asked anyway. journal/performance/full-load.md has the trials.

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
	if rank < recall.MinNProbe {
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
		if cells := parts[i].cells; len(cells) > recall.MinNProbe {
			parts[i].cells = cells[:max(recall.MinNProbe, len(cells)/2)]
		}
	}
}

// inBurst reports whether a route has more cells than its nprobe explains. They then tie,
// as in a burst of near-duplicates, and the last is as likely as the first.
func inBurst(cells int, nprobe float64) bool { return float64(cells) > 2*nprobe+recall.MinNProbe }
