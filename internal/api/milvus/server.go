// Package milvus serves Milvus's gRPC and REST protocols on top of a gateway, so
// that stock clients work unchanged. docs/compatibility.md lists what it covers.
//
// Invariant: a request is checked in full before any of it is applied, and is
// either honoured or answered with a Status that says why not. Nothing that
// would change an answer is ignored.
package milvus

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/api/querylog"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/task"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/paging"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
	"github.com/parcelbright/tidewater/internal/net/rpcserver"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/archive"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Gateway is what the server needs of a *gateway.Gateway.
type Gateway interface {
	Names
	ops.Gateway
	ops.Directory
	Collection(ctx context.Context, name string) (*catalog.Collection, error)
	Describe(ctx context.Context, name string) (*catalog.Collection, error)
	CurrentCatalog(ctx context.Context) (*catalog.Catalog, error)
	ExchangeDemand(context.Context, protocol.Demand) (protocol.Demand, error)
	Horizon() time.Duration
	HasStatelessGateways() bool
	LatelyUnleased(id catalog.ID) bool
	CreateIf(ctx context.Context, def catalog.Collection, shards int, call gateway.CatalogCall) error
	Alter(ctx context.Context, name string, edit func(*catalog.Collection) error) error
	Drop(ctx context.Context, name string, call uint64, check func(uint64, []catalog.Drop) error) error
	NoteForwardedFilter(ctx context.Context, def *catalog.Collection, which func(successor *catalog.Collection) *filter.Expr)
	NoteDeleteByFilter(ctx context.Context, def *catalog.Collection, which *filter.Expr)
	Purge(ctx context.Context, id catalog.ID) error
	DateDrops(ctx context.Context, id catalog.ID) error
	AwaitTTL(ctx context.Context, id catalog.ID) error
	Allows(compat.Version) bool
	FirstVersionAfter(time.Time) uint64
	CheckInsert(ctx context.Context, id catalog.ID, keys []schema.Key, retry shardclient.Retry) error
	Ban(ctx context.Context, id catalog.ID, keys []schema.Key, order *ban.Order) (hlc.Timestamp, error)
	Lift(ctx context.Context, def *catalog.Collection, keys []schema.Key, ids []ban.ID, note ban.Note) ([][]ban.Ban, error)
	FindBans(ctx context.Context, name string, keys []schema.Key) ([][]ban.Ban, error)
	ListBans(ctx context.Context, name string, after ban.Digest, limit int) ([]ban.Ban, ban.Digest, error)
	TakeAutoIDs(ctx context.Context, id catalog.ID, shard int, n int64) (int64, hlc.Timestamp, error)
	Challenge(ctx context.Context, ask protocol.AskChallenge) protocol.ChallengeFound
	Now(ctx context.Context, id catalog.ID) (hlc.Timestamp, error)
	FreshExpiryTime() time.Time
	Upkeep(ctx context.Context, request protocol.Upkeep) (protocol.UpkeepState, error)
	StartImport(ctx context.Context, id catalog.ID, job catalog.Import) (int64, error)
	ImportProgress(ctx context.Context, id catalog.ID, job int64) protocol.ImportProgress
	PendingRows(ctx context.Context, id catalog.ID) (int, error)
	EstimateRows(context.Context, catalog.ID) (int64, error)
	ClusterID() string
	ReadChanges(ctx context.Context, def *catalog.Collection, r archive.Reader, from *archive.Position) (archive.Page, *view.View, error)
	View(ctx context.Context, id catalog.ID) (*view.View, error)
}

var _ Gateway = (*gateway.Gateway)(nil)

// drainTime is how long calls in flight may take to finish at shutdown. Cutting
// a write short would leave its client not knowing the outcome.
const drainTime = time.Second

type server struct {
	gateway      Gateway
	layer        ops.Layer
	queries      *querylog.Log
	log          *slog.Logger
	panics       *panics.Monitor
	loopbackOnly bool                // see Config
	searched     func(time.Duration) // likewise

	budgets *admission.Budgets
	limiter *admission.Limiter
	batches *task.Pool // of searches

	collections memo[*catalog.Collection, *collection]
	params      memo[string, []param]
	writeDelays memo[catalog.ID, *admission.DelayLimit]

	// These tell how long ago a write may have been sent. See retry.go.
	callers    sdkretry.Tracker
	stickyIDs  sdkretry.StickyIDs
	refreshed  refreshedClients
	passes     passTable
	challenged challengedRequests
	ownDeletes ownDeletes
	restarts   sdkretry.Restarts

	iterations nodeIterations
	ranges     rangeIterations

	latency  *prometheus.HistogramVec
	failures *prometheus.CounterVec
	pages    paging.Memory
}

