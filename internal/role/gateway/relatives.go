package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// relativeTimeout bounds a change's wait for the barriers of related collections, which usually take about a millisecond.
const relativeTimeout = 200 * time.Millisecond

// relative is a related collection, while a change finds out how far its logs have got.
type relative struct {
	id      catalog.ID
	open    *collection // nil if this gateway has not opened it
	barrier *shardclient.Pending
	current bool          // see takedown.Position
	reached hlc.Timestamp // by the barrier; a mirror falls behind that if the log is forced to go on from one replica
}

// relativePositions returns, for each shard, the takedown.Positions that its part of a change must carry. It returns nil
// if no related collection has ever existed.
//
// A restore can order a write and a related collection's delete if either of the two has a current position. A write usually
// waits for nothing, since a gateway that holds the leases has every acknowledged delete in its mirrors. A delete waits for a barrier.
// Neither fails because a relative is stalled, and once one change has waited for it in vain, the others do not wait.
func (c *collection) relativePositions(ctx context.Context, deletes bool) []*takedown.Positions {
	def := c.def.Load()
	if !def.HasRelatives() {
		return nil
	}
	known, cluster, open := c.g.State.Catalog(), c.g.Net.Cluster(), *c.g.open.Load()
	root := def.Root(cluster)
	var relatives []relative
	for _, other := range known.Collections {
		// The original counts even if this catalog does not show it as copied: one that is not listed is taken to be dropped.
		if other.ID == def.ID || other.Root(cluster) != root {
			continue
		}
		r := relative{id: other.ID, open: open[other.ID]}
		if r.open != nil && (other.Origin == nil || other.Origin.Phase != catalog.RestoreLoading) {
			r.ask(deletes)
		}
		relatives = append(relatives, r)
	}
	awaitBarriers(ctx, relatives)

	parts := make([]*takedown.Positions, len(def.Shards))
	for shard := range parts {
		parts[shard] = &takedown.Positions{Catalog: uint64(known.Version), Live: make([]takedown.Position, len(relatives))}
	}
	for i, r := range relatives {
		for shard, committed := range r.committed(len(parts)) {
			parts[shard].Live[i] = takedown.Position{Collection: uint64(r.id), Time: max(committed, r.reached), Current: r.current}
		}
	}
	return parts
}

// ask requests a barrier, unless the leases make it needless or the relative is known to be stalled.
func (r *relative) ask(deletes bool) {
	leased := r.open.logs.Leased()
	if leased && r.open.missedBarrier.Load() {
		r.open.missedBarrier.Store(false)
	}
	if leased && !deletes {
		r.current = true
	} else if !r.open.missedBarrier.Load() {
		pending := r.open.logs.Request(shardclient.Freshness{Level: shardclient.Strong})
		r.barrier = &pending
	}
}

// awaitBarriers waits for those that were requested. It leaves the change most of its own time.
func awaitBarriers(ctx context.Context, relatives []relative) {
	timeout := relativeTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/4)
	}
	deadline := time.Now().Add(timeout)
	for i := range relatives {
		r := &relatives[i]
		if r.barrier == nil {
			continue
		}
		// A barrier that completed while a stalled one was awaited must still be seen.
		ctx, cancel := context.WithTimeout(ctx, max(time.Until(deadline), time.Millisecond))
		at, err := r.barrier.Wait(ctx)
		cancel()
		r.current, r.reached = err == nil, at.Time
		r.open.missedBarrier.Store(err != nil)
	}
}

// committed returns, for the keys of each of so many shards, a time up to which the relative is known to have committed everything.
func (r *relative) committed(shards int) []hlc.Timestamp {
	if r.open == nil {
		return make([]hlc.Timestamp, shards)
	}
	var sealed hlc.Timestamp
	if views := r.open.views(); len(views) > 0 {
		sealed = views[0].Frontier
	}
	return committedByShard(r.open.logs.Mirrors(), sealed, shards)
}

// committedByShard reads the positions from a relative's mirrors. A key has the same shard in two collections only if they have equally many.
func committedByShard(mirrors []*growing.Segment, sealed hlc.Timestamp, shards int) []hlc.Timestamp {
	times, lowest := make([]hlc.Timestamp, len(mirrors)), hlc.Max
	for i, mirror := range mirrors {
		_, newest := mirror.Bounds()
		times[i] = max(newest, sealed)
		lowest = min(lowest, times[i])
	}
	if len(mirrors) != shards {
		return slices.Repeat([]hlc.Timestamp{lowest}, shards)
	}
	return times
}
