package console

import "slices"

// histogram has a metric's cumulative buckets. The last repeats the highest bound, and counts every observation.
type histogram []Bucket

// Bucket says how many observations were at most some bound.
type Bucket struct {
	Bound float64 `json:"bound"`
	Count uint64  `json:"count"`
}

func (h histogram) count() float64 {
	if len(h) == 0 {
		return 0
	}
	return float64(h[len(h)-1].Count)
}

// since returns the observations that an earlier reading lacks, or nil if there are none.
func (h histogram) since(earlier histogram) histogram {
	if h.count() <= earlier.count() {
		return nil
	}
	gained := slices.Clone(h)
	for i := range min(len(h), len(earlier)) {
		gained[i].Count -= earlier[i].Count
	}
	return gained
}

// plus adds another node's observations to h. It leaves out those of a build that has other buckets.
func (h histogram) plus(other histogram) histogram {
	if len(h) == 0 {
		return slices.Clone(other)
	}
	if slices.EqualFunc(h, other, func(a, b Bucket) bool { return a.Bound == b.Bound }) {
		for i := range h {
			h[i].Count += other[i].Count
		}
	}
	return h
}

// quantile interpolates within a bucket, as Prometheus does. The histogram must not be empty.
func (h histogram) quantile(q float64) float64 {
	rank := q * h.count()
	var below Bucket
	for _, b := range h {
		if float64(b.Count) >= rank {
			return below.Bound + (b.Bound-below.Bound)*(rank-float64(below.Count))/float64(b.Count-below.Count)
		}
		below = b
	}
	return below.Bound
}
