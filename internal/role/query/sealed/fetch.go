package sealed

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Courier returns what segment.Unpack does, for some regions' share of a delta, or nil
// if it must be read from the store.
type Courier func(context.Context, view.Delta, []view.RegionID) *segment.Share

// freshDeltas is how many of the newest deltas a courier is asked for: a bulk load's
// wave and a half. It would read an older one whole, for the sake of one node.
const freshDeltas = 24

// need is what some climbers lacked when they set out.
type need struct {
	deltas []view.Delta
	starts []hlc.Timestamp
	from   map[view.RegionID]hlc.Timestamp // the starts of those that take sections
	// At most one of these is set. Climbers that take no sections gain no keys, so theirs can be tested while a delta is decoded.
	keys  segment.KeyFilter
	sieve *keySieve
}

func needs(v *view.View, climbers []*climber) *need {
	n, lowest := &need{from: make(map[view.RegionID]hlc.Timestamp, len(climbers))}, hlc.Max
	for _, r := range climbers {
		if lowest, n.starts = min(lowest, r.at.through), append(n.starts, r.at.through); r.listed {
			n.from[r.id] = r.at.through
		}
	}
	n.deltas = v.DeltasAfter(lowest)
	n.sieve = sieveIfFew(climbers, n.deltas)
	if n.sieve != nil && len(n.from) == 0 {
		n.keys, n.sieve = n.sieve.keys, nil
	}
	return n
}

// fetch returns what the climbers need of one of their deltas.
func (s *Shelf) fetch(ctx context.Context, n *need, delta view.Delta) (*segment.Share, error) {
	wants := func(id view.RegionID) bool {
		from, ok := n.from[id]
		return ok && from < delta.Through
	}
	fresh := delta.Tier == 0 && delta.After >= n.deltas[max(0, len(n.deltas)-freshDeltas)].After
	partway := func(start hlc.Timestamp) bool { return delta.After < start && start < delta.Through }
	if s.Courier != nil && fresh && !slices.ContainsFunc(n.starts, partway) { // it gives no times
		var regions []view.RegionID
		for id := range n.from {
			if wants(id) {
				regions = append(regions, id)
			}
		}
		if share := s.Courier(ctx, delta, regions); share != nil {
			return share, nil
		}
	}
	return segment.ReadShareAmong(ctx, s.host.store, delta.File, wants, n.keys)
}
