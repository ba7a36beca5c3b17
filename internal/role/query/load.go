package query

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// maxLoads is how many batches of regions may be loading at each pace, so
	// that a seal's few rows never wait for a move or a compaction.
	maxLoads = 8
	// loadPatience gives up on an object store that has stopped answering.
	loadPatience = 5 * time.Minute
	// catchUpRounds is how often a load turns to a newer view. Each round is shorter.
	catchUpRounds = 4
)

// startLoad loads the wanted regions that are missing, or encoded for an earlier
// metric. Those of one pace make a batch, which shares a pass over the deltas. The caller holds f.mu.
func (f *follower) startLoad(ctx context.Context, wanted map[string]view.Region) {
	batches := map[sealed.Pace][]view.Region{}
	for file, r := range wanted {
		if f.published.Number == 0 && f.host.HasImage(file) {
			continue // Only a published view lists the checkpoints, without which an image would lose all but its base.
		}
		if have := f.regions[file]; have != nil && have.Suits(f.metric) || f.loading[file] {
			continue
		}
		if pace := f.paceFor(file); f.loads[pace] < maxLoads {
			f.loading[file], batches[pace] = true, append(batches[pace], r)
		}
	}
	for pace, batch := range batches {
		f.loads[pace]++
		metric := f.metric
		f.chores.Go(func() { f.load(ctx, batch, metric, pace) })
	}
}

// paceFor returns how far a region's load should make way for searches. Only a preload does, since
// any other region is in a view already. One with an image costs little. The caller holds f.mu.
func (f *follower) paceFor(file string) sealed.Pace {
	switch pre, preloading := f.preloads[file]; {
	case !preloading || f.host.HasImage(file):
		return 0
	case pre.moving != 0:
		return sealed.CopyPace
	}
	return sealed.UpkeepPace
}

// load runs beside the follower's goroutine, and hands it regions that are nearly
// current, so that the regions already in service never wait for new ones.
func (f *follower) load(ctx context.Context, batch []view.Region, metric vector.Metric, pace sealed.Pace) {
	defer f.recoverPanic("loading a region")
	ctx = sealed.AtPace(ctx, pace)
	defer f.shelf.Expect(batch)()
	regions := make([]*sealed.Region, len(batch))
	var group errgroup.Group
	limit := f.parallelism
	if slices.ContainsFunc(batch, func(r view.Region) bool { return f.host.HasImage(r.File) }) {
		f.verifyDeltas(ctx, batch)
		limit = cpu.Cores() + 1 // A node that has just started has no searches to leave cores for.
	}
	group.SetLimit(limit)
	for i := range batch {
		group.Go(func() (err error) {
			defer f.recoverPanic("loading a region")
			if regions[i], err = f.loadBase(ctx, &batch[i], metric); err == nil {
				f.shelf.Index(regions[i])
			}
			return err
		})
	}
	err := group.Wait()
	regions = slices.DeleteFunc(regions, func(r *sealed.Region) bool { return r == nil })
	f.catchUp(ctx, regions)
	f.mu.Lock()
	f.loaded = append(f.loaded, regions...)
	f.mu.Unlock()
	f.wake.Raise()
	if err != nil && ctx.Err() == nil {
		f.log.Warn("cannot load a region", "error", err)
		f.countFailure("load", err)
		_ = wait.Sleep(ctx, retryPause(f.loadFailures.Add(1)))
	} else {
		f.loadFailures.Store(0)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range batch {
		delete(f.loading, r.File)
	}
	f.loads[pace]--
	f.wake.Raise()
}

func (f *follower) countFailure(step string, err error) {
	f.metrics.failures.WithLabelValues(step).Inc()
	if step != "store" && !errors.Is(err, failure.NotFound) { // A region that was compacted on its way here is no fault.
		f.loadFailure.Store(&storeFailure{err, time.Now()})
	}
}

// maxFailureText bounds an error that joins those of many deltas.
const maxFailureText = 300

// recentFailure says why the follower may lack part of a view, or returns "".
func (f *follower) recentFailure() string {
	last := f.loadFailure.Load()
	if last == nil || time.Since(last.at) > 2*retryAfter<<maxRetryDoublings {
		return ""
	}
	text, _, _ := strings.Cut(last.err.Error(), "\n")
	return text[:min(len(text), maxFailureText)]
}

// catchUp ignores errors: the follower's goroutine will try again, and report them.
func (f *follower) catchUp(ctx context.Context, regions []*sealed.Region) {
	ctx, cancel := context.WithTimeout(ctx, loadPatience)
	defer cancel()
	defer f.recoverPanic("loading a region") // The caller must still hand over the regions, to be freed.
	var reached *view.View
	for range catchUpRounds {
		published := f.newest()
		if published == reached {
			return
		}
		_ = f.advance(ctx, regions, published, published)
		reached = published
	}
}

func (f *follower) loadBase(ctx context.Context, spec *view.Region, metric vector.Metric) (*sealed.Region, error) {
	failpoint.Panic("query/load", f.name)
	if err := failpoint.Hit("query/load"); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, loadPatience)
	defer cancel()
	start := time.Now()
	r, err := f.obtain(ctx, spec, metric)
	f.noteDamage(err)
	if err == nil {
		f.metrics.loadSeconds.Add(time.Since(start).Seconds())
		f.metrics.loadedRows.Add(float64(spec.Rows))
	}
	return r, err
}

