package serving

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
)

// promotionPatience is how long a call waits for a promoted collection to open. That takes a few seconds unless its keys must be scanned.
const promotionPatience = 15 * time.Second

var errSuperseded = failure.Invalid.Errorf("this cluster's standby has been promoted, so it serves no more; connect to the new cluster")

type openingKey struct{}

// OpeningPromoted returns a context for the work that opens a promoted collection, which alone need not wait for that.
func OpeningPromoted(ctx context.Context) context.Context {
	return context.WithValue(ctx, openingKey{}, true)
}

// isHeldByPromotion reports whether a promotion, of this cluster or of its standby, keeps clients from a collection.
func (r *registry) isHeldByPromotion(c *Collection) bool {
	return c.Def().Promotion().Pending || r.State.Catalog().Superseded
}

// awaitPromotion waits while a promoted collection is being opened, and refuses every call to a former primary.
func (r *registry) awaitPromotion(ctx context.Context, c *Collection) error {
	for deadline := time.Now().Add(promotionPatience); r.isHeldByPromotion(c) && ctx.Value(openingKey{}) == nil; {
		if r.State.Catalog().Superseded {
			return errSuperseded
		}
		if time.Now().After(deadline) || r.State.Catalog().Closed(c.Def().ID) {
			return failure.Unavailable.Errorf("collection %q is being opened after a promotion; it needs enough stream and query nodes", c.Def().Name)
		}
		if err := wait.Sleep(ctx, openingPollInterval); err != nil {
			return err
		}
	}
	return nil
}
