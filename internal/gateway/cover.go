package gateway

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/parcelbright/tidewater/internal/view"
)

// part is a region's piece of a read, which any one of its owners can answer.
type part struct {
	id     view.RegionID
	owners []*peer
	cells  []uint32 // to search; none means all
	// worth is what its cells are likely to add to the answer. See cellWorth.
	worth float32
}

// share is the parts that one node is asked about, in one call.
type share struct {
	peer  *peer
	parts []part
}

// cover gives each part to one of its owners, using as few nodes as it can,
// since a message costs more than a search. It never uses a node in avoid, and
// uses a suspect only for parts that nobody else has. It reports false if some
// part is left with no owner.
func cover(parts []part, avoid []*peer) ([]share, bool) {
	var shares []share
	left := slices.Clone(parts)
	for len(left) > 0 {
		best := bestOwner(left, avoid)
		if best == nil {
			return nil, false
		}
		// Move its parts to the front, keeping their order.
		taken := 0
		for i, p := range left {
			if slices.Contains(p.owners, best) {
				left[i], left[taken] = left[taken], p
				taken++
			}
		}
		shares, left = append(shares, share{best, left[:taken:taken]}), left[taken:]
	}
	return shares, true
}

// visitCost is the processor time of a call to a node, at both ends, counted in
// cells searched.
const visitCost = 40

// cellWorth returns how many of a search's last cells the one of a rank is worth,
// less the one that it costs. The chance of a cell's holding a neighbour falls
// about as the 1.5th power of its rank. The first few are never given up, so that
// a row is always found by its own vector.
func cellWorth(rank, cells int) float32 {
	if rank < leastEffort {
		return visitCost
	}
	ratio := float64(cells) / float64(rank+1)
	return float32(ratio*math.Sqrt(ratio) - 1)
}

// slight reports whether a share would add less than the same time spent on
// further cells of the nodes that are asked anyway. The recall that is lost by
// leaving it out shows in the samples, which raise the effort to make it up.
func (s share) slight() bool {
	var worth float32
	for _, p := range s.parts {
		if worth += p.worth; p.cells == nil {
			return false
		}
	}
	return worth < visitCost
}

// callsPerPart is the exchange rate between a node's queue and its coverage: a
// node must hold one more of the parts for each so many calls that it is behind.
const callsPerPart = 8

// bestOwner returns the node that holds the most of parts, for its load.
func bestOwner(parts []part, avoid []*peer) *peer {
	type tally struct {
		peer  *peer
		parts int
	}
	tallies := make([]tally, 0, 16)
	for _, p := range parts {
		for _, owner := range p.owners {
			if i := slices.IndexFunc(tallies, func(t tally) bool { return t.peer == owner }); i >= 0 {
				tallies[i].parts++
			} else if !slices.Contains(avoid, owner) {
				tallies = append(tallies, tally{owner, 1})
			}
		}
	}
	var best *peer
	var bestScore float32
	now := elapsed()
	for _, t := range tallies {
		score := float32(t.parts) - (float32(t.peer.inFlight.Load())+rand.Float32())/callsPerPart
		if now < t.peer.suspectUntil.Load() {
			score -= 1e6
		}
		if best == nil || score > bestScore {
			best, bestScore = t.peer, score
		}
	}
	return best
}
