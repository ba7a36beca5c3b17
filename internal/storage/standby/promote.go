package standby

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Promote stops the copying, and makes a standby the store of a cluster that has no nodes yet. It returns the checkpoint
// that it started from. If it fails, call it again. No node can start on the store until it has succeeded.
func Promote(ctx context.Context, store blob.Store) (Checkpoint, error) {
	c, err := closeCheckpoints(ctx, store)
	if err != nil {
		return c, err
	}
	_, err = store.Get(ctx, blob.ClusterIDObject)
	if errors.Is(err, blob.ErrNotFound) {
		err = install(ctx, store, c)
	}
	if err != nil {
		return c, err
	}
	staged, err := store.List(ctx, stagingFolder)
	if err != nil {
		return c, err
	}
	return c, blob.DeleteAll(ctx, store, append(staged, blob.Object{Name: Marker}))
}

// closeCheckpoints publishes the last checkpoint, unless that has been done.
func closeCheckpoints(ctx context.Context, store blob.Store) (Checkpoint, error) {
	if _, err := Latest(ctx, store); err != nil {
		return Checkpoint{}, err
	}
	for ledger := checkpointsOf(store); ; {
		n, c, err := ledger.latest(ctx)
		if err != nil || c.Promoted != 0 {
			return c, err
		}
		c.Promoted = hlc.At(time.Now())
		if err := ledger.publish(ctx, n+1, c); !errors.Is(err, blob.ErrExists) {
			return c, err
		}
	}
}

func install(ctx context.Context, store blob.Store, c Checkpoint) error {
	var copies errgroup.Group
	copies.SetLimit(requestsAtOnce)
	for _, name := range c.Staged {
		copies.Go(func() error {
			data, err := store.Get(ctx, stagingFolder+name)
			if err != nil {
				return fmt.Errorf("%s: %w", stagingFolder+name, err)
			}
			return putOnce(ctx, store, name, data)
		})
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	promoted, err := catalog.NewLedger(store).Update(ctx, func(next *catalog.Catalog) error {
		next.BeginPromotion()
		failover := catalog.Failover{Version: next.Version - 1, Copied: hlc.At(c.Began), Logs: map[catalog.ID]catalog.Promotion{}}
		failover.At = max(c.Promoted, failover.Copied+1)
		for _, def := range next.Collections {
			frontier, err := vacateView(ctx, store, def.ID)
			if err != nil {
				return fmt.Errorf("collection %q: %w", def.Name, err)
			}
			record := takedown.NewRecord(store, uint64(def.ID))
			recorded, err := record.Newest(ctx) // The primary's clocks may be ahead of this machine's.
			if err != nil {
				return err
			}
			p := catalog.Promotion{Frontier: frontier, At: max(c.Promoted, frontier+1, recorded+1)}
			def.Promote(p)
			failover.Logs[def.ID] = p
			// A restore must ask for consent, as after a forced recovery.
			if err := record.AddLost(ctx, takedown.Interval{After: p.Frontier, Through: p.At}); err != nil {
				return err
			}
		}
		// An attempt that failed later may have recorded this failover already.
		earlier := slices.DeleteFunc(slices.Clone(next.Failovers), func(f catalog.Failover) bool {
			if f.Copied == failover.Copied {
				failover.Version = f.Version
			}
			return f.Copied == failover.Copied
		})
		next.Failovers = append(earlier, failover)
		return nil
	})
	if err != nil {
		return err
	}
	if err := deleteUnknown(ctx, store, promoted.Failovers[len(promoted.Failovers)-1].Version); err != nil {
		return err
	}
	return putOnce(ctx, store, blob.ClusterIDObject, []byte(c.Cluster))
}

// deleteUnknown deletes what an unfinished round has copied of the collections that came after a version of the catalog. Nothing else would erase their rows.
func deleteUnknown(ctx context.Context, store blob.Store, version uint64) error {
	objects, err := store.List(ctx, "collections/")
	if err != nil {
		return err
	}
	return blob.DeleteAll(ctx, store, slices.DeleteFunc(objects, func(object blob.Object) bool {
		var id uint64
		_, err := fmt.Sscanf(object.Name, "collections/%d", &id)
		return err != nil || id <= version
	}))
}

// vacateView publishes a view that names none of the primary's nodes, and needs no earlier view. It returns its frontier.
func vacateView(ctx context.Context, store blob.Store, id catalog.ID) (hlc.Timestamp, error) {
	views := view.NewLedger(store, id)
	last, err := views.Latest(ctx)
	if err != nil || last.Number == 0 {
		return 0, err
	}
	names, err := list(ctx, store, view.FileFolder(id))
	if err != nil {
		return 0, err
	}
	stored := setOf(names)
	for file := range last.Files() {
		if !stored[file] {
			return 0, fmt.Errorf("the standby has lost %s; put it back from the primary's store", file)
		}
	}
	next := *last
	next.Number, next.Stamp, next.Regions = last.Number+1, rand.Uint64(), slices.Clone(last.Regions)
	next.Oldest, next.Floor = next.Number, next.Frontier
	for i := range next.Regions {
		next.Regions[i].Owners = []transport.Addr{catalog.Unplaced}
	}
	return next.Frontier, views.Publish(ctx, last, &next)
}

// drillMarker is in a store whose promotion is a rehearsal.
const drillMarker = "standby/drill"

// SetDrill records whether a standby's promotion is a rehearsal, after which nothing may fence its primary.
func SetDrill(ctx context.Context, store blob.Store, drill bool) error {
	if drill {
		return putOnce(ctx, store, drillMarker, nil)
	}
	return store.Delete(ctx, drillMarker)
}

// IsDrill reports what SetDrill has recorded.
func IsDrill(ctx context.Context, store blob.Store) (bool, error) {
	_, err := store.Get(ctx, drillMarker)
	if errors.Is(err, blob.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// Fence has the cluster on a former primary's store refuse every read and write of its collections, for good.
// Its nodes go on sealing, so that its last takedowns reach that store.
func Fence(ctx context.Context, store blob.Store, cluster string) error {
	catalogs := catalog.NewLedger(blob.Bind(store, cluster))
	current, err := catalogs.Latest(ctx)
	if err != nil || current.Superseded {
		return err
	}
	_, err = catalogs.Update(ctx, func(c *catalog.Catalog) error {
		c.Superseded = true
		return nil
	})
	return err
}
