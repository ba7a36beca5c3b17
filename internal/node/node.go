// Package node wires roles into a process.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/console"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/api/querylog"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/peercache"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// maxRefreshes is room for every gateway to change the catalog at once.
const maxRefreshes = 64

type node struct {
	Config
	guard      *auth.Guard
	queries    *querylog.Log
	rejections *audit.RejectionCounter
	log        *slog.Logger
	metrics    *prometheus.Registry
	panics     *panics.Monitor
	listeners  listeners
	retiring   bool                  // see keepStreamRole
	parts      atomic.Pointer[parts] // nil until the node has started

	pressure cpu.PressureGauge // the network samples it
}

// parts are the pieces of a started node.
type parts struct {
	gateway *gateway.Gateway // or nil
	api     *api             // or nil
	serving *serving.Host    // or nil
	console *console.Console
	audit   *audit.Recorder
	network *transport.Network
	store   *blob.Bound
	state   *cluster.State
	meta    *meta.Client
	members func(context.Context) []meta.Member
	// borrowMembers stands in for it until etcd has been reached.
	borrowMembers func(context.Context) []meta.Member
	etcd          *meta.Server     // or nil
	contact       *cluster.Contact // or nil
	roles         []role
	disks         disks
	admin         http.Handler
	stream        interface{ LeaderOf() []string } // or nil
}

// Run runs a node until ctx ends or a role fails.
func Run(ctx context.Context, c Config, log *slog.Logger) error {
	if err := c.complete(); err != nil {
		return err
	}
	guard, err := auth.Open(c.Security)
	if err != nil {
		return fmt.Errorf("--security: %w", err)
	}
	cpu.SetCores(c.Cores)
	if c.dedicatedToLogs() {
		cpu.KeepProcessors()
	}
	n := &node{Config: c, guard: guard, log: log.With("node", c.Name), metrics: prometheus.NewRegistry()}
	n.listeners.metrics = n.metrics
	n.metrics.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	n.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidewater_node_problems", Help: "Problems that this node lists in its status.",
	}, func() float64 { return float64(len(n.problems())) }))
	n.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidewater_node_unreachable_peers", Help: "Nodes that etcd lists as alive, and that this one needs but cannot connect to.",
	}, func() float64 { return float64(len(n.unreachablePeers())) }))
	n.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidewater_node_info", Help: "Always 1. Its label gives the node's zone.", ConstLabels: prometheus.Labels{"zone": c.Zone},
	}, func() float64 { return 1 }))
	n.observeGuard()
	n.panics = panics.NewMonitor(n.log, n.metrics)
	// TIDEWATER_EXIT_ON_PANIC=1 makes every panic end the process, so that recovery cannot hide a bug. It is off because
	// one collection's bug once crashed every gateway at once, for all collections. Turn it on in tests, or if you would
	// rather have a node exit than recover. See journal/handoff/panics.md.
	n.panics.Fatal = os.Getenv("TIDEWATER_EXIT_ON_PANIC") == "1"
	switch lock, err := lockFolder(ctx, c.Dir); {
	case errors.Is(err, errLocked):
		return fmt.Errorf("--dir %s: %w", c.Dir, err)
	case err != nil: // A gateway needs no disk, and the other roles report one that has failed.
		n.log.Warn("cannot lock this node's folder", "error", err)
	default:
		defer lock.Close()
	}
	n.keepStreamRole()
	status, err := c.listen(statusPort)
	if err != nil {
		return err
	}
	// OpenTelemetry's variables are often set for every program on a machine, so they must not keep a node from starting.
	tracer, err := querylog.TracerFromEnv(ctx, c.Name, n.log)
	if err != nil {
		n.log.Warn("no traces will be sent", "error", err)
	}
	n.queries = querylog.New(c.SlowQuery, tracer, n.metrics)
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return n.serveStatus(running, n.listeners.limit("status", status, statusLimits)) })
	group.Go(func() error { return n.run(running) })
	group.Go(func() error { n.queries.Run(running, n.log); return nil })
	group.Go(func() error { guard.Watch(running, n.log); return nil })
	group.Go(func() error { c.keepHeap(running, n.hasReplica); return nil })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// outlastCalls returns a context that ends after ctx, once the clients' calls in flight have been answered.
