// Package console is the web page that every node serves on its status port,
// and the overview of the cluster behind it and behind "tidewater status".
//
// Invariant: it changes nothing, and sends nothing while nobody is looking.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"path"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/build"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

//go:embed page
var page embed.FS

// Console serves the paths under /console/.
type Console struct {
	http.ServeMux
	node     cluster.Node
	gateway  *gateway.Gateway // or nil, and then there is no row browser
	metrics  prometheus.Gatherer
	own      history
	searches *admission.Queue
}

var vitalsMethod = protocol.Control[struct{}, Vitals](protocol.KindVitals)

// New returns a node's console, and has the node answer other nodes' consoles.
func New(node cluster.Node, g *gateway.Gateway, status func() protocol.Status, metrics prometheus.Gatherer) *Console {
	c := &Console{node: node, gateway: g, metrics: metrics, searches: admission.NewConsoleQueue()}
	vitalsMethod.Serve(node.Net, 16, func(context.Context, struct{}) (Vitals, error) {
		v, err := readMetrics(metrics)
		v.Status, v.Version, v.Commit = status(), build.This().Version, build.This().Commit
		return v, err
	})
	historyMethod.Serve(node.Net, 4, c.own.serve)
	c.HandleFunc("GET /console/{file...}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		http.ServeFileFS(w, r, page, path.Join("page", r.PathValue("file")))
	})
	c.HandleFunc("GET /console/overview", func(w http.ResponseWriter, r *http.Request) { reply(w, c.overview(r.Context())) })
	c.HandleFunc("GET /console/charts", func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.ParseInt(r.FormValue("after"), 10, 64) // Without it, all is sent.
		reply(w, c.charts(r.Context(), after))
	})
	c.HandleFunc("GET /console/schema", c.serveSchema)
	c.HandleFunc("GET /console/rows", c.serveRows)
	return c
}

func (c *Console) serveSchema(w http.ResponseWriter, r *http.Request) {
	all := c.node.State.Catalog()
	def := all.Resolve(r.FormValue("collection"))
	if def == nil {
		http.Error(w, "there is no such collection", http.StatusNotFound)
		return
	}
	reply(w, define(all, def))
}

func (c *Console) serveRows(w http.ResponseWriter, r *http.Request) {
	form := r.URL.Query()
	q := rowsQuery{collection: form.Get("collection"), filter: form.Get("filter"), like: form.Get("like")}
	if form.Has("after") {
		q.after = &form["after"][0]
	}
	page, err := c.rows(r.Context(), q)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	reply(w, page)
}

func reply(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // fails only if the asker has gone
}
