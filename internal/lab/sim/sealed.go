package sim

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/role/indexer"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// indexNode runs the production jobs, with a cache that a restart empties.
type indexNode struct {
	idle
	*indexer.Worker
	store *store
}

func (n *indexNode) boot() { n.Worker = indexer.NewWorker(peerStore{n.store}) }

// serve answers one of the coordinator's calls.
func (p *process) serve(call planner.Call) (any, error) {
	ctx := context.Background()
	switch request := call.Request.(type) {
	case protocol.AskBacklog:
		return p.program.(*streamNode).backlog(request)
	case protocol.Seal:
		return struct{}{}, p.program.(*streamNode).seal(request)
	case protocol.SealJob:
		return p.program.(*indexNode).Seal(ctx, request)
	case protocol.CompactJob:
		p.counts["compactions"]++
		return p.program.(*indexNode).Compact(ctx, request)
	case protocol.MergeJob:
		p.counts["merges of deltas"]++
		return p.program.(*indexNode).Merge(ctx, request)
	case protocol.CheckpointJob:
		p.counts["checkpoints"]++
		return p.program.(*indexNode).Checkpoint(ctx, request)
	case *view.View:
		if call.Kind == protocol.KindPreload {
			return struct{}{}, nil
		}
		return p.prepare(request)
	}
	panic("sim: the planner made a call of an unknown kind")
}

// holding returns the node's replica of a shard, if it serves and has reached t.
func (n *streamNode) holding(index int, t hlc.Timestamp) (*replica, error) {
	r := n.replicas[index]
	if !r.serving() || r.checked < t {
		return nil, failure.NotServed
	}
	return r, nil
}

func (n *streamNode) backlog(ask protocol.AskBacklog) (protocol.Backlog, error) {
	r, err := n.holding(ask.Shard.Index, ask.After)
	if err != nil {
		return protocol.Backlog{}, err
	}
	r.LimitInserts(n.clocks(), ask.InsertLimit)
	backlog, err := shard.Backlog(r.Segment(), ask)
	backlog.Leader, backlog.Crowded = r.Log.Status().Leader, shard.Crowded(r.Segment(), r.MaxBacklog)
	backlog.Sealer = r.Sealer()
	return backlog, err
}

func (n *streamNode) seal(seal protocol.Seal) error {
	changes, err := n.changesOf(seal)
	if err != nil {
		return err
	}
	if err := n.storeRecords(seal, changes); err != nil {
		return err
	}
	return segment.WriteSeal(context.Background(), n.store, seal.File, changes)
}

func (n *streamNode) changesOf(seal protocol.Seal) ([]*growing.Change, error) {
	if r := n.replicas[seal.Shard.Index]; r != nil {
		r.TickTo(seal.Through)
		n.wakeSoon()
	}
	r, err := n.holding(seal.Shard.Index, seal.Through)
	if err != nil {
		return nil, err
	}
	return r.Segment().Changes(seal.After, seal.Through)
}

// prepare stands in for a query node.
func (p *process) prepare(v *view.View) (prepared protocol.Prepared, err error) {
	if v.Number <= p.view.Number && v.Stamp != p.view.Stamp {
		return prepared, failure.NotServed
	}
	mine := slices.DeleteFunc(slices.Clone(v.Regions), func(r view.Region) bool { return !slices.Contains(r.Owners, p.addr) })
	holdings, err := segment.Replay(context.Background(), peerStore{p.store}, mine, v)
	for i, h := range holdings {
		prepared.Regions = append(prepared.Regions, protocol.RegionState{ID: mine[i].ID, Live: h.Len(), Dead: h.Dropped, Digest: h.Digest()})
	}
	return prepared, err
}

// load reads every row of a view from its files.
func (w *world) load(v *view.View) (held []schema.Row) {
	holdings, err := segment.Replay(context.Background(), w.store.Memory, v.Regions, v)
	if err != nil {
		w.fail("view %d is in service, but cannot be loaded: %v", v.Number, err)
	}
	for _, h := range holdings {
		for i := range h.Len() {
			held = append(held, h.Row(i))
		}
	}
	return held
}
