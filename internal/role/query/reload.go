package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A region's local file holds vectors up to the first row for which there was no room. To gain the rest, or to
// give up their space, the region is loaded afresh from the store. One is reloaded at a time, and the
// old copy serves until the new one has reached the published view, so a reload that fails costs no read.

const (
	// reloadRetry is the pause after a reload that has failed, perhaps after reading the whole region.
	reloadRetry = 10 * time.Second
	// After it has regained a region's vectors, a node rests for restPerSearch for each search that it served meanwhile, up to maxRest.
	// At 5,000 a second it then reloads for a sixteenth of the time. A quarter took 6% of its processor time.
	restPerSearch, maxRest = 3 * time.Millisecond, time.Minute
)

// reload is the state of a follower's reloads. It belongs to the follower's goroutine.
type reload struct {
	old       *sealed.Region      // that is being reloaded, or nil
	result    chan *sealed.Region // gets its new copy, or nil after a failure
	searches  uint64              // that the node had begun when it started
	notBefore time.Time
}

// startReload begins a reload if one is due, and reports whether the follower should look again soon.
func (f *follower) startReload(ctx context.Context, p plan) (again bool) {
	if f.reload.old != nil {
		return false
	}
	var regions []*sealed.Region
	owned := f.owned(p.published)
	for _, spec := range owned {
		if r := p.regions[spec.File]; r != nil {
			regions = append(regions, r)
		}
	}
	freeing := len(f.discarded) > 0 || len(p.coming) > 0 || f.closing.Load() > 0
	old, watch := f.shelf.ToReload(regions, freeing)
	if old == nil || time.Now().Before(f.reload.notBefore) {
		return watch || old != nil
	}
	// Most of a reload's cost is the keys of the deltas since the region's checkpoint, so the newest go first.
	share, checkpointed := f.share(p.published), map[string]hlc.Timestamp{}
	for i, at := range share.AllCheckpointed() {
		checkpointed[share.Regions[i].File] = at
	}
	slices.SortStableFunc(regions, func(a, b *sealed.Region) int { return cmp.Compare(checkpointed[b.File()], checkpointed[a.File()]) })
	cheapest, _ := f.shelf.ToReload(regions, freeing)
	old = cmp.Or(cheapest, old)
	if err := old.MakeRoomForReload(); err != nil {
		f.log.Warn("cannot move a region's vectors off the full disk", "error", err)
	}
	spec := &owned[slices.IndexFunc(owned, func(spec view.Region) bool { return spec.File == old.File() })]
	result := make(chan *sealed.Region, 1)
	f.reload = reload{old: old, result: result, searches: f.host.Searches()}
	f.chores.Go(func() {
		result <- f.loadAgain(sealed.AtPace(ctx, sealed.UpkeepPace), spec, p.metric)
		f.wake.Raise()
	})
	return false
}

// loadAgain returns a new copy of a region that is nearly current, or nil.
func (f *follower) loadAgain(ctx context.Context, spec *view.Region, metric vector.Metric) (fresh *sealed.Region) {
	defer f.recoverPanic("reloading a region")
	loading, cancel := context.WithTimeout(ctx, loadPatience)
	defer cancel()
	fresh, err := f.loadFromStore(loading, spec, metric)
	if err == nil {
		f.shelf.Index(fresh)
		f.catchUp(ctx, []*sealed.Region{fresh})
	} else if ctx.Err() == nil {
		f.log.Warn("cannot reload a region to change which of its vectors are on disk", "region", spec.ID, "error", err)
	}
	return fresh
}

// takeReloaded returns the result of a reload, if one has ended.
func (f *follower) takeReloaded() (fresh *sealed.Region, ended bool) {
	select {
	case fresh = <-f.reload.result:
		return fresh, true
	default:
		return nil, false
	}
}

// finishReload puts a reloaded region in the place of its old copy, in the plan too.
func (f *follower) finishReload(ctx context.Context, p plan) {
	fresh, ended := f.takeReloaded()
	if !ended {
		return
	}
	old, searches := f.reload.old, f.host.Searches()-f.reload.searches
	f.reload = reload{notBefore: time.Now().Add(reloadRetry)}
	if fresh == nil {
		return
	}
	f.discarded = append(f.discarded, fresh) // so that it is freed if it cannot be used
	owned := slices.ContainsFunc(f.owned(p.published), func(spec view.Region) bool { return spec.File == old.File() })
	if !owned || p.regions[old.File()] != old || f.advance(ctx, []*sealed.Region{fresh}, p.published, p.published) != nil {
		return
	}
	f.discarded[len(f.discarded)-1], f.reload.notBefore = old, time.Time{}
	if fresh.HasAllVectors() { // Giving vectors up cannot wait.
		f.reload.notBefore = time.Now().Add(min(time.Duration(searches)*restPerSearch, maxRest))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.regions[old.File()], p.regions[old.File()] = fresh, fresh
}
