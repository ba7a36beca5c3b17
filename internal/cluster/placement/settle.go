package placement

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// worthGathering is the share of the layout's cost that gathering must save.
	// Without it, one node's arrival ripples through the whole cluster.
	worthGathering = 0.04
	// maxGatherings bounds the work of one call to Settle.
	maxGatherings = 6
	// fillSample is how many regions a node looks through for its next few copies. When 200 empty nodes
	// each searched all of 86,000 at every step, a layout took 43 s. Gathering makes up for the rougher choice.
	fillSample = 10_000
)

// Settle returns each region's owners in a good layout. Only the outcome need be
// carried out, so a copy moves once, however often it was tried elsewhere.
func (l *Layout) Settle() [][]transport.Addr {
	for _, r := range l.regions {
		for l.short(r) {
			l.add(r, l.best(r, nil))
		}
		for !r.Pinned && len(r.holders) > r.Copies { // it has cooled
			l.remove(r, worst(r, r.dispensable()))
		}
		l.separate(r)
	}
	for l.each(l.fill) {
	}
	for l.each(l.relieve) {
	}
	// A copy that is moving anyway can go somewhere else for nothing.
	for i := 0; i < maxGatherings && l.gather((*region).newcomers); i++ {
	}
	for i := 0; i < maxGatherings && l.scattered(); i++ {
		l.gather(func(r *region) []*node { return r.holders })
	}
	owners := make([][]transport.Addr, len(l.regions))
	for i, r := range l.regions {
		owners[i] = r.owners()
	}
	return owners
}

// each gives every node a turn, and reports whether any made a move.
func (l *Layout) each(turn func(*node) bool) (moved bool) {
	for _, n := range l.nodes {
		moved = turn(n) || moved
	}
	return moved
}

// worst returns the holder that r suits least.
func worst(r *region, holders []*node) *node {
	return slices.MaxFunc(holders, func(a, b *node) int { return cmp.Compare(cost(r, a), cost(r, b)) })
}

// newcomers returns the holders that r did not have when the layout was made.
func (r *region) newcomers() []*node {
	return slices.DeleteFunc(slices.Clone(r.holders), func(n *node) bool { return slices.Contains(r.Owners, n.Addr) })
}

// shift is a move that is being considered, and what it would add to the cost.
type shift struct {
	r        *region
	from, to *node
	extra    float64
}

// levels reports whether a move brings two nodes' loads closer together, and is allowed.
func (l *Layout) levels(r *region, from, to *node) bool {
	return !r.Pinned && !r.on(to) && r.on(from) && !r.confines(from, to) &&
		(2*to.rows+r.Rows)*from.weight < (2*from.rows-r.Rows)*to.weight
}

// fill gives a node that has too little the cheapest copies from those above the mean.
// It grows by half at most, since where it lies is still changing.
func (l *Layout) fill(to *node) (moved bool) {
	if l.load(to, 0) >= 1-slack {
		return false
	}
	cheapest := make([]shift, 0, 2+len(to.regions)/2)
	for seen := 0; seen < len(l.regions) && (seen < fillSample || len(cheapest) < cap(cheapest)-1); seen++ {
		r := l.regions[l.cursor]
		l.cursor = (l.cursor + 1) % len(l.regions)
		for _, from := range r.holders {
			if l.load(from, 0) > 1 && l.levels(r, from, to) {
				cheapest = keepCheapest(cheapest, shift{r, from, to, cost(r, to) - cost(r, from)})
			}
		}
	}
	for _, s := range cheapest {
		if l.load(to, 0) < 1-slack && l.load(s.from, 0) > 1 && l.levels(s.r, s.from, to) {
			l.move(s.r, s.from, to)
			moved = true
		}
	}
	return moved
}

// keepCheapest adds to a sorted list, which keeps one place of its capacity spare.
func keepCheapest(list []shift, s shift) []shift {
	at := len(list)
	for at > 0 && s.extra < list[at-1].extra {
		at--
	}
	list = slices.Insert(list, at, s)
	return list[:min(len(list), cap(list)-1)]
}

// relieve makes the cheapest moves off a node that has too much, to those below the mean.
func (l *Layout) relieve(from *node) (moved bool) {
	if l.load(from, 0) <= 1+slack {
		return false
	}
	cheapest := make([]shift, 0, 2+len(from.regions)/16)
	for _, r := range from.regions {
		here := cost(r, from)
		for _, to := range l.nodes {
			if l.load(to, 0) < 1 && l.levels(r, from, to) {
				cheapest = keepCheapest(cheapest, shift{r, from, to, cost(r, to) - here})
			}
		}
	}
	for _, s := range cheapest {
		if l.load(from, 0) > 1+slack && l.load(s.to, 0) < 1 && l.levels(s.r, from, s.to) {
			l.move(s.r, from, s.to)
			moved = true
		}
	}
	return moved
}

// scattered reports whether gathering is worth its moves.
func (l *Layout) scattered() bool {
	total, saving := 0.0, 0.0
	for _, r := range l.regions {
		for _, n := range r.holders {
			total += float64(r.Rows) * cost(r, n)
		}
		if from, to := l.improvement(r, r.holders); to != nil {
			saving += float64(r.Rows) * (cost(r, from) - cost(r, to))
		}
	}
	return saving > worthGathering*total
}

// gather moves regions to nodes that suit them clearly better, within the bounds
// on load. Over several rounds this is k-means, with the nodes as clusters.
func (l *Layout) gather(movable func(*region) []*node) (moved bool) {
	for _, r := range l.regions {
		if from, to := l.improvement(r, movable(r)); to != nil {
			l.move(r, from, to)
			moved = true
		}
	}
	return moved
}

// improvement returns a better node for r's copy on one of some holders, or nil.
func (l *Layout) improvement(r *region, holders []*node) (from, to *node) {
	if r.Pinned || len(holders) == 0 || len(r.holders) == len(l.nodes) {
		return nil, nil
	}
	if from = worst(r, holders); l.load(from, -r.Rows) < 1-slack {
		return nil, nil
	}
	to = l.best(r, from)
	if !l.fits(r, to) || r.confines(from, to) || cost(r, to) >= cost(r, from) || slices.Contains(r.Owners, from.Addr) && !better(r, to, from) {
		return nil, nil
	}
	return from, to
}
