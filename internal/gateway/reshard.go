package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failpoint"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/wait"
)

// reshardPollInterval is how often a waiting call looks at this node's copy of the catalog.
const reshardPollInterval = 20 * time.Millisecond

var errNoChange = errors.New("the catalog needs no change")

// Reshard gives a collection another number of shards, and returns when its old logs have been
// retired. It first waits for any other reshard that is under way. All that it does is to list the
// new logs in the catalog, so once it has, the reshard finishes whatever becomes of this call.
// It fails with failure.Unknown if ctx ends first, and is safe to repeat.
func (g *Gateway) Reshard(ctx context.Context, name string, shards int) error {
	if shards < 1 || shards > catalog.MaxShards {
		return failure.Invalid.Errorf("a collection may have 1 to %d shards, not %d", catalog.MaxShards, shards)
	}
	for {
		def, err := g.beginReshard(ctx, name, shards)
		if err == nil {
			err = failpoint.Hit("reshard/listed")
		}
		if err == nil {
			err = g.AwaitReshard(ctx, def)
		}
		if err != nil {
			return err
		}
		if !def.Resharding() || len(def.Next) == shards {
			g.broadcastCatalog(ctx)
			return nil
		}
	}
}

// beginReshard lists the new logs, unless the collection has that many shards or is being resharded
// already. It returns the newest definition.
func (g *Gateway) beginReshard(ctx context.Context, name string, shards int) (def *catalog.Collection, err error) {
	err = g.change(ctx, func(c *catalog.Catalog) (err error) {
		def, err = find(c, name)
		switch {
		case err != nil:
			return err
		case def.Dropping():
			return failure.NotFound.Errorf("collection %q is being dropped", name)
		case def.Restoring():
			return failure.Invalid.Errorf("collection %q is still being restored", name)
		case def.Resharding() || len(def.Shards) == shards:
			return errNoChange
		}
		// The collection's own logs are about to go, so they are no reason to avoid a node.
		others := *c
		others.Collections = slices.DeleteFunc(slices.Clone(c.Collections), func(other *catalog.Collection) bool { return other == def })
		def.Next, err = g.placeShards(&others, shards, len(def.Shards[0].Members))
		return err
	})
	if errors.Is(err, errNoChange) {
		return def, nil
	}
	return def, err
}

// AwaitReshard returns once the reshard that def shows to be under way, if any, has finished.
func (g *Gateway) AwaitReshard(ctx context.Context, def *catalog.Collection) error {
	for def.Resharding() {
		current := g.State.Catalog()
		if current.Closed(def.ID) {
			return ErrDropped
		}
		if current.Removed(def.ID.Shard(def.Generation(), 0)) {
			break
		}
		if wait.Sleep(ctx, reshardPollInterval) != nil {
			return failure.Unknown.Errorf("collection %q is still going from %d shards to %d", def.Name, len(def.Shards), len(def.Next))
		}
	}
	return nil
}
