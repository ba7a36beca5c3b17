package cluster

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A replica that does not lead is asked again after a pause that doubles between these.
// The first is short because a new collection elects its leaders within milliseconds.
const firstFencePause, longestFencePause = 5 * time.Millisecond, 100 * time.Millisecond

// Fence commits def's epoch in the log of each of its shards. After it succeeds, no gateway that
// holds a lease answers from an earlier definition. It fails with failure.Unavailable if some
// shard does not confirm in time, and the epoch may then be in any of the logs.
func (n Node) Fence(ctx context.Context, def *catalog.Collection) error {
	return n.onEachShard(def, func(index int) error { return n.fenceShard(ctx, def, index) })
}

// CheckDroppable fails if some shard can neither commit a drop nor have its log closed. It changes nothing.
func (n Node) CheckDroppable(ctx context.Context, def *catalog.Collection) error {
	return n.onEachShard(def, func(index int) error {
		_, err := n.fenceUnlessBroken(ctx, def, index)
		return err
	})
}

// onEachShard calls do for all the shards at once, and returns the first error unless the collection has gone.
func (n Node) onEachShard(def *catalog.Collection, do func(index int) error) error {
	errs := make([]error, len(def.Shards))
	var shards sync.WaitGroup
	for i := range def.Shards {
		shards.Go(func() { errs[i] = do(i) })
	}
	shards.Wait()
	if n.State.Catalog().Dropped(def.ID) {
		return nil // Somebody else has fenced it for good.
	}
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// fenceShard asks all the replicas at once, so that one that is paused delays nothing.
func (n Node) fenceShard(ctx context.Context, def *catalog.Collection, index int) error {
	ctx, cancel := context.WithTimeout(ctx, protocol.FenceTimeout)
	defer cancel()
	request := protocol.Fence{Shard: catalog.ShardID{Collection: def.ID, Index: index}, Epoch: def.Epoch}
	members := def.Shards[index].Members
	errs := make([]error, len(members))
	var replicas sync.WaitGroup
	for i, addr := range members {
		replicas.Go(func() {
			errs[i] = n.fenceReplica(ctx, addr, request)
			cancel() // One success is enough, and any failure means that the time is up.
		})
	}
	replicas.Wait()
	if slices.Contains(errs, nil) {
		return nil
	}
	return failure.Unavailable.Errorf("shard %s did not confirm the change; a majority of %v must be up: %v",
		def.ShardName(index), members, errors.Join(errs...))
}

// fenceReplica repeats a request until it succeeds, ctx ends, or the collection is gone.
func (n Node) fenceReplica(ctx context.Context, addr transport.Addr, request protocol.Fence) error {
	for pause := firstFencePause; ; pause = min(2*pause, longestFencePause) {
		_, err := protocol.FenceMethod.Call(ctx, n.Net, addr, request)
		if err == nil || n.State.Catalog().Dropped(request.Shard.Collection) {
			return nil
		}
		if wait.Sleep(ctx, pause) != nil {
			return err
		}
	}
}

// FinishDrop fences a collection that the catalog marks as being dropped, and then removes it
// from the catalog, which frees its name and its files. Any number of nodes may do so at once.
func (n Node) FinishDrop(ctx context.Context, def *catalog.Collection) error {
	err := n.onEachShard(def, func(index int) error {
		broken, err := n.fenceUnlessBroken(ctx, def, index)
		if broken {
			return n.closeLog(ctx, def, index)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := failpoint.Hit("drop/fenced"); err != nil {
		return err
	}
	err = n.State.Update(ctx, func(c *catalog.Catalog) error {
		if c.Get(def.ID) == nil {
			return failure.NotFound
		}
		c.Collections = slices.DeleteFunc(c.Collections, func(other *catalog.Collection) bool { return other.ID == def.ID })
		return nil
	})
	if errors.Is(err, failure.NotFound) {
		return n.State.Refresh(ctx)
	}
	return err
}
