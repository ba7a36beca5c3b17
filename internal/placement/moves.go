package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
)

// Move gives To a copy of a region, in place of the one on From if that is set.
type Move struct {
	Region   view.RegionID
	From, To transport.Addr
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
		for s.balance() {
		}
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
	m := Move{Region: r.ID, To: to.addr}
	if from != nil {
		m.From = from.addr
		s.remove(r, from)
	}
	s.add(r, to)
	s.gained[to] += r.Rows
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
