package query

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// maxPrepared is how many unpublished views are worked on: the coordinator's, and
	// a deposed rival's.
	maxPrepared = 2
	// preloadKeep is how long a preloaded region waits for a view that names it.
	preloadKeep = time.Minute
)

// follower keeps one collection's regions at the views that matter. Callers state
// what they want, in this file, and the follower's goroutine makes it so.
type follower struct {
	id          catalog.ID
	name        string
	dim         int
	node        cluster.Node
	log         *slog.Logger
	metrics     *metrics
	host        *sealed.Host
	shelf       *sealed.Shelf
	parallelism int
	// partition is nil except on a text node, which loads nothing until the collection hasFurtherVectors.
	partition         *Partition
	hasFurtherVectors atomic.Bool
	// stopping is closed when the whole node stops, and the regions' files should be kept. It is set before the follower runs.
	stopping     <-chan struct{}
	views        views
	prepares     protocol.PrepareReceiver
	wake         wait.Signal
	chores       sync.WaitGroup // loading and closing regions
	closing      atomic.Int32   // how many of the chores are closing regions
	damagedFiles sync.Map       // from a name to its damage
	unread       sync.Map       // the base files of the regions that verifyUnread has yet to verify
	verifyFailed atomic.Pointer[time.Time]
	lastShare    atomic.Pointer[ownShare]
	storeFailure atomic.Pointer[storeFailure]
	loadFailure  atomic.Pointer[storeFailure] // the last failure to load a region or apply a delta
	// crashed says that the follower's work has panicked, or that a view which it may have applied
	// has been undone. It then serves nothing, and closes.
	crashed atomic.Bool
	undone  atomic.Bool // it was the latter
	// loadFailures and applyFailures count consecutive failures, to back off.
	loadFailures  atomic.Int32
	applyFailures int32 // the goroutine's own

	mu        sync.Mutex // guards the fields below
	metric    vector.Metric
	published *view.View   // the newest known
	prepared  []*view.View // numbered above published, in order of arrival
	couriers  []transport.Addr
	uploading []string // see protocol.Prepare
	preloads  map[string]preload
	loaded    []*sealed.Region          // and yet to join regions
	regions   map[string]*sealed.Region // by file; only the follower's goroutine changes it, or them
	loading   map[string]bool           // by file
	caughtUp  map[string]bool           // by file: the coming regions that reached the published view in the last step
	loads     map[sealed.Pace]int       // batches under way
	progress  chan struct{}             // closed and replaced after each step

	discarded []*sealed.Region // to be closed when no view has them; the goroutine's own
	reload    reload
	hold      fileHold // the goroutine's own too
}

type preload struct {
	region  view.Region
	moving  view.Number // a published view that lists it, or 0 if it is a compaction's output
	expires time.Time
}

func newFollower(node cluster.Node, c *catalog.Collection, host *sealed.Host, m *metrics) *follower {
	f := &follower{
		id: c.ID, name: c.RecordName(), dim: c.Schema.Dim, node: node, log: node.Log.With("collection", c.Name), metrics: m,
		host: host, shelf: host.NewShelf(&c.Schema), parallelism: host.Parallelism(),
		views: views{byStamp: map[uint64]*servedView{}}, wake: wait.NewSignal(),
		published: &view.View{Collection: c.ID}, preloads: map[string]preload{},
		regions: map[string]*sealed.Region{}, loading: map[string]bool{}, loads: map[sealed.Pace]int{}, progress: make(chan struct{}),
	}
	f.shelf.Courier = f.parcel
	f.shelf.IndexWanted = f.wake.Raise
	return f
}

// ownShare is a view, and a copy of it that lists only this node's regions.
type ownShare struct{ whole, share *view.View }

