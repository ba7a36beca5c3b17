// Package serving keeps collections open on one node. It holds their views and the way to their
// logs, and answers a read by joining the two sides at one frontier F:
//
//	answer(T) = sealed rows at F, less the keys changed in (F, T], plus growing rows in (F, T]
//
// The sealed rows are on query nodes. The growing ones are in a read replica, in this process or on
// another node, which also hides the sealed rows that have changed.
//
// Invariant: every part of an answer comes from the same view and the same
// snapshot. A node that cannot serve exactly those refuses, and another is asked.
package serving

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/replicaclient"
	"github.com/parcelbright/tidewater/internal/cluster/serving/keydir"
	"github.com/parcelbright/tidewater/internal/cluster/wallclock"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
)

// Host serves every collection. Its errors carry a failure.Code.
type Host struct {
	cluster.Node
	// CatchUp replays the deletes that a newly restored collection may lack. It must be set before Run.
	CatchUp func(context.Context, *catalog.Collection) error

	startedAt uint64 // the catalog's version then; collections with higher IDs are new
	replicas  *readreplica.Host
	remotes   *replicaclient.Client
	modes     modeChooser
	atlases   *cellmap.Cache
	proxy     *cluster.ProxyStore
	adoptions chan struct{} // a semaphore
	wake      wait.Signal   // tells Run that the catalog or a view has changed
	readers   *reader.Host
	pins      pinTable
	wall      wallclock.Clock
	fanout    *fanout.Client
	peers     fanout.Tracker // other gateways and replicas
	keeper    *keydir.Keeper
	metrics   *metrics
	readiness readiness
	following sync.Mutex // serialises follow
	finishes  *admission.Queue
	// forwardedBytes is the memory of the reads that other nodes have forwarded.
	forwardedBytes atomic.Int64
	// newCollections says that open may have gained some.
	newCollections wait.Signal
	// newSpares says that some collections have gained a spare block of auto IDs.
	newSpares wait.Signal
	// open is replaced, never modified, and only by follow.
	open atomic.Pointer[map[catalog.ID]*Collection]
}

// NewHost returns a Host, and registers its handlers.
func NewHost(node cluster.Node) *Host {
	h := &Host{
		Node: node, metrics: newMetrics(node.Metrics), replicas: readreplica.NewHost(node.Net),
		atlases: cellmap.NewCache(node.Store), wake: wait.NewSignal(),
		keeper:    keydir.NewKeeper(node),
		startedAt: node.State.Catalog().Version,
	}
	h.fanout = fanout.NewClient(node.Net, node.Metrics)
	h.readers = reader.NewHost(h.fanout, node.Log, node.Metrics, h.metrics.keyedToQuery)
	h.wall = wallclock.Clock{Own: wallclock.Read, Voters: h.clockVoters, Witnesses: h.clockWitnesses, Ask: h.askClock}
	h.wall.Start()
	h.adoptions = make(chan struct{}, adoptionsAtOnce)
	h.proxy = cluster.NewProxyStore(node.Net, node.Meta.Members)
	h.newCollections, h.newSpares = wait.NewSignal(), wait.NewSignal()
	h.atlases.Spread = atlasSpread
	h.modes.gateway = node.Meta.Self().Has(meta.GatewayRole)
	if h.modes.gateway {
		h.remotes = replicaclient.New(node.Net, h.fanout, node.Metrics)
		exportRestores(node)
	}
	h.open.Store(&map[catalog.ID]*Collection{})
	promauto.With(node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidewater_read_replicas", Help: "Collections whose logs this node follows, to serve their growing rows.",
	}, func() float64 { return float64(h.replicas.Replicas()) })
	node.Metrics.MustRegister(recallCollector{h})
	protocol.PinSnapshotMethod.Serve(node.Net, maxPinCalls, h.servePin)
	protocol.FindSnapshotMethod.Serve(node.Net, maxPinCalls, h.serveFindSnapshot)
	protocol.AvailableMethod.Serve(node.Net, maxAvailableCalls, h.serveAvailable)
	protocol.UpToDateMethod.Serve(node.Net, maxAvailableCalls, h.serveUpToDate)
	protocol.NewCollectionsMethod.Serve(node.Net, maxAvailableCalls, h.serveNewCollections)
	protocol.ProveReadMethod.Serve(node.Net, maxAvailableCalls, h.serveProveRead)
	node.Net.Handle(protocol.KindRenewSnapshot, h.serveRenewal)
	protocol.ReachMethod.Serve(node.Net, maxReaches, h.reach)
	h.finishes = admission.NewFinishQueue()
	h.serveReplicas()
	h.awaitMembers()
	h.chooseMode()
	node.State.Subscribe(h.follow)
	return h
}

