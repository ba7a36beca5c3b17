// Package gateway is the role that clients talk to. It sends writes to their
// shards, and answers a read by joining the two sides at one frontier F:
//
//	answer(T) = sealed rows at F, less the keys changed in (F, T], plus growing rows in (F, T]
//
// The sealed rows are on query nodes. The growing ones are in this process's read replica, which
// also hides the sealed rows that have changed.
//
// Invariant: every part of an answer comes from the same view and the same
// snapshot. A node that cannot serve exactly those refuses, and another is asked.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/gateway/keydir"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
)

// Gateway serves every collection. Its errors carry a failure.Code.
type Gateway struct {
	cluster.Node
	// CatchUp replays the deletes that a newly restored collection may lack. It must be set before Run.
	CatchUp func(context.Context, *catalog.Collection) error

	logReplicas int
	startedAt   uint64 // the catalog's version then; collections with higher IDs are new
	replicas    *readreplica.Host
	atlases     *cellmap.Cache
	proxy       *cluster.ProxyStore
	adoptions   chan struct{} // a semaphore
	wake        wait.Signal   // tells Run that the catalog or a view has changed
	readers     *reader.Host
	pins        pinTable
	versions    versionHistory
	challenges  ChallengeTable
	fanout      *fanout.Client
	holders     fanout.Tracker // other gateways
	keeper      *keydir.Keeper
	metrics     *metrics
	readiness   readiness
	following   sync.Mutex // serialises follow
	// newCollections says that open may have gained some.
	newCollections wait.Signal
	// newSpares says that some collections have gained a spare block of auto IDs.
	newSpares wait.Signal
	// open is replaced, never modified, and only by follow.
	open atomic.Pointer[map[catalog.ID]*collection]
}

// New returns a gateway whose new collections get logReplicas copies of each log.
func New(node cluster.Node, logReplicas int) *Gateway {
	g := &Gateway{
		Node: node, logReplicas: logReplicas, metrics: newMetrics(node.Metrics), replicas: readreplica.NewHost(node.Net),
		atlases: cellmap.NewCache(node.Store), wake: wait.NewSignal(),
		keeper:    keydir.NewKeeper(node),
		startedAt: node.State.Catalog().Version,
	}
	g.fanout = fanout.NewClient(node.Net, node.Panics, node.Metrics)
	g.readers = reader.NewHost(g.fanout, node.Log, node.Metrics, g.metrics.keyedToQuery)
	g.adoptions = make(chan struct{}, adoptionsAtOnce)
	g.proxy = cluster.NewProxyStore(node.Net, node.Meta.Members)
	g.newCollections, g.newSpares = wait.NewSignal(), wait.NewSignal()
	g.atlases.Spread = atlasSpread
	exportRestores(node)
	g.open.Store(&map[catalog.ID]*collection{})
	node.Metrics.MustRegister(recallCollector{g})
	protocol.ReachMethod.Serve(node.Net, maxReaches, g.reach)
	protocol.PinSnapshotMethod.Serve(node.Net, maxPinCalls, g.servePin)
	protocol.ChallengeMethod.Serve(node.Net, maxChallengeCalls, g.serveChallenge)
	protocol.AvailableMethod.Serve(node.Net, maxAvailableCalls, g.serveAvailable)
	protocol.UpToDateMethod.Serve(node.Net, maxAvailableCalls, g.serveUpToDate)
	protocol.ProveReadMethod.Serve(node.Net, maxAvailableCalls, g.serveProveRead)
	node.Net.Handle(protocol.KindRenewSnapshot, g.serveRenewal)
	node.State.Subscribe(g.follow)
	return g
}

// Run serves until ctx ends, and then gives up the gateway's leases.
func (g *Gateway) Run(ctx context.Context) error {
	var helpers sync.WaitGroup
	defer panics.WaitOrExit(&helpers)
	helpers.Go(func() { g.keepSampling(ctx) })
	helpers.Go(func() { g.WarmLinks(ctx, transport.Fast) })
	helpers.Go(func() { g.fanout.Run(ctx, g.Meta.Members) })
	helpers.Go(func() { g.keeper.Run(ctx) })
	helpers.Go(func() { g.keepViews(ctx) })
	helpers.Go(func() { g.keepSpareAutoIDs(ctx) })
	helpers.Go(func() { g.keepCheckingSpareAutoIDs(ctx) })
	helpers.Go(func() { g.watchOutages(ctx) })
	helpers.Go(func() { g.watchIsolation(ctx) })
	helpers.Go(func() { g.watchStuckViews(ctx) })
	helpers.Go(func() { g.followByProxy(ctx) })
	helpers.Go(func() { g.keepReportingDamage(ctx) })
	helpers.Go(func() { g.keepPrefetchingMasks(ctx) })
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-g.wake:
		case <-ticker.C:
		case <-ctx.Done():
			for _, c := range *g.open.Load() {
				c.logs.Close()
			}
			return nil
		}
		failpoint.Panic("gateway/run", "")
		budget := memoryBudget{longReads: maxLongReadBytes, stuck: maxStuckBytes, lastResort: maxLastResortBytes}
		for id, c := range *g.open.Load() {
			if c.dueForRestart() {
				g.follow(ctx)
			} else if c.crashed.Load() == nil {
				c.maintain(ctx, id, &budget, &helpers)
			}
		}
	}
}

// openingPollInterval is how often a waiting call looks whether a restored collection has opened.
const openingPollInterval = 10 * time.Millisecond

