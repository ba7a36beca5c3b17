package serving

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Neither a collection with no view nor one that cannot be opened may keep clients
// from the others for long.
const findViewsWithin, openViewsWithin = time.Second, time.Minute

// AwaitViews returns once a gateway that has just started has opened its collections'
// views, which takes seconds if they are large. Clients must find its port shut until
// then. If it kept their calls waiting those would time out, and if it refused them
// a load balancer would send it ever more, as the least busy.
func (r *registry) AwaitViews(ctx context.Context) {
	began := time.Now()
	for slices.ContainsFunc(r.State.Catalog().Collections, func(def *catalog.Collection) bool {
		c := (*r.open.Load())[def.ID]
		return worthAwaiting(c != nil, c != nil && len(c.views()) > 0, time.Since(began))
	}) && wait.Sleep(ctx, firstPause) == nil {
	}
}

// worthAwaiting reports whether a collection should still keep the port shut.
func worthAwaiting(found, opened bool, waited time.Duration) bool {
	if !found {
		return waited < findViewsWithin
	}
	return !opened && waited < openViewsWithin
}
