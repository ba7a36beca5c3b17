package stream

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// recordDropHedge is how long a leader writes a dropped shard's last deletes alone. It leaves the others most of protocol.FenceTimeout.
const recordDropHedge = 2 * time.Second

func (s *Server) fence(ctx context.Context, fence protocol.Fence) (none struct{}, err error) {
	r, err := s.runner(fence.Shard)
	if err != nil {
		return none, err
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.FenceTimeout)
	defer cancel()
	if last := r.report(); !last.leading {
		return s.forwardFence(ctx, fence, last.leader)
	}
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
	return none, r.recordDrop(ctx, unsealed)
}

// recordDrop has some replica store the last deletes of a shard whose drop this leader has committed. The leader
// may be the only one that lacks the object store, so it asks the others too if its own write fails or is slow.
func (r *runner) recordDrop(ctx context.Context, unsealed *growing.Segment) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own := make(chan error, 1)
	go func() { // Nothing waits for this, since a folder that hangs ignores the context.
		var err error
		defer func() { own <- err }()
		defer r.server.Panics.Recover(r.collection, "a drop", &err)
		err = r.recordLastDeletes(ctx, unsealed)
	}()
	var err error
	pending := 0
	select {
	case err = <-own:
		if err == nil {
			return nil
		}
	case <-time.After(recordDropHedge):
		pending++
	}

	_, newest := unsealed.Bounds()
	request, members := protocol.RecordDrop{Shard: r.id, Through: newest}, r.report().members
	others := make(chan error, len(members))
	for _, m := range members {
		if m.Addr != r.server.Net.Self() {
			pending++
			go func() {
				_, err := protocol.RecordDropMethod.Call(ctx, r.server.Net, m.Addr, request)
				others <- err
			}()
		}
	}
	for ; pending > 0; pending-- {
		var next error
		select {
		case next = <-own:
		case next = <-others:
		case <-ctx.Done():
			return cmp.Or(err, ctx.Err())
		}
		if next == nil {
			return nil
		}
		err = cmp.Or(err, next)
	}
	return err
}

// recordDropForLeader handles protocol.KindRecordDrop.
func (s *Server) recordDropForLeader(ctx context.Context, request protocol.RecordDrop) (none struct{}, err error) {
	r, err := s.runner(request.Shard)
	if err != nil {
		return none, err
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.FenceTimeout)
	defer cancel()
	unsealed, err := r.await(ctx, request.Through)
	if err != nil {
		return none, err
	}
	return none, r.recordLastDeletes(ctx, unsealed)
}

// forwardFence passes a fence on to a leader that is being replaced. The caller asks only the
// members that the catalog lists, and such a leader is no longer among them.
func (s *Server) forwardFence(ctx context.Context, fence protocol.Fence, leader transport.Addr) (none struct{}, err error) {
	def := s.State.Catalog().Get(fence.Shard.Collection)
	if def == nil || leader == "" || leader == s.Net.Self() || slices.Contains(def.Shards[fence.Shard.Index].Members, leader) {
		return none, failure.NotServed.Errorf("%s does not lead the shard", s.Name)
	}
	return protocol.FenceMethod.Call(ctx, s.Net, leader, fence)
}

// recordLastDeletes stores the deletes and bans of a dropped shard that no seal has, so that a restore
// leaves those rows out, and no retry puts them in a later collection. No write follows a drop in the log, so the records are then complete.
func (r *runner) recordLastDeletes(ctx context.Context, unsealed *growing.Segment) error {
	floor, newest := unsealed.Bounds()
	changes, err := unsealed.Changes(floor, newest)
	if err != nil {
		return err // A seal has just raised the floor, and the caller will ask again.
	}
	return r.recordTail(ctx, floor, changes)
}

// recordTail stores the deletes and bans among changes, which are all the shard's writes after floor.
func (r *runner) recordTail(ctx context.Context, floor hlc.Timestamp, changes []*growing.Change) error {
	if err := r.recordBans(ctx, changes); err != nil {
		return err
	}
	if err := r.auditDeletes(ctx, changes, false); err != nil {
		return err
	}
	if err := r.lastWrites.AddTail(ctx, floor, changes); err != nil {
		return err
	}
	if err := r.lastWrites.AddWrittenTail(ctx, floor, changes); err != nil { // A drop may be the only way to free a full store.
		r.server.Log.Warn("cannot record the last writes of a dropped collection, so its relisted keys may count as taken down", "shard", r.id, "error", err)
	}
	unrecorded := r.recordLastKeys(ctx, floor, changes)
	err := takedown.NewRecord(r.server.Store, uint64(r.id.Collection)).AddTail(blob.UsingReserve(ctx), r.id.Index, floor, takedowns(changes))
	if err != nil || unrecorded == nil {
		return err
	}
	// A store that was merely down takes them now. A drop may be the only way to free one that is full.
	if err := r.recordLastKeys(ctx, floor, changes); err != nil {
		r.server.Log.Warn("cannot record the last writes of a dropped collection, so a later restore may hold their rows", "shard", r.id, "error", err)
	}
	return ctx.Err()
}

// recordLastKeys completes a restored collection's record of writes, which tells later restores what its deletes by filter could find.
func (r *runner) recordLastKeys(ctx context.Context, floor hlc.Timestamp, changes []*growing.Change) error {
	current := r.server.State.Catalog()
	if def := current.Get(r.id.Collection); def == nil || def.Origin == nil || def.Restoring() || !current.Allows(compat.Attributed) {
		return nil
	}
	return takedown.NewWriteRecord(r.server.Store, uint64(r.id.Collection)).AddTail(ctx, r.id.Index, floor, writtenKeys(changes))
}