func newServer(g Gateway, guard *auth.Guard, log *slog.Logger, metrics prometheus.Registerer) *server {
	budgets := admission.NewBudgets()
	budgets.Register(metrics)
	limiter, batches := admission.NewLimiter(), task.NewPool(cpu.Cores())
	users, meter := ops.NewUsers(g), ops.NewMeter(g)
	limiter.Backlog, limiter.Weight = batches.Backlog, users.Weight
	if metrics != nil {
		metrics.MustRegister(meter)
	}
	return &server{
		gateway: g,
		layer:   ops.Layer{Guard: guard, Users: users, Meter: meter},
		log:     log,
		budgets: budgets,
		limiter: limiter,
		batches: batches,
		latency: promauto.With(metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "tidewater_api_seconds", Help: "Time to answer a client's call.",
			Buckets: prometheus.ExponentialBuckets(0.000625, 2, 14), // one edge is the 80 ms target
		}, []string{"method"}),
		failures: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "tidewater_api_failures_total", Help: "Calls that were answered with an error.",
		}, []string{"method", "code"}),
	}
}

// Config is what an API needs beside its gateway.
type Config struct {
	Guard   *auth.Guard     // or nil, to let everybody do anything
	Audit   *audit.Recorder // or nil
	Queries *querylog.Log   // or nil
	// LoopbackOnly refuses REST requests that are addressed to any other host.
	LoopbackOnly bool
	Log          *slog.Logger
	Metrics      prometheus.Registerer // or nil
	Panics       *panics.Monitor       // or nil
	// ReadPause, if set, says how long to let further requests gather on a gRPC connection
	// that has just brought some.
	ReadPause func() time.Duration
	// Arrived is for rpcserver.Config.
	Arrived func(underWay int)
	// Searched, if set, is told how long each search over gRPC took.
	Searched func(time.Duration)
}

// API serves a gateway's clients.
type API struct {
	s         *server
	readPause func() time.Duration
	arrived   func(underWay int)
}

// New returns the API of a gateway.
func New(g Gateway, c Config) *API {
	s := newServer(g, c.Guard, c.Log, c.Metrics)
	s.loopbackOnly, s.panics, s.layer.Audit, s.queries = c.LoopbackOnly, c.Panics, c.Audit, c.Queries
	s.searched = c.Searched
	return &API{s, c.ReadPause, c.Arrived}
}

// Problems reports the budgets that are full, and the calls that have stalled.
func (a *API) Problems() []protocol.Problem { return a.s.budgets.Problems() }

// Serve answers clients on listener until ctx ends, and then returns nil.
func (a *API) Serve(ctx context.Context, listener *connlimit.Listener) error {
	running, stop := context.WithCancel(context.WithoutCancel(ctx)) // Calls go on while the server drains.
	// Stopping the gRPC server shuts the port.
	s, shared := a.s, newPort(running, listener, a.s.layer.Guard.Public())
	shared.readPause = a.readPause
	var background sync.WaitGroup
	background.Go(func() { s.callers.Run(running) })
	background.Go(func() { s.layer.Meter.Run(running, s.gateway.ExchangeDemand) })
	defer background.Wait()
	defer stop()
	var rest sync.WaitGroup
	rest.Go(shared.run)
	rest.Go(func() { s.serveREST(shared) })
	rest.Go(func() { s.budgets.ExpireStalled(shared.open) })
	defer rest.Wait()
	defer shared.shut()

	defer s.batches.Close()
	handle, start := s.service()
	return rpcserver.New(rpcserver.Config{
		Handle:      handle,
		Start:       start,
		Arrived:     a.arrived,
		Identify:    func(call context.Context) (int, bool) { return s.layer.Recognize(tokenOf(call)) },
		Prepare:     shared.prepare,
		MaxCallTime: maxCallTime,
		DrainTime:   drainTime,
	}).Serve(ctx, shared.rpc)
}
