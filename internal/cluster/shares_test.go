package cluster

import (
	"context"
	"log/slog"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

type silence struct{}

func (silence) Announce(string, uint64)                       {}
func (silence) Notices() (map[string]uint64, <-chan struct{}) { return nil, nil }

func TestAQueryNodeGetsItsShareFromAMetaNodeOrElseTheStore(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	store, log := blob.NewMemory(), slog.New(slog.DiscardHandler)
	server, asker := NewState(store, silence{}, log), NewState(store, silence{}, log)
	serverNet, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	must(err)
	askerNet, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	must(err)
	defer askerNet.Close()
	server.ServeShares(serverNet)
	looks := 0
	asker.AskShares(askerNet, func() []meta.Member {
		if looks++; looks == 1 { // etcd is not up yet
			return nil
		}
		return []meta.Member{{Addr: serverNet.Self(), Roles: []string{meta.MetaRole}, Alive: true}}
	})

	const id = 1
	must(server.Update(t.Context(), func(c *catalog.Catalog) error {
		c.Collections = append(c.Collections, &catalog.Collection{ID: id})
		return nil
	}))
	first := &view.View{Collection: id, Number: 1, LastRegion: 2, Regions: []view.Region{
		{ID: 1, File: view.FilePrefix(id, 0, 1), Owners: []transport.Addr{"another"}},
		{ID: 2, File: view.FilePrefix(id, 0, 2), Owners: []transport.Addr{"another", askerNet.Self()}},
	}}
	views := view.NewLedger(store, id)
	must(views.Publish(t.Context(), &view.View{Collection: id}, first))

	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	await := func(s *State, n view.Number) *view.View {
		for k := s.known.Load(); ; k = s.known.Load() {
			if v := k.views[id]; v != nil && v.Number == n {
				return v
			}
			<-k.replaced
		}
	}
	must(server.readCatalog(ctx, 0))
	must(server.readView(ctx, id, 0))
	if asker.asker.born = time.Now().Add(time.Hour); !asker.readShares(ctx, nil) || asker.View(id) == nil {
		t.Error("a new node did not ask as soon as it knew whom")
	}
	running.Go(func() { _ = asker.Run(ctx) })
	// Without the other's name, a region that moved here would miss its new rows.
	if share := await(asker, 1); !reflect.DeepEqual(share.Regions, []view.Region{{ID: 1, File: first.Regions[0].File}, first.Regions[1]}) {
		t.Errorf("its share is %+v", share.Regions)
	}

	serverNet.Close()
	second := *first
	second.Number++
	must(views.Publish(ctx, first, &second))
	await(asker, 2)
}
