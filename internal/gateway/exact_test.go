package gateway

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/recall"
	"github.com/parcelbright/tidewater/internal/vector"
)

func TestABoundFromAnApproximateSearchChangesNoExactAnswer(t *testing.T) {
	store := blob.NewMemory()
	v := writeShop(t, store)
	for _, metric := range []vector.Metric{vector.L2, vector.IP} {
		s := newShopper(t, store, v, metric, metric)
		for query := range uint64(30) {
			request := read.Request{Mode: read.Exact, Metric: metric, Vector: shopData.Query(query), Limit: []int{1, 10, 500}[query%3], WantAttrs: true}
			newSearch := func() *search {
				shards := []*growing.Segment{growing.New(v.Frontier)}
				return &search{collection: s.collection, view: s.view, request: request, mask: mask{shards: shards, frontier: v.Frontier, snapshot: v.Frontier}, patience: slow.patience}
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