// Those calls need the roles, the network and etcd.
func (n *node) outlastCalls(ctx context.Context) (context.Context, context.CancelFunc) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		if p := n.parts.Load(); p != nil && p.api != nil {
			p.api.drain()
		}
		cancel()
	})
	return longer, cancel
}

func (n *node) run(ctx context.Context) error {
	ctx, cancel := n.outlastCalls(ctx)
	defer cancel()
	saved, err := readIdentity(n.Dir)
	if err != nil {
		n.log.Warn("cannot read which cluster this folder belongs to, so it is judged by what it holds", "error", err)
	}
	bound, network, err := n.connect(ctx, saved)
	if err != nil {
		return err
	}
	defer network.Close()
	store := blob.Patient(blob.Instrument(bound, n.metrics))

	p := &parts{store: bound}
	if n.embedsEtcd() {
		p.etcd, err = meta.StartServer(ctx, meta.ServerConfig{
			Addr: offset(n.Addr, etcdClientPort), Members: n.etcdEndpoints(), Bind: n.Bind, PeerPort: n.port(etcdPeerPort),
			Dir: n.roleDir(meta.MetaRole), Store: store, Cluster: network.Cluster(), Guard: n.guard, Log: n.log,
			LoopbackOnly: n.loopbackOnly(),
			Limit:        func(l net.Listener) *connlimit.Listener { return n.listeners.limit("etcd", l, etcdLimits) },
		})
		if err != nil {
			return err
		}
		defer p.etcd.Close()
	}
	p.meta = meta.Join(ctx, n.etcdEndpoints(), n.etcdTLS(), meta.Member{
		Name: n.Name, Addr: network.Self(), Roles: n.Roles, Zone: n.Zone, Cores: cpu.Cores(), Retiring: n.retiring, ReadReplica: n.ReadReplica,
		StatusURL: n.guard.Scheme() + "://" + offset(n.Addr, statusPort) + "/status",
	}, n.log)
	defer p.meta.Close()

	if err := n.assemble(ctx, p, store, network); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.state.Run(ctx) })
	group.Go(func() error { n.keepIdentity(ctx, p, saved); return nil })
	group.Go(func() error { watchStore(ctx, bound); return nil })
	group.Go(func() error { n.rejections.Run(ctx, p.audit); return nil })
	if p.contact != nil {
		group.Go(func() error { cluster.AnswerRollCalls(ctx, store, p.meta.Self(), p.contact); return nil })
	}
	for _, m := range p.disks.all() {
		group.Go(func() error { m.Run(ctx); return nil })
	}
	for _, r := range p.roles {
		group.Go(func() error { return r.Run(ctx) })
	}
	n.parts.Store(p)
	n.log.Info("started", "roles", n.Roles, "addr", n.Addr)
	return group.Wait()
}

