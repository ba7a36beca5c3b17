package serving

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The directory learns of a view only once it is published. Meanwhile a read by key
// uses an earlier one, which gives the same answer with more of it from the mirrors.
const (
	// locatableViews is how many of the newest views are tried.
	locatableViews = 3
	// locatableFor is how long one is kept for that after the next has arrived. Query
	// nodes keep it for longer.
	locatableFor = time.Second
	// keyedLately is how long after a read by key another is expected.
	keyedLately = time.Minute
	// locatePatience is how long a read waits for the directory before it does without.
	locatePatience = 250 * time.Millisecond
)

// keys returns the keys that alone can pass q's filter, if it has just one filter.
func (q Query) keys() (keys []schema.Key, limited bool) {
	if len(q.Requests) == 0 || slices.ContainsFunc(q.Requests, func(r read.Request) bool { return r.Filter != q.Requests[0].Filter }) {
		return nil, false
	}
	keys, limited, _ = q.Requests[0].Filter.Keys()
	return keys, limited
}

// locate returns a view, and those of its regions that may hold any of the keys. The
// view is nil if the directory cannot tell.
func (c *Collection) locate(ctx context.Context, keys []schema.Key) (*heldView, []fanout.Part) {
	c.lastKeyed.Store(wait.Elapsed())
	hashes := make([]uint64, len(keys))
	for i, key := range keys {
		hashes[i] = key.Hash()
	}
	ctx, cancel := context.WithTimeout(ctx, locatePatience)
	defer cancel()
	held := c.views()
	for _, v := range held[:min(len(held), locatableViews)] {
		if ids, err := c.host.locate(ctx, protocol.Locate{Collection: v.Collection, Stamp: v.Stamp, Hashes: hashes}); err == nil {
			return v, v.among(ids)
		}
	}
	return nil, nil
}

// locate puts each hash to a holder of its partition: this gateway, if it can tell.
func (h *Host) locate(ctx context.Context, m protocol.Locate) ([]view.RegionID, error) {
	holders := h.keeper.Holders()
	var own, others protocol.Partitions
	for _, hash := range m.Hashes {
		if p := protocol.PartitionOf(hash); slices.Contains(holders[p], h.Net.Self()) {
			own |= 1 << p
		} else {
			others |= 1 << p
		}
	}
	var found protocol.Located
	if own != 0 {
		var err error
		if found, err = h.keeper.Locate(within(m, own)); err != nil {
			others |= own
		}
	}
	var parts []fanout.Part
	for p := range holders {
		if others.Holds(uint64(p)) {
			parts = append(parts, fanout.Part{ID: view.RegionID(p), Owners: h.peers.Resolve(holders[p])})
		}
	}
	more, err := h.askHolders(ctx, m, parts)
	return append(found.Regions, more...), err
}

// askHolders asks other gateways about some partitions, each of which is a part.
func (h *Host) askHolders(ctx context.Context, m protocol.Locate, parts []fanout.Part) (ids []view.RegionID, err error) {
	s := fanout.Call{Client: h.fanout, Kind: protocol.KindLocate, Class: fanout.Interactive, Keyed: h.metrics.keyedToGateways, Encode: func(w *codec.Writer, parts []fanout.Part) {
		var asked protocol.Partitions
		for _, p := range parts {
			asked |= 1 << p.ID
		}
		within(m, asked).Encode(w)
	}}
	replies, err := s.Ask(ctx, parts, h.peers.Resolve([]transport.Addr{h.Net.Self()}))
	for i := 0; i < len(replies) && err == nil; i++ {
		var found protocol.Located
		err = codec.Unmarshal(replies[i], &found)
		ids = append(ids, found.Regions...)
	}
	return ids, err
}

// within returns the part of m that is about some partitions.
func within(m protocol.Locate, partitions protocol.Partitions) *protocol.Locate {
	m.Hashes = slices.DeleteFunc(slices.Clone(m.Hashes), func(hash uint64) bool { return !partitions.Holds(hash) })
	return &m
}

// among returns, once each, the view's regions that have those IDs. It is never nil.
func (v *heldView) among(ids []view.RegionID) []fanout.Part {
	slices.Sort(ids)
	parts := make([]fanout.Part, 0, len(ids))
	for _, id := range slices.Compact(ids) {
		if i, ok := slices.BinarySearchFunc(v.Parts, id, func(p fanout.Part, id view.RegionID) int { return cmp.Compare(p.ID, id) }); ok {
			parts = append(parts, v.Parts[i])
		}
	}
	return parts
}

// oldestLocatable returns the oldest of the views, newest first, that locate may need.
func (c *Collection) oldestLocatable(held []*heldView) view.Number {
	i, now, keyed := 0, wait.Elapsed(), c.lastKeyed.Load()
	if keyed != 0 && now-keyed < int64(keyedLately) {
		for i+1 < min(len(held), locatableViews) && now-held[i].adopted < int64(locatableFor) {
			i++
		}
	}
	return held[i].Number
}
