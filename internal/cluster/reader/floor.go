package reader

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// maxVectorsSkipped bounds the originals fetched for rows that may lie below a floor.
const maxVectorsSkipped = 1024

// answerAbove answers a request that may have a floor. The index can only find the
// nearest rows, so it asks for ever more of those, and in the end compares with all.
func (s *search) answerAbove(ctx context.Context, target float64) (read.Result, error) {
	asked := s.request
	if s.request.Floor = (read.Bound{}); !asked.Floor.Set || asked.Metric == vector.L2 && asked.Floor.Distance <= 0 {
		if s.gainsFromBound() {
			return s.answerWithinBound(ctx, target)
		}
		return s.answer(ctx, target)
	}
	most := read.MaxLimit
	if asked.WantVector {
		most = maxVectorsSkipped
	}
	for limit := 4 * asked.Limit; asked.Approximate() && limit <= most; limit *= 8 {
		s.request.Limit = limit
		found, err := s.answer(ctx, target)
		if err != nil {
			return read.Result{}, err
		}
		above := slices.DeleteFunc(slices.Clone(found.Hits), func(hit read.Hit) bool { return !asked.Floor.Admits(hit.Distance) })
		// An approximate search misses mostly its last rows, so those are not used.
		if len(found.Hits) < limit || len(above) >= asked.Limit+limit/2 {
			return read.Result{Hits: above[:min(len(above), asked.Limit)]}, nil
		}
	}
	s.request = asked
	s.request.Exact = true
	return s.answer(ctx, target)
}
