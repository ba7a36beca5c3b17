package query

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/failpoint"
	"github.com/parcelbright/tidewater/internal/sealed"
	"github.com/parcelbright/tidewater/internal/view"
)

const (
	// maxLoads is how many batches of regions may be loading: enough that a seal's
	// few rows need not wait for a move or a compaction.
	maxLoads = 8
	// loadPatience gives up on an object store that has stopped answering.
	loadPatience = 5 * time.Minute
)

// startLoad loads the wanted regions that are missing, as one batch, so that they
// share one pass over the deltas. The caller holds f.mu.
func (f *follower) startLoad(ctx context.Context, wanted map[string]view.Region) {
	if f.loads == maxLoads {
		return
	}
	var batch []view.Region
	for file, r := range wanted {
		if f.regions[file] == nil && !f.loading[file] {
			f.loading[file], batch = true, append(batch, r)
		}
	}
	if len(batch) > 0 {
		f.loads++
		f.chores.Go(func() { f.load(ctx, batch) })
	}
}

// load runs beside the follower's goroutine, and hands it regions that are nearly
// current, so that the regions already in service never wait for new ones.
func (f *follower) load(ctx context.Context, batch []view.Region) {
	regions := make([]*sealed.Region, len(batch))
	var group errgroup.Group
	group.SetLimit(f.parallelism)
	for i := range batch {
		group.Go(func() (err error) {
			regions[i], err = f.loadBase(ctx, &batch[i])
			return err
		})
	}
	err := group.Wait()
	regions = slices.DeleteFunc(regions, func(r *sealed.Region) bool { return r == nil })
	f.mu.Lock()
	published := f.published
	f.mu.Unlock()
	_ = f.advance(ctx, regions, published, published) // the next step tries again, and reports
	f.adopt(regions)
	if err != nil && ctx.Err() == nil {
		f.log.Warn("cannot load a region", "err", err)
		f.metrics.failures.WithLabelValues("load").Inc()
		select {
		case <-time.After(retryAfter):
		case <-ctx.Done():
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range batch {
		delete(f.loading, r.File)
	}
	f.loads--
	f.wake.raise()
}

func (f *follower) loadBase(ctx context.Context, spec *view.Region) (*sealed.Region, error) {
	if err := failpoint.Hit("query/load"); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, loadPatience)
	defer cancel()
	start := time.Now()
	r, err := f.shelf.Load(ctx, spec)
	if err == nil {
		f.metrics.loadSeconds.Add(time.Since(start).Seconds())
		f.metrics.loadedRows.Add(float64(spec.Rows))
	}
	return r, err
}

func (f *follower) adopt(regions []*sealed.Region) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range regions {
		f.regions[r.File()] = r
		if pre, ok := f.preloads[r.File()]; ok {
			f.preloads[r.File()] = preload{pre.region, time.Now().Add(preloadKeep)}
		}
	}
	f.wake.raise()
}
