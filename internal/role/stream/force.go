package stream

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func (s *Server) inspect(ctx context.Context, ask protocol.AskInspection) (protocol.Inspection, error) {
	return onReplica(ctx, s, ask.ShardID, func(replica *shard.Replica) (protocol.Inspection, error) {
		replica.Log.NoteRecord(ask.Record)
		if err := replica.Log.Unreadable(); err != nil { // The files may hold the best log, and the error may pass.
			return protocol.Inspection{}, failure.Unavailable.Errorf("%v", err)
		}
		return replica.Inspect(), nil
	})
}

func (s *Server) resume(ctx context.Context, order protocol.Resume) (struct{}, error) {
	return onReplica(ctx, s, order.Shard, func(replica *shard.Replica) (struct{}, error) {
		replica.Log.ResumeWithout(order.Missing)
		return struct{}{}, nil
	})
}

func (s *Server) force(ctx context.Context, order protocol.Force) (struct{}, error) {
	sealed := s.sealedBans(ctx, order.Shard)
	return onReplica(ctx, s, order.Shard, func(replica *shard.Replica) (none struct{}, err error) {
		banned, err := replica.BannedUnconfirmed(&order, sealed)
		if err != nil {
			return none, err
		}
		order.Deletes = append(order.Deletes, banned...)
		return none, replica.Force(&order)
	})
}

// onReplica calls do on a replica's own goroutine. It fails with failure.NotServed only if this node
// has no log of the shard, because a log that is still being opened may be the best one.
func onReplica[T any](ctx context.Context, s *Server, id catalog.ShardID, do func(*shard.Replica) (T, error)) (none T, err error) {
	r, err := s.runner(id)
	if err != nil && !slices.Contains(s.folders(), id) {
		return none, err
	}
	if err != nil || r.report().segment == nil {
		return none, failure.Unavailable.Errorf("%s has not opened its log", s.Name)
	}
	type result struct {
		value T
		err   error
	}
	done := make(chan result, 1)
	r.offer(0, func(replica *shard.Replica, _ shard.Now) {
		if ctx.Err() == nil {
			value, err := do(replica)
			done <- result{value, err}
		}
	})
	select {
	case got := <-done:
		return got.value, got.err
	case <-ctx.Done():
		return none, failure.Unknown.Errorf("shard %s on %s: %w", r.name, s.Name, ctx.Err())
	}
}
