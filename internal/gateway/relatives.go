package gateway

import (
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/takedown"
	"github.com/parcelbright/tidewater/internal/wait"
)

const (
	// orderPatience is how long a checkpoint waits for the logs, so that a stalled relative stops no writes.
	orderPatience = time.Second
	// savePatience is how long it then waits for the store, before it is stored in the background. A write waits for both at most.
	savePatience = 500 * time.Millisecond
	// maxWatchedDeletes bounds a relativeWatch, at about 2 MiB. After more deletes, any write needs a checkpoint.
	maxWatchedDeletes = 1 << 16
)

var keySeed = maphash.MakeSeed()

// relativeWatch orders the writes to one collection after the deletes of the same keys in a related one.
//
// A delete is acknowledged only once every gateway that holds a lease has it in its mirror. So the gateway
// that takes a later write can see that its key was deleted, and takes a checkpoint before it sends the write.
// Takedowns wait for nothing, and neither do the writes of other keys.
//
// Invariant: if read is not nil, each delete in the relative's shard i up to read[i] is either
// in deleted, or covered by a checkpoint that this gateway has taken.
type relativeWatch struct {
	deletesIn, writesIn catalog.ID
	shards              int           // of the relative
	mirrored            hlc.Timestamp // of the last checkpoint that was taken from the mirrors; it belongs to serveWatch

	mu      sync.Mutex // guards the fields below
	read    []hlc.Timestamp
	deleted map[uint64]hlc.Timestamp // by the hash of the key
	next    chan struct{}            // closed after the next attempt at a checkpoint; nil if none is wanted
	running bool                     // a goroutine is making the attempts, or is about to
	failing bool                     // the last attempt could not read the logs
	ended   bool                     // a checkpoint covers the relative's drop
}

// relativeWatches has a watch for each relative that a collection has had at any of its writes through this gateway.
type relativeWatches struct {
	mu   sync.Mutex // guards byID
	byID map[catalog.ID]*relativeWatch
}

// orderAfterRelatives returns once a write of some keys is sure to be ordered after their deletes in the
// related collections, or once it has waited too long for that.
func (c *collection) orderAfterRelatives(ctx context.Context, keys []schema.Key) {
	if len(keys) == 0 || !c.def.Load().HasRelatives() {
		return
	}
	c.watchNewRelatives()
	var attempts []<-chan struct{}
	for _, w := range c.relatives.all() {
		relative := (*c.g.open.Load())[w.deletesIn]
		if relative != nil && relative.logs.Leased() && w.spares(relative.logs.Mirrors(), keys) {
			continue
		}
		if done, promising := c.g.requestCheckpoint(w); promising {
			attempts = append(attempts, done)
		}
	}
	if len(attempts) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, orderPatience+savePatience)
	defer cancel()
	for _, done := range attempts {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// watchNewRelatives adds a watch for each relative that lacks one, and that clients may have deleted from.
func (c *collection) watchNewRelatives() {
	def, cluster, r := c.def.Load(), c.g.Net.Cluster(), &c.relatives
	root := def.Root(cluster)
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, other := range c.g.State.Catalog().Collections {
		if other.ID == def.ID || !other.HasRelatives() || r.byID[other.ID] != nil || other.Root(cluster) != root {
			continue
		}
		if other.Origin != nil && other.Origin.Phase == catalog.RestoreLoading {
			continue
		}
		if r.byID == nil {
			r.byID = map[catalog.ID]*relativeWatch{}
		}
		r.byID[other.ID] = &relativeWatch{deletesIn: other.ID, writesIn: def.ID, shards: len(other.Shards)}
	}
}

// all returns the watches, and forgets those that have ended.
func (r *relativeWatches) all() []*relativeWatch {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.byID, func(_ catalog.ID, w *relativeWatch) bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.ended
	})
	return slices.Collect(maps.Values(r.byID))
}

// maintainRelativeWatches reads the relatives' deletes before their mirrors lose them, and takes the
// checkpoints that end a watch, or that show that a relative can be read again.
func (c *collection) maintainRelativeWatches() {
	for _, w := range c.relatives.all() {
		if relative := (*c.g.open.Load())[w.deletesIn]; relative != nil {
			w.spares(relative.logs.Mirrors(), nil)
		}
		w.mu.Lock()
		due := !w.running && (w.failing || c.g.State.Catalog().Dropped(w.deletesIn))
		w.mu.Unlock()
		if due {
			c.g.requestCheckpoint(w)
		}
	}
}

// spares reports whether the relative's mirrors show that none of some keys has been deleted since the last checkpoint.
func (w *relativeWatch) spares(mirrors []*growing.Segment, keys []schema.Key) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for shard := 0; shard < len(mirrors) && w.read != nil; shard++ {
		if !w.catchUp(shard, mirrors[shard]) {
			w.read, w.deleted = nil, nil
		}
	}
	wasDeleted := func(key schema.Key) bool { return w.deleted[maphash.Comparable(keySeed, key)] != 0 }
	return w.read != nil && (len(w.deleted) == 0 || !slices.ContainsFunc(keys, wasDeleted))
}

