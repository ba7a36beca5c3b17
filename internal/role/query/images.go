package query

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A node that starts may find images of the regions that it had. It restores those that it still owns, and tells the
// planner of the rest, which it gets back if they lack a copy. An image holds rows that may have been deleted since, so
// it goes as soon as the views no longer name its region, and otherwise soon after the start. But it may be
// the last copy of its rows, so it stays until the node has read them from the store.
const (
	imageCheckEvery = 250 * time.Millisecond
	// imageKeep is how long images wait to be used. While regions are loading they wait for up to loadingKeeps times as long.
	imageKeep, loadingKeeps = time.Minute, 10
	// savesPerStep bounds the records of live rows that a follower writes at a time. Each takes a bit for a row.
	savesPerStep = 32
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
		awaited := age < s.imageKeep || complete && loading && age < loadingKeeps*s.imageKeep
		keep := func(file string) bool { return named[file] || !complete }
		if !awaited || complete && s.host.StartedFull() {
			last := s.lastCopies(ctx)
			keep = func(file string) bool { return last[file] }
		}
		if err := s.host.DropImages(keep); err != nil {
			s.node.Log.Warn("cannot delete an image", "error", err)
		}
		if wait.Sleep(ctx, imageCheckEvery) != nil {
			return
		}
	}
}

// lastCopies returns the base files of the images that are not in service, and whose rows could not be read from the store.
func (s *Server) lastCopies(ctx context.Context) map[string]bool {
	last := map[string]bool{}
	for id, f := range s.allFollowers() {
		v := s.node.State.View(id)
		if v == nil {
			continue
		}
		f.mu.Lock()
		idle := slices.DeleteFunc(slices.Clone(v.Regions), func(r view.Region) bool {
			return !s.host.HasImage(r.File) || f.regions[r.File] != nil && slices.Contains(r.Owners, s.node.Net.Self())
		})
		f.mu.Unlock()
		for _, r := range f.verify(ctx, idle, v, 0) {
			last[r.File] = true
		}
	}
	return last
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
	regions := f.newest().Regions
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
	if r := f.salvage(spec); r != nil || f.host.StartedFull() {
		return r
	}
	current, checkpoints := f.asPublished(spec)
	r, rows, err := f.shelf.Restore(ctx, current, metric, checkpoints...)
	f.noteDamage(err)
	if err != nil && !errors.Is(err, sealed.ErrNoImage) && ctx.Err() == nil {
		f.log.Warn("cannot restore a region from its image", "region", current.ID, "error", err)
		f.metrics.failures.WithLabelValues("image").Inc()
	}
	f.metrics.restoredRows.Add(float64(rows))
	if errors.Is(err, segment.ErrDamaged) {
		return f.salvage(spec)
	}
	return r
}

// verifyDeltas looks for damage in the deltas that some regions need. It comes before they are
// restored, since that cuts from an image the rows which the deltas are expected to supply.
func (f *follower) verifyDeltas(ctx context.Context, regions []view.Region) {
	ctx, cancel := context.WithTimeout(ctx, loadPatience)
	defer cancel()
	f.noteDamage(segment.VerifyShares(ctx, f.node.Store, regions, f.newest()))
}

// salvage loads a region from its image alone, if some file of the collection is damaged. Otherwise it returns nil.
func (f *follower) salvage(spec *view.Region) *sealed.Region {
	published := f.newest()
	listed := regionOfFile(published, spec.File)
	if listed == nil || len(f.unmended(published)) == 0 {
		return nil
	}
	r, err := f.shelf.Salvage(listed, published)
	if err == nil {
		f.log.Warn("loaded a region from its image alone, because of a damaged file", "region", listed.ID)
	} else if !errors.Is(err, sealed.ErrNoImage) {
		f.log.Warn("cannot load a region from its image alone, in place of a damaged file", "region", listed.ID, "error", err)
	}
	return r
}

// saveLiveness keeps the regions' images fit for salvage. It writes up to limit records, the
// most outdated first, and reports whether it has left some for later.
func (f *follower) saveLiveness(published *view.View, regions []*sealed.Region, limit int) (more bool) {
	if f.crashed.Load() || published.Number == 0 || f.partition != nil { // A text node keeps no images.
		return false
	}
	saved := map[*sealed.Region]hlc.Timestamp{}
	for _, r := range regions {
		if through, stale := r.SavedThrough(); stale {
			saved[r] = through
		}
	}
	due := slices.SortedFunc(maps.Keys(saved), func(a, b *sealed.Region) int { return cmp.Compare(saved[a], saved[b]) })
	for _, r := range due[:min(limit, len(due))] {
		if r.SaveLiveness(published) != nil {
			f.metrics.failures.WithLabelValues("image").Inc()
		}
	}
	return len(due) > limit
}
