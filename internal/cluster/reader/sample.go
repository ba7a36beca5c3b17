package reader

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// A gateway measures recall by taking some of the answers that it really gave, and comparing
// each with a search of every cell and every growing row of the same snapshot, under the same filter.
// That reference does no routing, so whatever lowers recall is counted: cells not probed, rows that
// lie where no route leads, nodes left out, shed load and quantisation.

const (
	// scoreTolerance is twice the error that a score may have.
	scoreTolerance = 0.02
	// sampleTimeout ends a reference search that a costly filter or a failed node holds up.
	sampleTimeout = 10 * time.Second
	// maxWaitingSamples bounds the samples that wait for the sampler, each of which holds a view.
	maxWaitingSamples = 4
	// After a sample, the sampler rests for restPerCell for each cell of the reference, which is
	// several times the processor time that they took. That keeps sampling to a fraction of one
	// core even while every class of search is new, so a larger collection is sampled less often.
	restPerCell = 5 * time.Microsecond
)

// finish tells the calibrator about an approximate search that gave some hits, and hands it to
// the sampler if it is due and there is room.
func (s *search) finish(sealed *sealedAnswer, hits []read.Hit) {
	now := time.Duration(wait.Elapsed())
	due := s.calibration.Finish(sealed.nprobe, sealed.reprobed, now)
	if !due {
		return
	}
	// The common kinds can keep the sampler busy, so the rest of the queue is kept for urgent samples.
	waiting := len(s.host.samples)
	if waiting == cap(s.host.samples) || waiting > 0 && !s.calibration.SampleIsUrgent() {
		return
	}
	reference := &search{Reader: s.Reader, view: s.view, snapshot: s.snapshot, request: s.request}
	reference.searchPlan = searchPlan{calibration: s.calibration, precise: true}
	reference.request.Vector = slices.Clone(s.request.Vector)
	s.view.Readers.Add(1)
	select {
	case s.host.samples <- sample{reference, slices.Clone(hits)}:
		s.calibration.BeginSample(now)
	default:
		s.view.Readers.Add(-1)
	}
}

// sample is an answer, and the search that is to check it. It holds that search's view.
type sample struct {
	reference *search
	hits      []read.Hit
}

// takeSamples checks one answer at a time, until ctx ends.
func (h *Host) TakeSamples(ctx context.Context) {
	for {
		select {
		case next := <-h.samples:
			next.take(ctx)
			v := next.reference.view
			_ = wait.Sleep(ctx, time.Duration(v.Atlas.Table.Cells()*vector.Breadth(v.Schema.Dim))*restPerCell)
		case <-ctx.Done():
			return
		}
	}
}

func (x sample) take(ctx context.Context) {
	s, limit := x.reference, x.reference.request.Limit
	defer s.view.Readers.Add(-1)
	defer s.recoverPanic("the sampling of recall")
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()

	// The extra rows give the exact distances of those hits that only just fell outside the truth.
	s.request.Limit = min(limit+4+limit/8, read.MaxLimit)
	s.request.WantAttrs, s.request.WantVector = false, false
	if len(x.hits) == limit {
		s.request.MaxDistance = boundAbove(x.hits[limit-1].Distance)
	}
	truth, err := s.run(ctx)
	if err == nil {
		s.calibration.AddSample(missed(x.hits, truth.Hits, limit))
	}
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
