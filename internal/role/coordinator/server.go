// Package coordinator is the role that publishes views. It owns the goroutines,
// timers and calls; package planner makes the decisions.
//
// Invariant: being elected only saves wasted work. Any number of coordinators
// may run at once, because each step of theirs is a put-if-absent.
package coordinator

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/peercache"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// maxUpkeeps bounds the Flush and Compact requests being answered at once.
	maxUpkeeps = 256
	// retryPause follows a failure of the object store, or the loss of a race.
	retryPause = time.Second
	// resignFor is how long a coordinator that has resigned leaves the election to the others.
	resignFor = 5 * time.Second
	// storeTimeout is the deadline of one piece of work on the object store.
	storeTimeout = 30 * time.Second
)

// Server stands for election, and coordinates while it is elected.
type Server struct {
	node    cluster.Node
	metrics *metrics
	changed wait.Signal // the catalog or a view may have changed

	embeddedEtcd bool

	stuckDrops sync.Map // from catalog.ID to a sentence on why its drop has not finished

	unswept  atomic.Pointer[undeleted] // nil unless the last sweep left some file of a dropped collection behind
	unerased atomic.Pointer[undeleted] // likewise for a delete's filter

	mu      sync.Mutex // guards the rest
	drivers map[catalog.ID]*driver
	voters  map[catalog.ShardID][]transport.Addr // as last surveyed
}

// New registers the role's handlers. embeddedEtcd says that the meta nodes run etcd themselves.
func New(node cluster.Node, embeddedEtcd bool) *Server {
	// The logs are trimmed once a view's files have been seen in the store. Their writers' memory must not answer for it.
	node.Store = peercache.Direct(node.Store)
	s := &Server{node: node, embeddedEtcd: embeddedEtcd, changed: wait.NewSignal(), drivers: map[catalog.ID]*driver{}}
	s.metrics = newMetrics(node.Metrics, s.published)
	node.Metrics.MustRegister(riskCollector(s.zoneRisks))
	node.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidewater_coordinator_seal_wait_seconds", Help: "The longest that any collection has been waiting for its next seal.",
	}, s.longestSealWait))
	node.State.Subscribe(func(context.Context) { s.changed.Raise() })
	protocol.UpkeepMethod.Serve(node.Net, maxUpkeeps, s.upkeep)
	protocol.ProbeMethod.Serve(node.Net, maxProbes, s.probe)
	return s
}

// Run campaigns until ctx ends. TIDEWATER_ERASE_WITHIN in the environment is how
// long deleted rows may stay in files. For tests, TIDEWATER_SEAL="rows,age" shrinks
// seals, and regions in proportion.
func (s *Server) Run(ctx context.Context) error {
	// TIDEWATER_SEAL gives a small collection many seals and regions, such as 300 to 360 regions for 2M rows at
	// "10000,2s". It is unset because frequent seals make views costly. Set it only in tests and experiments. See
	// journal/search/get-by-id.md.
	policy, err := planner.ParsePolicy(os.Getenv("TIDEWATER_SEAL"))
	if err != nil {
		return fmt.Errorf("TIDEWATER_SEAL: %w", err)
	}
	if text := os.Getenv("TIDEWATER_ERASE_WITHIN"); text != "" {
		if policy.EraseWithin, err = time.ParseDuration(text); err != nil || policy.EraseWithin <= 0 {
			return fmt.Errorf("TIDEWATER_ERASE_WITHIN: %q is not a time, such as 24h", text)
		}
	}
	s.metrics.eraseWithin.Set(policy.EraseWithin.Seconds())
	var warming sync.WaitGroup
	defer panics.WaitOrExit(&warming)
	// A successor must not find hundreds of links cold, and take their nodes for dead.
	warming.Go(func() { s.node.WarmLinks(ctx, transport.Bulk) })
	for ctx.Err() == nil {
		candidacy, resign := context.WithCancel(ctx)
		s.node.Meta.Campaign(candidacy, func(ctx context.Context) { s.coordinate(ctx, policy, resign) })
		resign()
		_ = wait.Sleep(ctx, resignFor)
	}
	return nil
}

