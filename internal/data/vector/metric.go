// Package vector measures distances between vectors, with the widest SIMD
// instructions that the processor has.
package vector

import (
	"math"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Metric is a way to compare two vectors.
type Metric uint8

// The metrics. The zero value is L2.
const (
	L2 Metric = iota
	IP
	Cosine
)

// String returns the name by which Milvus clients know m.
func (m Metric) String() string { return [...]string{"L2", "IP", "COSINE"}[m] }

// ParseMetric is the inverse of String, in any case.
func ParseMetric(name string) (m Metric, ok bool) {
	for m := L2; m <= Cosine; m++ {
		if strings.EqualFold(name, m.String()) {
			return m, true
		}
	}
	return 0, false
}

// Distance compares a and b so that smaller is nearer under every metric: the
// squared distance for L2, the negated product for IP, and one less the cosine.
func (m Metric) Distance(a, b []float32) float32 {
	switch m {
	case L2:
		return SquaredL2(a, b)
	case IP:
		return -Dot(a, b)
	}
	return cosineDistance(a, b, Dot(a, a))
}

// Score turns a Distance into the figure that users expect.
func (m Metric) Score(distance float32) float32 {
	switch m {
	case L2:
		return distance
	case IP:
		return -distance
	}
	return 1 - distance
}

// SquaredL2 returns the squared Euclidean distance between a and b.
func SquaredL2(a, b []float32) float32 { return kernel.SquaredL2(a, b) }

// Dot returns the inner product of a and b.
func Dot(a, b []float32) float32 { return kernel.Dot(a, b) }

// safeSquare reports whether a squared length summed in float32 is far from
// both overflow and underflow.
func safeSquare(x float32) bool { return x > 1e-30 && x < 1e30 }

// wideDot is Dot in float64, for magnitudes whose squares float32 cannot hold.
func wideDot(a, b []float32) (sum float64) {
	for i, x := range a {
		sum += float64(x) * float64(b[i])
	}
	return sum
}

// nearlyParallel is the cosine distance below which float32 sums, good to about
// 1e-7, would rank near-duplicates by their rounding.
const nearlyParallel = 1e-3

// cosineDistance returns one less the cosine of the angle between a and b, given
// the squared length of a. A zero vector is at right angles to all.
func cosineDistance(a, b []float32, aa float32) float32 {
	if bb := Dot(b, b); safeSquare(aa) && safeSquare(bb) {
		if d := 1 - float64(Dot(a, b))/math.Sqrt(float64(aa)*float64(bb)); d > nearlyParallel {
			return float32(d)
		}
	}
	norms := math.Sqrt(wideDot(a, a) * wideDot(b, b))
	if norms == 0 {
		return 1
	}
	return float32(max(0, 1-wideDot(a, b)/norms))
}
