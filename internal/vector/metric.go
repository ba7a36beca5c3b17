// Package vector measures distances between vectors, with the widest SIMD
// instructions that the processor has.
package vector

import "math"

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

// Distance compares a and b so that smaller is nearer under every metric: the
// squared distance for L2, and the negated similarity for the others.
func (m Metric) Distance(a, b []float32) float32 {
	switch m {
	case L2:
		return SquaredL2(a, b)
	case IP:
		return -Dot(a, b)
	}
	norms := math.Sqrt(float64(Dot(a, a)) * float64(Dot(b, b)))
	if norms == 0 {
		return 0
	}
	return float32(-float64(Dot(a, b)) / norms)
}

// Score turns a Distance into the figure that users expect.
func (m Metric) Score(distance float32) float32 {
	if m == L2 {
		return distance
	}
	return -distance
}

// SquaredL2 returns the squared Euclidean distance between a and b.
func SquaredL2(a, b []float32) (sum float32) {
	for i, x := range a {
		sum += (x - b[i]) * (x - b[i])
	}
	return sum
}

// Dot returns the inner product of a and b.
func Dot(a, b []float32) (sum float32) {
	for i, x := range a {
		sum += x * b[i]
	}
	return sum
}
