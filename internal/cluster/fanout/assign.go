package fanout

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Part is a region's piece of a read, which any one of its owners can answer. In a
// question for the directory it is a partition instead.
type Part struct {
	ID      view.RegionID
	Owners  []*Peer
	Cells   []uint32 // to search; none means all
	Benefit float32  // of those cells; in the units of VisitCost
	IfCheap uint32   // see protocol.RegionCells
}

// Assignment is the parts that one node is asked about, in one call.
type Assignment struct {
	Peer  *Peer
	Parts []Part
}

// Benefit returns the sum of its parts' benefits.
func (s Assignment) Benefit() (sum float32) {
	for i := range s.Parts {
		sum += s.Parts[i].Benefit
	}
	return sum
}

const (
	// VisitCost is the processor time of a call, at both ends, counted in cells searched.
	VisitCost = 40
	// Required is the benefit of a part that must be searched. Were it much higher, the
	// nearest cells would choose their owners with no regard for the rest.
	Required = 4 * VisitCost
)

// Regions with the same few owners share one list of them, or Assign would miss the cache once for each region.
const maxSharedOwners = 4

// Parts returns a part for the whole of each region. Most have the owners that they
// had in last, an earlier result, and those are not looked up again.
func (ps *Tracker) Parts(regions []view.Region, last []Part) []Part {
	parts, is := make([]Part, len(regions)), func(p *Peer, addr transport.Addr) bool { return p.Addr == addr }
	shared := map[[maxSharedOwners]*Peer][]*Peer{}
	for i := range regions {
		r := &regions[i]
		for len(last) > 0 && last[0].ID < r.ID {
			last = last[1:]
		}
		if len(last) > 0 && slices.EqualFunc(last[0].Owners, r.Owners, is) {
			parts[i] = Part{ID: r.ID, Owners: last[0].Owners}
		} else {
			parts[i] = Part{ID: r.ID, Owners: ps.Resolve(r.Owners)}
		}
		if owners := parts[i].Owners; len(owners) <= maxSharedOwners {
			var key [maxSharedOwners]*Peer
			copy(key[:], owners)
			if shared[key] == nil {
				shared[key] = owners
			}
			parts[i].Owners = shared[key]
		}
	}
	return parts
}

// Assign gives each part to one of its owners, using as few nodes as it can, since a
// message costs more than a search. If prune is set, it stops when no other node has
// enough to be worth a visit. It never uses a node in avoid, and uses a suspect only
// for the sake of parts that nobody else has. It reports false if what has no owner
// left would be worth a visit.
func Assign(parts []Part, avoid []*Peer, prune bool) ([]Assignment, bool) {
	return assign(parts, avoid, prune, wait.Elapsed())
}

// assign is Assign at a given time, which also seeds its choice among equals.
func assign(parts []Part, avoid []*Peer, prune bool, now int64) ([]Assignment, bool) {
	return new(Room).assign(parts, avoid, prune, now)
}

// Room is memory for the assignments of one read's calls. The zero value is ready to use.
type Room struct {
	assignments []Assignment
	parts       []Part
}

// keptParts is several times what a usual search has.
const keptParts = 1024

// Reset lets the memory be used for another read.
func (r *Room) Reset() {
	r.assignments, r.parts = r.assignments[:0], r.parts[:0]
	if cap(r.parts) > keptParts {
		*r = Room{}
	}
}

func (r *Room) assign(parts []Part, avoid []*Peer, prune bool, now int64) ([]Assignment, bool) {
	a := selectors.Get().(*selector)
	defer selectors.Put(a)
	if a.open(parts, avoid, prune, now) >= VisitCost {
		return nil, false
	}
	first := len(r.assignments)
	r.parts = slices.Grow(r.parts, len(parts))
	for best := a.best(); best != nil; best = a.best() {
		before := len(r.parts)
		r.parts = a.assignTo(best, parts, r.parts)
		taken := slices.Clip(r.parts[before:])
		if prune && best.swamped {
			lighten(taken)
		}
		r.assignments = append(r.assignments, Assignment{best.peer, taken})
	}
	return slices.Clip(r.assignments[first:]), true
}

// Choose returns the position of the node that Assign would give a part which all of some nodes own.
func Choose(owners []*Peer) (best int) {
	now, lowest := wait.Elapsed(), math.Inf(1)
	for i, owner := range owners {
		score := owner.loadScore(rand.Float64(), now)
		if owner.suspected(now) {
			score *= suspectScore
		}
		if score < lowest {
			best, lowest = i, score
		}
	}
	return best
}

// selector is the working memory of Assign, which may have a hundred nodes to choose from.
type selector struct {
	candidates []candidate
	byPeer     []int32 // by Peer.index, positions in candidates; those left by earlier uses are stale
	holdings   []holding
	ranges     []holdingRange // one for each part
	chance     rand.PCG
}

