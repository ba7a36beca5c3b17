package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file ends a TTL at one moment. Its last cutoff is chosen only when no gateway hides rows by it any
// more, and reads wait for that cutoff. So no row that was seen to expire comes back. See journal/cluster/one-moment.md.

// ttlPatience is how long a read leaves that to the call that changed the TTL.
const ttlPatience = time.Second

// AwaitTTL returns once a collection has no EndingTTL.
func (g *Gateway) AwaitTTL(ctx context.Context, id catalog.ID) (err error) {
	for began := time.Now(); err == nil; {
		def := g.State.Catalog().Get(id)
		switch {
		case def == nil || !def.TTLIsEnding():
			return nil
		case time.Since(began) < ttlPatience:
			err = wait.Sleep(ctx, catalogPause)
		default:
			err = g.shareWork(ctx, fmt.Sprint("ttl ", id), func(ctx context.Context) error { return g.endTTL(ctx, def) })
		}
	}
	return failure.Unavailable.Errorf("the collection's time to live is changing, and the change cannot be finished yet: %v", err)
}

// endTTL records the last cutoff of def's EndingTTL, unless the definition has changed since. Any number of gateways may do so at once.
func (g *Gateway) endTTL(ctx context.Context, def *catalog.Collection) error {
	if err := failpoint.Hit("ttl/ending"); err != nil {
		return err
	}
	if err := g.Fence(ctx, def); err != nil {
		return err
	}
	logTime, err := g.Now(ctx, def.ID)
	if err != nil {
		return err
	}
	now := g.FreshExpiryTime()
	return g.change(ctx, func(c *catalog.Catalog) error {
		if current := c.Get(def.ID); current != nil && current.Epoch == def.Epoch {
			current.EndTTL(now, logTime.Time())
		}
		return nil
	})
}

// finishTTLChange is AwaitTTL for a caller that does the work at once.
func (g *Gateway) finishTTLChange(ctx context.Context, id catalog.ID) error {
	for {
		def := g.State.Catalog().Get(id)
		if def == nil || !def.TTLIsEnding() {
			return nil
		}
		if err := g.endTTL(ctx, def); err != nil {
			return err
		}
	}
}
