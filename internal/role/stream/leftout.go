package stream

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A replica that hears no leader cannot tell an election from being cut off, and one failing link does not show which
// of its ends is behind. So it asks its peers. If they keep saying that the log has a leader, it has been left out.

const (
	leftOutCheckEvery = time.Second
	// leftOutChecks is how many checks in a row must agree. They outlast an election.
	leftOutChecks = 3
)

// watchForLeftOut keeps s.leftOut up to date until ctx ends. It sends nothing while every log has a leader.
func (s *Server) watchForLeftOut(ctx context.Context) {
	var checks map[catalog.ShardID]int
	for wait.Sleep(ctx, leftOutCheckEvery) == nil {
		next, leftOut := map[catalog.ShardID]int{}, false
		for _, id := range s.ledWithoutUs(ctx) {
			next[id] = checks[id] + 1
			leftOut = leftOut || next[id] >= leftOutChecks
		}
		checks = next
		s.leftOut.Store(leftOut)
	}
}

// ledWithoutUs lists, perhaps more than once, the shards whose leaders some peer hears and this node does not.
func (s *Server) ledWithoutUs(ctx context.Context) (shards []catalog.ShardID) {
	leaderless, peers := map[catalog.ShardID]bool{}, map[transport.Addr]bool{}
	for id, r := range s.all() {
		if last := r.report(); last.voter && last.leader == "" {
			leaderless[id] = true
			for _, m := range last.members {
				peers[m.Addr] = true
			}
		}
	}
	delete(peers, s.Net.Self())
	ctx, cancel := context.WithTimeout(ctx, leftOutCheckEvery/2)
	defer cancel()
	said := make(chan protocol.Standings, len(peers))
	for peer := range peers {
		go func() {
			standings, _ := protocol.StandingsMethod.Call(ctx, s.Net, peer, struct{}{}) // A peer that is silent shows nothing.
			said <- standings
		}()
	}
	for range peers {
		for _, standing := range (<-said).Replicas {
			if standing.Led && leaderless[standing.Shard] {
				shards = append(shards, standing.Shard)
			}
		}
	}
	return shards
}
