package coordinator

import (
	"context"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failpoint"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/wait"
)

// reshardStuckAfter is many times what a reshard takes, even if a node fails in the middle of it.
const reshardStuckAfter = time.Minute

// retireLogs ends each reshard that the planner finds to be complete, until the driver is stopped.
func (d *driver) retireLogs() {
	for {
		select {
		case r := <-d.retirements:
			if err := d.retire(r); err != nil && d.ctx.Err() == nil {
				d.log.Warn("cannot retire the logs that a reshard has replaced, and will keep trying", "error", err)
				_ = wait.Sleep(d.ctx, retryPause)
			}
		case <-d.ctx.Done():
			return
		}
	}
}

func (d *driver) retire(r catalog.Retirement) error {
	if !r.Due(d.node.State.Catalog()) {
		return nil
	}
	if err := failpoint.Hit("reshard/retire"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(d.ctx, storeTimeout)
	defer cancel()
	err := d.node.State.Update(ctx, func(c *catalog.Catalog) error {
		r.Apply(c)
		return nil
	})
	if err == nil {
		d.log.Info("retired the logs that a reshard has replaced", "switched", r.Until)
	}
	return err
}

// reshardWatch says since when a coordinator has known of a reshard.
type reshardWatch struct {
	def   *catalog.Collection // nil if none is under way
	since time.Time
}

func (w *reshardWatch) update(def *catalog.Collection) {
	switch {
	case !def.Resharding():
		w.def = nil
	case w.def == nil || w.def.Generation() != def.Generation():
		w.def, w.since = def, time.Now()
	}
}

// reshardProblems lists the reshards that have taken far too long.
func (s *Server) reshardProblems() (problems []protocol.Problem) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.drivers {
		if w := d.reshard; w.def != nil && time.Since(w.since) > reshardStuckAfter {
			problems = append(problems, protocol.Problem{Kind: "reshard_stuck", Detail: fmt.Sprintf(
				"collection %q has not got from %d shards to %d in %v; every old and new shard needs a leader, and sealing must work",
				w.def.Name, len(w.def.Shards), len(w.def.Next), time.Since(w.since).Round(time.Second))})
		}
	}
	return problems
}