// obtain restores a region from its image. Failing that, it borrows it or reads it from the store, whichever is cheaper. One that is
// merely moving is borrowed if the coordinator has named lenders, and can wait for them:
// were a thousand nodes to turn to the store, it would serve nobody. The exception is a loan
// that lacks vectors which this node needs, since only the store has those.
func (f *follower) obtain(ctx context.Context, spec *view.Region, metric vector.Metric) (*sealed.Region, error) {
	if f.partition != nil {
		return f.loadFromStore(ctx, spec, metric)
	}
	if r := f.restore(ctx, spec, metric); r != nil {
		f.unread.Store(spec.File, nil)
		return r, nil
	}
	f.mu.Lock()
	published, moving := f.published, f.preloads[spec.File].moving != 0
	f.mu.Unlock()
	namesake := published.Region(spec.ID)
	switch listed := namesake != nil && namesake.File == spec.File; {
	case moving && !listed:
		return nil, failure.NotFound.Errorf("region %d has been compacted", spec.ID)
	case moving && len(spec.Owners) > 0:
		r, err := f.borrow(ctx, *spec, published, metric)
		if !errors.Is(err, sealed.ErrNeedsVectors) {
			return r, err
		}
	case !listed: // It is a compaction's output.
	case published.WorthBorrowing(spec, f.dim):
		if r, err := f.borrow(ctx, *spec, published, metric); err == nil {
			return r, nil
		}
	case !moving:
		return f.loadOrBorrow(ctx, spec, published, metric)
	}
	return f.loadFromStore(ctx, spec, metric)
}

// loadOrBorrow turns to the other owners if the region's files are damaged, so that its second copy need not wait until they are mended.
func (f *follower) loadOrBorrow(ctx context.Context, spec *view.Region, published *view.View, metric vector.Metric) (*sealed.Region, error) {
	r, err := f.loadFromStore(ctx, spec, metric)
	if !errors.Is(err, segment.ErrDamaged) {
		return r, err
	}
	if lent, unlent := f.borrow(ctx, *spec, published, metric); unlent == nil {
		return lent, nil
	}
	return nil, err
}

// loadFromStore loads a region at its newest checkpoint.
func (f *follower) loadFromStore(ctx context.Context, spec *view.Region, metric vector.Metric) (*sealed.Region, error) {
	current, checkpoints := f.asPublished(spec)
	r, err := f.shelf.Load(ctx, current, metric, checkpoints...)
	f.noteDamage(err)
	return r, err
}

// asPublished returns a region with its ID in the newest published view, and that view's checkpoints. If the view lacks it, there are none.
func (f *follower) asPublished(spec *view.Region) (*view.Region, []view.Checkpoint) {
	published := f.newest()
	listed := regionOfFile(published, spec.File)
	if listed == nil {
		return spec, nil
	}
	current := *spec
	current.ID = listed.ID // A compaction's output is preloaded before it has one.
	return &current, published.Checkpoints
}

// regionOfFile returns the region of v that has a base file, or nil.
func regionOfFile(v *view.View, file string) *view.Region {
	for i := range v.Regions {
		if v.Regions[i].File == file {
			return &v.Regions[i]
		}
	}
	return nil
}

// adopt takes in the regions that have been loaded. The caller holds f.mu.
func (f *follower) adopt(now time.Time) {
	for _, r := range f.loaded {
		if old := f.regions[r.File()]; old != nil {
			f.discarded = append(f.discarded, old)
		}
		f.regions[r.File()] = r
		if pre, ok := f.preloads[r.File()]; ok {
			f.preloads[r.File()] = preload{pre.region, pre.moving, now.Add(preloadKeep)}
		}
	}
	f.loaded = nil
}