// catchUp notes a shard's new deletes, and reports whether it could note them all.
func (w *relativeWatch) catchUp(shard int, mirror *growing.Segment) bool {
	_, newest := mirror.Bounds()
	if newest <= w.read[shard] {
		return true
	}
	changes, err := mirror.Changes(w.read[shard], newest)
	for _, change := range changes {
		if len(w.deleted)+len(change.Deletes) > maxWatchedDeletes {
			return false
		}
		for _, key := range change.Deletes {
			hash := maphash.Comparable(keySeed, key)
			w.deleted[hash] = max(w.deleted[hash], change.Time)
		}
	}
	w.read[shard] = newest
	return err == nil
}

// cover notes that a checkpoint has been taken of the relative's deletes up to a time.
func (w *relativeWatch) cover(through hlc.Timestamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.read == nil {
		w.read, w.deleted = make([]hlc.Timestamp, w.shards), map[uint64]hlc.Timestamp{}
	}
	for shard := range w.read {
		w.read[shard] = max(w.read[shard], through)
	}
	maps.DeleteFunc(w.deleted, func(_ uint64, deleted hlc.Timestamp) bool { return deleted <= through })
	w.ended = through == hlc.Max
}

// requestCheckpoint returns a channel that is closed after an attempt that has yet to begin, and whether
// that is worth waiting for. Concurrent writes share the attempt.
func (g *Gateway) requestCheckpoint(w *relativeWatch) (done <-chan struct{}, promising bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.next == nil {
		w.next = make(chan struct{})
	}
	if !w.running {
		w.running = true
		q := &g.checkpoints
		q.mu.Lock()
		defer q.mu.Unlock()
		q.urgent = append(q.urgent, w)
		q.requested.Raise()
	}
	return w.next, !w.failing
}

// serveRelativeWatches takes the checkpoints that watches request, until ctx ends.
func (g *Gateway) serveRelativeWatches(ctx context.Context) {
	var watches sync.WaitGroup
	defer watches.Wait()
	for q := &g.checkpoints; ; {
		select {
		case <-q.requested:
		case <-ctx.Done():
			return
		}
		q.mu.Lock()
		urgent := q.urgent
		q.urgent = nil
		q.mu.Unlock()
		for _, w := range urgent {
			watches.Go(func() { g.serveWatch(ctx, w) })
		}
	}
}

// serveWatch makes attempts until no more is wanted.
func (g *Gateway) serveWatch(ctx context.Context, w *relativeWatch) {
	for {
		w.mu.Lock()
		done := w.next
		w.next, w.running = nil, done != nil
		w.mu.Unlock()
		if done == nil {
			return
		}
		err := g.checkpointWatch(ctx, w)
		w.mu.Lock()
		w.failing = err != nil
		w.mu.Unlock()
		close(done)
		if err != nil {
			_ = wait.Sleep(ctx, longestPause)
		}
	}
}

// checkpointWatch takes a checkpoint. It fails only if the logs cannot be read.
func (g *Gateway) checkpointWatch(ctx context.Context, w *relativeWatch) error {
	// Writes stop waiting for a relative as soon as one has waited for it in vain.
	logsCtx, cancel := context.WithTimeout(ctx, orderPatience)
	defer cancel()
	deleted, err := g.logPosition(logsCtx, w.deletesIn)
	if err != nil {
		g.checkpointMirrors(ctx, w)
		return err
	}
	return g.checkpointThrough(ctx, logsCtx, w, deleted)
}

// checkpointMirrors takes a checkpoint of the deletes that this gateway had from a relative before it stalled.
func (g *Gateway) checkpointMirrors(ctx context.Context, w *relativeWatch) {
	relative := (*g.open.Load())[w.deletesIn]
	if relative == nil {
		return
	}
	through := hlc.Max
	for _, mirror := range relative.logs.Mirrors() {
		_, newest := mirror.Bounds()
		through = min(through, newest)
	}
	logsCtx, cancel := context.WithTimeout(ctx, savePatience)
	defer cancel()
	if through > w.mirrored && through != hlc.Max && g.checkpointThrough(ctx, logsCtx, w, through) == nil {
		w.mirrored = through
	}
}

// checkpointThrough orders later writes after the deletes that the relative is known to have committed, up to a time.
func (g *Gateway) checkpointThrough(ctx, logsCtx context.Context, w *relativeWatch, deleted hlc.Timestamp) error {
	written, err := g.DeletesAfter(logsCtx, w.writesIn, hlc.Max)
	if err != nil {
		return err
	}
	checkpoint := pairCheckpoint{w.deletesIn, w.writesIn, takedown.Checkpoint{Deletes: deleted, Writes: written.Through}}
	if g.saveCheckpoint(ctx, savePatience, checkpoint) != nil {
		g.checkpoints.saveLater(checkpoint)
	}
	w.cover(deleted)
	return nil
}
