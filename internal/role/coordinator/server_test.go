package coordinator

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/peercache"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestAViewIsNotPublishedWithAFileThatOnlyItsWriterHas(t *testing.T) {
	net, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer net.Close()
	store, log := blob.NewMemory(), slog.New(slog.DiscardHandler)
	file := view.FilePrefix(1, 0, 7) + peercache.Mark(net.Self()) + ".delta"
	// The store takes the file, and is then rolled back.
	if err := errors.Join(peercache.NewShelf(store, net, 100).Put(t.Context(), file, []byte{1}), store.Delete(t.Context(), file)); err != nil {
		t.Fatal(err)
	}
	members := func() []meta.Member {
		return []meta.Member{{Addr: net.Self(), Roles: []string{meta.IndexRole}, Alive: true}}
	}
	s := New(cluster.Node{
		Net: net, Store: peercache.NewStore(store, net, members, nil), State: cluster.NewState(store, nil, log), Log: log, Metrics: prometheus.NewRegistry(),
	}, false)

	next := &view.View{Collection: 1, Number: 1, Frontier: 5, Deltas: []view.Delta{{File: file, Through: 5}}}
	err = planner.Publish{Prev: &view.View{Collection: 1}, Next: next}.Do(t.Context(), s.node.Store, view.NewLedger(s.node.Store, 1))
	if !errors.Is(err, blob.ErrRolledBack) {
		t.Errorf("publishing gives %v", err)
	}
}
