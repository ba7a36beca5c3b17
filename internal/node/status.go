package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
)

// serveStatus serves the node's status, metrics and profiles until ctx ends.
func (n *node) serveStatus(ctx context.Context, l *connlimit.Listener) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) { reply(w, n.status()) })
	mux.Handle("GET /members", rateLimited(200, n.onceStarted(members)))
	console := n.onceStarted(func(p *parts, w http.ResponseWriter, r *http.Request) { p.console.ServeHTTP(w, r) })
	mux.Handle("GET /console/", rateLimited(200, console))
	mux.Handle("GET /console/overview", rateLimited(50, console)) // Each asks every node for its metrics.
	mux.Handle("GET /console/charts", rateLimited(10, console))
	mux.Handle("GET /{$}", http.RedirectHandler("/console/", http.StatusFound))
	mux.Handle("GET /metrics", rateLimited(100, http.HandlerFunc(n.serveMetrics)))
	mux.Handle("GET /slow-queries", rateLimited(50, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { reply(w, n.queries.Report()) })))
	admin := http.NewServeMux()
	admin.Handle("/admin/", n.onceStarted(func(p *parts, w http.ResponseWriter, r *http.Request) { p.admin.ServeHTTP(w, r) }))
	admin.HandleFunc("GET /debug/pprof/", pprof.Index)
	admin.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	admin.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	failpoint.Register(admin)
	layer := &ops.Layer{Guard: n.guard}
	mux.Handle("/", layer.Require(ops.Operate, admin))
	// A web page must not be able to act through an operator's browser.
	handler := http.NewCrossOriginProtection().Handler(layer.Require(ops.Observe, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := connlimit.FromRequest(r)
		conn.SetCaller(ops.From(r.Context()).Principal.Number)
		conn.Authenticated()
		mux.ServeHTTP(w, r)
	})))
	handler = withProbes(func() bool { return n.status().Ready }, handler)
	if n.loopbackOnly() {
		handler = auth.RequireLoopbackHost(handler)
	}
	server := &http.Server{
		Handler: connlimit.Throttling(handler), ConnContext: l.ConnContext, MaxHeaderBytes: connlimit.MaxHeaderBytes, IdleTimeout: 2 * time.Minute,
		ReadHeaderTimeout: 10 * time.Second, ErrorLog: slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(l.Secure(n.guard.Public())); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// rateLimited serves next for some number of requests a second, in the order of their arrival. It is for the pages that
// a read token may ask for, and that take far longer to make than to request. A tenth of that number may come at once.
func rateLimited(perSecond int, next http.Handler) http.Handler {
	slots := make(chan struct{}, perSecond/10)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case slots <- struct{}{}:
			time.AfterFunc(time.Second/10, func() { <-slots })
			next.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	})
}

// serveMetrics serves all the metrics, or with ?only=a,b just those. Somebody who
// watches a thousand nodes needs few.
func (n *node) serveMetrics(w http.ResponseWriter, r *http.Request) {
	// The parameter "only" makes the reply smaller. It is off because an ordinary scrape wants every metric. Give it when
	// polling very many nodes, as the benchmark does. See journal/performance/benchmark.md.
	only := r.URL.Query().Get("only")
	promhttp.HandlerFor(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := n.metrics.Gather()
		return slices.DeleteFunc(families, func(f *dto.MetricFamily) bool {
			return only != "" && !slices.Contains(strings.Split(only, ","), f.GetName())
		}), err
	}), promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

// onceStarted serves a request that needs the node's parts.
func (n *node) onceStarted(serve func(*parts, http.ResponseWriter, *http.Request)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if p := n.parts.Load(); p != nil {
			serve(p, w, r)
		} else {
			http.Error(w, "this node is still starting", http.StatusServiceUnavailable)
		}
	}
}

// members lists the cluster's nodes, as this one knows them. A node that has not reached etcd since it started asks
// the stream nodes, or else lists itself alone, since a gateway serves without etcd, and operators' commands find their gateway in this list.
func members(p *parts, w http.ResponseWriter, r *http.Request) {
	known := p.members(r.Context())
	if len(known) == 0 && !p.meta.Self().Has(meta.GatewayRole) {
		known = p.borrowMembers(r.Context())
	}
	if len(known) == 0 {
		known = []meta.Member{p.meta.Self()}
	}
	reply(w, known)
}

func reply(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // fails only if the asker has gone
}

func (n *node) hasReplica() bool {
	p := n.parts.Load()
	return p != nil && p.serving != nil && p.serving.HasReplica()
}

func (n *node) status() protocol.Status {
	status := protocol.Status{Name: n.Name, Roles: n.Roles, Zone: n.Zone, Addr: n.Addr, Dir: n.Dir, PID: os.Getpid(), Cores: cpu.Cores(), LeaderOf: []string{}}
	status.Problems = n.problems()
	if n.has(meta.GatewayRole) {
		status.API = n.publicAPI()
	}
	p := n.parts.Load()
	if p == nil {
		return status
	}
	status.Ready = p.meta.Ready() && (p.etcd == nil || p.etcd.Ready())
	status.Coordinator = string(p.meta.Coordinator()) == n.Addr
	for _, r := range p.roles {
		status.Ready = status.Ready && r.Ready()
	}
	status.ReadReplica = n.hasReplica()
	if p.stream != nil {
		status.LeaderOf = append(status.LeaderOf, p.stream.LeaderOf()...)
	}
	return status
}

// problems collects the current problems of every role.
func (n *node) problems() []protocol.Problem {
	problems := append([]protocol.Problem{}, n.listeners.problems()...)
	for _, err := range n.guard.ReloadErrors() {
		problems = append(problems, protocol.Problem{Kind: "security_not_reloaded", Detail: "the earlier files stay in force: " + err.Error()})
	}
	for _, detail := range n.panics.Recent() {
		problems = append(problems, protocol.Problem{Kind: "panic", Detail: detail})
	}
	p := n.parts.Load()
	if p == nil {
		return problems
	}
	problems = append(problems, n.diskProblems(p.disks)...)
	if p.etcd != nil {
		if err := p.etcd.Problem(); errors.Is(err, meta.ErrGaveUp) {
			problems = append(problems, protocol.Problem{Kind: "etcd_failed", Detail: "this node's etcd member is not running; mend the cause and restart the node: " + err.Error()})
		} else if err != nil {
			problems = append(problems, protocol.Problem{Kind: "etcd_failed", Detail: "this node's etcd member is not running, and will start again by itself: " + err.Error()})
		}
	}
	problems = append(problems, storeProblems(p.store)...)
	problems = append(problems, p.state.Problems(time.Now())...)
	unreachable := n.unreachablePeers()
	if len(unreachable) > 0 {
		problems = append(problems, protocol.Problem{Kind: "peers_unreachable", Detail: fmt.Sprintf(
			"this node cannot connect to %s, which etcd lists as alive; check routes and firewalls", strings.Join(unreachable, ", "))})
	}
	for _, r := range p.roles {
		if reporter, ok := r.(problemReporter); ok {
			problems = append(problems, reporter.Problems()...)
		}
	}
	return problems
}

// unreachablePeers names the nodes that are alive, and that this one needs but cannot connect to.
func (n *node) unreachablePeers() (names []string) {
	p := n.parts.Load()
	if p == nil {
		return nil
	}
	failing := p.network.Unreachable()
	for _, m := range p.meta.Members() {
		if m.Alive && slices.Contains(failing, m.Addr) {
			names = append(names, m.Name)
		}
	}
	return names
}
