package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/archive"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// feedStartTimeout outlasts the election of a coordinator, and the seals that were under way.
const feedStartTimeout = 25 * time.Second

// ClusterID tells this cluster from any that has copies of its collections.
func (g *Gateway) ClusterID() string { return g.Net.Cluster() }

// awaitArchive returns a view that keeps a collection's changes, as its definition has asked since some epoch.
func (g *Gateway) awaitArchive(ctx context.Context, id catalog.ID, since catalog.Epoch) (*view.View, error) {
	ctx, cancel := context.WithTimeout(ctx, feedStartTimeout)
	defer cancel()
	for {
		v, err := g.State.Views(id).Latest(ctx)
		if err == nil && v.Archive.Retention > 0 && v.Archive.Epoch >= since {
			return v, nil
		}
		if def := g.State.Catalog().Get(id); def == nil || def.Properties.ChangeRetentionSeconds == 0 {
			return nil, failure.Invalid.Errorf("the change feed has been turned off")
		}
		if wait.Sleep(ctx, coordinatorPause) != nil {
			return nil, failure.Unavailable.Errorf("the change feed has yet to start, which needs the coordinator, a query node and the object store: %v", errors.Join(err, ctx.Err()))
		}
	}
}

// awaitFeedStart returns once every later write is sure to be in the change feed, if def has one.
// If the definition before had one too, the call may still be a retry of the one that turned it on.
func (g *Gateway) awaitFeedStart(ctx context.Context, def *catalog.Collection, hadFeed bool) error {
	if def.Properties.ChangeRetentionSeconds == 0 {
		return nil
	}
	if v := g.State.View(def.ID); hadFeed && v != nil && v.Archive.Retention > 0 {
		return nil
	}
	_, err := g.awaitArchive(ctx, def.ID, def.Epoch)
	return err
}

// ReadChanges returns the page of a collection's change feed that follows a position, or else its oldest change.
// It fills in the reader's store, view and shards. The view that it returns is the one that it read.
func (g *Gateway) ReadChanges(ctx context.Context, def *catalog.Collection, r archive.Reader, from *archive.Position) (archive.Page, *view.View, error) {
	if _, err := g.Readable(ctx, def.ID); err != nil {
		return archive.Page{}, nil, err
	}
	r.Store, r.Shards = g.Store, len(def.Shards)
	var page archive.Page
	var failed error
	for {
		v, err := g.awaitArchive(ctx, def.ID, 0)
		if err != nil {
			return page, nil, err
		}
		if failed != nil && v.ArchivedAfter() == r.View.ArchivedAfter() { // Otherwise the segment may just have expired.
			return page, nil, failure.Unavailable.Errorf("the change feed cannot be read; if this lasts, begin again from an export: %v", failed)
		}
		r.View = v
		start := archive.After(v.ArchivedAfter())
		if from != nil {
			start = *from
		}
		page, failed = r.Read(ctx, start)
		switch {
		case errors.Is(failed, segment.ErrDamaged):
		case failed != nil && failure.CodeOf(failed) == failure.Internal:
			return page, nil, failure.Unavailable.Errorf("the change feed needs the object store: %v", failed)
		default:
			return page, v, failed
		}
	}
}
