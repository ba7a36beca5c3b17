package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// node stands in for a node with the role that begins its name.
type node struct {
	addr        transport.Addr
	incarnation uint64
	dead        bool // calls fail at once
	paused      bool // calls hang
	unlisted    bool // etcd has noticed
	lowMemory   bool
	busy        bool           // its processors are
	sealer      transport.Addr // that it names
	images      []view.RegionID
	failure     string                   // unless empty, why it answers but loads nothing
	loading     time.Time                // until when it makes progress, but serves nothing
	slips       map[view.RegionID]uint32 // by how much its digests are wrong
}

func (w *world) node(addr transport.Addr) *node {
	if i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.addr == addr }); i >= 0 {
		return w.nodes[i]
	}
	return nil
}

// join starts a node, or starts it again.
func (w *world) join(name string) {
	n := w.node(transport.Addr(name))
	if n == nil {
		n = &node{}
		w.nodes = append(w.nodes, n)
	}
	*n = node{addr: transport.Addr(name), incarnation: n.incarnation + 1}
	w.announce()
}

// bury kills a node, and has etcd notice.
func (w *world) bury(addr transport.Addr) {
	w.node(addr).dead, w.node(addr).unlisted = true, true
	w.announce()
}

func (w *world) serve(n *node, c Call) (any, error) {
	ctx := w.t.Context()
	switch request := c.Request.(type) {
	case protocol.AskBacklog:
		return w.backlog(n, request), nil
	case protocol.Seal:
		w.clock = max(w.clock, request.Through) // a tick
		changes := w.changes(request.Shard.Index, request.After, request.Through)
		if request.Segment != "" && !w.noRoomForSegments {
			if err := segment.WriteLog(ctx, w.store, request.Segment, changes); err != nil {
				return nil, err
			}
		}
		return protocol.SealStored{NoRoomForSegment: w.noRoomForSegments}, segment.WriteSeal(ctx, w.store, request.File, changes)
	case protocol.SealJob:
		result, err := w.worker.Seal(ctx, request)
		result.Busy = n.busy
		return result, err
	case protocol.CompactJob:
		result, err := w.worker.Compact(ctx, request)
		w.compacted = append(w.compacted, result)
		return result, err
	case protocol.MergeJob:
		return w.worker.Merge(ctx, request)
	case protocol.CheckpointJob:
		return w.worker.Checkpoint(ctx, request)
	}
	v := c.Request.(*view.View)
	if c.Kind == protocol.KindPreload && n.failure != "" {
		return nil, failure.Unavailable
	}
	if c.Kind == protocol.KindPreload {
		_, err := w.replay(v, v.Regions)
		return struct{}{}, err
	}
	if newest := w.view(); v.Number <= newest.Number && v.Stamp != newest.Stamp {
		return nil, failure.NotServed
	}
	if n.failure != "" {
		return protocol.Prepared{Failure: n.failure}, nil
	}
	if w.now.Before(n.loading) {
		return protocol.Prepared{Steps: uint64(w.now.Unix())}, nil
	}
	mine := slices.DeleteFunc(slices.Clone(v.Regions), func(r view.Region) bool { return !slices.Contains(r.Owners, n.addr) })
	holdings, err := w.replay(v, mine)
	prepared := protocol.Prepared{LowMemory: n.lowMemory, Images: n.images, Busy: n.busy}
	for i, h := range holdings {
		prepared.Regions = append(prepared.Regions, protocol.RegionState{ID: mine[i].ID, Live: h.Len(), Dead: h.Dropped, Digest: h.Digest() + n.slips[mine[i].ID], Probes: w.probes(mine[i])})
	}
	return prepared, err
}

func (w *world) replay(v *view.View, regions []view.Region) ([]*segment.Holding, error) {
	return segment.Replay(w.t.Context(), w.store, regions, v)
}

func (w *world) changes(shard int, after, through hlc.Timestamp) []*growing.Change {
	return slices.DeleteFunc(slices.Clone(w.logs[shard]), func(c *growing.Change) bool { return c.Time <= after || c.Time > through })
}

func (w *world) backlog(n *node, ask protocol.AskBacklog) protocol.Backlog {
	b := protocol.Backlog{Leader: n.addr, Newest: w.clock, Crowded: w.crowded, Sealer: n.sealer}
	for _, c := range w.changes(ask.Shard.Index, ask.After, hlc.Max) {
		b.Changes++
		b.Add(c.Time, c.Size(), ask.Budget)
	}
	b.NetBytes = b.Bytes
	return b
}

// loads returns how many rows each query node holds in the newest view.
func (w *world) loads() map[transport.Addr]int {
	loads := map[transport.Addr]int{}
	for _, r := range w.view().Regions {
		for _, owner := range r.Owners {
			loads[owner] += r.Rows + r.Added
		}
	}
	return loads
}

// replicated reports whether every region has its copies, all on live nodes.
func (w *world) replicated() bool {
	return !slices.ContainsFunc(w.view().Regions, func(r view.Region) bool {
		return len(r.Owners) < copies || slices.ContainsFunc(r.Owners, func(o transport.Addr) bool { return w.node(o).dead })
	})
}