// Run serves until ctx ends, and then gives up the gateway's leases.
func (h *Host) Run(ctx context.Context) error {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for h.modes.mode() == modeIdle { // Most stream nodes never need the loops below.
		if !h.awaitWork(ctx, ticker) {
			return nil
		}
	}
	var helpers sync.WaitGroup
	defer panics.WaitOrExit(&helpers)
	helpers.Go(func() { h.keepSampling(ctx, h.readers.TakeSamples) })
	helpers.Go(func() { h.keepSampling(ctx, h.readers.TakeCostlySamples) })
	helpers.Go(func() { h.WarmLinks(ctx, transport.Fast) })
	helpers.Go(func() { h.fanout.Run(ctx, h.Meta.Members) })
	helpers.Go(func() { h.keeper.Run(ctx) })
	helpers.Go(func() { h.keepViews(ctx) })
	helpers.Go(func() { h.keepSpareAutoIDs(ctx) })
	helpers.Go(func() { h.keepCheckingSpareAutoIDs(ctx) })
	helpers.Go(func() { h.watchStuckViews(ctx) })
	helpers.Go(func() { h.followByProxy(ctx) })
	helpers.Go(func() { h.keepReportingDamage(ctx) })
	helpers.Go(func() { h.keepPrefetchingMasks(ctx) })
	helpers.Go(func() { h.watchReplicaIsolation(ctx) })
	if h.modes.gateway {
		helpers.Go(func() { h.remotes.Run(ctx, h.replicaHosts) })
		helpers.Go(func() { h.keepClockCorrected(ctx) })
		helpers.Go(func() { h.watchOutages(ctx) })
		helpers.Go(func() { h.watchIsolation(ctx) })
	}
	for h.awaitWork(ctx, ticker) {
		failpoint.Panic("gateway/run", "")
		budget := memoryBudget{longReads: maxLongReadBytes, stuck: maxStuckBytes, lastResort: maxLastResortBytes}
		for id, c := range *h.open.Load() {
			if c.dueForRestart() {
				h.follow(ctx)
			} else if c.crashed.Load() == nil {
				c.maintain(ctx, id, &budget, &helpers)
				h.followMode(ctx, c, &budget, &helpers)
			}
		}
	}
	for _, c := range *h.open.Load() {
		c.close()
	}
	return nil
}

// awaitWork waits for news or for a tick, and then brings the mode up to date. It returns false once ctx has ended.
func (h *Host) awaitWork(ctx context.Context, ticker *time.Ticker) bool {
	select {
	case <-h.wake:
	case <-ticker.C:
	case <-h.Meta.Changed():
	case <-ctx.Done():
		return false
	}
	if h.chooseMode() {
		h.Log.Info("the layout of read replicas has changed", "follows_logs", h.HasReplica())
		h.follow(ctx)
	}
	return true
}

// openingPollInterval is how often a waiting call looks whether a restored collection has opened.
const openingPollInterval = 10 * time.Millisecond

// staleDefinitionAfter is several times what it takes to read the catalog once the logs have told of a change.
const staleDefinitionAfter = 2 * time.Second

