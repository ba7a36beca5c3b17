package peercache

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// countingStore counts the files that are opened.
type countingStore struct {
	blob.Store
	opens atomic.Int32
}

func (s *countingStore) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if offset == 0 {
		s.opens.Add(1)
	}
	return s.Store.ReadAt(ctx, name, p, offset)
}

func TestManyGatewaysReadThroughAnIndexNodeOrElseTheStore(t *testing.T) {
	defer func(usual [2]time.Duration) { upstreamHedgeAfter = usual }(upstreamHedgeAfter)
	upstreamHedgeAfter = [2]time.Duration{time.Hour, time.Hour} // The machine may stall.
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	index, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	must(err)
	gateway, err := transport.Listen(transport.Config{Addr: "127.0.0.1:0"})
	must(err)
	defer gateway.Close()

	ctx, store := t.Context(), blob.NewMemory()
	file, centroids := view.FilePrefix(1, 0, 1), []float32{1, 2, 3, 4}
	must(segment.WriteBase(ctx, store, file, &segment.Region{Centres: centroids}))
	first := &view.View{Collection: 1, Number: 1, Stamp: 11}
	second := &view.View{Collection: 1, Number: 2, Stamp: 12, LastRegion: 1, Regions: []view.Region{{ID: 1, File: file, Owners: []transport.Addr{"a"}}}}
	views := view.NewLedger(store, 1)
	must(errors.Join(views.Publish(ctx, &view.View{Collection: 1}, first), views.Publish(ctx, first, second)))

	byIndex, byGateway := &countingStore{Store: store}, &countingStore{Store: store}
	cache := ServeGateways(index, byIndex, func(catalog.ID) *view.Ledger { return views }, 1<<20)
	members := []meta.Member{{Addr: index.Self(), Roles: []string{meta.IndexRole}, Alive: true}}
	upstream := NewUpstream(gateway, func() []meta.Member { return members }, func() bool { return true })
	expect := func(when string, indexOpens, gatewayOpens int32) {
		t.Helper()
		for range 3 {
			base, err := segment.OpenBase(ctx, upstream.Heads(byGateway), file)
			if err != nil || !slices.Equal(base.Centres, centroids) {
				t.Fatalf("%s: read %+v, %v", when, base, err)
			}
		}
		if i, g := byIndex.opens.Swap(0), byGateway.opens.Swap(0); i != indexOpens || g != gatewayOpens {
			t.Errorf("%s: the index node opened the file %d times, and the gateway %d", when, i, g)
		}
	}
	expect("with few gateways", 0, 3)
	members = append(members, slices.Repeat([]meta.Member{{Roles: []string{meta.GatewayRole}}}, maxDirectGateways+1)...)
	expect("with many", 1, 0)
	cache.Expire(time.Now().Add(2 * keepForGateways))
	expect("much later", 1, 0)

	if got, err := upstream.View(ctx, first, 2); err != nil || got.Stamp != second.Stamp || !reflect.DeepEqual(got.Regions, second.Regions) {
		t.Errorf("the next view is %+v, %v", got, err)
	}
	if _, err := upstream.View(ctx, &view.View{Collection: 1, Number: 1, Stamp: 99}, 2); err == nil {
		t.Error("a difference was applied to the wrong view")
	}
	index.Close()
	expect("without the index node", 0, 3)
}
