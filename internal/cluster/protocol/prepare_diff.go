package protocol

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The Prepares of one view list every region twice, which is 6 MB for 7,000 regions, and the coordinator shares its link
// with a shard's leader. So from compat.Retained on, each is sent as its difference from the last one that the node took.

// KindPrepareDiff is the kind of PrepareDiffMethod.
const KindPrepareDiff transport.Kind = 247

// PrepareDiffMethod is PrepareMethod in that form.
var PrepareDiffMethod = Control[PrepareDiff, PreparedDiff](KindPrepareDiff)

// PrepareDiff is a Prepare whose view is a difference.
type PrepareDiff struct {
	Collection catalog.ID
	// ID is random, and Base is the ID of the message whose view Diff starts from, or 0 for an empty view.
	// A stamp would not do, since a draft and the view that it becomes have one stamp but different floors.
	ID, Base  uint64
	Diff      view.Diff
	Couriers  []transport.Addr `json:",omitempty"`
	Uploading []string         `json:",omitempty"`
}

// PreparedDiff is the reply to a PrepareDiff.
type PreparedDiff struct {
	Prepared        // without its Regions
	States   []byte // those, packed
	// LacksBase says that the node has done nothing, and needs the whole view.
	LacksBase bool `json:",omitempty"`
}

// diffBase is the view of one PrepareDiff.
type diffBase struct {
	id   uint64
	view *view.View
}

func emptyBase() *diffBase { return &diffBase{view: &view.View{}} }

// PrepareSender makes one collection's Prepares. It is safe for concurrent use, and its zero value is ready.
type PrepareSender struct {
	bases sync.Map // from a node to the *diffBase that it last answered for
}

// Call is PrepareMethod.Call. The view's lists must not be changed afterwards.
func (s *PrepareSender) Call(ctx context.Context, net *transport.Network, to transport.Addr, ask Prepare) (Prepared, error) {
	next := &diffBase{rand.Uint64() | 1, &ask.View}
	send := func(base *diffBase) (PreparedDiff, error) {
		return PrepareDiffMethod.Call(ctx, net, to, PrepareDiff{
			Collection: ask.Collection, ID: next.id, Base: base.id, Diff: ask.Since(base.view), Couriers: ask.Couriers, Uploading: ask.Uploading,
		})
	}
	base := emptyBase()
	if known, ok := s.bases.LoadAndDelete(to); ok {
		base = known.(*diffBase)
	}
	reply, err := send(base)
	if err == nil && reply.LacksBase {
		reply, err = send(emptyBase())
	}
	if errors.Is(err, failure.Unavailable) && !errors.Is(err, transport.ErrSilent) {
		// A node that lacks this method fails in that way, and would soon be taken for dead.
		return PrepareMethod.Call(ctx, net, to, ask)
	}
	if err != nil {
		return Prepared{}, err
	}
	s.bases.Store(to, next)
	reply.Regions, err = unpackStates(reply.States)
	return reply.Prepared, err
}

// PrepareReceiver is the other end of a PrepareSender. It too is safe for concurrent use, and its zero value is ready.
type PrepareReceiver struct {
	last atomic.Pointer[diffBase]
}

// Serve answers a PrepareDiff, by passing the Prepare that it stands for to a handler.
func (r *PrepareReceiver) Serve(ctx context.Context, ask PrepareDiff, handler func(context.Context, Prepare) (Prepared, error)) (PreparedDiff, error) {
	base := r.last.Load()
	if ask.Base == 0 {
		base = emptyBase()
	} else if base == nil || base.id != ask.Base {
		return PreparedDiff{LacksBase: true}, nil
	}
	v, err := ask.Diff.Apply(base.view)
	if err != nil {
		return PreparedDiff{}, failure.Invalid.Errorf("%w", err)
	}
	r.last.Store(&diffBase{ask.ID, v})
	prepared, err := handler(ctx, Prepare{View: *v, Couriers: ask.Couriers, Uploading: ask.Uploading})
	states := packStates(prepared.Regions)
	prepared.Regions = nil
	return PreparedDiff{Prepared: prepared, States: states}, err
}

func packStates(states []RegionState) []byte {
	var w codec.Writer
	w.Count(len(states))
	for _, s := range states {
		w.Uint(uint64(s.ID))
		w.Int(int64(s.Live))
		w.Int(int64(s.Dead))
		w.Uint32(s.Digest)
		w.Uint(s.Probes)
	}
	return w.Buf
}

func unpackStates(packed []byte) ([]RegionState, error) {
	const leastStateBytes = 8
	r := codec.NewReader(packed)
	states := make([]RegionState, r.Count(leastStateBytes))
	for i := range states {
		states[i] = RegionState{ID: view.RegionID(r.Uint()), Live: int(r.Int()), Dead: int(r.Int()), Digest: r.Uint32(), Probes: r.Uint()}
	}
	return states, r.Finish()
}
