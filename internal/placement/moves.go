package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
)

// Move gives To a copy of a region in place of the one on From. If From is empty
// the region gains a copy, and if To is empty it loses one.
type Move struct {
	Region   view.RegionID
	From, To transport.Addr
}

// Apply returns a region's owners after the move. It leaves them as they are if
// events have overtaken it, so that it never takes a copy that is still needed.
func (m Move) Apply(owners []transport.Addr) []transport.Addr {
	next := slices.DeleteFunc(slices.Clone(owners), func(o transport.Addr) bool { return o == m.From })
	if m.To != "" && !slices.Contains(owners, m.To) {
		return append(next, m.To)
	}
	if m.To == "" && len(next) > 1 {
		return next
	}
	return owners
}

// Moves returns the next steps towards a good layout, or none if it is one.
// They load about budget rows on any one node at most, and no two concern the
// same region, so they can be made in any order.
func (l *Layout) Moves(budget int) []Move {
	if len(l.nodes) == 0 {
		return nil
	}
	s := &round{Layout: l, budget: budget, gained: map[*node]int{}}
	if s.repair() {
		s.shed()
		for s.balance() {
		}
		s.gather()
	}
	return s.moves
}

// round gathers the moves of one call to Moves.
type round struct {
	*Layout
	budget int
	gained map[*node]int
	moves  []Move
}

func (s *round) move(r *region, from, to *node) {
	m := Move{Region: r.ID}
	if from != nil {
		m.From = from.addr
		s.remove(r, from)
	}
	if to != nil {
		m.To = to.addr
		s.add(r, to)
		s.gained[to] += r.Rows
	}
	s.moves, r.Pinned = append(s.moves, m), true
}

// repair adds missing copies, and reports whether none was missing.
func (s *round) repair() (whole bool) {
	whole = true
	for _, r := range s.regions {
		if !s.short(r) {
			continue
		}
		whole = false
		if to := s.best(r); s.gained[to] < s.budget {
			s.move(r, nil, to)
		}
	}
	return whole
}

// worst returns the holder that r suits least.
func worst(r *region) *node {
	return slices.MaxFunc(r.holders, func(a, b *node) int { return cmp.Compare(cost(r, a), cost(r, b)) })
}

// shed drops the spare copies of regions that have cooled.
func (s *round) shed() {
	for _, r := range s.regions {
		if !r.Pinned && len(r.holders) > r.Copies {
			s.move(r, worst(r), nil)
		}
	}
}

// worthGathering is the share of the layout's cost that gathering must save.
// Without it, one node's arrival ripples through the whole cluster.
const worthGathering = 0.04

// gather moves regions to nodes that suit them clearly better, within the bounds
// on load. Over several rounds this is k-means, with the nodes as clusters.
func (s *round) gather() {
	total, saving := 0.0, 0.0
	for _, r := range s.regions {
		for _, n := range r.holders {
			total += float64(r.Rows) * cost(r, n)
		}
		if from, to := s.improvement(r); to != nil {
			saving += float64(r.Rows) * (cost(r, from) - cost(r, to))
		}
	}
	if saving < worthGathering*total {
		return
	}
	for _, r := range s.regions {
		if from, to := s.improvement(r); to != nil && s.gained[to] < s.budget {
			s.move(r, from, to)
		}
	}
}

// improvement returns a better node for one of r's copies, or nil.
func (l *Layout) improvement(r *region) (from, to *node) {
	if r.Pinned || len(r.holders) == len(l.nodes) {
		return nil, nil
	}
	from, to = worst(r), l.best(r)
	if float64(from.load-r.Rows) < l.mean()*(1-slack) || !l.fits(r, to) || !better(r, to, from) {
		return nil, nil
	}
	return from, to
}

// balance makes one move off the fullest node or on to the emptiest, if either
// is out of bounds and there is a move that helps.
func (s *round) balance() bool {
	byLoad := func(a, b *node) int { return cmp.Compare(a.load, b.load) }
	fullest, emptiest := slices.MaxFunc(s.nodes, byLoad), slices.MinFunc(s.nodes, byLoad)
	mean := s.mean()
	if float64(emptiest.load) < mean*(1-slack) && s.shift([]*node{emptiest}, func(n *node) bool { return float64(n.load) > mean }) {
		return true
	}
	lighter := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return float64(n.load) >= mean })
	return float64(fullest.load) > mean*(1+slack) && s.shift(lighter, func(n *node) bool { return n == fullest })
}

// shift makes the cheapest move from a source to a target that brings their
// loads closer together.
func (s *round) shift(targets []*node, source func(*node) bool) bool {
	var best struct {
		r        *region
		from, to *node
	}
	lowest := math.Inf(1)
	for _, r := range s.regions {
		for _, from := range r.holders {
			if r.Pinned || !source(from) {
				continue
			}
			for _, to := range targets {
				if r.on(to) || to.load+r.Rows >= from.load || s.gained[to] >= s.budget {
					continue
				}
				if extra := cost(r, to) - cost(r, from); extra < lowest {
					lowest, best.r, best.from, best.to = extra, r, from, to
				}
			}
		}
	}
	if best.r != nil {
		s.move(best.r, best.from, best.to)
	}
	return best.r != nil
}
