package gateway

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/panics"
	"github.com/parcelbright/tidewater/internal/takedown"
	"github.com/parcelbright/tidewater/internal/wait"
)

// A restore must know whether a row was written after its key was deleted in a related collection, and the
// times in two logs cannot tell. So a gateway that has taken a delete, or a drop, then stores a
// takedown.Checkpoint for each related collection. A write that cannot count on that has its own: see relativeWatch.
const (
	// checkpointPause bounds the files that a steady stream of deletes leaves.
	checkpointPause = time.Second
	// checkpointTimeout bounds one attempt, and so how long a stalled relative can hold up a drop.
	checkpointTimeout = 5 * time.Second
	// maxUnsavedCheckpoints bounds the memory that an outage of the store can take, at 2 MiB.
	maxUnsavedCheckpoints = 1 << 16
)

// checkpointQueue is the collections whose latest deletes have no checkpoint yet.
type checkpointQueue struct {
	wake      wait.Signal // due or unsaved has gained some
	requested wait.Signal // urgent has

	mu      sync.Mutex // guards the fields below
	due     map[catalog.ID]*catalog.Collection
	urgent  []*relativeWatch // those whose writes are waiting for a checkpoint
	unsaved []pairCheckpoint // those that were taken for writes, and that the store has yet to accept
}

// pairCheckpoint is a checkpoint with the collections that it orders.
type pairCheckpoint struct {
	deletesIn, writesIn catalog.ID
	takedown.Checkpoint
}

func (g *Gateway) saveCheckpoint(ctx context.Context, timeout time.Duration, c pairCheckpoint) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return takedown.AddCheckpoint(ctx, g.Store, uint64(c.deletesIn), uint64(c.writesIn), c.Checkpoint)
}

func (q *checkpointQueue) saveLater(checkpoints ...pairCheckpoint) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.unsaved = append(q.unsaved, checkpoints[:min(len(checkpoints), maxUnsavedCheckpoints-len(q.unsaved))]...)
	q.wake.Raise()
}

// saveUnsaved stores the checkpoints that are waiting for the store, until one fails.
func (g *Gateway) saveUnsaved(ctx context.Context) {
	q := &g.checkpoints
	q.mu.Lock()
	unsaved := q.unsaved
	q.unsaved = nil
	q.mu.Unlock()
	for i, c := range unsaved {
		if g.saveCheckpoint(ctx, checkpointTimeout, c) != nil {
			q.saveLater(unsaved[i:]...)
			return
		}
	}
}

func (q *checkpointQueue) add(def *catalog.Collection) {
	if !def.HasRelatives() {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.due[def.ID] = def
	q.wake.Raise()
}

func (q *checkpointQueue) take() map[catalog.ID]*catalog.Collection {
	q.mu.Lock()
	defer q.mu.Unlock()
	due := maps.Clone(q.due)
	clear(q.due)
	return due
}

// keepCheckpointing stores the checkpoints that are due until ctx ends.
func (g *Gateway) keepCheckpointing(ctx context.Context) {
	for {
		select {
		case <-g.checkpoints.wake:
		case <-ctx.Done():
			return
		}
		var round sync.WaitGroup
		round.Go(func() { g.saveUnsaved(ctx) })
		for _, def := range g.checkpoints.take() {
			round.Go(func() { g.checkpoint(ctx, def) })
		}
		round.Wait()
		_ = wait.Sleep(ctx, checkpointPause)
	}
}

// checkpoint orders a collection's deletes so far before its relatives' next writes. It is queued again if that fails.
func (g *Gateway) checkpoint(ctx context.Context, def *catalog.Collection) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	current, cluster := g.State.Catalog(), g.Net.Cluster()
	deletes := sync.OnceValues(func() (hlc.Timestamp, error) { return g.logPosition(ctx, def.ID) })
	var relatives panics.Group
	for _, other := range current.Collections {
		if other.ID == def.ID || other.Dropping() || other.Root(cluster) != def.Root(cluster) {
			continue
		}
		relatives.Go(func() error {
			deleted, err := deletes()
			if err != nil {
				return err
			}
			written, err := g.DeletesAfter(ctx, other.ID, hlc.Max)
			if err != nil {
				return err
			}
			return g.saveCheckpoint(ctx, checkpointTimeout, pairCheckpoint{def.ID, other.ID, takedown.Checkpoint{Deletes: deleted, Writes: written.Through}})
		})
	}
	if relatives.Wait() != nil {
		g.checkpoints.add(def)
	}
}

// logPosition returns a time at or after every delete that a collection has acknowledged: hlc.Max if it has been dropped.
func (g *Gateway) logPosition(ctx context.Context, id catalog.ID) (hlc.Timestamp, error) {
	for !g.State.Catalog().Dropped(id) {
		recent, err := g.DeletesAfter(ctx, id, hlc.Max)
		if err == nil || !g.State.Catalog().Closed(id) {
			return recent.Through, err
		}
		g.State.Poll() // Its drop has begun, and usually ends within milliseconds.
		if err := wait.Sleep(ctx, longestPause); err != nil {
			return 0, err
		}
	}
	return hlc.Max, nil
}
