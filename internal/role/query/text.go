package query

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// This file is the text role. A text node is a query node that takes its regions from its Partition in place
// of the view's owners, and loads only their keys and fields. A search of text or of a further vector asks every
// region, and so needs only one text node of each partition, however many query nodes there are.
//
// A text node is a cache. The coordinator does not know of it and never waits for it. Gateways ask it which
// regions of each view it serves, and turn to the owners for the rest. See journal/search/text-nodes.md.

// Partition is one of Count equal shares of every collection's regions. Number is from 1 to Count.
type Partition struct{ Number, Count int }

// ParsePartition reads a partition such as "2/8".
func ParsePartition(text string) (Partition, error) {
	first, second, _ := strings.Cut(text, "/")
	number, numberErr := strconv.Atoi(first)
	count, countErr := strconv.Atoi(second)
	if numberErr != nil || countErr != nil || number < 1 || number > count {
		return Partition{}, fmt.Errorf("%q is not a partition, such as 2/8 for the second of eight", text)
	}
	return Partition{number, count}, nil
}

func (p Partition) has(id view.RegionID) bool { return int(id)%p.Count == p.Number-1 }

// NewText returns a text node, whose calls wait or fail until it runs.
func NewText(node cluster.Node, partition Partition) *Server {
	s := newServer(node, &partition)
	protocol.ServedRegionsMethod.Serve(node.Net, maxServedRegionsCalls, s.servedRegions)
	return s
}

// maxServedRegionsCalls is room for hundreds of gateways to ask about a few views each.
const maxServedRegionsCalls = 4096

// owns reports whether this node should serve a region.
func (f *follower) owns(r *view.Region) bool {
	if f.partition != nil {
		return f.hasFurtherVectors.Load() && f.partition.has(r.ID)
	}
	return slices.Contains(r.Owners, f.node.Net.Self())
}

// noteSchema has a text node begin to load a collection once that has a field to search.
func (f *follower) noteSchema(s *schema.Schema) {
	if f.partition != nil && s.HasFurtherVectors() && !f.hasFurtherVectors.Swap(true) {
		f.lastShare.Store(nil)
		f.wake.Raise()
	}
}

// servedRegions handles protocol.KindServedRegions.
func (s *Server) servedRegions(ctx context.Context, ask protocol.AskServedRegions) (ids []view.RegionID, _ error) {
	f, err := s.followerFor(ctx, ask.Collection)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, protocol.ServedRegionsWait)
	defer cancel()
	var states []protocol.RegionState
	f.await(ctx, func() bool {
		states = f.views.states(ask.Stamp)
		return len(states) != ask.Known
	})
	for _, state := range states {
		ids = append(ids, state.ID)
	}
	return ids, nil
}
