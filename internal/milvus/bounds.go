package milvus

import (
	"math"
	"slices"
	"strconv"

	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/vector"
)

// scoreBound is one end of a range search. The zero value is no bound.
type scoreBound struct {
	set   bool
	score float32
}

func (p param) scoreBound() (scoreBound, error) {
	x, err := strconv.ParseFloat(p.value, 64)
	if err != nil || math.IsNaN(x) {
		return scoreBound{}, invalid("%s must be a number, not %.40q", p.key, p.value)
	}
	return scoreBound{true, float32(x)}, nil
}

// distance returns the least that gives the bound's score. It relies on Score being
// its own inverse, but for cosines over a half, which are coarser than their distances.
func (b scoreBound) distance(m vector.Metric) float32 {
	const halfStep = 0x1p-25
	if m == vector.Cosine && b.score > 0.5 {
		return m.Score(b.score) - halfStep
	}
	return m.Score(b.score)
}

// floor returns the near end of the range, which is part of it.
func (o options) floor(m vector.Metric) (read.Bound, error) {
	floor := read.Bound{Set: o.rangeFilter.set, Distance: o.rangeFilter.distance(m)}
	if floor.Set && o.radius.set && floor.Distance >= o.radius.distance(m) {
		return floor, invalid("range_filter (%v) must be a better score than radius (%v): less under L2, and more under IP and COSINE",
			o.rangeFilter.score, o.radius.score)
	}
	return floor, nil
}

// within drops the hits at or beyond the far end of the range.
func (o options) within(m vector.Metric, hits []read.Hit) []read.Hit {
	if !o.radius.set {
		return hits
	}
	return slices.DeleteFunc(hits, func(hit read.Hit) bool { return hit.Distance >= o.radius.distance(m) })
}
