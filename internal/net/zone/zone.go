// Package zone answers questions about failure domains: sets of nodes, such as racks or
// availability zones, that may all fail together.
//
// Invariant: a node without a zone shares a failure domain with no other node. A cluster
// without zones therefore meets every constraint, whatever its placement.
package zone

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Map gives the zone of each node. A node that is missing, or has an empty name, has no zone.
type Map map[transport.Addr]string

// Same reports whether two nodes are in the same zone.
func (m Map) Same(a, b transport.Addr) bool { return m[a] != "" && m[a] == m[b] }

// Sharing returns how many of the other nodes are in the same zone as node.
func (m Map) Sharing(node transport.Addr, nodes []transport.Addr) (count int) {
	for _, other := range nodes {
		if other != node && m.Same(node, other) {
			count++
		}
	}
	return count
}

// Fullest returns the zone that has the most of the nodes, and how many it has.
// It returns zero if none of them has a zone.
func (m Map) Fullest(nodes []transport.Addr) (name string, count int) {
	for _, node := range nodes {
		if m[node] == "" || m[node] == name {
			continue
		}
		if n := 1 + m.Sharing(node, nodes); n > count {
			name, count = m[node], n
		}
	}
	return name, count
}

// Confined reports whether there are some nodes, and the loss of one zone would take them all.
func (m Map) Confined(nodes []transport.Addr) bool {
	return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(node transport.Addr) bool { return !m.Same(node, nodes[0]) })
}

// Interleave returns the first node of each zone, then the second of each, and so on, and
// otherwise keeps the order. Any prefix of the result spans as many zones as it can.
func (m Map) Interleave(nodes []transport.Addr) []transport.Addr {
	seen, round := map[string]int{}, make(map[transport.Addr]int, len(nodes))
	for _, node := range nodes {
		if name := m[node]; name != "" {
			round[node] = seen[name]
			seen[name]++
		}
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b transport.Addr) int { return cmp.Compare(round[a], round[b]) })
}
