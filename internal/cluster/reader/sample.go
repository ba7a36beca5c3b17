package reader

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
)

// A gateway measures recall by taking some of the answers that it really gave, and comparing each with
// a reference: a more careful search of the same snapshot, under the same filter. A full reference searches
// every cell and every growing row. It does no routing, so whatever lowers recall is counted: cells not
// probed, rows that lie where no route leads, nodes left out, shed load and quantisation. In a large
// collection most samples have only a near reference, and package recall corrects for what that overlooks.

const (
	// scoreTolerance is twice the error that a score may have.
	scoreTolerance = 0.02
	// sampleTimeout ends a reference search that a costly filter or a failed node holds up.
	sampleTimeout = 10 * time.Second
	// maxWaitingSamples bounds the samples that wait for the sampler, each of which holds a view.
	maxWaitingSamples = 4
	// A near reference probes nearFactor times the cells that the answer did, and at least minNearCells.
	nearFactor, minNearCells = 5, 256
	// After a sample, the sampler rests for restPerCell for each cell of the references, which is
	// about ten times the processor time that they took. That keeps sampling to a fraction of one
	// core even while every class of search is new.
	restPerCell = 5 * time.Microsecond
	// Unless the calibrator needs one sooner, a full reference follows the last after auditGapPerCell
	// for each cell of the collection. Those then take about 1% of a core.
	auditGapPerCell = 60 * time.Microsecond
	// An audit of more cells than this earns a rest of seconds, so it then delays only the next audit. Otherwise
	// the calibrator would have too few samples to settle. See journal/search/calibrating-a-large-collection.md.
	largeAudit, largeAuditRest = 50_000, 2 * restPerCell
	// In a large cluster a reference also makes many calls. Beyond fewCalls those count too: one in
	// a packet of its own takes 500 µs or more at its two ends, as cellsPerCall cells do.
	fewCalls, cellsPerCall = 16, 1000
)

// finish tells the calibrator about an approximate search that gave some hits, and hands it to
// the sampler if it is due and there is room.
func (s *search) finish(sealed *sealedAnswer, hits []read.Hit) {
	if s.reference {
		return
	}
	if s.blend != nil {
		*s.blend = s.sample(sealed, hits)
		return
	}
	now := time.Duration(wait.Elapsed())
	due := s.calibration.Finish(sealed.nprobe, sealed.reprobed, now)
	s.calibration.OfferQuery(s.request.Vector)
	if !due || !s.host.fanout.MaySample(now) {
		return
	}
	// The common kinds can keep the sampler busy, so the rest of the queue is kept for urgent samples.
	queue := s.sampleQueue()
	waiting := len(queue)
	if waiting == cap(queue) || waiting > 0 && !s.calibration.SampleIsUrgent() {
		return
	}
	s.view.Readers.Add(1)
	select {
	case queue <- s.sample(sealed, hits):
		s.calibration.BeginSample(now)
	default:
		s.view.Readers.Add(-1)
	}
}

// sampleQueue keeps the samples of costly filters apart, because each can take all of sampleTimeout.
func (s *search) sampleQueue() chan sample {
	if s.request.Filter.Costly() {
		return s.host.costlySamples
	}
	return s.host.samples
}

// sample returns the means to check the search's answer.
func (s *search) sample(sealed *sealedAnswer, hits []read.Hit) sample {
	reference := &search{Reader: s.Reader, view: s.view, snapshot: s.snapshot, request: s.request}
	reference.searchPlan = searchPlan{calibration: s.calibration, precise: true, reference: true}
	reference.request.Vector = slices.Clone(s.request.Vector)
	return sample{reference, slices.Clone(hits), s.nearCells(sealed), sealed.nprobe, s.precise}
}

// nearCells returns how many cells a near reference should probe, or zero if it would save too little,
// or if the answer came partly from regions that were searched whole.
func (s *search) nearCells(sealed *sealedAnswer) int {
	cells := max(nearFactor*sealed.nprobe, minNearCells)
	if sealed.cells == nil || sealed.complete != nil || 3*cells > s.view.Atlas.Table.Cells() {
		return 0
	}
	return cells
}

// sample is an answer, and the search that is to check it. It holds that search's view.
type sample struct {
	reference *search
	hits      []read.Hit
	nearCells int  // zero if only a full reference will do
	nprobe    int  // of the answer
	precise   bool // the answer was ranked by raw vectors
}

// TakeSamples checks one answer at a time, until ctx ends.
func (h *Host) TakeSamples(ctx context.Context) { takeSamples(ctx, h.samples) }

// TakeCostlySamples is TakeSamples for searches with costly filters.
func (h *Host) TakeCostlySamples(ctx context.Context) { takeSamples(ctx, h.costlySamples) }

