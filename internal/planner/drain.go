package planner

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/placement"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
)

// SetDrained tells the planner which nodes the operator wants emptied.
func (p *Planner) SetDrained(nodes []transport.Addr) {
	if !slices.Equal(nodes, p.drained) {
		p.drained = nodes
		p.moving.review()
	}
}

func (p *Planner) isDrained(node transport.Addr) bool { return slices.Contains(p.drained, node) }

// spareDrained leaves out the drained nodes, unless fewer than needed would be left.
func (p *Planner) spareDrained(nodes []transport.Addr, needed int) []transport.Addr {
	if len(p.drained) == 0 {
		return nodes
	}
	if rest := slices.DeleteFunc(slices.Clone(nodes), p.isDrained); len(rest) >= needed {
		return rest
	}
	return nodes
}

// evacuate amends a round of moves. The layout does not count the copies on drained
// nodes, so it has ordered others: each of those takes the place of one. A drained
// copy that needs no successor is dropped.
func (p *Planner) evacuate(moves []placement.Move) []placement.Move {
	if len(p.drained) == 0 {
		return moves
	}
	staying, moved := p.healthy(), map[view.RegionID]int{}
	leaving := func(node transport.Addr) bool { return p.isDrained(node) && !slices.Contains(staying, node) }
	for i, m := range moves {
		moved[m.Region] = i
	}
	for _, r := range p.view.Regions {
		at := slices.IndexFunc(r.Owners, leaving)
		if at < 0 {
			continue
		}
		if i, ok := moved[r.ID]; ok && moves[i].From == "" {
			moves[i].From = r.Owners[at]
		} else if !ok && len(slices.DeleteFunc(slices.Clone(r.Owners), p.isDrained)) >= copies {
			moves = append(moves, placement.Move{Region: r.ID, From: r.Owners[at]})
		}
	}
	return moves
}