// assemble reads the catalog, and makes the parts that need it.
func (n *node) assemble(ctx context.Context, p *parts, store blob.Store, network *transport.Network) error {
	state := cluster.NewState(store, p.meta, n.log)
	state.FirstVersion = commonVersion(p.meta)
	if err := n.persist(ctx, state.Refresh); err != nil {
		return err
	}
	if err := n.upgradeUnversioned(ctx, state, p.meta); err != nil {
		return err
	}
	state.Subscribe(func(context.Context) { network.RequireVersion(state.Catalog().ClusterVersion) })
	cluster.ServeMembers(network, p.meta.Members)
	if n.has(meta.MetaRole) {
		state.ServeShares(network)
	} else if n.only(meta.QueryRole) {
		state.AskShares(network, p.meta.Members)
	}
	if n.has(meta.MetaRole) || n.has(meta.IndexRole) {
		cluster.ServeStore(network, store)
	}
	network.SetRelays(state.Relays)
	p.network, p.state = network, state
	store = peercache.NewStore(store, network, p.meta.Members, n.metrics)
	env := cluster.Node{Name: n.Name, Net: network, Store: store, Meta: p.meta, State: state, Metrics: n.metrics, Panics: n.panics}
	env.Attempts = cluster.ServeAttempts(network)
	p.disks = n.openDisks()
	env.Disk, env.StoreDisk = p.disks.own, p.disks.store
	if n.has(meta.StreamRole) || n.has(meta.GatewayRole) || n.embedsEtcd() {
		p.contact = cluster.NewContact()
	}
	env.Contact = p.contact
	p.members, p.borrowMembers = env.Members, env.BorrowMembers
	p.audit = n.newRecorder(env)
	operator := &admin.Server{Node: env, ClusterID: network.Cluster(), Layer: ops.Layer{Guard: n.guard, Audit: p.audit}}
	operator.Log = n.log
	if len(n.Etcd) == 0 {
		operator.EtcdMembers = n.etcdEndpoints()
	}
	n.addRoles(p, env, operator)
	p.console = console.New(env, p.gateway, n.status, n.metrics)
	p.roles = append(p.roles, p.console)
	p.admin = operator.Handler()
	protocol.PingMethod.Serve(network, maxRefreshes, func(context.Context, struct{}) (struct{}, error) { return struct{}{}, nil })
	protocol.RefreshMethod.Serve(network, maxRefreshes, func(ctx context.Context, none struct{}) (struct{}, error) { return none, state.Refresh(ctx) })
	return nil
}

// connect opens the object store, and the network of the cluster that uses it. It refuses
// a store that does not match the node's folder, whose identity is saved, or nil.
func (n *node) connect(ctx context.Context, saved *identity) (*blob.Bound, *transport.Network, error) {
	store, err := blob.Open(n.Store)
	if err != nil {
		return nil, nil, fmt.Errorf("--store: %w", err)
	}
	config := transport.Config{Addr: transport.Addr(n.Addr), TLS: n.guard.Peer(), Log: n.log, Metrics: n.metrics}
	if err = n.persist(ctx, func(ctx context.Context) (err error) {
		config.Cluster, err = n.identify(ctx, store, saved)
		return err
	}); err != nil {
		return nil, nil, err
	}
	bound := blob.Bind(store, config.Cluster)
	if err = n.persist(ctx, func(ctx context.Context) error { return n.checkFolder(ctx, bound, saved) }); err != nil {
		return nil, nil, err
	}
	if saved == nil {
		if err = n.persist(ctx, func(ctx context.Context) error { return n.checkMetaNodes(ctx, bound, config.Cluster) }); err != nil {
			return nil, nil, err
		}
	}
	if config.Listener, err = n.listen(peerPort); err != nil {
		return nil, nil, err
	}
	config.Pressure = n.pressure.Sample
	network, err := transport.Listen(config)
	return bound, network, err
}

// etcdTLS returns how to reach etcd. An external one shows its own host's name.
func (n *node) etcdTLS() *tls.Config {
	config := n.guard.Peer()
	if config != nil && len(n.Etcd) > 0 {
		config.ServerName, config.VerifyConnection = "", nil
	}
	return config
}

// persist repeats a step that needs the object store until it works, or refuses for good.
// The first pauses are short, since the nodes of a new cluster wait here for a meta node.
func (n *node) persist(ctx context.Context, step func(context.Context) error) error {
	for pause := 10 * time.Millisecond; ; pause = min(pause*3/2, time.Second) {
		err := step(ctx)
		if err == nil || ctx.Err() != nil || errors.Is(err, errRefused) || errors.Is(err, compat.ErrUnsupported) {
			return err
		}
		if pause == time.Second {
			n.log.Warn("waiting for the object store", "error", err)
		}
		_ = wait.Sleep(ctx, pause)
	}
}
