package reader

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

func TestANewKindIsSampledThoughItAlwaysFindsTheSamplerBusy(t *testing.T) {
	store := blob.NewMemory()
	s := newShopper(t, store, writeShop(t, store), vector.L2, vector.L2)
	s.host.samples = make(chan sample, maxWaitingSamples)
	for query := range uint64(100) {
		s.keys(read.Nearest(vector.L2, shopData.Query(query), 10), recall.Default)
	}

	frontier := s.view.Frontier
	for _, limit := range slices.Concat(slices.Repeat([]int{10}, 50), slices.Repeat([]int{100}, 2*maxWaitingSamples)) {
		search := search{
			Reader: s.Reader, view: s.view, request: read.Nearest(vector.L2, shopData.Query(0), limit), patience: fanout.Scan.Timeout,
			snapshot: SnapshotAt(frontier, growing.New(frontier)),
		}
		_, err := search.answer(t.Context(), recall.Default)
		must(t, err)
	}

	ctx, stop := context.WithCancel(t.Context())
	var sampler sync.WaitGroup
	defer sampler.Wait()
	defer stop()
	sampler.Go(func() { s.host.TakeSamples(ctx) })
	waittest.Until(t, "both kinds to have estimates, and the view to be released", func() bool {
		return len(s.calibrator.Estimates()) == 2 && s.view.Readers.Load() == 0
	})
}

// The gateway routes by centroids that are not those of the cells, so half of the rows lie where no route leads.
func TestTheRecallMetricSeesRowsThatRoutingCannotReach(t *testing.T) {
	store, misleading := blob.NewMemory(), blob.NewMemory()
	v := writeShop(t, store)
	for i, r := range v.Regions {
		base, err := segment.OpenBase(t.Context(), store, r.File)
		must(t, err)
		if i%2 == 0 {
			for j := range base.Centres {
				base.Centres[j] += 100
			}
		}
		must(t, segment.WriteBase(t.Context(), misleading, r.File, &segment.Region{Centres: base.Centres}))
	}
	serveShop(t, store, v, vector.L2)
	// Each search has a gateway of its own, which has not yet learnt to probe more.
	var truth, estimate float64
	const searches = 30
	for query := range uint64(searches) {
		s := newGatewayFor(t, misleading, v, vector.L2)
		request := read.Nearest(vector.L2, shopData.Query(query), 10)
		got := s.keys(request, recall.Default)
		request.Exact = true
		want := s.keys(request, recall.Default)
		truth += float64(len(slices.DeleteFunc(got, func(key int64) bool { return !slices.Contains(want, key) }))) / 10 / searches
		estimate += s.calibrator.Estimates()[0].Recall / searches
	}
	if truth > 0.8 || math.Abs(truth-estimate) > 0.01 {
		t.Errorf("the recall is %.3f, which should be poor, and is estimated at %.3f", truth, estimate)
	}
}

func TestNearReferencesTakeOverFromAuditsAndGiveTheSameRecall(t *testing.T) {
	store := blob.NewMemory()
	s := newShopper(t, store, writeShop(t, store), vector.L2, vector.L2)
	const searches, target = 150, 0.8
	var truth float64
	samples, audits := 0, 0
	for query := range uint64(searches) {
		s.nextAudit.Store(math.MaxInt64) // Only the calibrator asks for audits.
		request := read.Nearest(vector.L2, shopData.Query(query), 10)
		got := s.search(request, target)
		if len(s.host.samples) == 0 {
			continue
		}
		samples++
		if (<-s.host.samples).take(t.Context()) >= s.view.Atlas.Table.Cells() {
			audits++
		}
		request.Exact = true
		want := s.search(request, target)
		truth += float64(len(slices.DeleteFunc(got, func(key int64) bool { return !slices.Contains(want, key) }))) / 10
	}
	truth /= float64(samples)
	estimate := s.calibrator.Estimates()[0].Recall
	t.Logf("%d of %d samples searched every cell; the recall is %.3f, and is estimated at %.3f", audits, samples, truth, estimate)
	if audits == 0 || 2*audits > samples || math.Abs(truth-estimate) > 0.02 {
		t.Error("want a few such samples, and an estimate within 0.02")
	}
}

// Bug 701.
func TestCostlyFiltersHaveASamplerOfTheirOwn(t *testing.T) {
	store := blob.NewMemory()
	s := newShopper(t, store, writeShop(t, store), vector.L2, vector.L2)
	key, frontier := shopSchema.Key.Name, s.view.Frontier
	costly, err := filter.Parse(strings.Repeat(key+" % 2 >= 0 or ", 600)+key+" > 0", shopSchema, nil)
	must(t, err)
	request := read.Nearest(vector.L2, shopData.Query(0), 10)
	request.Filter = costly
	search := search{Reader: s.Reader, view: s.view, request: request, snapshot: SnapshotAt(frontier, growing.New(frontier))}
	_, err = search.answer(t.Context(), recall.Default)
	must(t, err)
	if len(s.host.samples) != 0 || len(s.host.costlySamples) != 1 {
		t.Errorf("%d samples wait with the usual ones, and %d apart", len(s.host.samples), len(s.host.costlySamples))
	}
}

func TestOnlyALargeAuditThatIsNeededWaitsForTheLast(t *testing.T) {
	s := search{Reader: &Reader{}}
	s.nextAudit.Store(int64(time.Minute))
	s.earliestAudit.Store(int64(10 * time.Second))
	s.calibration = s.calibrator.Begin(recall.Kind{Limit: 10, Target: recall.Default}, largeAudit)
	small, early, late := s.auditIsDue(largeAudit, time.Second), s.auditIsDue(largeAudit+1, time.Second), s.auditIsDue(largeAudit+1, 10*time.Second)
	if !small || early || !late {
		t.Errorf("a small audit is due: %v; a large one, early: %v, and later: %v", small, early, late)
	}
}
