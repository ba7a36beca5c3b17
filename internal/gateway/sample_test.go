package gateway

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/recall"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/wait/waittest"
)

func TestANewKindIsSampledThoughItAlwaysFindsTheSamplerBusy(t *testing.T) {
	store := blob.NewMemory()
	s := newShopper(t, store, writeShop(t, store), vector.L2, vector.L2)
	s.g.samples = make(chan sample, maxWaitingSamples)
	for query := range uint64(100) {
		s.keys(read.Request{Vector: shopData.Query(query), Limit: 10}, recall.Default)
	}

	frontier := s.view.Frontier
	for _, limit := range slices.Concat(slices.Repeat([]int{10}, 50), slices.Repeat([]int{100}, 2*maxWaitingSamples)) {
		search := search{
			collection: s.collection, view: s.view, request: read.Request{Vector: shopData.Query(0), Limit: limit}, patience: slow.patience,
			mask: mask{shards: []*growing.Segment{growing.New(frontier)}, frontier: frontier, snapshot: frontier},
		}
		_, err := search.answer(t.Context(), recall.Default)
		must(t, err)
	}

	ctx, stop := context.WithCancel(t.Context())
	var sampler sync.WaitGroup
	defer sampler.Wait()
	defer stop()
	sampler.Go(func() { s.g.takeSamples(ctx) })
	waittest.Until(t, "both kinds to have estimates, and the view to be released", func() bool {
		return len(s.calibrator.Estimates()) == 2 && s.view.readers.Load() == 0
	})
}
