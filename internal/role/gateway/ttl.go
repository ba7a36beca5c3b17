package gateway

import (
	"context"
	"fmt"
	"sync"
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
	end, err := g.endOfTTL(ctx, def)
	if err != nil {
		return err
	}
	return g.change(ctx, func(c *catalog.Catalog) error {
		if current := c.Get(def.ID); current != nil && current.Epoch == def.Epoch {
			current.EndTTL(end.now, end.logTime)
		}
		return nil
	})
}

// ttlEnd is a moment by which no gateway hid rows by the EndingTTL of some epoch.
type ttlEnd struct {
	epoch        catalog.Epoch
	now, logTime time.Time
}

// endOfTTL returns the first such moment that this gateway has seen, so that no more rows expire while the store is away.
func (g *Gateway) endOfTTL(ctx context.Context, def *catalog.Collection) (ttlEnd, error) {
	if seen, found := g.ttlEnds.Load(def.ID); found && seen.(ttlEnd).epoch == def.Epoch {
		return seen.(ttlEnd), nil
	}
	if err := g.Fence(ctx, def); err != nil {
		return ttlEnd{}, err
	}
	logTime, err := g.Now(ctx, def.ID)
	if err != nil {
		return ttlEnd{}, err
	}
	end := ttlEnd{def.Epoch, g.FreshExpiryTime(), logTime.Time()}
	g.ttlEnds.Store(def.ID, end)
	return end, nil
}

// watchEndingTTLs notes the end of each TTL that is slow to be recorded, and keeps trying to record it, until ctx ends.
func (g *Gateway) watchEndingTTLs(ctx context.Context) {
	var finishing sync.WaitGroup
	defer finishing.Wait()
	var busy sync.Map // of catalog.IDs
	for wait.Sleep(ctx, ttlPatience/2) == nil {
		for _, def := range g.State.Catalog().Collections {
			if !def.TTLIsEnding() {
				continue
			}
			if _, already := busy.LoadOrStore(def.ID, true); already {
				continue
			}
			finishing.Go(func() {
				defer busy.Delete(def.ID)
				if _, err := g.endOfTTL(ctx, def); err != nil {
					return // The next round tries again.
				}
				// If this gateway has heard of the change only after an outage, the first pause lets another record an earlier end.
				for pause := ttlPatience; wait.Sleep(ctx, pause) == nil && g.finishTTLChange(ctx, def.ID) != nil; {
					pause = ttlPatience / 4
				}
			})
		}
	}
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
