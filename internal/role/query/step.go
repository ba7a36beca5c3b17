package query

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/cluster/peercache"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// retryAfter spaces out attempts at what has failed, and looks at what will expire.
	retryAfter = 500 * time.Millisecond
	// maxRetryDoublings bounds how often that pause doubles while the failures go on.
	maxRetryDoublings = 3
	// applyPatience gives up on an object store that has stopped answering. Regions
	// keep the deltas that they got, so a long catch-up still ends.
	applyPatience = 30 * time.Second
)

// retryPause returns the pause after so many consecutive failures. An attempt may read and encode
// whole regions before a full disk fails it, so attempts must not follow each other closely.
func retryPause(failures int32) time.Duration {
	return retryAfter << min(max(failures-1, 0), maxRetryDoublings)
}

// run steps whenever there is news, and otherwise only while work is left over. It returns
// when ctx ends or the follower has crashed.
func (f *follower) run(ctx context.Context) {
	defer f.recoverPanic("freeing the regions")
	defer f.close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel() // which ends the loads that close waits for
	defer f.recoverPanic("following the views")
	for !f.crashed.Load() {
		var again <-chan time.Time
		if f.step(ctx) {
			again = time.After(retryPause(f.applyFailures))
		}
		select {
		case <-f.wake:
		case <-again:
		case <-ctx.Done():
			return
		}
	}
}

// recoverPanic makes the follower stop after a panic on any of its goroutines. The regions share
// a key index, so none can be trusted, and the server loads them all afresh. It must be deferred directly.
func (f *follower) recoverPanic(work string) {
	if recovered := recover(); recovered != nil {
		f.crashed.Store(true)
		f.wake.Raise()
		_ = f.node.Panics.Report(f.name, work, recovered)
	}
}

// plan is what one step works toward.
type plan struct {
	metric     vector.Metric
	published  *view.View
	prepared   []*view.View
	regions    map[string]*sealed.Region // loaded and wanted, by file
	preloading bool
	coming     []*sealed.Region // those of them that published does not give this node
}

// step does what can be done now, and reports whether anything is left for later.
func (f *follower) step(ctx context.Context) (more bool) {
	p := f.plan(ctx, time.Now())
	f.views.notePublished(p.published)
	f.holdFiles(ctx, time.Now())
	applying, cancel := context.WithTimeout(ctx, applyPatience)
	defer cancel()
	f.finishReload(applying, p)
	for _, v := range append([]*view.View{p.published}, p.prepared...) {
		if err := f.serve(applying, p, v); err != nil && ctx.Err() == nil {
			f.log.Warn("cannot apply deltas", "view", v.Number, "error", err)
			f.countFailure("apply", err)
			more = true
		}
		f.announceProgress()
	}
	if more {
		f.applyFailures++
	} else {
		f.applyFailures = 0
	}
	f.advanceComing(applying, p)
	expiring := f.views.expire(p.published, time.Now())
	f.limitKeptViews(p, time.Now())
	snapshots, draining := f.views.inUse()
	f.closeUnused(snapshots)
	regions := slices.Collect(maps.Values(p.regions))
	shedding := f.shelf.Shed(regions, snapshots)
	if f.shelf.Index(regions...) {
		f.wake.Raise() // Searches are slower until it is done, so only a new view comes first.
	}
	watching := f.startReload(ctx, p)
	unsaved := f.saveLiveness(p.published, regions, savesPerStep)
	f.report(p)
	return more || unsaved || watching || expiring || draining || shedding || len(p.coming) > 0 || p.preloading
}

// plan settles which regions are wanted, discards the rest and loads the missing.
func (f *follower) plan(ctx context.Context, now time.Time) plan {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.adopt(now)
	f.shelf.SetOwned(f.owned(f.published))
	p := plan{metric: f.metric, published: f.published, prepared: slices.Clone(f.prepared)}
	wanted := map[string]view.Region{}
	for _, r := range f.owned(p.published) {
		wanted[r.File] = r
		delete(f.preloads, r.File)
	}
	owned := maps.Clone(wanted)
	for _, v := range p.prepared {
		for _, r := range f.owned(v) {
			wanted[r.File] = r
		}
	}
	f.wantPreloads(wanted, now)
	for file, r := range f.regions {
		// A node that has just started may lose a region that it has restored, and is then about to get it back.
		if _, ok := wanted[file]; !ok && !f.host.HasImage(file) || r.Damaged() || f.stranded(r) {
			delete(f.regions, file)
			f.discarded = append(f.discarded, r)
		}
	}
	f.recall(wanted)
	f.startLoad(ctx, wanted)
	p.regions, p.preloading = maps.Clone(f.regions), len(f.preloads) > 0
	for file, r := range p.regions {
		if _, ok := owned[file]; !ok {
			p.coming = append(p.coming, r)
		}
	}
	return p
}

// stranded reports whether a region can reach the published view only by being loaded afresh, from a newer checkpoint.
func (f *follower) stranded(r *sealed.Region) bool {
	return r.Stranded(f.published) && regionOfFile(f.published, r.File()) != nil
}

// wantPreloads adds the preloads to wanted, and forgets those that are of no more use.
func (f *follower) wantPreloads(wanted map[string]view.Region, now time.Time) {
	for file, pre := range f.preloads {
		switch heard := f.published.Number >= pre.moving; {
		case now.After(pre.expires) && !f.loading[file]:
			delete(f.preloads, file)
		case !heard && f.regions[file] == nil: // only that view can say where to get it
		case heard && pre.moving != 0 && f.published.Region(pre.region.ID) == nil: // compacted meanwhile
			delete(f.preloads, file)
		default:
			wanted[file] = pre.region
		}
	}
}

