package localtest

import "math"

// Score returns the true score of two vectors under L2, IP or COSINE. It sums in
// float64 and uses none of the server's kernels, so that tests can judge them by it.
func Score[Metric ~string](metric Metric, a, b []float32) float64 {
	var squaredDistance, dot, aa, bb float64
	for i := range a {
		x, y := float64(a[i]), float64(b[i])
		squaredDistance += (x - y) * (x - y)
		dot, aa, bb = dot+x*y, aa+x*x, bb+y*y
	}
	switch {
	case metric == "L2":
		return squaredDistance
	case metric == "IP":
		return dot
	case aa == 0 || bb == 0: // a zero vector is at right angles to every other
		return 0
	}
	return dot / math.Sqrt(aa*bb)
}
