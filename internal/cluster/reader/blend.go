package reader

import (
	"context"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// takeWithBlend takes the sample, and then checks a blend of its kind's queries, unless urgent
// samples are waiting. Package recall says what blends are for. It returns how many cells were searched.
func (x sample) takeWithBlend(ctx context.Context) (cells int) {
	s := x.reference
	s.view.Readers.Add(1)
	defer s.view.Readers.Add(-1)
	request := read.Nearest(s.request.Metric, nil, s.request.Limit)
	request.Filter = s.request.Filter
	cells = x.take(ctx)
	if len(s.sampleQueue()) > 1 || s.calibration.SampleIsUrgent() {
		return cells
	}
	return cells + x.checkBlend(ctx, request)
}

// checkBlend gives a request the vector of the blend that is due, if any. It answers
// that as it would a client's, samples the answer, and returns how many cells were searched.
func (x sample) checkBlend(ctx context.Context, request read.Request) (cells int) {
	sampled := x.reference
	defer sampled.recoverPanic("the sampling of recall")
	query, calibration := sampled.calibration.BeginBlend()
	if query == nil {
		return 0
	}
	if request.Metric == vector.Cosine {
		vector.Normalize(query, query)
	}
	request.Vector = query
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()

	var answer sample
	s := search{Reader: sampled.Reader, view: sampled.view, snapshot: sampled.snapshot, request: request}
	s.searchPlan = searchPlan{nprobe: calibration.NProbe, calibration: calibration, precise: x.precise, blend: &answer}
	if _, err := s.run(ctx); err != nil {
		return int(s.nprobe)
	}
	answer.reference.precise = x.precise // Only the misses that more cells would cure are to count.
	s.view.Readers.Add(1)
	return answer.nprobe + answer.take(ctx)
}
