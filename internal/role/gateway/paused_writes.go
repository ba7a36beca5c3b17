package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file pauses the writing of rows to a collection, for the last step of a handover. The pause is a mark in
// the catalog. Any gateway may remove it, and the name moves only if it is still there, so no clock need be right.

const (
	// maxPause is how long a gateway honours a pause, whose maker may have died.
	maxPause = 10 * time.Second
	// resumePoll separates a waiting write's looks at the catalog.
	resumePoll = 20 * time.Millisecond
)

// pauseWrites returns once no new write of rows can apply. It returns the pause's mark even if it fails.
func (g *Gateway) pauseWrites(ctx context.Context, id, successor catalog.ID) (pausedIn uint64, err error) {
	err = g.change(ctx, func(c *catalog.Catalog) error {
		def := c.Get(id)
		if c.Closed(id) || c.Closed(successor) {
			return ErrDropped
		}
		if def.Naming.PausedIn == 0 || g.isOverdue(def.Naming.PausedIn) { // Two calls that overlap share one pause.
			def.Naming.PausedIn = c.Version
			c.Reroute(def)
			c.Reroute(c.Get(successor)) // See forwardTo.
		}
		pausedIn = def.Naming.PausedIn
		return nil
	})
	if err != nil {
		return pausedIn, err
	}
	return pausedIn, g.fenceChanged(ctx, id, successor)
}

// isOverdue reports whether this gateway has known of a pause for maxPause.
func (g *Gateway) isOverdue(pausedIn uint64) bool {
	return pausedIn < g.FirstVersionAfter(time.Now().Add(-maxPause))
}

// resumeWrites ends a pause, unless it has ended or its mark is zero.
func (g *Gateway) resumeWrites(ctx context.Context, id catalog.ID, pausedIn uint64) error {
	if pausedIn == 0 {
		return nil
	}
	err := g.change(ctx, func(c *catalog.Catalog) error {
		def := c.Get(id)
		if def == nil || def.Naming.PausedIn != pausedIn {
			return errOvertaken
		}
		def.Naming.PausedIn = 0
		return nil
	})
	if errors.Is(err, errOvertaken) {
		return g.Refresh(ctx)
	}
	return err
}

// isPaused reports whether a write must wait. A takedown never does.
func isPaused(def *catalog.Collection, w *shardclient.Write) bool {
	if def.Naming.PausedIn == 0 || def.Dropping() {
		return false
	}
	inserted, _ := keysOf(w)
	return len(inserted) > 0 || w.Edits != nil
}

// awaitResume waits for a moment, after which the caller looks at the definition again.
func (g *Gateway) awaitResume(ctx context.Context, def *catalog.Collection) (err error) {
	if g.isOverdue(def.Naming.PausedIn) {
		err = g.resumeWrites(ctx, def.ID, def.Naming.PausedIn)
	}
	if err == nil {
		g.State.Poll()
		err = wait.Sleep(ctx, resumePoll)
	}
	if err != nil {
		return failure.Unavailable.Errorf("collection %q takes no rows during the last seconds of a switch to its successor: %v", def.Name, err)
	}
	return nil
}
