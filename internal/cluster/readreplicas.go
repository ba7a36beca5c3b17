package cluster

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// MaxEmbeddedReplicas is the most gateways that each run a read replica, unless they are told to. Each takes
	// the whole replication stream and can delay a delete, but saves its own calls a round trip. See journal/cluster/stateless-gateways.md.
	MaxEmbeddedReplicas = 6
	// With more gateways than that, minHosts stream nodes run replicas, and one more for every gatewaysPerHost.
	// There are also at least as many as there are stream nodes that do not scan, so that adding those adds capacity.
	minHosts, maxHosts, gatewaysPerHost = 3, 6, 64
)

// ReplicaLayout says which live nodes run read replicas. Nodes work it out for themselves, and no answer depends on their agreeing.
type ReplicaLayout struct {
	// Embedded lists the gateways that run one for their own calls.
	Embedded []transport.Addr
	// Hosts lists the stream nodes that run one for the other gateways. It is empty if there are no others.
	Hosts []transport.Addr
}

// All returns every node that follows the logs, in order.
func (l ReplicaLayout) All() []transport.Addr {
	all := slices.Concat(l.Embedded, l.Hosts)
	slices.Sort(all)
	return slices.Compact(all)
}

// ReadReplicas returns the layout as this node sees it. The node counts itself as alive, whatever etcd says.
func (n Node) ReadReplicas() ReplicaLayout {
	members, self := n.Meta.Members(), n.Meta.Self()
	if !slices.ContainsFunc(members, func(m meta.Member) bool { return m.Incarnation == self.Incarnation && m.Alive }) {
		members = append(slices.DeleteFunc(slices.Clone(members), func(m meta.Member) bool { return m.Addr == self.Addr }), self)
	}
	return placeReadReplicas(members, n.State.Catalog())
}

func placeReadReplicas(members []meta.Member, c *catalog.Catalog) (layout ReplicaLayout) {
	gateways := 0 // Dead ones count, so that a failure does not change the layout.
	dedicated := 0
	for _, m := range members {
		if m.Has(meta.GatewayRole) {
			gateways++
		}
		if m.Serves(meta.StreamRole) && !m.Has(meta.QueryRole) && !m.Retiring && !c.Drains(m.Addr) {
			dedicated++
		}
	}
	someStateless := false
	for _, m := range members {
		switch {
		case !m.Serves(meta.GatewayRole):
		case m.ReadReplica == meta.LocalReplica || m.ReadReplica != meta.RemoteReplica && gateways <= MaxEmbeddedReplicas:
			layout.Embedded = append(layout.Embedded, m.Addr)
		default:
			someStateless = true
		}
	}
	if someStateless {
		hosts := rankHosts(members, c)
		layout.Hosts = hosts[:min(len(hosts), max(minHosts+gateways/gatewaysPerHost, dedicated), maxHosts)]
	}
	return layout
}

// rankHosts lists the live stream nodes, best first: those that are staying, one from each zone
// in turn, and within a zone those that do not scan, and then those with the most cores.
func rankHosts(members []meta.Member, c *catalog.Catalog) (hosts []transport.Addr) {
	var streams []meta.Member
	for _, m := range members {
		if m.Serves(meta.StreamRole) {
			streams = append(streams, m)
		}
	}
	if len(streams) == 0 { // as for a gateway that has started while etcd is down
		return logMembers(c)
	}
	last := func(condition bool) int {
		if condition {
			return 1
		}
		return 0
	}
	slices.SortFunc(streams, func(a, b meta.Member) int {
		return cmp.Or(last(a.Has(meta.QueryRole))-last(b.Has(meta.QueryRole)), b.Cores-a.Cores, cmp.Compare(a.Name, b.Name))
	})
	turns, inZone := map[transport.Addr]int{}, map[string]int{}
	for _, m := range streams {
		hosts = append(hosts, m.Addr)
		if m.Retiring || c.Drains(m.Addr) {
			turns[m.Addr] = len(streams)
		} else {
			turns[m.Addr] = inZone[m.Zone]
			inZone[m.Zone]++
		}
	}
	slices.SortStableFunc(hosts, func(a, b transport.Addr) int { return turns[a] - turns[b] })
	return hosts
}

// LogMembers lists, in order, the nodes that should hold a log. It needs no etcd.
func (s *State) LogMembers() []transport.Addr { return logMembers(s.Catalog()) }

// logMembers lists, in order, the nodes on which the catalog puts any log.
func logMembers(c *catalog.Catalog) (nodes []transport.Addr) {
	for _, def := range c.Collections {
		for _, shard := range def.Shards {
			nodes = append(nodes, shard.Members...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
