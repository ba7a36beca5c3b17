package node

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/failpoint"
	"github.com/parcelbright/tidewater/internal/protocol"
)

// serveStatus serves the node's status, metrics and profiles until ctx ends.
func (n *node) serveStatus(ctx context.Context, l net.Listener) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(n.status()) // fails only if the asker has gone
	})
	mux.HandleFunc("GET /members", n.members)
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	mux.HandleFunc("POST /force/{shard...}", n.force)
	failpoint.Register(mux)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// members lists the cluster's nodes, as this one knows them.
func (n *node) members(w http.ResponseWriter, _ *http.Request) {
	p := n.parts.Load()
	if p == nil {
		http.Error(w, "this node is still starting", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(p.meta.Members()) // fails only if the asker has gone
}

func (n *node) status() protocol.Status {
	status := protocol.Status{Name: n.Name, Roles: n.Roles, Addr: n.Addr, PID: os.Getpid(), Cores: runtime.GOMAXPROCS(0), LeaderOf: []string{}}
	if n.has(cluster.Gateway) {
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
	if p.stream != nil {
		status.LeaderOf = append(status.LeaderOf, p.stream.LeaderOf()...)
	}
	return status
}
