package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// repairReplicas replaces the log replicas of stream nodes that cannot or should not keep them, and evens out the rest.
func (s *Server) repairReplicas(ctx context.Context, catalogChanged wait.Signal, surveys <-chan map[transport.Addr]protocol.Standings) {
	var replicas planner.Replicas
	s.setVoters(nil) // Those of an earlier term of office are out of date.
	for {
		membersChanged := s.node.Meta.Changed()
		due, again := replicas.Review(time.Now(), s.node.State.Catalog(), s.node.Meta.Members())
		if len(due) > 0 {
			s.replace(ctx, due)
		}
		var soon <-chan time.Time
		if again {
			soon = time.After(retryPause)
		}
		select {
		case <-membersChanged:
		case <-catalogChanged:
		case said := <-surveys:
			replicas.Observe(said)
			s.setVoters(replicas.Voters())
			s.relieveLeaders(ctx, replicas.StalledLeads(s.node.State.Catalog()))
		case <-soon:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) setVoters(voters map[catalog.ShardID][]transport.Addr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.voters = voters
}

// diskSurveyEvery is the pause between asking the stream nodes about their disks and logs.
const diskSurveyEvery = time.Second

// surveyDisks keeps the catalog's list of failed disks up to date, and passes each survey on.
func (s *Server) surveyDisks(ctx context.Context, surveys chan<- map[transport.Addr]protocol.Standings) {
	for wait.Sleep(ctx, diskSurveyEvery) == nil {
		said := s.standings(ctx)
		listed := s.node.State.Catalog().FailedDisks
		if !slices.Equal(listed, planner.FailedDisks(listed, said)) {
			s.recordFailedDisks(ctx, said)
		}
		select {
		case surveys <- said:
		case <-ctx.Done():
		}
	}
}

func (s *Server) recordFailedDisks(ctx context.Context, said map[transport.Addr]protocol.Standings) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	err := s.node.State.Update(ctx, func(c *catalog.Catalog) error {
		c.FailedDisks = planner.FailedDisks(c.FailedDisks, said)
		return nil
	})
	if err != nil {
		s.node.Log.Warn("cannot record which log disks have failed", "error", err)
		return
	}
	s.node.Log.Warn("the list of failed log disks has changed", "nodes", s.node.State.Catalog().FailedDisks)
}

func (s *Server) replace(ctx context.Context, due []planner.Replacement) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	err := s.node.State.Update(ctx, func(c *catalog.Catalog) error {
		for _, r := range due {
			r.Apply(c)
		}
		return nil
	})
	if err != nil {
		s.node.Log.Warn("cannot replace log replicas", "error", err)
		return
	}
	s.metrics.replaced.Add(float64(len(due)))
	s.node.Log.Info("replaced log replicas", "replacements", due)
}

const (
	// sweepDelay lets the jobs and reads of a dropped collection end before its files go.
	sweepDelay = 3 * time.Second
	// sweepEvery is how often to look for files that a paused node wrote later still.
	sweepEvery = 10 * time.Minute
)

// sweepDropped deletes what dropped collections have left in the object store and in etcd.
func (s *Server) sweepDropped(ctx context.Context, catalogChanged wait.Signal) {
	defer s.unswept.Store(nil) // The next coordinator finds out for itself.
	for due := sweepEvery; ; {
		select {
		case <-catalogChanged:
		case <-time.After(due):
		case <-ctx.Done():
			return
		}
		c := s.node.State.Catalog()
		if wait.Sleep(ctx, sweepDelay) != nil {
			return
		}
		s.node.Meta.Retire(func(topic string) bool { return cluster.IsDroppedTopic(topic, c) })
		due = sweepEvery
		if err := sweep(ctx, s.node.Store, c); err == nil {
			s.unswept.Store(nil)
		} else if ctx.Err() == nil {
			s.node.Log.Warn("cannot delete a dropped collection's files", "error", err)
			if errors.Is(err, planner.ErrUndeleted) {
				s.unswept.CompareAndSwap(nil, &undeleted{err, time.Now()})
			}
			due = retryPause
			if u := s.unswept.Load(); u != nil { // A hold can last for months, and each round lists every file.
				due = min(max(due, time.Since(u.since)), undeletedGrace)
			}
		}
	}
}

// sweep tries every file of every dropped collection. It may take long, since
// the files that cannot be deleted come first in each round.
func sweep(ctx context.Context, store blob.Store, c *catalog.Catalog) error {
	ctx, cancel := context.WithTimeout(ctx, sweepEvery)
	defer cancel()
	var dropped []blob.Object
	var unlisted error
	collections := map[catalog.ID]bool{}
	hasTakedowns := map[catalog.ID]bool{}
	tellsOfRelistings := func(id catalog.ID, object string) bool {
		if !lastwrite.IsWritten(object) {
			return false
		}
		if _, known := hasTakedowns[id]; !known {
			shards, err := takedown.NewRecord(store, uint64(id)).ShardsWithDeletes(ctx)
			hasTakedowns[id], unlisted = shards > 0 || err != nil, errors.Join(unlisted, err)
		}
		return hasTakedowns[id]
	}
	for _, root := range []string{"collections/", "logs/"} {
		objects, err := store.List(ctx, root)
		unlisted = errors.Join(unlisted, err)
		for _, object := range objects {
			var id catalog.ID // the next part of the name, under both roots
			if _, err := fmt.Sscanf(object.Name, root+"%d", &id); err == nil && c.Dropped(id) && !c.KeepsFilter(id, object.Name, time.Now()) && !tellsOfRelistings(id, object.Name) {
				dropped, collections[id] = append(dropped, object), true
			}
		}
	}
	if err := blob.DeleteAll(ctx, store, dropped); err != nil {
		return fmt.Errorf("%w: %w", planner.ErrUndeleted, err)
	}
	if unlisted != nil || !c.Allows(compat.Audited) {
		return unlisted
	}
	for id := range collections { // If this fails, a look-up finds the files gone, and records that.
		_ = audit.Log{Store: store}.AddErasure(ctx, uint64(id), hlc.Max, time.Now())
	}
	return nil
}
