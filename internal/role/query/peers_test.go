package query

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// ownedBy returns w with other owners for every region.
func (w *world) ownedBy(owners ...transport.Addr) *world {
	v := *w.View
	v.Regions = slices.Clone(v.Regions)
	for i := range v.Regions {
		v.Regions[i].Owners = owners
	}
	return &world{&v, w.rows}
}

// A node borrows every region, follows some views that do not give it any, and is then
// prepared with only the recent deltas, which come by courier.
func TestBorrowedRegionsAndParcelsAgreeWithTheModel(t *testing.T) {
	for seed := range uint64(4) {
		key, metric := []schema.Type{schema.Int64, schema.String}[seed%2], vector.Metric(seed%3)
		lender := start(t, seed, key, metric)
		h := startOn(t, lender.node.Store, seed, key, metric)
		var parcels, lent atomic.Int32
		lender.node.Net.Serve(protocol.KindParcel, 64, func(ctx context.Context, body []byte) ([]byte, error) {
			var ask protocol.AskParcel
			_ = codec.Unmarshal(body, &ask)
			all, err := segment.ReadParcels(ctx, lender.node.Store, ask.Delta.File)
			if err != nil {
				return nil, err
			}
			parcels.Add(1)
			return all.Pack(ask.Regions), nil
		})
		lender.node.Net.Serve(protocol.KindPage, maxPages, func(ctx context.Context, body []byte) ([]byte, error) {
			lent.Add(1)
			return lender.server.page(ctx, body, nil)
		})
		advance := func(change ...func(*world) *world) *world {
			w := lender.draft()
			for _, f := range append(change, lender.seal) {
				f(w)
			}
			w.Deltas[len(w.Deltas)-1].Bytes = 1 // more than any region here
			w.Oldest, w.Floor = lender.now.Number, lender.now.Frontier
			lender.publish(w)
			return w
		}
		h.publish(advance().ownedBy(elsewhere))
		for range 10 {
			h.publish(advance(lender.compact).ownedBy(elsewhere))
			h.publish(advance().ownedBy(elsewhere))
			_, err := protocol.PreloadMethod.Call(t.Context(), h.node.Net, h.node.Net.Self(), *lender.now.View)
			h.must(err)
			h.publish(advance(lender.merge).ownedBy(elsewhere))
			for range 2 {
				w := advance().ownedBy(h.node.Net.Self())
				h.await("a view to be prepared", func() bool {
					ask := protocol.Prepare{View: *w.Recent(), Couriers: []transport.Addr{lender.node.Net.Self()}}
					prepared, err := protocol.PrepareMethod.Call(t.Context(), h.node.Net, h.node.Net.Self(), ask)
					h.must(err)
					return len(prepared.Regions) == len(w.Regions)
				})
				h.check(w)
				h.publish(w)
			}
		}
		if parcels.Load() == 0 || lent.Load() == 0 {
			t.Errorf("%d parcels were sent and %d pages lent", parcels.Load(), lent.Load())
		}
	}
}

func TestAMoveWaitsForItsViewAndEndsWithItsRegion(t *testing.T) {
	h := start(t, 1, schema.Int64, vector.L2)
	f, w := newFollower(h.node, h.def, h.server.host, nil), h.seal(h.draft()).ownedBy(elsewhere)
	f.preload(w.View)
	wanted := func() int {
		wanted := map[string]view.Region{}
		f.wantPreloads(wanted, f.preloads[w.Regions[0].File].expires)
		return len(wanted)
	}
	early := wanted()
	f.published = w.View
	timely := wanted()
	f.published = &view.View{Number: w.Number + 1}
	if late := wanted(); early != 0 || timely != 1 || late != 0 {
		t.Errorf("it wanted %d, %d and %d regions", early, timely, late)
	}
}
