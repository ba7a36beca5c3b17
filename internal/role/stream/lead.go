package stream

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
)

// cedeEvery is the pause between tries at handing over. It is out of step with the commits.
const cedeEvery = 3 * time.Millisecond

func (s *Server) standings(context.Context, struct{}) (protocol.Standings, error) {
	standings := protocol.Standings{DiskFailed: s.diskFailed(), StoreWait: s.State.CatalogWait(time.Now())}
	for id, r := range s.all() {
		last := r.report()
		if !last.serving || !last.voter || last.diskFailed {
			continue
		}
		standing := protocol.Standing{Shard: id, Term: last.term, Leading: last.leading, Led: last.leader != ""}
		for _, m := range last.members {
			if last.leading && m.Voter {
				standing.Voters = append(standing.Voters, m.Addr)
			}
		}
		for _, m := range s.placedMembers(id) {
			if last.leading && m != s.Net.Self() && !s.Link(m).Up {
				standing.Unreachable = append(standing.Unreachable, m)
			}
		}
		standings.Replicas = append(standings.Replicas, standing)
	}
	return standings, nil
}

// hasStore reports whether the object store is answering. The coordinator takes the leads from a node that has lost it.
func (s *Server) hasStore() bool { return s.State.CatalogWait(time.Now()) < 2*time.Second }

// handOver waits a little for a moment when the heir is level with the leader.
func (s *Server) handOver(ctx context.Context, h protocol.HandOver) (none struct{}, err error) {
	r, err := s.runner(h.Shard)
	if err != nil {
		return none, err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	begun := make(chan bool, 1)
	for ctx.Err() == nil {
		r.offer(0, func(replica *shard.Replica, now shard.Now) {
			begun <- ctx.Err() == nil && replica.Cede(now, h.Term, h.To)
		})
		select {
		case ok := <-begun:
			if ok {
				return none, nil
			}
			_ = wait.Sleep(ctx, cedeEvery) // The loop looks at ctx.
		case <-ctx.Done():
		}
	}
	return none, failure.Unavailable.Errorf("shard %s on %s cannot hand term %d over to %s now", r.name, s.Name, h.Term, h.To)
}
