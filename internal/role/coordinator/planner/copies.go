package planner

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// New regions are placed on healthy nodes, which can load them at once. But a node whose last call failed
// is usually back within a moment, and keeps its regions until it is declared down. If a new region ignored
// such nodes, a compaction during a brief fault would replace two copies with one, or two zones with one.

// completeOwners adds owners to a new region until it has the wanted number, in more than one zone if possible.
// Any node that is not down will do. It prefers heirs, which are the owners of the region being replaced.
func (p *Planner) completeOwners(owners, heirs []transport.Addr, wanted int) []transport.Addr {
	if len(owners) >= wanted && !p.zones.Confined(owners) {
		return owners
	}
	candidates := p.standing()
	for _, heir := range heirs {
		if !p.down(heir) && !slices.Contains(candidates, heir) { // A new planner may not have heard of it yet.
			candidates = append(candidates, heir)
		}
	}
	candidates = slices.DeleteFunc(p.eligible(candidates), func(node transport.Addr) bool {
		return slices.Contains(owners, node) || p.lacksRoom(node) && !slices.Contains(heirs, node)
	})

	owners = slices.Clone(owners)
	rank := func(node transport.Addr) int {
		rank := 2 * p.zones.Sharing(node, owners)
		if !slices.Contains(heirs, node) {
			rank++
		}
		return rank
	}
	for len(owners) < wanted && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b transport.Addr) int { return cmp.Compare(rank(a), rank(b)) })
		owners = append(owners, best)
		candidates = slices.DeleteFunc(candidates, func(node transport.Addr) bool { return node == best })
	}
	if len(owners) > 1 && p.zones.Confined(owners) {
		// Placement has already considered the healthy nodes, and may have had a reason to leave them out.
		healthy := p.healthy()
		for _, node := range candidates {
			if slices.Contains(heirs, node) && !slices.Contains(healthy, node) && !p.zones.Same(node, owners[0]) {
				owners[len(owners)-1] = node
				break
			}
		}
	}
	return owners
}

// standing returns the query nodes that have not been declared down, including those whose calls are failing.
func (p *Planner) standing() (nodes []transport.Addr) {
	for _, h := range p.hosts.all {
		if !h.down {
			nodes = append(nodes, h.addr)
		}
	}
	return nodes
}
