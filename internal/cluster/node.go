// Package cluster is what every role is given: its node's connections, and that
// node's copy of the newest catalog and views.
//
// Invariant: the copy comes from the object store and only moves forward. It may
// be late, which costs time, since whoever is asked about a view checks it.
package cluster

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/transport"
)

// The roles that a node can have.
const (
	Meta    = "meta"
	Stream  = "stream"
	Query   = "query"
	Index   = "index"
	Gateway = "gateway"
)

// Node is one role's surroundings.
type Node struct {
	Name    string
	Dir     string // the role's own folder, which may not exist yet
	Net     *transport.Network
	Store   blob.Store
	Meta    *meta.Client
	State   *State
	Log     *slog.Logger
	Metrics prometheus.Registerer
}
