package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// observeGuard counts rejected credentials, for the audit log and the metrics, and exports the certificates' expiry.
func (n *node) observeGuard() {
	n.rejections = audit.NewRejectionCounter(n.Name)
	rejected := promauto.With(n.metrics).NewCounter(prometheus.CounterOpts{
		Name: "tidewater_rejected_credentials_total", Help: "Calls that had no valid token, or one of too low a level.",
	})
	if n.guard == nil {
		return
	}
	n.guard.Rejected = func(caller, action string) {
		rejected.Inc()
		n.rejections.Count(caller, action)
	}
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidewater_certificate_remaining_seconds", Help: "Time until the first of the node's certificates expires.",
	}, func() float64 { return time.Until(n.guard.Expiry()).Seconds() })
}

func (n *node) newRecorder(env cluster.Node) *audit.Recorder {
	newest := func(ctx context.Context) (*catalog.Catalog, error) {
		err := env.State.Refresh(ctx)
		return env.State.Catalog(), err
	}
	active := func(ctx context.Context) bool {
		if env.State.Catalog().Allows(compat.Audited) {
			return true
		}
		ctx, cancel := context.WithTimeout(ctx, versionCheckTimeout)
		defer cancel()
		c, _ := newest(ctx) // The version may just have been raised. If that cannot be read, the cached one stands.
		return c.Allows(compat.Audited) || c.Version == 0
	}
	return &audit.Recorder{Log: audit.Log{Store: env.Store}, Node: n.Name, Logger: n.log, Active: active, Catalog: newest}
}

// versionCheckTimeout keeps a store that is down from holding up an action in a cluster that has no audit log yet.
const versionCheckTimeout = 2 * time.Second