func takeSamples(ctx context.Context, queue <-chan sample) {
	for {
		select {
		case next := <-queue:
			cells := next.takeWithBlend(ctx)
			_ = wait.Sleep(ctx, next.timeFor(cells, restPerCell))
		case <-ctx.Done():
			return
		}
	}
}

// timeFor multiplies a time for each cell of 128 dimensions by some cells of the sample's collection.
// It is longer where many gateways pool their samples.
func (x sample) timeFor(cells int, each time.Duration) time.Duration {
	slowdown := x.reference.calibrator.Slowdown(time.Duration(wait.Elapsed()))
	return time.Duration(slowdown*float64(cells*vector.Breadth(x.reference.view.Schema.Dim))) * each
}

func cellsForCalls(calls int) int { return cellsPerCall * max(calls-fewCalls, 0) }

// take runs the sample's references, and returns for how many cells the sampler should rest.
func (x sample) take(ctx context.Context) (cells int) {
	s, limit := x.reference, x.reference.request.Limit
	defer s.view.Readers.Add(-1)
	defer s.recoverPanic("the sampling of recall")
	defer func() { cells += cellsForCalls(s.timing.Calls) }()
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()

	// The extra rows give the exact distances of those hits that only just fell outside the truth.
	s.request.Limit = min(limit+4+limit/8, read.MaxLimit)
	s.request.WantAttrs, s.request.WantVector = false, false
	if len(x.hits) == limit {
		s.request.MaxDistance = boundAbove(x.hits[limit-1].Distance)
	}
	var seen float64
	all, now := s.view.Atlas.Table.Cells(), time.Duration(wait.Elapsed())
	if x.nearCells > 0 {
		s.nprobe = float64(x.nearCells)
		near, err := s.run(ctx)
		if err != nil {
			return x.nearCells
		}
		seen = missed(x.hits, near.Hits, limit)
		if !s.auditIsDue(all, now) {
			s.calibration.AddNearSample(seen)
			return x.nearCells
		}
		s.nprobe = 0
		s.nextAudit.Store(int64(now + x.timeFor(all+cellsForCalls(len(s.view.Owners())), auditGapPerCell)))
		if all > largeAudit {
			s.earliestAudit.Store(int64(now + x.timeFor(all, largeAuditRest)))
			all = 0
		}
	}
	truth, err := s.run(ctx)
	switch {
	case err != nil:
	case x.nearCells > 0:
		s.calibration.AddAudit(missed(x.hits, truth.Hits, limit), seen)
	default:
		s.calibration.AddSample(missed(x.hits, truth.Hits, limit))
	}
	return x.nearCells + all
}

// auditIsDue reports whether a near reference should be followed by one of so many cells.
func (s *search) auditIsDue(cells int, now time.Duration) bool {
	// Large audits are scarce, and the calibrator learns no blind spot from a blend's.
	if cells > largeAudit && (int64(now) < s.earliestAudit.Load() || s.calibration.IsBlend()) {
		return false
	}
	return int64(now) >= s.nextAudit.Load() || s.calibration.NeedsAudit()
}

// probeNear asks the sealed side for a near reference. It has one round, which leaves out no node.
func (s *search) probeNear(ctx context.Context, request read.Request) (sealedAnswer, error) {
	request.LongRows = request.Metric == vector.IP
	ring := s.view.Atlas.Table.RouteWide(request.Vector, int(s.nprobe), nil, nil)
	cells := make([]schema.Tag, len(ring))
	for i, probe := range ring {
		cells[i] = s.view.Atlas.Tag(probe)
	}
	parts := s.view.withLongRegions(s.view.partsFor(ring), &request, len(ring))
	results, err := s.call(request, fanout.Scan).Read(ctx, append(parts, s.view.strays...))
	return sealedAnswer{results: results, cells: cells}, err
}

// missed returns the fraction of the first limit rows of truth that hits lack. Any row as near
// as the last of them will do, since copies of one vector tie.
func missed(hits, truth []read.Hit, limit int) float64 {
	wanted := min(limit, len(truth))
	if wanted == 0 {
		return 0
	}
	exact := make(map[schema.Key]float32, len(truth))
	for _, hit := range truth {
		exact[hit.Key] = hit.Distance
	}
	lacking := wanted
	for _, hit := range hits {
		distance, known := exact[hit.Key]
		if !known {
			distance = hit.Distance
		}
		if distance <= truth[wanted-1].Distance {
			lacking--
		}
	}
	return float64(max(lacking, 0)) / float64(wanted)
}

// Calibrator returns what learns from the samples.
func (r *Reader) Calibrator() *recall.Calibrator { return &r.calibrator }
