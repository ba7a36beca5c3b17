package query

import (
	"context"
	"errors"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A node that starts may find images of the regions that it had. It restores those that it still owns, and tells the
// planner of the rest, which it gets back if they lack a copy. An image holds rows that may have been deleted since, so
// it goes as soon as the views no longer name its region, and otherwise soon after the start. While a damaged file is
// unmended the images stay, since one may be the last copy of its rows.
const (
	imageCheckEvery = 250 * time.Millisecond
	// imageKeep is how long images wait to be used. While regions are loading they wait for up to loadingKeeps times as long.
	imageKeep, loadingKeeps = time.Minute, 10
)

// expireImages deletes the images that will not be restored. It returns when none is left, or ctx ends.
func (s *Server) expireImages(ctx context.Context) {
	for started := time.Now(); s.host.HasImages(); {
		named, complete := s.namedBases()
		loading := false
		for _, f := range s.allFollowers() {
			loading = loading || f.isLoading()
		}
		age := time.Since(started)
		awaited := age < s.imageKeep || complete && loading && age < loadingKeeps*s.imageKeep || s.awaitsMending()
		if err := s.host.DropImages(func(file string) bool { return awaited && (named[file] || !complete) }); err != nil {
			s.node.Log.Warn("cannot delete an image", "error", err)
		}
		if wait.Sleep(ctx, imageCheckEvery) != nil {
			return
		}
	}
}

// namedBases returns the base files of the newest views, and whether the node has read the catalog and all of those.
func (s *Server) namedBases() (named map[string]bool, complete bool) {
	current := s.node.State.Catalog()
	named, complete = map[string]bool{}, current.Version > 0
	for _, c := range current.Collections {
		v := s.node.State.View(c.ID)
		if v == nil {
			complete = false
			continue
		}
		for i := range v.Regions {
			named[v.Regions[i].File] = true
		}
	}
	return named, complete
}

// imaged returns the regions of the newest published view of which the node has found images.
func (f *follower) imaged() (ids []view.RegionID) {
	if !f.host.HasImages() {
		return nil
	}
	f.mu.Lock()
	regions := f.published.Regions
	f.mu.Unlock()
	for i := range regions {
		if f.host.HasImage(regions[i].File) {
			ids = append(ids, regions[i].ID)
		}
	}
	return ids
}

// restore loads a region from its image. It returns nil if the region must be got in another way.
func (f *follower) restore(ctx context.Context, spec *view.Region, metric vector.Metric) *sealed.Region {
	if !f.host.HasImage(spec.File) {
		return nil
	}
	current, checkpoints := f.asPublished(spec)
	r, rows, err := f.shelf.Restore(ctx, current, metric, checkpoints...)
	f.noteDamage(err)
	if err != nil && !errors.Is(err, sealed.ErrNoImage) && ctx.Err() == nil {
		f.log.Warn("cannot restore a region from its image", "region", current.ID, "error", err)
		f.metrics.failures.WithLabelValues("image").Inc()
	}
	f.metrics.restoredRows.Add(float64(rows))
	return r
}
