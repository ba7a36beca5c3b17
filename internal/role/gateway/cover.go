package gateway

import (
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

// part is a region's piece of a read, which any one of its owners can answer. In a
// question for the directory it is a partition instead.
type part struct {
	id      view.RegionID
	owners  []*peer
	cells   []uint32 // to search; none means all
	worth   float32  // of those cells; see cellWorth
	ifCheap uint32   // see protocol.RegionCells
}

// share is the parts that one node is asked about, in one call.
type share struct {
	peer  *peer
	parts []part
}

// cover gives each part to one of its owners, using as few nodes as it can, since a
// message costs more than a search. If thrifty, it stops when no other node has
// enough to be worth a visit. It never uses a node in avoid, and uses a suspect only
// for the sake of parts that nobody else has. It reports false if what has no owner
// left would be worth a visit.
func cover(parts []part, avoid []*peer, thrifty bool) ([]share, bool) {
	a := auctions.Get().(*auction)
	defer auctions.Put(a)
	if a.open(parts, avoid, thrifty) >= visitCost {
		return nil, false
	}
	shares, taken := make([]share, 0, min(len(a.claims), 24)), make([]part, 0, len(parts))
	for best := a.best(); best != nil; best = a.best() {
		taken = a.award(best, parts, taken[len(taken):])
		if thrifty && best.swamped {
			lighten(taken)
		}
		shares = append(shares, share{best.peer, slices.Clip(taken)})
	}
	return shares, true
}

// auction is the working memory of cover, which may have a hundred nodes to choose from.
type auction struct {
	claims   []claim
	byPeer   map[*peer]int32 // positions in claims
	holdings []holding
	lots     []lot // one for each part
}

var auctions = sync.Pool{New: func() any { return &auction{byPeer: map[*peer]int32{}} }}

// claim is a node's case for being asked.
type claim struct {
	peer    *peer
	worth   float64 // of the parts still uncovered that it holds
	appeal  float64 // the inverse of its price
	least   float64 // the worth that justifies a visit
	holding int32   // its first, or -1
	suspect bool
	swamped bool // perhaps: it is a small suspect, which cannot catch up unless it is spared
}

// holding says that a node has a part.
type holding struct {
	claim, part int32
	next        int32   // the node's next, or -1
	worth       float32 // that it adds to the claim
}

// lot is a part's range of holdings, which is empty once it is covered.
type lot struct{ first, end int32 }

// open makes the claims, and returns the worth of the parts that nobody can be asked for.
func (a *auction) open(parts []part, avoid []*peer, thrifty bool) (ownerless float32) {
	clear(a.byPeer)
	a.claims, a.holdings, a.lots = a.claims[:0], a.holdings[:0], slices.Grow(a.lots[:0], len(parts))[:len(parts)]
	now := elapsed()
	for i := len(parts) - 1; i >= 0; i-- { // so that each node's list is in the parts' order
		first, worth, trusted := len(a.holdings), parts[i].weight(thrifty), false
		for _, owner := range parts[i].owners {
			if !slices.Contains(avoid, owner) {
				at := a.claimOf(owner, now)
				c := &a.claims[at]
				a.holdings = append(a.holdings, holding{claim: at, part: int32(i), next: c.holding})
				c.holding, trusted = int32(len(a.holdings)-1), trusted || !c.suspect
			}
		}
		if a.lots[i] = (lot{int32(first), int32(len(a.holdings))}); first == len(a.holdings) {
			ownerless += worth
		}
		for h := first; h < len(a.holdings); h++ {
			if c := &a.claims[a.holdings[h].claim]; !c.suspect || !trusted {
				a.holdings[h].worth, c.worth = worth, c.worth+float64(worth)
			}
		}
	}
	return ownerless
}

// suspectPrice puts a suspect after every other node, so that it is given little.
const suspectPrice = 1e9

func (a *auction) claimOf(owner *peer, now int64) int32 {
	at, ok := a.byPeer[owner]
	if !ok {
		c := claim{peer: owner, appeal: 1 / owner.price(), least: visitCost, holding: -1, suspect: owner.suspected(now)}
		if c.suspect {
			c.appeal /= suspectPrice
		}
		if c.swamped = owner.lagging(now) && owner.small.Load(); c.swamped {
			c.least = certain - 1
		}
		at, a.claims = int32(len(a.claims)), append(a.claims, c)
		a.byPeer[owner] = at
	}
	return at
}

// best returns the claim that offers the most for its price, of those worth a visit.
func (a *auction) best() (best *claim) {
	highest := 0.0
	for i := range a.claims {
		if c := &a.claims[i]; c.worth >= c.least && c.worth*c.appeal > highest {
			best, highest = c, c.worth*c.appeal
		}
	}
	return best
}

// award appends to taken the uncovered parts that a node holds, and strikes them from every claim.
func (a *auction) award(c *claim, parts, taken []part) []part {
	for h := c.holding; h >= 0; h = a.holdings[h].next {
		i := a.holdings[h].part
		if l := a.lots[i]; l.first < l.end {
			for _, rival := range a.holdings[l.first:l.end] {
				a.claims[rival.claim].worth -= float64(rival.worth)
			}
			taken, a.lots[i] = append(taken, parts[i]), lot{}
		}
	}
	return taken
}