// Problems lists the collections that this gateway cannot read, and those that it refuses to serve
// because it cannot read their new definitions.
func (h *Host) Problems() []protocol.Problem {
	if !h.modes.gateway {
		return nil
	}
	problems := h.outageProblems()
	if h.State.CatalogBehind() && h.State.CatalogWait(time.Now()) > staleDefinitionAfter { // A dropped collection's logs may go before they tell of it.
		problems = append(problems, protocol.Problem{Kind: "catalog_stale", Detail: "the catalog has changed, and this gateway cannot read it"})
	}
	for _, c := range *h.open.Load() {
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
func (h *Host) follow(context.Context) {
	h.following.Lock()
	defer h.following.Unlock()
	current, open := h.State.Catalog(), maps.Clone(*h.open.Load())
	for _, def := range current.Collections {
		v := h.State.View(def.ID)
		if v == nil || def.Dropping() {
			continue
		}
		old := open[def.ID]
		if old == nil && h.modes.mode() == modeIdle {
			continue
		}
		if old == nil {
			open[def.ID] = h.openCollection(def, v, false)
		} else if old.dueForRestart() {
			open[def.ID] = h.openCollection(def, v, true)
		}
		open[def.ID].define(def)
	}
	for id, c := range open {
		if current.Closed(id) {
			c.Logs.Close()
			delete(open, id)
		}
	}
	h.open.Store(&open)
	h.newCollections.Raise()
	h.wake.Raise()
}

// Readable returns a collection that clients may read.
func (h *Host) Readable(ctx context.Context, id catalog.ID) (*Collection, error) {
	c, err := h.Writable(ctx, id)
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

// Writable returns a collection that clients may write to.
func (h *Host) Writable(ctx context.Context, id catalog.ID) (*Collection, error) {
	c, err := h.AwaitOpen(ctx, id)
	if err == nil && c.def.Load().Restoring() {
		err = h.awaitRestore(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	return c, nil
}

// awaitRestore refuses a call while a restore is loading the collection, and waits while it is
// opening it. A refusal must be true when it is given (see catalog.RestorePhase), so it never
// rests on this gateway's cached catalog.
func (h *Host) awaitRestore(ctx context.Context, id catalog.ID) error {
	err := h.Refresh(ctx)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(readPatience); ; {
		def := h.State.Catalog().Get(id)
		switch {
		case def == nil:
			return ErrDropped
		case !def.Restoring():
			return nil
		case def.Origin.Phase == catalog.RestoreLoading:
			return failure.Unavailable.Errorf("collection %q is being restored; if that restore was interrupted, drop the collection and restore again", def.Name)
		}
		h.State.Poll()
		err = wait.Sleep(ctx, openingPollInterval)
		if err == nil && time.Now().After(deadline) {
			err = h.cancelOpening(ctx, id)
		}
		if err != nil {
			return failure.Unavailable.Errorf("collection %q may no longer follow the deletes in its original, but has not opened yet; if its restore was interrupted, drop the collection and restore again", def.Name)
		}
	}
}

// cancelOpening returns a restore that is stuck in its last step to the phase before. Whoever was
// about to open the collection then loses the race for the catalog, and must replay deletes again.
func (h *Host) cancelOpening(ctx context.Context, id catalog.ID) error {
	ctx, cancel := context.WithTimeout(ctx, catalogReadTimeout)
	defer cancel()
	movedOn := errors.New("the restore has left its last step")
	err := h.State.Update(ctx, func(c *catalog.Catalog) error {
		def := c.Get(id)
		if def == nil || !def.Restoring() || def.Origin.Phase != catalog.RestoreOpening {
			return movedOn
		}
		def.Origin.Phase = catalog.RestoreLoading
		return nil
	})
	if errors.Is(err, movedOn) {
		return h.Refresh(ctx)
	}
	return err
}

// AwaitOpen waits, if need be, for the first view of a collection that is new here.
func (h *Host) AwaitOpen(ctx context.Context, id catalog.ID) (*Collection, error) {
	for waited := time.Duration(0); ; waited += firstPause {
		c := (*h.open.Load())[id]
		if c != nil && len(c.views()) > 0 && c.crashed.Load() == nil {
			return c, nil
		}
		// A call waits for one restart, but not for one after another.
		if c != nil && c.justRestarted() && c.crashed.Load() != nil {
			return nil, c.errCrashed()
		}
		if h.State.Catalog().Closed(id) || waited > readPatience {
			return nil, h.Explain(id, errNoView)
		}
		if err := wait.Sleep(ctx, firstPause); err != nil {
			return nil, err
		}
	}
}

// Opened returns a collection without waiting, or nil if it is not open here. It may have no view yet.
func (h *Host) Opened(id catalog.ID) *Collection { return (*h.open.Load())[id] }

// ErrDropped refuses a call whose collection has been dropped since the caller looked up its name.
// The name may belong to a new collection by now.
var ErrDropped = failure.NotFound.Errorf("the collection has been dropped")

// Explain replaces an error with the real cause if the collection was dropped
// under the request. A write that may have applied before the drop must not be called refused.
func (h *Host) Explain(id catalog.ID, err error) error {
	if err != nil && !errors.Is(err, failure.Unknown) && h.State.Catalog().Closed(id) {
		return ErrDropped
	}
	return err
}

// CallPeer makes a call that the caller can do without, to another gateway or replica. See fanout.Client.CallOptional.
func (h *Host) CallPeer(ctx context.Context, addr transport.Addr, timeout time.Duration, call func(context.Context) error) error {
	return h.fanout.CallOptional(ctx, h.peer(addr), timeout, call)
}

// TooSlow reports whether such calls to a node are not worth waiting for.
func (h *Host) TooSlow(addr transport.Addr) bool { return h.peer(addr).TooSlow() }

func (h *Host) peer(addr transport.Addr) *fanout.Peer {
	return h.peers.Resolve([]transport.Addr{addr})[0]
}
