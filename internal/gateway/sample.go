package gateway

import (
	"context"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/recall"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/snapshot"
)

const (
	// A sample costs as much as a dozen searches, so once the curve has settled
	// they take under 2% of a busy gateway's work.
	searchesPerSample = 800
	// sampleAtLeastEvery keeps a quiet gateway's curve from growing old.
	sampleAtLeastEvery = 500 * time.Millisecond
	// referenceFactor is how much harder the search is that stands in for the
	// truth. It misses about a thirtieth as much, and unlike an exact search it
	// costs no more in a larger collection.
	referenceFactor = 8
	// leastEffort finds a row by its own vector even if its cell is no longer
	// quite the nearest, however easy the sampled queries were.
	leastEffort = 8
)

// gauge measures the recall of the searches with similar limits.
type gauge struct {
	curve    atomic.Pointer[recall.Curve]
	searches atomic.Int64 // since the last sample began
	sampled  atomic.Int64 // when it did
	tuner    recall.Tuner // for Gateway.takeSamples alone
}

// tune gives a routable search the effort that its recall needs, and now and
// then has it sampled.
func (s *search) tune(target float64) {
	cells := s.view.atlas.Table.Cells()
	if s.request.Mode != read.Nearest || s.request.Filter != nil || s.request.Metric != s.view.metric || cells <= 1 {
		return
	}
	g := &s.gauges[bits.Len(uint(s.request.Limit))]
	curve := g.curve.Load()
	s.setEffort(max(curve.Effort(target, cells), leastEffort))

	now := elapsed()
	if curve.Settled(cells) && g.searches.Add(1) < searchesPerSample && now < g.sampled.Load()+int64(sampleAtLeastEvery) {
		return
	}
	c, request := s.collection, read.Request{Metric: s.request.Metric, Vector: slices.Clone(s.request.Vector), Limit: s.request.Limit}
	select {
	case s.g.samples <- func(ctx context.Context) { c.sample(ctx, g, request, max(target, recall.Default)) }:
		g.searches.Store(0)
		g.sampled.Store(now)
	default: // One is under way.
	}
}

// takeSamples takes one sample at a time, and rests for as long as each took.
func (g *Gateway) takeSamples(ctx context.Context) {
	for {
		select {
		case sample := <-g.samples:
			began := time.Now()
			sample(ctx)
			_ = sleep(ctx, min(time.Since(began), time.Second))
		case <-ctx.Done():
			return
		}
	}
}

// sample repeats a search at doubling efforts, and teaches g what each missed.
// One that fails teaches nothing.
func (c *collection) sample(ctx context.Context, g *gauge, request read.Request, target float64) {
	at, err := c.logs.Acquire(ctx, snapshot.Freshness{Level: snapshot.Eventually})
	v := c.views()[0]
	cells := v.atlas.Table.Cells()
	if err != nil || cells == 0 || v.metric != request.Metric {
		return
	}
	v.readers.Add(1)
	defer v.readers.Add(-1)
	s := search{collection: c, view: v, mask: newMask(v, at), request: request}
	hardest := min(referenceFactor*max(g.curve.Load().Effort(target, cells), leastEffort), float64(cells))
	truth, err := s.reference(ctx, hardest)
	if err != nil {
		return
	}
	sample := recall.Sample{Cells: cells}
	for effort := 1.0; effort < hardest; effort *= 2 {
		s.setEffort(effort)
		found, err := s.run(ctx)
		if err != nil {
			return
		}
		missed := truth.missed(found.Hits)
		if missed == 0 {
			break
		}
		sample.Missed = append(sample.Missed, missed)
	}
	curve := g.tuner.Add(sample)
	g.curve.Store(curve)
	effort := curve.Effort(recall.Default, cells)
	c.g.metrics.effort.Set(effort)
	c.g.metrics.recall.Set(curve.Measured(effort))
}

// reference is the true answer to a search, as nearly as can be afforded.
type reference struct {
	distances map[schema.Key]float32 // exact, for a few more rows than were asked
	rows      int                    // in the answer
	farthest  float32                // of those
}

// reference searches hard for extra rows, and ranks them by their original
// vectors, so that what the codes get wrong counts as missed too.
func (s search) reference(ctx context.Context, effort float64) (reference, error) {
	limit := s.request.Limit
	s.setEffort(effort)
	s.request.Limit, s.request.WantVector = min(limit+4+limit/8, read.MaxLimit), true
	found, err := s.run(ctx)
	r := reference{distances: map[schema.Key]float32{}, rows: min(limit, len(found.Hits))}
	var sorted []float32
	for _, hit := range found.Hits {
		r.distances[hit.Key] = s.request.Metric.Distance(s.request.Vector, hit.Vector)
		sorted = append(sorted, r.distances[hit.Key])
	}
	if slices.Sort(sorted); r.rows > 0 {
		r.farthest = sorted[r.rows-1]
	}
	return r, err
}

// missed returns the share of the answer that hits lack. Any row as near as the
// farthest will do, since copies of one vector tie.
func (r reference) missed(hits []read.Hit) float64 {
	lacking := r.rows
	for _, hit := range hits {
		distance, known := r.distances[hit.Key]
		if !known {
			distance = hit.Distance
		}
		if distance <= r.farthest {
			lacking--
		}
	}
	return float64(max(lacking, 0)) / float64(max(r.rows, 1))
}
