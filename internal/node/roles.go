package node

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/api/milvus"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/cluster/wallclock"
	"github.com/parcelbright/tidewater/internal/role/coordinator"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/role/indexer"
	"github.com/parcelbright/tidewater/internal/role/query"
	"github.com/parcelbright/tidewater/internal/role/stream"
)

// role is one of a node's jobs. Making one registers its message handlers.
type role interface {
	Run(context.Context) error
	Ready() bool
}

// problemReporter is implemented by roles that can be in trouble while they run. Problems is called
// for every status request and metrics scrape, from any goroutine, so it must be cheap and must not block.
type problemReporter interface {
	Problems() []protocol.Problem
}

// keepStreamRole gives the node the stream role if it lacks it but has logs. See meta.Member.Retiring.
func (n *node) keepStreamRole() {
	if !n.has(meta.StreamRole) && n.hasLogs() {
		n.log.Warn("this node lacks the stream role but has logs, so it runs them until other nodes have taken them over")
		n.Roles, n.retiring = append(slices.Clone(n.Roles), meta.StreamRole), true
	}
}

func (n *node) addRoles(p *parts, env cluster.Node, operator *admin.Server) {
	wallclock.Serve(env.Net)
	for _, name := range knownRoles {
		env.Dir, env.Log = n.roleDir(name), n.log.With("role", name)
		if !n.has(name) {
			if name == meta.QueryRole {
				p.roles = append(p.roles, query.NewLeftovers(env))
			}
			continue
		}
		switch name {
		case meta.MetaRole:
			p.roles = append(p.roles, coordinator.New(env, n.embedsEtcd()))

		case meta.StreamRole:
			server := stream.New(env)
			server.Retiring, server.Stolen = n.retiring, n.pressure.Stolen
			p.roles, p.stream = append(p.roles, server), server
			operator.Replicas = server.Replicas
			if !n.has(meta.GatewayRole) {
				p.serving = serving.NewHost(env) // It stays idle unless some gateway needs its read replicas.
				p.roles = append(p.roles, p.serving)
			}

		case meta.QueryRole:
			p.roles = append(p.roles, query.New(env))
		case meta.TextRole:
			p.roles = append(p.roles, query.NewText(env, n.textPartition))
		case meta.IndexRole:
			p.roles = append(p.roles, indexer.New(env))

		case meta.GatewayRole:
			p.serving = serving.NewHost(env)
			p.gateway = gateway.New(p.serving, n.LogReplicas)
			p.gateway.Defaults = milvus.Defaults
			operator.Gateway, p.gateway.CatchUp = p.gateway, operator.CatchUp
			public := milvus.New(p.gateway, milvus.Config{
				Guard: n.guard, LoopbackOnly: n.loopbackOnly(), Log: env.Log, Metrics: env.Metrics, Panics: env.Panics,
				ReadPause: env.Net.IntakePause, Arrived: env.Net.NoteClientCall, Searched: env.Net.NoteSearch,
				Audit: p.audit, Queries: n.queries,
			})
			operator.ChangeFeed = public.Changes
			p.api = &api{
				API: public, addr: n.API, listeners: &n.listeners, gateway: p.gateway,
				draining: make(chan struct{}), drained: make(chan struct{}),
			}
			p.roles = append(p.roles, p.gateway, gateway.Purger{Gateway: p.gateway}, gateway.Opener{Gateway: p.gateway}, p.api)
		}
	}
}

// api is the door by which clients reach a gateway.
type api struct {
	*milvus.API
	addr      string
	listeners *listeners
	gateway   *gateway.Gateway
	open      atomic.Bool
	draining  chan struct{} // closed by drain
	drained   chan struct{} // closed when Run returns
}

func (a *api) Run(ctx context.Context) error {
	defer close(a.drained)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-a.draining:
			cancel()
		case <-ctx.Done():
		}
	}()
	a.gateway.AwaitViews(ctx)
	listener, err := net.Listen("tcp", a.addr)
	if err != nil {
		return fmt.Errorf("listening for clients: %w", err)
	}
	a.open.Store(true)
	return a.Serve(ctx, a.listeners.limit("API", listener, apiLimits))
}

// drainPatience exceeds the time that the API gives its calls. It matters only if a handler will not end until a role does.
const drainPatience = 2 * time.Second

// drain shuts the port, and waits for the calls in flight and for the challenges that this gateway keeps. It may be called once.
func (a *api) drain() {
	var challenges sync.WaitGroup
	defer challenges.Wait()
	challenges.Go(a.gateway.DrainChallenges)
	close(a.draining)
	select {
	case <-a.drained:
	case <-time.After(drainPatience):
	}
}

func (a *api) Ready() bool { return a.open.Load() }
