// Package console is the web page that every node serves on its status port,
// and the overview of the cluster behind it and behind "tidewater status".
//
// Invariant: it changes nothing, and costs nothing while nobody is looking.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"path"

	"github.com/prometheus/client_golang/prometheus"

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
	gateway  *gateway.Gateway // or nil, and then there is no search
	searches *admission.Queue
}

var vitalsMethod = protocol.Control[struct{}, Vitals](protocol.KindVitals)

// New returns a node's console, and has the node answer other nodes' consoles.
func New(node cluster.Node, g *gateway.Gateway, status func() protocol.Status, metrics prometheus.Gatherer) *Console {
	vitalsMethod.Serve(node.Net, 16, func(context.Context, struct{}) (Vitals, error) { return vitals(status(), metrics) })
	c := &Console{node: node, gateway: g, searches: admission.NewConsoleQueue()}
	c.HandleFunc("GET /console/{file...}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		http.ServeFileFS(w, r, page, path.Join("page", r.PathValue("file")))
	})
	c.HandleFunc("GET /console/overview", func(w http.ResponseWriter, r *http.Request) { reply(w, c.overview(r.Context())) })
	c.HandleFunc("GET /console/search", func(w http.ResponseWriter, r *http.Request) {
		found, err := c.search(r.Context(), r.FormValue("collection"), r.FormValue("like"), r.FormValue("filter"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply(w, found)
	})
	return c
}

func reply(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // fails only if the asker has gone
}
