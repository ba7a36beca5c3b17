package vector

import (
	"math"
	"slices"
)

// Distances sets out[i] to m.Distance(query, row i), where rows holds len(out)
// vectors end to end.
func (m Metric) Distances(out, query, rows []float32) {
	dim, square := len(query), Dot(query, query)
	for i := range out {
		if row := rows[i*dim:][:dim]; m == Cosine {
			out[i] = cosineDistance(query, row, square)
		} else {
			out[i] = m.Distance(query, row)
		}
	}
}

// Normalize sets dst to src scaled to unit length. The two may be the same
// slice. A zero vector stays zero.
func Normalize(dst, src []float32) {
	square := float64(Dot(src, src))
	if !safeSquare(float32(square)) {
		square = wideDot(src, src)
	}
	scale := 0.0
	if square > 0 {
		scale = 1 / math.Sqrt(square)
	}
	dst = dst[:len(src)]
	for i, x := range src {
		dst[i] = float32(float64(x) * scale)
	}
}

// Place sets dst to the point at which v is clustered and encoded: v itself,
// or under Cosine its direction. The rest of dst, if it is longer, is zeroed.
func (m Metric) Place(dst, v []float32) {
	if m == Cosine {
		Normalize(dst, v)
	} else {
		copy(dst, v)
	}
	clear(dst[len(v):])
}

// Resize returns scratch space of length n, in s's memory if that is enough. Its contents are arbitrary.
func Resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }
