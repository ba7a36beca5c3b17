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
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/parcelbright/tidewater/internal/access"
	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/gateway"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/panics"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/view"
)

// Gateway is what the server needs of a *gateway.Gateway.
type Gateway interface {
	Collection(ctx context.Context, name string) (*catalog.Collection, error)
	Describe(ctx context.Context, name string) (*catalog.Collection, error)
	List(ctx context.Context) ([]*catalog.Collection, error)
	Catalog(ctx context.Context) *catalog.Catalog
	Create(ctx context.Context, def catalog.Collection, shards int) error
	Alter(ctx context.Context, name string, edit func(*catalog.Collection) error) error
	Drop(ctx context.Context, name string) error
	Write(ctx context.Context, id catalog.ID, m gateway.Mutation) (hlc.Timestamp, error)
	WriteIf(ctx context.Context, id catalog.ID, m gateway.Mutation, condition protocol.Condition) (hlc.Timestamp, []schema.Key, error)
	Read(ctx context.Context, id catalog.ID, q gateway.Query) (gateway.Answer, error)
	Now(ctx context.Context, id catalog.ID) (hlc.Timestamp, error)
	Upkeep(ctx context.Context, request protocol.Upkeep) (protocol.UpkeepState, error)
	Backlog(ctx context.Context, id catalog.ID) (int, error)
	View(ctx context.Context, id catalog.ID) (*view.View, error)
}

var _ Gateway = (*gateway.Gateway)(nil)

// drainTime is how long calls in flight may take to finish at shutdown. Cutting
// a write short would leave its client not knowing the outcome.
const drainTime = time.Second

type server struct {
	gateway Gateway
	guard   *access.Guard
	log     *slog.Logger
	panics  *panics.Monitor

	// Deletes have a lane of their own, so that no flood of inserts or reads can
	// hold up a takedown.
	reads, inserts, deletes, others lane
	// results is charged with what a read's hits will take, not its request.
	results lane
	valve   *valve

	collections memo[*catalog.Collection, *collection]
	params      memo[string, []param]
	autoIDs     autoIDs

	latency  *prometheus.HistogramVec
	failures *prometheus.CounterVec
}

func newServer(g Gateway, guard *access.Guard, log *slog.Logger, metrics prometheus.Registerer) *server {
	return &server{
		gateway: g,
		guard:   guard,
		log:     log,
		reads:   lane{name: "reads", maxBytes: 4 * maxRequest},
		inserts: lane{name: "inserts", maxBytes: 4 * maxRequest},
		deletes: lane{name: "deletes", maxBytes: 2 * maxRequest},
		others:  lane{name: "administrative calls", maxBytes: 2 * maxRequest},
		results: lane{name: "results", maxBytes: 2 * read.MaxBytes},
		valve:   newValve(),
		latency: promauto.With(metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name: "tidewater_api_seconds", Help: "Time to answer a client's call.",
			Buckets: prometheus.ExponentialBuckets(0.000625, 2, 14), // one edge is the 80 ms target
		}, []string{"method"}),
		failures: promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "tidewater_api_failures_total", Help: "Calls that were answered with an error.",
		}, []string{"method", "code"}),
	}
}

// Serve answers clients on listener until ctx ends, and then returns nil.
func Serve(ctx context.Context, listener net.Listener, g Gateway, guard *access.Guard, log *slog.Logger, metrics prometheus.Registerer, monitor *panics.Monitor) error {
	s, shared := newServer(g, guard, log, metrics), newPort(ctx, listener.Addr(), guard.Public())
	s.panics = monitor
	var rest sync.WaitGroup
	rest.Go(func() { s.serveREST(shared) })
	defer rest.Wait()
	defer shared.Close()

	rpc := grpc.NewServer(
		grpc.Creds(shared),
		// Stock clients ping idle connections every 5 or 10 s, which gRPC's default
		// policy punishes. Our own pings free what a vanished client holds.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		// Windows that adapt cost a ping and its answer for nearly every call.
		grpc.StaticStreamWindowSize(1<<20),
		grpc.StaticConnWindowSize(16<<20),
		// A worker keeps its grown stack. Most calls wait on other nodes, so there
		// are many more workers than cores; past them, calls get new goroutines.
		grpc.NumStreamWorkers(128),
		grpc.MaxHeaderListSize(64<<10),
		grpc.UnknownServiceHandler(refuseUnknown),
		grpc.WaitForHandlers(true),
	)
	rpc.RegisterService(s.service(), nil)

	served := make(chan error, 1)
	go func() { served <- rpc.Serve(listener) }()
	select {
	case err := <-served:
		rpc.Stop()
		return err
	case <-ctx.Done():
		defer time.AfterFunc(drainTime, rpc.Stop).Stop()
		rpc.GracefulStop()
		<-served
		return nil
	}
}
