package gateway

import (
	"math/rand/v2"
	"slices"

	"github.com/parcelbright/tidewater/internal/view"
)

// part is a region's piece of a read, which any one of its owners can answer. In a
// question for the directory it is a partition instead.
type part struct {
	id     view.RegionID
	owners []*peer
	cells  []uint32 // to search; none means all
	worth  float32  // of those cells; see cellWorth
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
