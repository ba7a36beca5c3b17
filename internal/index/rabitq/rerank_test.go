package rabitq

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// The promise on scores rests on the SQ8 code's error being no worse than the
// Gaussian that sq8Distance claims.
func TestSQ8ErrorIsAsClaimed(t *testing.T) {
	for _, metric := range []vector.Metric{vector.L2, vector.IP} {
		for _, dim := range []int{1, 2, 3, 8, 33, 128} {
			r := rand.New(rand.NewPCG(1, 2))
			w := newWorld(t, metric, around(r, 5000, make([]float32, dim), 1))
			var n, squares, worst float64
			for _, query := range around(r, 40, make([]float32, dim), 1) {
				w.search(t, query, len(w.rows), nil)
				for _, c := range w.s.best.top() {
					if c.sigma > 0 {
						z := math.Abs(float64((c.distance - metric.Distance(query, w.rows[c.row])) / c.sigma))
						n, squares, worst = n+1, squares+z*z, max(worst, z)
					}
				}
			}
			t.Logf("%v, %d dimensions: errors of %.2f sigmas on average, and %.1f at worst", metric, dim, math.Sqrt(squares/n), worst)
			if math.Sqrt(squares/n) > 1.15 || worst > scoreSigmas {
				t.Fail()
			}
		}
	}
}
