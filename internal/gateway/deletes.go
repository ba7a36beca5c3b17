package gateway

import (
	"context"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/snapshot"
	"github.com/parcelbright/tidewater/internal/wait"
)

// RecentDeletes is the deletes of a collection in (After, Through], as a gateway's mirrors hold them.
type RecentDeletes struct {
	After, Through hlc.Timestamp
	// Changes are the writes that deleted any key.
	Changes []*growing.Change
}

// DeletesAfter returns every delete later than after that has been acknowledged so far. If the
// mirrors no longer reach back that far, the result begins at a published view's frontier instead.
func (g *Gateway) DeletesAfter(ctx context.Context, id catalog.ID, after hlc.Timestamp) (RecentDeletes, error) {
	c, err := g.awaitCollection(ctx, id)
	if err != nil {
		return RecentDeletes{}, err
	}
	for {
		at, err := c.logs.Acquire(ctx, snapshot.Freshness{Level: snapshot.Strong})
		if err != nil {
			return RecentDeletes{}, g.explain(id, err)
		}
		deletes, held := deletesIn(at, after)
		if held {
			return deletes, nil
		}
		deletes, held = deletesIn(at, max(after, c.views()[0].Frontier))
		if held {
			return deletes, nil
		}
		g.State.Poll() // The logs were trimmed for a view that this gateway has yet to read.
		if err := wait.Sleep(ctx, longestPause); err != nil {
			return RecentDeletes{}, err
		}
	}
}

// deletesIn returns the deletes in a snapshot that are later than after, and whether it holds them all.
func deletesIn(at snapshot.Snapshot, after hlc.Timestamp) (RecentDeletes, bool) {
	deletes := RecentDeletes{After: after, Through: at.Time}
	if after >= at.Time {
		return deletes, true
	}
	for _, mirror := range at.Shards {
		changes, err := mirror.Changes(after, at.Time)
		if err != nil {
			return RecentDeletes{}, false
		}
		for _, change := range changes {
			if len(change.Deletes) > 0 {
				deletes.Changes = append(deletes.Changes, change)
			}
		}
	}
	return deletes, true
}

// KeepChanges has the mirrors keep some collections' changes from now until release is called,
// as far as the memory for long reads allows. It passes over any that this gateway has not opened.
func (g *Gateway) KeepChanges(ids ...catalog.ID) (release func()) {
	var held []*heldView
	for id, c := range *g.open.Load() {
		if views := c.views(); len(views) > 0 && slices.Contains(ids, id) {
			views[0].readers.Add(1)
			held = append(held, views[0])
		}
	}
	return func() {
		for _, v := range held {
			v.readers.Add(-1)
		}
	}
}

// Unchanged returns those keys that have been neither written nor deleted after a time, and the Strong
// snapshot up to which that is so. It fails with failure.NotServed if the mirrors no longer reach back that far.
func (g *Gateway) Unchanged(ctx context.Context, id catalog.ID, keys []schema.Key, after hlc.Timestamp) ([]schema.Key, hlc.Timestamp, error) {
	c, err := g.awaitCollection(ctx, id)
	if err != nil {
		return nil, 0, err
	}
	at, err := c.logs.Acquire(ctx, snapshot.Freshness{Level: snapshot.Strong})
	if err != nil {
		return nil, 0, g.explain(id, err)
	}
	unchanged := make(map[schema.Key]bool, len(keys))
	for _, key := range keys {
		unchanged[key] = true
	}
	for _, mirror := range at.Shards {
		changes, err := mirror.Changes(min(after, at.Time), at.Time)
		if err != nil {
			return nil, 0, err
		}
		for _, change := range changes {
			for _, key := range slices.Concat(change.Deletes, change.Rows.Keys) {
				delete(unchanged, key)
			}
		}
	}
	return slices.Collect(maps.Keys(unchanged)), at.Time, nil
}
