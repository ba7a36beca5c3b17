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
	left, open := slices.Clone(parts), make(claims, 0, 128).count(parts, avoid)
	for len(left) > 0 {
		best := open.best()
		if best == nil {
			return nil, false
		}
		// Move its parts to the front, keeping their order.
		taken := 0
		for i, p := range left {
			if slices.Contains(p.owners, best) {
				left[i], left[taken] = left[taken], p
				taken++
				open.strike(p)
			}
		}
		shares, left = append(shares, share{best, left[:taken:taken]}), left[taken:]
	}
	return shares, true
}

// callsPerPart is the exchange rate between a node's queue and its coverage: a
// node must hold one more of the parts for each so many calls that it is behind.
const callsPerPart = 8

// suspectHandicap is more parts than any read has.
const suspectHandicap = 1e6

// claim is a node's case for being asked: the parts still uncovered that it holds, less a
// handicap for its load.
type claim struct {
	peer     *peer
	parts    int32
	handicap float32
}

// claims are made once for a search, which may have a hundred nodes to choose from.
type claims []claim

func (cs claims) of(owner *peer) *claim {
	for i := range cs {
		if cs[i].peer == owner {
			return &cs[i]
		}
	}
	return nil
}

func (cs claims) count(parts []part, avoid []*peer) claims {
	now := elapsed()
	for _, p := range parts {
		for _, owner := range p.owners {
			if c := cs.of(owner); c != nil {
				c.parts++
			} else if !slices.Contains(avoid, owner) {
				handicap := (float32(owner.inFlight.Load()) + rand.Float32()) / callsPerPart
				if now < owner.suspectUntil.Load() {
					handicap += suspectHandicap
				}
				cs = append(cs, claim{owner, 1, handicap})
			}
		}
	}
	return cs
}

// best returns the node that holds the most of the uncovered parts, for its load.
func (cs claims) best() (best *peer) {
	var highest float32
	for _, c := range cs {
		if score := float32(c.parts) - c.handicap; c.parts > 0 && (best == nil || score > highest) {
			best, highest = c.peer, score
		}
	}
	return best
}

func (cs claims) strike(p part) {
	for _, owner := range p.owners {
		if c := cs.of(owner); c != nil {
			c.parts--
		}
	}
}
