package gateway

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// coordinatorPatience outlasts the election of a new coordinator.
	coordinatorPatience = 15 * time.Second
	// upkeepPatience ends one call, so that a paused coordinator does not use up the rest.
	upkeepPatience = 2 * time.Second
)

// Upkeep asks the coordinator to seal or compact, and reports how far it has got.
func (g *Gateway) Upkeep(ctx context.Context, request protocol.Upkeep) (protocol.UpkeepState, error) {
	ctx, cancel := context.WithTimeout(ctx, coordinatorPatience)
	defer cancel()
	for {
		state, err := g.askCoordinator(ctx, request)
		if err = g.Explain(request.Collection, err); err == nil || g.State.Catalog().Closed(request.Collection) {
			return state, err
		}
		if wait.Sleep(ctx, coordinatorPause) != nil {
			return state, failure.Unavailable.Errorf("the coordinator cannot be reached: %v", err)
		}
	}
}

func (g *Gateway) askCoordinator(ctx context.Context, request protocol.Upkeep) (protocol.UpkeepState, error) {
	coordinator := g.Meta.Coordinator()
	if coordinator == "" {
		return protocol.UpkeepState{}, failure.Unavailable.Errorf("none has been elected")
	}
	ctx, cancel := context.WithTimeout(ctx, upkeepPatience)
	defer cancel()
	return protocol.UpkeepMethod.Call(ctx, g.Net, coordinator, request)
}

// View returns the newest published view of a collection.
func (g *Gateway) View(ctx context.Context, id catalog.ID) (*view.View, error) {
	if _, err := g.Readable(ctx, id); err != nil {
		return nil, err
	}
	return g.State.Views(id).Latest(ctx)
}

const (
	// Unsealed changes are routine while there is at most one for every routineBacklog stored rows.
	routineBacklog = 20
	// pendingRowsTimeout keeps a paused coordinator from delaying the description of a busy collection's index.
	pendingRowsTimeout = 500 * time.Millisecond
)

// PendingRows returns how far the index is behind. If nothing is unsealed, it counts the rows that await
// compaction, so zero means that the index is in its final shape. Under steady writes some seal
// and some compaction are always under way, so it then counts only what is more than routine.
func (g *Gateway) PendingRows(ctx context.Context, id catalog.ID) (int, error) {
	c, err := g.Maintainable(ctx, id)
	if err != nil {
		return 0, err
	}
	written, deleted, err := c.UnsealedRows(ctx)
	backlog := written + deleted
	if int64(backlog)*routineBacklog > c.Newest().StoredRows() || err != nil {
		return backlog, g.Explain(id, err)
	}
	if backlog > 0 {
		ctx, cancel := context.WithTimeout(ctx, pendingRowsTimeout)
		defer cancel()
		state, err := g.askCoordinator(ctx, protocol.Upkeep{Collection: id})
		if err != nil || state.SealsLate {
			return backlog, nil
		}
		return state.OverdueRows, nil
	}
	state, err := g.askCoordinator(ctx, protocol.Upkeep{Collection: id})
	if err == nil {
		return state.PendingRows, nil
	}
	// Clients describe an index when they connect, which must work without a coordinator.
	// Any row that is not yet in a base file may be pending.
	for _, r := range c.Newest().Regions {
		state.PendingRows += r.Added
	}
	return state.PendingRows, nil
}

// maxCountedBacklog is the most unsealed keys with which EstimateRows still counts. A count has every
// query node look up every such key, which took 3.5 s of processor time at the full write rate.
const maxCountedBacklog = 4096

// EstimateRows returns how many rows a collection has, at a cost that a monitor can pay every few
// seconds. It is exact unless many writes are unsealed. It then includes the rows that have been
// deleted or replaced since their regions were last compacted.
func (g *Gateway) EstimateRows(ctx context.Context, id catalog.ID) (int64, error) {
	c, err := g.Readable(ctx, id)
	if err != nil {
		return 0, err
	}
	written, deleted, err := c.UnsealedRows(ctx)
	if err != nil {
		return 0, g.Explain(id, err)
	}
	if written+deleted > maxCountedBacklog {
		return int64(written) + c.Newest().StoredRows(), nil
	}
	answer, err := g.Read(ctx, id, Query{Requests: []read.Request{read.Count(nil)}})
	if err != nil {
		return 0, err
	}
	return answer.Results[0].Count, nil
}
