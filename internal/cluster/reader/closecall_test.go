package reader

import (
	"slices"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// missedAt returns how many of the ten nearest rows some searches miss at an nprobe, and checks each answer's form.
func (s *shopper) missedAt(nprobe float64, truths [][]int64) (missed int) {
	s.host.closeCallBy = time.Hour
	for query, truth := range truths {
		search := s.planned(uint64(query))
		search.nprobe = nprobe
		result, err := search.run(s.t.Context())
		must(s.t, err)
		if len(result.Hits) != len(truth) || !slices.IsSortedFunc(result.Hits, read.Compare) {
			s.t.Fatalf("query %d found %v", query, result.Hits)
		}
		for _, hit := range result.Hits {
			exact := vector.L2.Distance(search.request.Vector, shopData.Row(uint64(hit.Key.Int)))
			if hit.Distance < 0.99*exact || hit.Distance > 1.01*exact {
				s.t.Fatalf("query %d scored row %d as %v, not %v", query, hit.Key.Int, hit.Distance, exact)
			}
			if !slices.Contains(truth, hit.Key.Int) {
				missed++
			}
		}
	}
	return missed
}

func (s *shopper) truths(queries int) [][]int64 {
	truths := make([][]int64, queries)
	for query := range truths {
		request := read.Nearest(vector.L2, shopData.Query(uint64(query)), 10)
		request.Exact = true
		truths[query] = s.search(request, recall.Default)
	}
	return truths
}

func (s *shopper) closeCalls() int {
	var m dto.Metric
	must(s.t, s.host.metrics.closeCalls.Write(&m))
	return int(m.GetCounter().GetValue())
}

func TestCloseCallsCureMostOfWhatTheCodesMisorder(t *testing.T) {
	if testing.Short() {
		t.Skip("it compares 1,600 searches with exact ones")
	}
	for name, cache := range map[string]int64{"vectors": sealed.NoLimit, "refinements": 0} {
		store := blob.NewMemory()
		v, host := writeShop(t, store), sealed.NewHost(store, t.TempDir())
		host.VectorCache = cache
		serveShopOn(t, []*transport.Network{listen(t), listen(t), listen(t), listen(t)}, host, v, vector.L2)
		truths := newGatewayFor(t, store, v, vector.L2).truths(400)

		few, many := newGatewayFor(t, store, v, vector.L2), newGatewayFor(t, store, v, vector.L2)
		without, with := few.missedAt(10*closeCallCells-1, truths), many.missedAt(10*closeCallCells, truths)
		t.Logf("with %s on disk, %d close calls took the misses from %d to %d", name, many.closeCalls(), without, with)
		if few.closeCalls() > 0 || many.closeCalls() > len(truths)/5 || without-with < many.closeCalls()/8+1 {
			t.Fail()
		}
	}
}

func TestASlowSearchSettlesNoCloseCall(t *testing.T) {
	store := blob.NewMemory()
	s := newShopper(t, store, writeShop(t, store), vector.L2, vector.L2)
	s.host.closeCallBy = time.Hour
	for _, queued := range []time.Duration{2 * time.Hour, 0} {
		for query := range uint64(100) {
			search := s.planned(query)
			search.nprobe, search.timing.Queued = 10*closeCallCells, queued
			_, err := search.run(t.Context())
			must(t, err)
		}
		if settled := s.closeCalls(); (settled > 0) != (queued == 0) {
			t.Errorf("searches that had waited %v settled %d close calls", queued, settled)
		}
	}
}

func TestASearchAnswersFromItsEstimatesIfItsCloseCallFails(t *testing.T) {
	store := blob.NewMemory()
	v, behind, relay := writeShop(t, store), listen(t), listen(t)
	serveShopOn(t, []*transport.Network{behind}, sealed.NewHost(store, t.TempDir()), v, vector.L2)
	relay.Handle(protocol.KindReadSealed, func(r transport.Request) {
		go func() {
			var m protocol.ReadSealed
			if codec.Unmarshal(r.Body, &m) != nil || m.Request.Filter != nil {
				r.Fail(failure.NotServed.Errorf("the disk is damaged"))
				return
			}
			reply, err := relay.Call(t.Context(), behind.Self(), transport.Fast, protocol.KindReadSealed, r.Body)
			if err != nil {
				r.Fail(err)
				return
			}
			r.Reply(reply)
		}()
	})
	for i := range v.Regions {
		v.Regions[i].Owners = []transport.Addr{relay.Self()}
	}
	s := newGatewayFor(t, store, v, vector.L2)
	truths := s.truths(200)
	missed := s.missedAt(10*closeCallCells, truths)
	if s.closeCalls() == 0 || missed > 10*len(truths)/20 {
		t.Errorf("after %d failed close calls, the searches missed %d rows", s.closeCalls(), missed)
	}
}