var selectors = sync.Pool{New: func() any { return new(selector) }}

// candidate is a node that could be asked.
type candidate struct {
	peer    *Peer
	benefit float64 // of the parts still uncovered that it holds
	weight  float64 // the inverse of its load score
	least   float64 // the benefit that justifies a visit
	holding int32   // its first, or -1
	suspect bool
	swamped bool // perhaps: it is a small suspect, which cannot catch up unless it is spared
}

// holding says that a node has a part.
type holding struct {
	candidate, part int32
	next            int32   // the node's next, or -1
	benefit         float32 // that it adds to the candidate
}

// holdingRange is a part's range of holdings, which is empty once it is covered.
type holdingRange struct{ first, end int32 }

// open makes the candidates, and returns the benefit of the parts that nobody can be asked for.
func (a *selector) open(parts []Part, avoid []*Peer, prune bool, now int64) (ownerless float32) {
	a.candidates, a.holdings, a.ranges = a.candidates[:0], a.holdings[:0], slices.Grow(a.ranges[:0], len(parts))[:len(parts)]
	a.chance.Seed(uint64(now), uint64(now))
	for i := len(parts) - 1; i >= 0; i-- { // so that each node's list is in the parts' order
		first, worth, trusted := len(a.holdings), parts[i].weight(prune), false
		for _, owner := range parts[i].Owners {
			if !slices.Contains(avoid, owner) {
				at := a.candidateOf(owner, now)
				c := &a.candidates[at]
				a.holdings = append(a.holdings, holding{candidate: at, part: int32(i), next: c.holding})
				c.holding, trusted = int32(len(a.holdings)-1), trusted || !c.suspect
			}
		}
		if a.ranges[i] = (holdingRange{int32(first), int32(len(a.holdings))}); first == len(a.holdings) {
			ownerless += worth
		}
		for h := first; h < len(a.holdings); h++ {
			if c := &a.candidates[a.holdings[h].candidate]; !c.suspect || !trusted {
				a.holdings[h].benefit, c.benefit = worth, c.benefit+float64(worth)
			}
		}
	}
	return ownerless
}

// suspectScore puts a suspect after every other node, so that it is given little.
const suspectScore = 1e9

func (a *selector) candidateOf(owner *Peer, now int64) int32 {
	index := owner.index()
	if lacking := index + 1 - len(a.byPeer); lacking > 0 {
		a.byPeer = append(a.byPeer, make([]int32, lacking)...)
	}
	at := a.byPeer[index]
	if int(at) >= len(a.candidates) || a.candidates[at].peer != owner {
		c := candidate{peer: owner, weight: 1 / owner.loadScore(float64(a.chance.Uint64())/(1<<64), now), least: VisitCost, holding: -1, suspect: owner.suspected(now)}
		if c.suspect {
			c.weight /= suspectScore
		}
		if c.swamped = owner.lagging(now) && owner.small.Load() && !owner.oneOfMany.Load(); c.swamped {
			c.least = Required - 1
		}
		at, a.candidates = int32(len(a.candidates)), append(a.candidates, c)
		a.byPeer[index] = at
	}
	return at
}

// best returns the candidate that offers the most for its load score, of those worth a visit.
func (a *selector) best() (best *candidate) {
	highest := 0.0
	for i := range a.candidates {
		if c := &a.candidates[i]; c.benefit >= c.least && c.benefit*c.weight > highest {
			best, highest = c, c.benefit*c.weight
		}
	}
	return best
}

// assignTo appends to taken the uncovered parts that a node holds, and strikes them from every candidate.
func (a *selector) assignTo(c *candidate, parts, taken []Part) []Part {
	for h := c.holding; h >= 0; h = a.holdings[h].next {
		i := a.holdings[h].part
		if sub := a.ranges[i]; sub.first < sub.end {
			for _, rival := range a.holdings[sub.first:sub.end] {
				a.candidates[rival.candidate].benefit -= float64(rival.benefit)
			}
			taken, a.ranges[i] = append(taken, parts[i]), holdingRange{}
		}
	}
	return taken
}

// weight returns what a part adds to its owners' candidates.
func (p *Part) weight(prune bool) float32 {
	if !prune || p.Cells == nil {
		return Required
	}
	return min(p.Benefit, Required)
}

// lighten gives up the farther half of the cells in each part that has many.
func lighten(parts []Part) {
	for i := range parts {
		if cells := parts[i].Cells; len(cells) > recall.MinNProbe {
			parts[i].Cells = cells[:max(recall.MinNProbe, len(cells)/2)]
		}
	}
}
