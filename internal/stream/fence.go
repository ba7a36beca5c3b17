package stream

import (
	"context"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/shard"
	"github.com/parcelbright/tidewater/internal/takedown"
)

func (s *Server) fence(ctx context.Context, fence protocol.Fence) (none struct{}, err error) {
	r, err := s.runner(fence.Shard)
	if err != nil {
		return none, err
	}
	if !r.report().leading {
		return none, failure.NotServed.Errorf("%s does not lead shard %s", s.Name, r.name)
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.FenceTimeout)
	defer cancel()
	// The segment is nil if the fence failed. It is taken on the replica's goroutine, so that
	// it is sure to hold every write before the fence.
	fenced := make(chan *growing.Segment, 1)
	r.offer(0, func(replica *shard.Replica, _ shard.Now) {
		replica.Fence(fence.Epoch, func(ok bool) {
			if ok {
				fenced <- replica.Segment()
			}
			close(fenced)
		})
	})
	var unsealed *growing.Segment
	select {
	case unsealed = <-fenced:
	case <-r.done:
	case <-ctx.Done():
	}
	if unsealed == nil {
		return none, failure.Unavailable.Errorf("%s could not commit the epoch in shard %s", s.Name, r.name)
	}
	if fence.Epoch != catalog.DropEpoch {
		return none, nil
	}
	return none, r.recordLastDeletes(ctx, unsealed)
}

// recordLastDeletes stores the deletes of a dropped shard that no seal has, so that a restore
// leaves those rows out. No write follows a drop in the log, so the record is then complete.
func (r *runner) recordLastDeletes(ctx context.Context, unsealed *growing.Segment) error {
	floor, newest := unsealed.Bounds()
	changes, err := unsealed.Changes(floor, newest)
	if err != nil {
		return err // A seal has just raised the floor, and the caller will ask again.
	}
	return takedown.NewRecord(r.server.Store, uint64(r.id.Collection)).AddTail(ctx, r.id.Index, floor, takedowns(changes))
}
