package serving

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Bug 197. A read begins while the gateway holds views 3, 2 and 1. It fails in view 3, and by
// then the gateway holds other views, and has trimmed its mirror to the oldest of them.
func TestAReadDoesNotFallBackOnAReleasedView(t *testing.T) {
	const dim = 32
	refused := failure.NotServed.Errorf("the node does not have the view")
	down := failure.Unavailable.Errorf("the node is down")
	noStore := failure.Unavailable.Errorf("%w", failure.VectorsUnreadable)
	for name, c := range map[string]struct {
		heldLater []uint64
		failures  map[uint64]error // by view
		wantAsked []uint64
		wantErr   error
	}{
		"it turns to the newest view":        {[]uint64{5, 4}, map[uint64]error{3: refused}, []uint64{3, 5}, nil},
		"it does so only once":               {[]uint64{5, 4}, map[uint64]error{3: down, 5: down}, []uint64{3, 5}, failure.Unavailable},
		"it does not repeat a view":          {[]uint64{3}, map[uint64]error{3: down}, []uint64{3}, failure.Unavailable},
		"it does not wait for a store again": {[]uint64{5, 4}, map[uint64]error{3: noStore}, []uint64{3}, failure.Unavailable},
		"it still uses a view that is held":  {[]uint64{4, 3, 2}, map[uint64]error{3: refused}, []uint64{3, 2}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			store, node := blob.NewMemory(), listen(t)
			regions := []view.Region{{ID: 1, File: "base", Owners: []transport.Addr{node.Self()}}}
			must(t, segment.WriteBase(t.Context(), store, "base", &segment.Region{Centres: make([]float32, dim)}))
			cells, err := cellmap.NewCache(store).Open(t.Context(), regions, dim, vector.L2)
			must(t, err)
			coll := newCollection(t)
			coll.def.Store(&catalog.Collection{})
			views := map[uint64]*heldView{}
			for n := uint64(1); n <= 5; n++ {
				v := &view.View{Number: view.Number(n), Stamp: n, Frontier: hlc.Timestamp(n), Regions: regions}
				views[n] = coll.hold(v, &catalog.Collection{Schema: schema.Schema{Dim: dim}}, cells)
			}
			mirror := growing.New(0)
			mirror.Append(&growing.Change{Time: 6})
			holdOnly := func(numbers ...uint64) {
				var held []*heldView
				for _, n := range numbers {
					held = append(held, views[n])
				}
				coll.held.Store(&held)
				mirror.Trim(held[len(held)-1].Frontier)
			}
			holdOnly(3, 2, 1)

			var mu sync.Mutex // guards asked
			var asked []uint64
			node.Handle(protocol.KindReadSealed, func(r transport.Request) {
				mu.Lock()
				defer mu.Unlock()
				var m protocol.ReadSealed
				if err := codec.Unmarshal(r.Body, &m); err != nil {
					r.Fail(err)
					return
				}
				asked = append(asked, m.Stamp)
				holdOnly(c.heldLater...)
				if err := c.failures[m.Stamp]; err != nil {
					r.Fail(err)
					return
				}
				r.Reply(codec.Marshal(&read.Result{}))
			})

			q := Query{Requests: []read.Request{{Source: read.Source{Vector: make([]float32, dim), Exact: true}, Collector: read.Collector{Limit: 10}}}}
			answer, err := coll.answer(t.Context(), reader.SnapshotAt(4, mirror), q)
			mu.Lock()
			defer mu.Unlock()
			if !errors.Is(err, c.wantErr) || !slices.Equal(slices.Compact(asked), c.wantAsked) {
				t.Errorf("it asked in views %v and got %v, want %v and %v", asked, err, c.wantAsked, c.wantErr)
			}
			if answer.Timing.Rounds != len(c.wantAsked) { // Bug 2020.
				t.Errorf("its timing covers %d rounds, of %d", answer.Timing.Rounds, len(c.wantAsked))
			}
		})
	}
}

// Bug 2020. A search's first attempt waits for silent query nodes, and its view is released meanwhile.
func TestAFirstAttemptIsTimedOnceWhetherOrNotItsViewIsStillHeld(t *testing.T) {
	const dim, waited = 32, time.Hour
	cells, err := cellmap.NewCache(blob.NewMemory()).Open(t.Context(), nil, dim, vector.L2)
	must(t, err)
	for _, released := range []bool{false, true} {
		coll, def := newCollection(t), &catalog.Collection{Schema: schema.Schema{Dim: dim}}
		coll.def.Store(def)
		coll.Logs = logsAtEpoch{}
		tried, other := coll.hold(&view.View{Number: 1, Frontier: 1}, def, cells), coll.hold(&view.View{Number: 2}, def, cells)
		held := []*heldView{tried, other}
		if released {
			held = held[1:]
		}
		coll.held.Store(&held)
		mirror := growing.New(0)
		mirror.Append(&growing.Change{Time: 6})

		q := Query{Requests: []read.Request{{Source: read.Source{Vector: make([]float32, dim), Exact: true}, Collector: read.Collector{Limit: 10}}}}
		q.first = &firstAttempt{view: tried, answer: Answer{Timing: reader.Timing{Sealed: waited}}, err: failure.Unavailable.Errorf("the node is silent")}
		answer, err := coll.answer(t.Context(), reader.SnapshotAt(4, mirror), q)
		must(t, err)
		if got := answer.Timing.Sealed.Round(waited); got != waited {
			t.Errorf("released=%v: the wait for query nodes is given as %v, want %v", released, got, waited)
		}
	}
}
