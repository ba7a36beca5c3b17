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
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/peercache"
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
	*registry
	// CatchUp replays the deletes that a newly restored collection may lack. It must be set before Run.
	CatchUp func(context.Context, *catalog.Collection) error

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
	readiness *readiness
	spares    *spareAutoIDs
	server    *replicaServer
}

// NewHost returns a Host, and registers its handlers.
func NewHost(node cluster.Node) *Host {
	h := &Host{
		registry: newRegistry(node), metrics: newMetrics(node.Metrics), replicas: readreplica.NewHost(node.Net),
		wake:   wait.NewSignal(),
		keeper: keydir.NewKeeper(node),
	}
	h.fanout = fanout.NewClient(node.Net, node.Metrics)
	h.readers = reader.NewHost(h.fanout, node.Log, node.Metrics, h.metrics.keyedToQuery)
	h.wall = wallclock.Clock{Own: wallclock.Read, Voters: h.clockVoters, Witnesses: h.clockWitnesses, Ask: h.askClock}
	h.wall.Start()
	h.adoptions = make(chan struct{}, adoptionsAtOnce)
	h.proxy = cluster.NewProxyStore(node.Net, node.Meta.Members)
	upstream := peercache.NewUpstream(node.Net, node.Meta.Members, func() bool { return node.State.Catalog().Allows(compat.Audited) })
	h.atlases = cellmap.NewCache(upstream.Heads(node.Store))
	h.atlases.Spread = atlasSpread
	h.modes.gateway = node.Meta.Self().Has(meta.GatewayRole)
	if h.modes.gateway {
		h.remotes = replicaclient.New(node.Net, h.fanout, node.Metrics)
		exportRestores(node)
		node.State.SetUpstream(upstream.View)
	}
	promauto.With(node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidewater_read_replicas", Help: "Collections whose logs this node follows, to serve their growing rows.",
	}, func() float64 { return float64(h.replicas.Replicas()) })
	node.Metrics.MustRegister(recallCollector{h})
	protocol.PinSnapshotMethod.Serve(node.Net, maxPinCalls, h.servePin)
	protocol.FindSnapshotMethod.Serve(node.Net, maxPinCalls, h.serveFindSnapshot)
	protocol.RecallSamplesMethod.Serve(node.Net, maxSampleCalls, h.serveRecallSamples)
	protocol.UpToDateMethod.Serve(node.Net, maxAvailableCalls, h.serveUpToDate)
	node.Net.Handle(protocol.KindRenewSnapshot, h.serveRenewal)
	protocol.ReachMethod.Serve(node.Net, maxReaches, h.reach)
	h.readiness, h.spares = newReadiness(h.registry, h.modes.gateway), newSpareAutoIDs(h.registry)
	h.server = newReplicaServer(h.registry, h.noteReplicasWanted)
	h.awaitMembers()
	h.chooseMode()
	node.State.Subscribe(h.follow)
	return h
}

// Run serves until ctx ends, and then gives up the gateway's leases.
func (h *Host) Run(ctx context.Context) error {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	defer h.server.close()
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
	helpers.Go(func() { h.watchTextNodes(ctx) })
	helpers.Go(func() { h.spares.keepReserving(ctx) })
	helpers.Go(func() { h.spares.keepChecking(ctx) })
	helpers.Go(func() { h.watchStuckViews(ctx) })
	helpers.Go(func() { h.followByProxy(ctx) })
	helpers.Go(func() { h.keepReportingDamage(ctx) })
	helpers.Go(func() { h.keepPrefetchingMasks(ctx) })
	helpers.Go(func() { h.watchReplicaIsolation(ctx) })
	if h.modes.gateway {
		helpers.Go(func() { h.remotes.Run(ctx, h.replicaHosts) })
		helpers.Go(func() { h.keepPoolingSamples(ctx) })
		helpers.Go(func() { h.keepClockCorrected(ctx) })
		helpers.Go(func() { h.readiness.watchOutages(ctx) })
		helpers.Go(func() { h.readiness.watchIsolation(ctx) })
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

// Ready reports whether a load balancer should send clients to this node.
func (h *Host) Ready() bool { return h.readiness.ready() }

// Problems lists the collections that this gateway cannot read, or refuses to.
func (h *Host) Problems() []protocol.Problem { return h.readiness.problems() }

// follow brings the open collections into line with the catalog, and replaces any that has
// panicked. It leaves their views to Run, since opening one reads the object store.
func (h *Host) follow(context.Context) {
	h.changing.Lock()
	defer h.changing.Unlock()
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
	h.spares.newCollections.Raise()
	h.wake.Raise()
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