// share returns v with only the regions that it gives this node. A published view names every region of
// the collection, and each step needs its share several times, so the last such result is kept.
func (f *follower) share(v *view.View) *view.View {
	if last := f.lastShare.Load(); last != nil && last.whole == v {
		return last.share
	}
	share := *v
	share.Regions = nil
	for i := range v.Regions {
		if f.owns(&v.Regions[i]) {
			share.Regions = append(share.Regions, v.Regions[i])
		}
	}
	if len(share.Regions) < len(v.Regions) {
		f.lastShare.Store(&ownShare{v, &share})
	}
	return &share
}

// newest returns the newest published view that the follower knows.
func (f *follower) newest() *view.View {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.published
}

// owned returns the regions that v gives this node. They must not be modified.
func (f *follower) owned(v *view.View) []view.Region { return f.share(v).Regions }

func (f *follower) serves(v *view.View) bool { return f.views.serves(v.Stamp, f.owned(v)) }

// notice takes the metric and the newest published view, which may be nil or no news.
func (f *follower) notice(metric vector.Metric, v *view.View) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if metric != f.metric {
		f.metric = metric
		f.wake.Raise()
	}
	if v != nil && v.Number > f.published.Number {
		if f.published.Number > 0 && v.Reverted != f.published.Reverted {
			// A region cannot give back a published delta, so a new follower loads them all afresh.
			f.undone.Store(true)
			if !f.crashed.Swap(true) {
				f.log.Warn("loading the collection again, since a view has been undone", "view", v.Reverted-1)
			}
			f.wake.Raise()
			return
		}
		f.published = v
		f.prepared = slices.DeleteFunc(f.prepared, func(p *view.View) bool { return p.Number <= v.Number })
		f.wake.Raise()
	}
}

// prepare takes a view that the coordinator hopes to publish.
func (f *follower) prepare(v *view.View, couriers []transport.Addr, uploading []string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.couriers, f.uploading = couriers, uploading
	switch {
	case v.Stamp == f.published.Stamp || slices.ContainsFunc(f.prepared, func(p *view.View) bool { return p.Stamp == v.Stamp }):
		return nil
	case v.Number <= f.published.Number:
		return failure.NotServed.Errorf("asked to prepare view %d, but view %d is published", v.Number, f.published.Number)
	case v.Reverted != f.published.Reverted && f.published.Number > 0:
		f.node.State.Poll()
		return failure.NotServed.Errorf("asked to prepare view %d, but this node's regions are from before view %d", v.Number, v.Reverted)
	case v.Number > f.published.Number+1:
		f.node.State.Poll()
	}
	f.prepared = append(slices.Delete(f.prepared, 0, max(0, len(f.prepared)+1-maxPrepared)), v)
	f.wake.Raise()
	return nil
}

// preload takes regions that some later view is likely to give this node.
func (f *follower) preload(draft *view.View) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range draft.Regions {
		f.preloads[r.File] = preload{r, draft.Number, time.Now().Add(preloadKeep)}
	}
	f.wake.Raise()
}

// holds reports whether a preload is complete. A moving region must have reached the published
// view, since another node is about to give up its copy. One that has been compacted
// meanwhile will never be loaded, and must not keep the others of its batch waiting.
func (f *follower) holds(draft *view.View) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	moving := draft.Number != 0 && f.published != nil && f.published.Number >= draft.Number
	return !slices.ContainsFunc(draft.Regions, func(r view.Region) bool {
		listed := f.published.Region(r.ID)
		switch {
		case moving && listed == nil:
			return false
		case moving && !slices.Contains(listed.Owners, f.node.Net.Self()) && !f.caughtUp[r.File]:
			return true
		}
		return f.regions[r.File] == nil
	})
}

// await reports whether done became true before ctx ended.
func (f *follower) await(ctx context.Context, done func() bool) bool {
	for {
		f.mu.Lock()
		progress := f.progress
		f.mu.Unlock()
		if done() {
			return true
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return false
		}
	}
}

func (f *follower) announceProgress() {
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.progress)
	f.progress = make(chan struct{})
}
