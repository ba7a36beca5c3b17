package serving

import (
	"log/slog"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func listen(t testing.TB) *transport.Network {
	network, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	return network
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// idleLogs is for reads that bring their own snapshots.
type idleLogs struct{ readreplica.Logs }

func (idleLogs) Epoch() catalog.Epoch { return 0 }

// newCollection returns a collection with no views, on a gateway of its own.
func newCollection(t testing.TB) *Collection {
	g := &Host{registry: newRegistry(cluster.Node{Net: listen(t)}), metrics: newMetrics(nil)}
	c := &Collection{host: g, replica: readreplica.NewHost(g.Net).Attach(idleLogs{})}
	c.reader = reader.NewHost(fanout.NewClient(g.Net, nil), slog.Default(), nil, g.metrics.keyedToQuery).Open(c.replica, nil)
	return c
}
