package rabitq

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

func TestOnlyTheClosestNearCopiesNeedTheirOriginals(t *testing.T) {
	for _, dim := range []int{128, wideDim} {
		r := rand.New(rand.NewPCG(1, 2))
		w := newWorld(t, vector.L2, around(r, 1000, make([]float32, dim), 1))
		for spread, needed := range map[float64]bool{0: false, 1e-5: true, 0.01: false, 0.3: false} {
			for row := 30; row < 300; row += 3 {
				query := around(r, 1, w.rows[row], spread)[0]
				hits := w.search(t, query, 10, nil)
				exact := float64(vector.SquaredL2(query, w.rows[row]))
				if int(hits[0].Row) != row || math.Abs(float64(hits[0].Distance)-exact) > 0.01*exact || (len(w.expected) > 0) != needed {
					t.Fatalf("dimension %d, spread %g: found %+v, truly at %g, and read %v", dim, spread, hits[0], exact, w.expected)
				}
			}
		}
	}
}
