package serving

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

var errViewPredatesImport = failure.NotServed.Errorf("this node's view of the collection may be from before a bulk import")

// RefuseIfImporting fails while a bulk import has the collection closed. A refusal never rests on the cached catalog,
// since the client may have heard from another gateway that the import has ended.
func (r *registry) RefuseIfImporting(ctx context.Context, def *catalog.Collection) error {
	if !def.Importing() {
		return nil
	}
	if err := r.Refresh(ctx); err != nil {
		return err
	}
	def = r.State.Catalog().Get(def.ID)
	if def == nil {
		return ErrDropped
	}
	if job := def.ActiveImport(); job != nil {
		return failure.Unavailable.Errorf("collection %q takes only deletes and bans by key until bulk import %d has ended", def.Name, job.ID)
	}
	return nil
}

// awaitImport returns once c's newest view has the rows of every import. It fails if one is running.
func (r *registry) awaitImport(ctx context.Context, c *Collection) error {
	if len(c.Def().Imports) == 0 {
		return nil
	}
	if err := r.RefuseIfImporting(ctx, c.Def()); err != nil {
		return err
	}
	for waited := time.Duration(0); uint64(c.Newest().Number) < c.Def().FirstReadableView(); waited += openingPollInterval {
		if waited > readPatience {
			return giveUp(errViewPredatesImport)
		}
		r.State.Poll()
		if err := wait.Sleep(ctx, openingPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// mayLackImport reports whether a view must not be read. Imported rows are in no log, so the mirrors
// cannot make up for a view from before them, as they do for any other old view.
func (c *Collection) mayLackImport(v *heldView) bool {
	def := c.Def()
	if def.Importing() || uint64(v.Number) < def.FirstReadableView() {
		return true
	}
	if len(v.View.Regions) > 0 {
		return false
	}
	// An import that this node has not read of has raised the logs' epoch.
	epoch := c.Logs.Epoch()
	return !def.Dropping() && epoch != catalog.DropEpoch && epoch >= def.NextRoutingEpoch()
}