// staleDefinitionAfter is several times what it takes to read the catalog once the logs have told of a change.
const staleDefinitionAfter = 2 * time.Second

// Problems lists the collections that this gateway cannot read, and those that it refuses to serve
// because it cannot read their new definitions.
func (g *Gateway) Problems() []protocol.Problem {
	problems := g.outageProblems()
	for _, c := range *g.open.Load() {
		problems = append(problems, c.catchUpProblems()...)
		since := c.supersededAt.Load()
		if since != nil && time.Since(*since) > staleDefinitionAfter {
			problems = append(problems, protocol.Problem{Kind: "catalog_stale", Detail: fmt.Sprintf(
				"collection %q was changed or dropped, and this gateway refuses calls for it until it can read the catalog", c.def.Load().Name)})
		}
	}
	return problems
}

// follow brings the open collections into line with the catalog, and replaces any that has
// panicked. It leaves their views to Run, since opening one reads the object store.
func (g *Gateway) follow(context.Context) {
	g.following.Lock()
	defer g.following.Unlock()
	current, open := g.State.Catalog(), maps.Clone(*g.open.Load())
	g.versions.note(current.Version, time.Now())
	for _, def := range current.Collections {
		v := g.State.View(def.ID)
		if v == nil || def.Dropping() {
			continue
		}
		if old := open[def.ID]; old == nil {
			open[def.ID] = g.openCollection(def, v, false)
		} else if old.dueForRestart() {
			open[def.ID] = g.openCollection(def, v, true)
		}
		open[def.ID].define(def)
	}
	for id, c := range open {
		if current.Closed(id) {
			c.logs.Close()
			delete(open, id)
		}
	}
	g.open.Store(&open)
	g.newCollections.Raise()
	g.wake.Raise()
}

// collection returns a collection that clients may read.
func (g *Gateway) collection(ctx context.Context, id catalog.ID) (*collection, error) {
	c, err := g.writableCollection(ctx, id)
	if err != nil {
		return nil, err
	}
	if def := c.def.Load(); def.Restoring() || def.CatchingUp() {
		err = c.awaitCatchUp(ctx)
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// writableCollection returns a collection that clients may write to.
func (g *Gateway) writableCollection(ctx context.Context, id catalog.ID) (*collection, error) {
	c, err := g.awaitCollection(ctx, id)
	if err == nil && c.def.Load().Restoring() {
		err = g.awaitRestore(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// awaitRestore refuses a call while a restore is loading the collection, and waits while it is
// opening it. A refusal must be true when it is given (see catalog.RestorePhase), so it never
// rests on this gateway's cached catalog.
func (g *Gateway) awaitRestore(ctx context.Context, id catalog.ID) error {
	err := g.refresh(ctx)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(readPatience); ; {
		def := g.State.Catalog().Get(id)
		switch {
		case def == nil:
			return ErrDropped
		case !def.Restoring():
			return nil
		case def.Origin.Phase == catalog.RestoreLoading:
			return failure.Unavailable.Errorf("collection %q is being restored; if that restore was interrupted, drop the collection and restore again", def.Name)
		}
		g.State.Poll()
		err = wait.Sleep(ctx, openingPollInterval)
		if err == nil && time.Now().After(deadline) {
			err = g.cancelOpening(ctx, id)
		}
		if err != nil {
			return failure.Unavailable.Errorf("collection %q may no longer follow the deletes in its original, but has not opened yet; if its restore was interrupted, drop the collection and restore again", def.Name)
		}
	}
}

// cancelOpening returns a restore that is stuck in its last step to the phase before. Whoever was
// about to open the collection then loses the race for the catalog, and must replay deletes again.
func (g *Gateway) cancelOpening(ctx context.Context, id catalog.ID) error {
	ctx, cancel := context.WithTimeout(ctx, catalogReadTimeout)
	defer cancel()
	movedOn := errors.New("the restore has left its last step")
	err := g.State.Update(ctx, func(c *catalog.Catalog) error {
		def := c.Get(id)
		if def == nil || !def.Restoring() || def.Origin.Phase != catalog.RestoreOpening {
			return movedOn
		}
		def.Origin.Phase = catalog.RestoreLoading
		return nil
	})
	if errors.Is(err, movedOn) {
		return g.refresh(ctx)
	}
	return err
}

// awaitCollection waits, if need be, for the first view of a collection that is new here.
func (g *Gateway) awaitCollection(ctx context.Context, id catalog.ID) (*collection, error) {
	for waited := time.Duration(0); ; waited += firstPause {
		c := (*g.open.Load())[id]
		if c != nil && len(c.views()) > 0 && c.crashed.Load() == nil {
			return c, nil
		}
		// A call waits for one restart, but not for one after another.
		if c != nil && c.justRestarted() && c.crashed.Load() != nil {
			return nil, c.errCrashed()
		}
		if g.State.Catalog().Closed(id) || waited > readPatience {
			return nil, g.explain(id, errNoView)
		}
		if err := wait.Sleep(ctx, firstPause); err != nil {
			return nil, err
		}
	}
}

// ErrDropped refuses a call whose collection has been dropped since the caller looked up its name.
// The name may belong to a new collection by now.
var ErrDropped = failure.NotFound.Errorf("the collection has been dropped")

// explain replaces an error with the real cause if the collection was dropped
// under the request. A write that may have applied before the drop must not be called refused.
func (g *Gateway) explain(id catalog.ID, err error) error {
	if err != nil && !errors.Is(err, failure.Unknown) && g.State.Catalog().Closed(id) {
		return ErrDropped
	}
	return err
}
