package reader

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

func TestABoundFromAnApproximateSearchChangesNoExactAnswer(t *testing.T) {
	store := blob.NewMemory()
	v := writeShop(t, store)
	for _, metric := range []vector.Metric{vector.L2, vector.IP} {
		s := newShopper(t, store, v, metric, metric)
		for query := range uint64(30) {
			request := read.Request{
				Source:     read.Source{Metric: metric, Vector: shopData.Query(query), Exact: true},
				Collector:  read.Collector{Limit: []int{1, 10, 500}[query%3]},
				Projection: read.Projection{WantAttrs: true},
			}
			newSearch := func() *search {
				shards := []*growing.Segment{growing.New(v.Frontier)}
				return &search{Reader: s.Reader, view: s.view, request: request, snapshot: SnapshotAt(v.Frontier, shards...), patience: fanout.Scan.Timeout}
			}
			want, err := newSearch().answer(t.Context(), recall.Default)
			must(t, err)
			bounded := newSearch()
			got, err := bounded.answerAbove(t.Context(), recall.Default)
			must(t, err)
			same := func(a, b read.Hit) bool { return read.Compare(a, b) == 0 && slices.Equal(a.Attrs, b.Attrs) }
			if !bounded.request.MaxDistance.Set || !slices.EqualFunc(got.Hits, want.Hits, same) {
				t.Errorf("%v, query %d, within %v: got %v, want %v", metric, query, bounded.request.MaxDistance, got.Hits, want.Hits)
			}
		}
	}
}

// The rows that set the bound are deleted after the approximate search, so too few lie within it.
func TestAnExactSearchDropsABoundThatProvesTooSmall(t *testing.T) {
	const limit, deleted = 10, 200
	store := blob.NewMemory()
	v := writeShop(t, store)
	serveShop(t, store, v, vector.L2)
	shard, request := growing.New(v.Frontier), read.Request{
		Source:    read.Source{Vector: shopData.Query(1), Exact: true},
		Collector: read.Collector{Limit: deleted + limit},
	}
	newSearch := func() *search {
		s := newGatewayFor(t, store, v, vector.L2)
		return &search{Reader: s.Reader, view: s.view, request: request, snapshot: SnapshotAt(v.Frontier, shard), patience: fanout.Scan.Timeout}
	}
	nearest, err := newSearch().answer(t.Context(), recall.Default)
	must(t, err)
	deletion := &growing.Change{Time: v.Frontier + 1}
	for _, hit := range nearest.Hits[:deleted] {
		deletion.Deletes = append(deletion.Deletes, hit.Key)
	}

	// Each region is now reached through a proxy, which deletes the rows when it sees an exact search.
	var once sync.Once
	var bounded atomic.Bool
	for i := range v.Regions {
		proxy, owner := listen(t), v.Regions[i].Owners[0]
		v.Regions[i].Owners = []transport.Addr{proxy.Self()}
		proxy.Handle(protocol.KindReadSealed, func(r transport.Request) {
			var m protocol.ReadSealed
			if codec.Unmarshal(r.Body, &m) == nil && m.Request.Exact && m.Request.MaxDistance.Set {
				bounded.Store(true)
				once.Do(func() { shard.Append(deletion) })
			}
			proxy.Go(owner, transport.Bulk, protocol.KindReadSealed, r.Body, func(reply []byte, err error) {
				if err != nil {
					r.Fail(err)
				} else {
					r.Reply(reply)
				}
			})
		})
	}
	request.Limit = limit
	got, err := newSearch().answerAbove(t.Context(), recall.Default)
	must(t, err)
	want := nearest.Hits[deleted:]
	if !bounded.Load() || !slices.EqualFunc(got.Hits, want, func(a, b read.Hit) bool { return read.Compare(a, b) == 0 }) {
		t.Errorf("with a bound: %t; got %v, want %v", bounded.Load(), got.Hits, want)
	}
}

func TestOnlyAnAnswerThatReachesTinyRowsIsMadeExact(t *testing.T) {
	for _, c := range []struct {
		name  string
		query float32
		hit   read.Hit
		want  bool
	}{
		{"an ordinary row", 1, read.Hit{Distance: -0.5}, false},
		{"an ordinary row and a tiny query", 1e-25, read.Hit{Distance: -5e-26}, false},
		{"a row at right angles", 1, read.Hit{CentroidDistance: -0.1}, false},
		{"a zero query", 0, read.Hit{}, false},
		{"a tiny row", 1, read.Hit{Distance: -1e-25}, true},
		{"a tiny row that points away", 1, read.Hit{Distance: 1e-25}, true},
		{"a tiny row and a long query", 1e15, read.Hit{Distance: -1e-10}, true},
		{"a zero row among tiny ones", 1, read.Hit{CentroidDistance: 1e-27}, true},
	} {
		q := read.Request{Source: read.Source{Metric: vector.IP, Vector: []float32{c.query, 0}}}
		if got := reachesTinyRows(&q, []read.Hit{c.hit}); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}