// Ready reports whether some node, perhaps this one, coordinates.
func (s *Server) Ready() bool { return s.node.Meta.Coordinator() != "" }

// coordinate runs a driver for each collection, for one term of office.
func (s *Server) coordinate(ctx context.Context, policy planner.Policy, resign func()) {
	var running sync.WaitGroup
	defer panics.WaitOrExit(&running)
	defer s.follow(ctx, &catalog.Catalog{}, policy, resign, &running)
	repair, sweep := wait.NewSignal(), wait.NewSignal()
	surveys := make(chan map[transport.Addr]protocol.Standings)
	for work, chore := range map[string]func(context.Context){
		"the survey of disks":         func(ctx context.Context) { s.surveyDisks(ctx, surveys) },
		"the pruning of the catalog":  s.pruneCatalog,
		"the repair of replicas":      func(ctx context.Context) { s.repairReplicas(ctx, repair, surveys) },
		"the spreading of leaders":    s.spreadLeaders,
		"the coordinator's self-test": func(ctx context.Context) { s.watchFitness(ctx, resign) },
		"the sweep of dropped files":  func(ctx context.Context) { s.sweepDropped(ctx, sweep) },
		"the erasure of filters":      func(ctx context.Context) { s.eraseFilters(ctx, policy.EraseWithin) },
		"the expiry of records":       s.expireRecords,
		"the merging of takedowns":    s.mergeTakedowns,
		"the upkeep of the audit log": s.maintainAuditLog,
	} {
		running.Go(func() { s.runChore(ctx, "", work, chore) })
	}
	for version := uint64(0); ; {
		failpoint.Panic("meta/run", "")
		c := s.node.State.Catalog()
		if s.follow(ctx, c, policy, resign, &running); c.Version != version {
			version = c.Version
			repair.Raise()
			sweep.Raise()
		}
		select {
		case <-s.changed:
		case <-ctx.Done():
			return
		}
	}
}

// runChore starts a chore afresh whenever it panics. Every coordinator reads the same records, so
// a bad one would otherwise end each in turn, with all the other roles of its node.
func (s *Server) runChore(ctx context.Context, collection, work string, chore func(context.Context)) {
	s.node.Panics.Supervise(ctx, collection, work, func() {
		failpoint.Panic("meta/chore", collection)
		chore(ctx)
	})
}

// follow starts and stops drivers to match a catalog, and has the rest look for news.
func (s *Server) follow(ctx context.Context, c *catalog.Catalog, policy planner.Policy, resign func(), running *sync.WaitGroup) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, d := range s.drivers {
		if d.changed.Raise(); c.Get(id) == nil {
			d.stop()
			delete(s.drivers, id)
		}
	}
	for _, collection := range c.Collections {
		if collection.IsUnplaced() {
			continue
		}
		if s.drivers[collection.ID] == nil {
			d := newDriver(ctx, s.node, collection, policy, s.metrics, resign)
			s.drivers[collection.ID] = d
			running.Go(d.run)
		}
		if d := s.drivers[collection.ID]; collection.Dropping() && !d.dropping {
			d.dropping = true
			running.Go(func() {
				s.runChore(d.ctx, collection.Name, "the drop", func(ctx context.Context) { s.finishDrop(ctx, collection.ID) })
			})
		}
	}
}

func (s *Server) upkeep(ctx context.Context, u protocol.Upkeep) (protocol.UpkeepState, error) {
	s.mu.Lock()
	d := s.drivers[u.Collection]
	s.mu.Unlock()
	if d == nil {
		s.node.State.Poll()
		return protocol.UpkeepState{}, failure.Unavailable.Errorf("%s does not coordinate collection %d", s.node.Name, u.Collection)
	}
	return d.upkeep(ctx, u)
}
