package milvus

import (
	"math"
	"slices"
	"strconv"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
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

// distance returns the least distance whose score is no better than the bound, so that
// comparing distances with it is the same as comparing the scores that are returned.
func (b scoreBound) distance(m vector.Metric) float32 {
	if m != vector.Cosine {
		return m.Score(b.score) // a change of sign at most, which is exact
	}
	// A cosine is one less its distance, and that subtraction rounds: several distances
	// may give one score, and no distance may give this one. So search all the floats.
	const infinity int64 = 0x7f800000 // whose bits are above those of every finite float
	low, high := -infinity, infinity
	for low < high {
		if middle := (low + high) >> 1; m.Score(nthFloat(middle)) <= b.score {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return nthFloat(low)
}

// narrowerThan reports whether one radius leaves out scores that another allows.
func (b scoreBound) narrowerThan(other scoreBound, m vector.Metric) bool {
	return b.set && (!other.set || b.distance(m) < other.distance(m))
}

// nthFloat returns the float that is n steps above zero, or below it if n is negative.
func nthFloat(n int64) float32 {
	if n < 0 {
		return -math.Float32frombits(uint32(-n))
	}
	return math.Float32frombits(uint32(n))
}

// floor returns the near end of the range, which is part of it.
func (o options) floor(m vector.Metric) (read.Bound, error) {
	if !o.rangeFilter.set {
		return read.Bound{}, nil
	}
	better := o.rangeFilter.score > o.radius.score
	if m == vector.L2 {
		better = o.rangeFilter.score < o.radius.score
	}
	if o.radius.set && !better {
		return read.Bound{}, invalid("range_filter (%v) must be a better score than radius (%v): less under L2, and more under IP and COSINE",
			o.rangeFilter.score, o.radius.score)
	}
	return read.Bound{Set: true, Distance: o.rangeFilter.distance(m)}, nil
}

// within drops the hits at or beyond the far end of the range.
func (o options) within(m vector.Metric, hits []read.Hit) []read.Hit {
	if !o.radius.set {
		return hits
	}
	radius := o.radius.distance(m)
	return slices.DeleteFunc(hits, func(hit read.Hit) bool { return hit.Distance >= radius })
}
