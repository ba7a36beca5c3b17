package stream

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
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

// warmEvery is the pause between looks at the connections that a new leader would need. It is less than a shard takes to count as under steady load.
const warmEvery = time.Second

// warmReplicationLinks keeps those connections open while this node follows a busy shard. Dialling them only
// after an election would take as long again as the election, and far longer if a packet were lost.
func (s *Server) warmReplicationLinks(ctx context.Context) {
	for wait.Sleep(ctx, warmEvery) == nil {
		var peers []transport.Addr
		for _, r := range s.all() {
			if r.report().watching {
				peers = slices.Concat(peers, s.placedMembers(r.id), s.Gateways())
			}
		}
		slices.Sort(peers)
		for _, peer := range slices.Compact(peers) {
			s.Net.Warm(peer, transport.Log)
		}
	}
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
