package stream

import (
	"fmt"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// maxWatchedGateways bounds the pings in a large cluster. A sample shows a slow stream node as
// well as all the gateways would, and a gateway outside it is watched once it holds up a delete.
const maxWatchedGateways = 16

// peersToWatch lists the nodes whose links this node's replicas need to have measured.
func (s *Server) peersToWatch() (peers []transport.Addr) {
	for id, r := range s.all() {
		peers = append(peers, s.placedMembers(id)...)
		last := r.report()
		peers = append(peers, last.suspectGateways...)
		for _, m := range last.members {
			peers = append(peers, m.Addr)
		}
	}
	var gateways []transport.Addr
	if len(peers) > 0 {
		gateways = s.ReadReplicas().All()
	}
	gateways = gateways[:min(len(gateways), maxWatchedGateways)]
	s.gateways.Store(&gateways)
	peers = append(peers, gateways...)
	slices.Sort(peers)
	return slices.Compact(peers)
}

// placedMembers returns where the catalog puts a shard.
func (s *Server) placedMembers(id catalog.ShardID) []transport.Addr {
	c := s.State.Catalog().Get(id.Collection)
	if c == nil {
		return nil
	}
	return c.Shards[id.Index].Members
}

// Link implements shard.Links.
func (s *Server) Link(peer transport.Addr) transport.Link { return s.Net.Link(peer) }

// Gateways implements shard.Links.
func (s *Server) Gateways() []transport.Addr { return *s.gateways.Load() }

// slowProblems says whether this node is slow, and names the gateways that it has found to be.
func (s *Server) slowProblems() (problems []protocol.Problem) {
	var shards []string
	var gateways []transport.Addr
	for _, r := range s.all() {
		last := r.report()
		if last.slow {
			shards = append(shards, r.name)
		}
		gateways = append(gateways, last.slowGateways...)
	}
	if len(shards) > 0 {
		slices.Sort(shards)
		problems = append(problems, protocol.Problem{Kind: "slow_node", Detail: fmt.Sprintf(
			"this node is far slower to reach the cluster than the other replicas of %s, and so does not lead; check its network and CPU",
			strings.Join(shards, ", "))})
	}
	slices.Sort(gateways)
	for _, g := range slices.Compact(gateways) {
		problems = append(problems, protocol.Problem{Kind: "slow_gateway", Detail: fmt.Sprintf(
			"gateway %s keeps holding up deletes, and gets no lease until its link recovers; check its network and CPU", g)})
	}
	return problems
}
