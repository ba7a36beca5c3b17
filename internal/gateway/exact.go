package gateway

import (
	"context"

	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/recall"
)

// gainsFromBound reports whether the request is an exact search that is worth an approximate one first. One
// with a filter is not, because the approximate search may have to test as many rows, and would have indexes built.
func (s *search) gainsFromBound() bool {
	q := &s.request
	return q.Mode == read.Exact && q.Filter == nil && q.Metric == s.view.metric && s.view.atlas.Table.Cells() > boundedFromCells
}

// boundedFromCells is the size of collection at which an approximate search probes a small part of it.
const boundedFromCells = 8 * exhaustiveCells

// answerWithinBound answers an exact search with the help of an approximate one, whose last
// distance tells the query nodes how far to look. Without it each node would find its own nearest
// rows, and read their originals, however far they were from the query.
//
// The bound comes from approximate scores, so it is not trusted. If the exact search does not find
// enough rows within it, it is made again with none.
func (s *search) answerWithinBound(ctx context.Context, target float64) (read.Result, error) {
	asked := s.request
	s.request.Mode, s.request.WantAttrs, s.request.WantVector = read.Nearest, false, false
	guess, err := s.answer(ctx, recall.Default)
	if err != nil {
		return read.Result{}, err
	}
	s.request = asked
	if k := asked.Limit; k > 0 && len(guess.Hits) == k {
		s.request.MaxDistance = boundAbove(guess.Hits[k-1].Distance)
		result, err := s.answer(ctx, target)
		if err != nil || len(result.Hits) == k && result.Hits[k-1].Distance <= s.request.MaxDistance.Distance {
			return result, err
		}
		s.request = asked
	}
	return s.answer(ctx, target)
}

// boundAbove returns a bound that is very likely to exceed the true value of an approximate distance.
func boundAbove(distance float32) read.Bound {
	return read.Bound{Set: true, Distance: distance + scoreTolerance*max(distance, -distance)}
}
