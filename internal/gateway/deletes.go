package gateway

import (
	"context"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/hlc"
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
