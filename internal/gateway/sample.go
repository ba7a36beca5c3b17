package gateway

import (
	"context"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/recall"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/snapshot"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/wait"
)

const (
	// A sample costs as much as a dozen searches, so once the curve has settled
	// they take under 2% of a busy gateway's work.
	searchesPerSample = 800
	// sampleAtLeastEvery keeps a quiet gateway's curve from growing old.
	sampleAtLeastEvery = 500 * time.Millisecond
	// sampleRest keeps sampling to a part of one core while the curve settles.
	sampleRest = 10 * time.Millisecond
	// referenceFactor is how much harder the search is that stands in for the
	// truth. Unlike an exact search, it costs no more in a larger collection. What it
	// misses itself goes uncounted; tidewater bench measures recall by brute force.
	referenceFactor = 8
	// leastEffort finds a row by its own vector even if its cell is no longer
	// quite the nearest, however easy the sampled queries were.
	leastEffort = 8
	// likelyCells, the nearest, hold most of any answer, and lie on twenty nodes or fewer.
	likelyCells = 96
)

// gauge measures the recall of the searches with similar limits.
type gauge struct {
	curve    atomic.Pointer[recall.Curve]
	searches atomic.Int64 // since the last sample began
	sampled  atomic.Int64 // when it did
	tuner    recall.Tuner // for Gateway.takeSamples alone
}

func (c *collection) gauge(metric vector.Metric, limit int) *gauge {
	return &c.gauges[metric][bits.Len(uint(limit))]
}

// effortFor returns how many of so many cells a search must probe for a recall.
func (c *collection) effortFor(q *read.Request, target float64, cells int) float64 {
	own, usual := c.gauge(q.Metric, q.Limit).curve.Load(), c.gauge(q.Metric, recall.UsualLimit).curve.Load()
	need := recall.Need{Recall: target, Limit: q.Limit, Cells: cells}
	return max(need.Effort(own, usual, c.g.gate.quiet), leastEffort)
}

// tune gives a routable search the effort that its recall needs, and now and
// then has it sampled, without its filter.
func (s *search) tune(target float64) {
	cells := s.view.atlas.Table.Cells()
	if s.request.Mode != read.Nearest || byKey(s.request.Filter) || s.request.Metric != s.view.metric || cells <= 1 {
		return
	}
	s.setEffort(s.effortFor(&s.request, target, cells))

	g := s.gauge(s.request.Metric, s.request.Limit)
	now := elapsed()
	if g.curve.Load().Settled(cells) && g.searches.Add(1) < searchesPerSample && now < g.sampled.Load()+int64(sampleAtLeastEvery) {
		return
	}
	c, request := s.collection, read.Request{Metric: s.request.Metric, Vector: slices.Clone(s.request.Vector), Limit: s.request.Limit}
	select {
	case s.g.samples <- func(ctx context.Context) { c.sample(ctx, g, request, max(target, recall.Default), false) }:
		g.searches.Store(0)
		g.sampled.Store(now)
	default: // One is under way.
	}
}

// takeSamples takes one sample at a time, of a real query if one is offered.
func (g *Gateway) takeSamples(ctx context.Context) {
	idle := time.NewTimer(rehearseEvery)
	defer idle.Stop()
	for {
		select {
		case sample := <-g.samples:
			sample(ctx)
			_ = wait.Sleep(ctx, sampleRest)
		case <-idle.C:
			if idle.Reset(rehearseEvery); g.rehearse(ctx) {
				idle.Reset(sampleRest)
			}
		case <-ctx.Done():
			return
		}
	}
}

// sample repeats a search at doubling efforts, and teaches g what each missed. A
// rehearsal's vector is a row's own, which does not count as found. It reports
// whether it learned anything.
func (c *collection) sample(ctx context.Context, g *gauge, request read.Request, target float64, rehearsed bool) bool {
	defer c.recoverPanic("the sampling of recall", nil)
	s, ok := c.background(ctx, request)
	if !ok {
		return false
	}
	defer s.view.readers.Add(-1)
	cells := s.view.atlas.Table.Cells()
	usual := max(g.curve.Load().Effort(target, cells), leastEffort)
	hardest := min(referenceFactor*usual, float64(cells))
	truth, err := s.reference(ctx, hardest)
	if err != nil {
		return false
	}
	missed, err := s.ladder(ctx, truth, usual, hardest)
	if err != nil {
		return false
	}
	if rehearsed && truth.rows > 1 {
		for i := range missed {
			missed[i] = min(1, missed[i]*float64(truth.rows)/float64(truth.rows-1))
		}
	}
	curve := g.tuner.Add(recall.Sample{Cells: cells, Nodes: s.view.spread(), Missed: missed, Rehearsed: rehearsed})
	g.curve.Store(curve)
	effort := curve.Effort(recall.Default, cells)
	c.g.metrics.effort.Set(effort)
	c.g.metrics.recall.Set(curve.Measured(effort))
	return true
}

// background returns a search of the newest view, which the caller must unpin,
// unless that view cannot be routed by the request's metric.
func (c *collection) background(ctx context.Context, request read.Request) (search, bool) {
	at, err := c.logs.Acquire(ctx, snapshot.Freshness{Level: snapshot.Eventually})
	v := c.views()[0]
	if err != nil || v.atlas.Table.Cells() == 0 || v.metric != request.Metric {
		return search{}, false
	}
	v.readers.Add(1)
	return search{collection: c, view: v, mask: newMask(v, at), request: request}, true
}

// ladder returns what the search misses at efforts of 1, 2, 4 and so on, until it
// misses nothing. The efforts up to about the usual one go out together: on a
// saturated cluster, where samples matter most, each round trip is slow.
func (s search) ladder(ctx context.Context, truth reference, usual, hardest float64) (missed []float64, err error) {
	for rungs := bits.Len(uint(usual)); float64(int(1)<<len(missed)) < hardest && !slices.Contains(missed, 0); rungs = 1 {
		first := len(missed)
		missed = append(missed, make([]float64, rungs)...)
		err = each(ctx, rungs, func(ctx context.Context, i int) error {
			rung := s
			rung.setEffort(float64(int(1) << (first + i)))
			found, err := rung.run(ctx)
			missed[first+i] = truth.missed(found.Hits)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return missed, nil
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
	s.thorough, s.sampling = true, true
	s.request.Limit, s.request.WantVector = min(limit+4+limit/8, read.MaxLimit), true
	found, err := s.run(ctx)
	r := reference{distances: map[schema.Key]float32{}, rows: min(limit, len(found.Hits))}
	var sorted []float32
	for _, hit := range found.Hits {
		if len(hit.Vector) > 0 {
			hit.Distance = s.request.Metric.Distance(s.request.Vector, hit.Vector)
		}
		r.distances[hit.Key], sorted = hit.Distance, append(sorted, hit.Distance)
	}
	if slices.Sort(sorted); r.rows > 0 {
		r.farthest = sorted[r.rows-1]
	}
	return r, err
}

// spareVectors has a reference take the word of the nodes that have no likely cell. Among
// hundreds of nodes their vectors would be a megabyte, arriving all at once.
func (s *search) spareVectors(sealed *scatter, request read.Request) {
	request.WantVector = false
	with, without := sealed.encode, s.scatter(request, s.pace()).encode
	sealed.encode = func(w *codec.Writer, parts []part) {
		if slices.ContainsFunc(parts, func(p part) bool { return p.rank < likelyCells }) {
			with(w, parts)
		} else {
			without(w, parts)
		}
	}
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
