package gateway

import (
	"context"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A revocation raises the epoch of one collection, the witness, and fences it. A gateway can then learn from either the
// object store or the witness's logs that it has missed no revocation, so users are served while one of them is down.
//
// The witness is the oldest collection. A gateway whose catalog is stale may take an earlier
// one for it, but a collection leaves the catalog only after its logs have committed its drop.

func witnessOf(c *catalog.Catalog) *catalog.Collection {
	if len(c.Collections) == 0 {
		return nil
	}
	return c.Collections[0]
}

// RevokeAccess is ChangeDatabases for an edit that takes rights away. Once it has succeeded, so does
// a ConfirmAccess that begins later only if its gateway has the edit.
func (g *Gateway) RevokeAccess(ctx context.Context, edit func(*catalog.Catalog) error) error {
	var witness *catalog.Collection
	err := g.change(ctx, func(c *catalog.Catalog) error {
		witness = witnessOf(c)
		if witness != nil && !witness.Dropping() {
			witness.Epoch++ // ChangedIn stays, since its definition is the same.
		}
		return edit(c)
	})
	if err != nil || witness == nil {
		return err
	}
	if err := g.Fence(ctx, witness); err != nil {
		return failure.Unknown.Errorf("the revocation is in the catalog, but some gateways may not have it yet; repeat it: %v", err)
	}
	return nil
}

// ConfirmAccess returns once the cached catalog has every revocation that had succeeded when it was called.
func (g *Gateway) ConfirmAccess(ctx context.Context) error {
	witness := witnessOf(g.State.Catalog())
	if witness == nil || witness.Dropping() { // No epoch follows that of a drop.
		return g.Refresh(ctx)
	}
	c := g.Opened(witness.ID)
	if c != nil && c.Logs.Leased() && c.Logs.Epoch() <= witness.Epoch {
		return nil
	}
	err := g.Refresh(ctx) // This comes next, since it lets an idle witness sleep.
	if err != nil && c != nil {
		_, stalled := c.Logs.Acquire(ctx, shardclient.Freshness{Level: shardclient.Bounded, Bound: shardclient.DefaultBound})
		if stalled == nil && c.Logs.Epoch() <= witness.Epoch {
			return nil
		}
	}
	return err
}
