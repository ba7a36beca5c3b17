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
// takedown.Checkpoint for each related collection. If that is lost, the delete wins over more writes.
const (
	// checkpointPause bounds the files that a steady stream of deletes leaves.
	checkpointPause = time.Second
	// checkpointTimeout bounds one attempt, and so how long a stalled relative can hold up a drop.
	checkpointTimeout = 5 * time.Second
)

// checkpointQueue is the collections whose latest deletes have no checkpoint yet.
type checkpointQueue struct {
	wake wait.Signal
	mu   sync.Mutex // guards due
	due  map[catalog.ID]*catalog.Collection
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
	deletes := sync.OnceValues(func() (hlc.Timestamp, error) {
		if current.Dropped(def.ID) {
			return hlc.Max, nil
		}
		recent, err := g.DeletesAfter(ctx, def.ID, hlc.Max)
		return recent.Through, err
	})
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
			return takedown.AddCheckpoint(ctx, g.Store, uint64(def.ID), uint64(other.ID), takedown.Checkpoint{Deletes: deleted, Writes: written.Through})
		})
	}
	if relatives.Wait() != nil {
		g.checkpoints.add(def)
	}
}
