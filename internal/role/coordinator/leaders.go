package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
)

const (
	// surveyEvery is the pause between looks at who leads. Terms show any election in between.
	surveyEvery = 5 * time.Second
	// surveyTimeout is ample for a node that is well enough to take part in a move.
	surveyTimeout = 2 * time.Second
)

// spreadLeaders evens out the leads that faults have heaped on one stream node.
func (s *Server) spreadLeaders(ctx context.Context) {
	var leaders planner.Leaders
	for wait.Sleep(ctx, surveyEvery) == nil {
		said := map[transport.Addr][]protocol.Standing{}
		for node, standings := range s.standings(ctx) {
			if !planner.LacksStore(standings) { // Its collections then count as unsettled, so it is given no lead.
				said[node] = standings.Replicas
			}
		}
		if move, due := leaders.Review(time.Now(), s.node.State.Catalog(), said); due {
			err := s.handOver(ctx, move)
			leaders.Done(time.Now(), move, err == nil)
			s.node.Log.Info("asked a leader to hand over", "shard", move.Shard, "from", move.From, "to", move.To, "error", err)
		}
	}
}

// relieveLeaders moves some leads from nodes that have lost the object store. The next survey repeats any that fails.
func (s *Server) relieveLeaders(ctx context.Context, moves []planner.Succession) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	for _, move := range moves {
		if ctx.Err() == nil {
			err := s.handOver(ctx, move)
			s.node.Log.Info("asked a leader that lacks the object store to hand over", "shard", move.Shard, "from", move.From, "to", move.To, "error", err)
		}
	}
}

// standings asks every stream node about its replicas. One that does not answer is left out.
func (s *Server) standings(ctx context.Context) map[transport.Addr]protocol.Standings {
	var mu sync.Mutex // guards said
	said := map[transport.Addr]protocol.Standings{}
	_ = s.askEach(ctx, meta.StreamRole, func(ctx context.Context, node transport.Addr) error {
		standings, err := protocol.StandingsMethod.Call(ctx, s.node.Net, node, struct{}{})
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		said[node] = standings
		return nil
	})
	return said
}

// handOver begins a move, unless some read replica cannot reach the heir. That replica would
// stall, and if none could, the heir would only hand the lead on.
func (s *Server) handOver(ctx context.Context, move planner.Succession) error {
	err := askAll(ctx, s.node.ReadReplicas().All(), func(ctx context.Context, gateway transport.Addr) error {
		_, err := protocol.ReachMethod.Call(ctx, s.node.Net, gateway, move.To)
		return err
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	_, err = protocol.HandOverMethod.Call(ctx, s.node.Net, move.From, move.HandOver)
	return err
}

// askEach calls ask for all the live nodes of a role at once, and returns the first error.
func (s *Server) askEach(ctx context.Context, role string, ask func(context.Context, transport.Addr) error) error {
	var nodes []transport.Addr
	for _, m := range s.node.Meta.Members() {
		if m.Serves(role) {
			nodes = append(nodes, m.Addr)
		}
	}
	return askAll(ctx, nodes, ask)
}

func askAll(ctx context.Context, nodes []transport.Addr, ask func(context.Context, transport.Addr) error) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var calls panics.Group
	for _, node := range nodes {
		calls.Go(func() error { return ask(ctx, node) })
	}
	return calls.Wait()
}
