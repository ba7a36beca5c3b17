package planner

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/net/transport"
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
