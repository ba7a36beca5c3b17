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

func TestTheSampleOfASweptSearchDoesNotProbeEveryCell(t *testing.T) {
	store := blob.NewMemory()
	s := newShopper(t, store, writeShop(t, store), vector.L2, vector.L2)
	swept := search{collection: s.collection, view: s.view, request: read.Request{Vector: shopData.Query(0), Limit: 10}}
	swept.plan(recall.Default)
	complete := make([]bool, shopRegions)
	complete[3] = true
	swept.finish(&sealedAnswer{nprobe: 20, complete: complete}, nil)

	parts, growingCells := (<-s.g.samples).reference.referenceParts(swept.request.Vector)
	whole := slices.DeleteFunc(slices.Clone(parts), func(p part) bool { return p.id != s.view.routed[3].id })
	if len(whole) != 1 || whole[0].cells != nil || growingCells != nil {
		t.Errorf("the region that the search took whole is asked for as %v, and the growing rows in %d cells", whole, len(growingCells))
	}
	if cells := s.view.cellsIn(parts); 2*cells > s.view.atlas.Table.Cells() {
		t.Errorf("the reference probes %d cells of %d", cells, s.view.atlas.Table.Cells())
	}
}