// recall takes back discarded regions that are wanted again, as when a view is
// prepared anew after its first attempt was abandoned.
func (f *follower) recall(wanted map[string]view.Region) {
	f.discarded = slices.DeleteFunc(f.discarded, func(r *sealed.Region) bool {
		_, ok := wanted[r.File()]
		if ok = ok && !r.Damaged() && !f.stranded(r) && f.regions[r.File()] == nil && !f.loading[r.File()]; ok {
			f.regions[r.File()] = r
		}
		return ok
	})
}

// serve brings this node's loaded regions to v, and serves those that get there.
func (f *follower) serve(ctx context.Context, p plan, v *view.View) error {
	var regions []*sealed.Region
	for _, spec := range f.owned(v) {
		if r := p.regions[spec.File]; r != nil {
			regions = append(regions, r)
		}
	}
	served := f.views.has(v.Stamp, regions)
	if served && v != p.published {
		return nil // but a published view is advanced regardless, which settles its versions
	}
	err := f.advance(ctx, regions, f.share(v), p.published)
	if !served {
		snapshot := f.shelf.Snapshot(regions, v)
		snapshot.NotePublished(p.published)
		f.views.install(v, snapshot)
	}
	return err
}

// advanceComing brings the regions that the node is about to own to the published view, and records which of them got there.
func (f *follower) advanceComing(ctx context.Context, p plan) {
	err := f.advance(ctx, p.coming, p.published, p.published)
	caughtUp := map[string]bool{}
	for _, r := range p.coming {
		// One region's failure must not hold up the moves of the others.
		caughtUp[r.File()] = err == nil || f.advance(ctx, []*sealed.Region{r}, p.published, p.published) == nil
	}
	f.mu.Lock()
	f.caughtUp = caughtUp
	f.mu.Unlock()
	f.announceProgress()
}

func (f *follower) advance(ctx context.Context, regions []*sealed.Region, v, published *view.View) error {
	if len(regions) == 0 {
		return nil
	}
	failpoint.Panic("query/apply", f.name)
	if err := failpoint.Hit("query/apply"); err != nil {
		return err
	}
	defer func(start time.Time) { f.metrics.applySeconds.Add(time.Since(start).Seconds()) }(time.Now())
	var uploading []string
	reading := peercache.Fresh(ctx)
	if v != published {
		f.mu.Lock()
		uploading = f.uploading
		f.mu.Unlock()
		if len(uploading) == 0 { // Every owner is reading it at this moment, and the writer's link has the next delta to carry.
			reading = peercache.FreshHeads(ctx)
		}
	}
	err := f.shelf.Advance(reading, regions, v, published.Frontier)
	f.noteDamage(err, uploading...)
	return err
}

// closeUnused frees the discarded regions that none of the snapshots has.
func (f *follower) closeUnused(snapshots []*sealed.Snapshot) {
	inUse := map[*sealed.Region]bool{}
	for _, s := range snapshots {
		for r := range s.Regions() {
			inUse[r] = true
		}
	}
	var unused []*sealed.Region
	f.discarded = slices.DeleteFunc(f.discarded, func(r *sealed.Region) bool {
		if !inUse[r] {
			unused = append(unused, r)
		}
		return !inUse[r]
	})
	if len(unused) > 0 {
		f.closing.Add(1)
		f.chores.Go(func() {
			defer f.recoverPanic("freeing the regions")
			for _, r := range unused {
				r.Close()
			}
			f.closing.Add(-1)
			f.wake.Raise()
		})
	}
}

func (f *follower) report(p plan) {
	live, dead, bytes := 0, 0, f.shelf.Bytes()
	states := f.views.states(p.published.Stamp)
	for _, state := range states {
		live, dead = live+state.Live, dead+state.Dead
	}
	for _, r := range slices.AppendSeq(slices.Clone(f.discarded), maps.Values(p.regions)) {
		bytes += r.Bytes()
	}
	lacking := 0
	for _, r := range p.regions {
		if !r.HasAllVectors() {
			lacking++
		}
	}
	m := f.metrics
	m.rows.WithLabelValues(f.name, "live").Set(float64(live))
	m.rows.WithLabelValues(f.name, "dead").Set(float64(dead))
	m.regions.WithLabelValues(f.name, "served").Set(float64(len(states)))
	m.regions.WithLabelValues(f.name, "missing").Set(float64(len(f.owned(p.published)) - len(states)))
	m.lackingVectors.WithLabelValues(f.name).Set(float64(lacking))
	m.memory.WithLabelValues(f.name).Set(float64(bytes))
	m.view.WithLabelValues(f.name).Set(float64(p.published.Number))
}

// close frees everything, once the last read has ended.
func (f *follower) close() {
	f.views.retireAll()
	f.chores.Wait()
	for _, draining := f.views.inUse(); draining; _, draining = f.views.inUse() {
		time.Sleep(10 * time.Millisecond)
	}
	if fresh, _ := f.takeReloaded(); fresh != nil {
		f.discarded = append(f.discarded, fresh)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	current := slices.AppendSeq(f.loaded, maps.Values(f.regions))
	select {
	case <-f.stopping:
		f.saveLiveness(f.published, current, len(current))
		for _, r := range current {
			r.KeepFiles()
		}
	default:
	}
	f.shelf.Close(append(current, f.discarded...))
	clear(f.regions)
	f.metrics.forget(f.name)
}
