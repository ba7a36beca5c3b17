package vector

import "math"

// Distances sets out[i] to m.Distance(query, row i), where rows holds len(out)
// vectors end to end.
func (m Metric) Distances(out, query, rows []float32) {
	dim := len(query)
	for i := range out {
		out[i] = m.Distance(query, rows[i*dim:(i+1)*dim])
	}
}

// Normalize sets dst to src scaled to unit length. The two may be the same
// slice. A zero vector stays zero.
func Normalize(dst, src []float32) {
	var sum float64
	for _, x := range src {
		sum += float64(x) * float64(x)
	}
	scale := 0.0
	if sum > 0 {
		scale = 1 / math.Sqrt(sum)
	}
	for i, x := range src {
		dst[i] = float32(float64(x) * scale)
	}
}
