package reader

import (
	"context"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
)

// gainsFromBound reports whether the request is an exact search that is worth an approximate one first. One
// with a filter is not, because the approximate search may have to test as many rows, and would have indexes built.
func (s *search) gainsFromBound() bool {
	q := &s.request
	return q.Exact && q.Field == nil && q.Filter == nil && q.After == nil && q.Metric == s.view.Metric && s.view.Atlas.Table.Cells() > boundedFromCells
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
	s.request.Exact, s.request.Projection = false, read.Projection{}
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

// reachesTinyRows reports whether the answer to an approximate search under IP may depend on the order of rows that are
// shorter than schema.MinNorm. Their squares underflow, so neither the cells nor the codes can rank them. Writes refuse
// such rows, but a change of metric, a restore or an earlier build may have left some.
//
// No such row scores more than MinNorm times the query's length, and an ordinary row hardly ever scores so little unless it
// scores zero. A row that scores zero counts only if it lies among tiny rows, where the search may have stopped at it.
func reachesTinyRows(q *read.Request, hits []read.Hit) bool {
	if !q.Approximate() || q.Metric != vector.IP {
		return false
	}
	var squares float64
	for _, x := range q.Vector {
		squares += float64(x) * float64(x)
	}
	limit := schema.MinNorm * math.Sqrt(squares)
	tiny := func(distance float32) bool { return distance != 0 && math.Abs(float64(distance)) < limit }
	return q.MaxDistance.Set && tiny(q.MaxDistance.Distance) || slices.ContainsFunc(hits, func(hit read.Hit) bool {
		return tiny(hit.Distance) || hit.Distance == 0 && tiny(hit.CentroidDistance)
	})
}
