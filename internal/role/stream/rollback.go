package stream

import (
	"context"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

const (
	// rollbackCheckEvery is the pause between comparisons of the logs with the views.
	rollbackCheckEvery = 500 * time.Millisecond
	// rollbackReadTimeout bounds the read of a view that confirms a suspicion.
	rollbackReadTimeout = 5 * time.Second
)

// watchForRollback looks for logs that have been trimmed beyond the store's newest view, until ctx ends.
// A log is trimmed only up to a published view, so the store has lost that view, and with it the writes in between.
func (s *Server) watchForRollback(ctx context.Context) {
	for wait.Sleep(ctx, rollbackCheckEvery) == nil {
		for _, r := range s.all() {
			r.checkForRollback(ctx)
		}
	}
}

func (r *runner) checkForRollback(ctx context.Context) {
	segment, known := r.report().segment, r.server.State.View(r.id.Collection)
	if segment == nil || known == nil {
		return
	}
	floor, _ := segment.Bounds()
	if floor <= known.Frontier {
		r.rollback.Store(nil)
		return
	}
	// This node's copy may only be late, so it takes a read that begins after the floor was seen.
	ctx, cancel := context.WithTimeout(ctx, rollbackReadTimeout)
	defer cancel()
	newest, err := r.server.State.Views(r.id.Collection).Latest(ctx)
	if err != nil || floor <= newest.Frontier {
		return
	}
	detail := fmt.Sprintf("the log of shard %s begins at %v, but the store's newest view, number %d, ends at %v, so the writes in between "+
		"are in neither and inserts are refused; stop the cluster and put back the current store, or drop the collection and restore a backup",
		r.name, floor, newest.Number, newest.Frontier)
	if r.rollback.Swap(&detail) == nil {
		r.log.Error("the object store was rolled back", "detail", detail)
	}
}

// rollbackProblems lists the shards whose sealed writes the store has lost.
func (s *Server) rollbackProblems() (problems []protocol.Problem) {
	for _, r := range s.all() {
		if detail := r.rollback.Load(); detail != nil {
			problems = append(problems, protocol.Problem{Kind: "store_rolled_back", Detail: *detail})
		}
	}
	return problems
}
