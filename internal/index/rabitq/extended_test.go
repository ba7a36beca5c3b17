package rabitq

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

const wideDim = 768

// Which raw vectors are read rests on the extended code's error being the Gaussian claimed.
func TestExtendedErrorIsAsClaimed(t *testing.T) {
	for _, metric := range metrics {
		for _, dim := range []int{wideFrom - 31, wideDim} {
			r, zero := rand.New(rand.NewPCG(1, 2)), make([]float32, dim)
			w := newWorld(t, metric, around(r, 1000, zero, 1))
			var n, sum, squares float64
			for _, query := range around(r, 10, zero, 1) {
				w.s.Reset(query, metric, len(w.rows))
				w.s.Scan(w.indexes[0], allCells, nil)
				w.s.Flush()
				for _, c := range w.s.best.top() {
					z := float64((c.distance - w.s.stretch()*metric.Distance(query, w.rows[c.row])) / c.sigma)
					n, sum, squares = n+1, sum+z, squares+z*z
				}
			}
			if bias, size := sum/n, math.Sqrt(squares/n); math.Abs(bias) > 0.15 || size > 1.1 || size < 0.8 {
				t.Errorf("%v, %d dimensions: errors of %.2f sigmas, with a bias of %.2f", metric, dim, size, bias)
			}
		}
	}
}

func TestWideScoresAreExactAndTheirReadsForetold(t *testing.T) {
	for _, metric := range metrics {
		r, zero := rand.New(rand.NewPCG(3, 4)), make([]float32, wideDim)
		w := newWorld(t, metric, around(r, 2000, zero, 1))
		clear(w.refinements)
		var expected []uint32
		w.s.Expect = func(_ int, row uint32) { expected = append(expected, row) }
		queries := around(r, 20, zero, 1)
		reads, prefetched := 0, 0
		for _, query := range queries {
			expected = expected[:0]
			for _, h := range w.search(t, query, 10, nil) {
				if want := metric.Distance(query, w.rows[h.Row]); h.Distance != want {
					t.Errorf("%v: row %d scored %g, truly %g", metric, h.Row, h.Distance, want)
				}
				if slices.Contains(expected, h.Row) {
					prefetched++
				}
			}
			reads += w.s.Work().Read
		}
		// Pure noise is the worst case: all its rows are at nearly the same distance.
		if reads > len(w.rows)/10*len(queries) || prefetched < 9*len(queries) {
			t.Errorf("%v: %d searches read %d raw vectors, and prefetched %d of their results", metric, len(queries), reads, prefetched)
		}
		if n := testing.AllocsPerRun(5, func() { expected = expected[:0]; w.search(t, queries[0], 10, nil) }); n > 0 {
			t.Errorf("%v: %v allocations", metric, n)
		}
	}
}

func TestWideRowsOfEverySize(t *testing.T) {
	for _, metric := range metrics {
		for _, spread := range []float64{0, 1e-25, 1e-12, 1e13} {
			r, zero := rand.New(rand.NewPCG(5, 6)), make([]float32, wideDim)
			w := newWorld(t, metric, append(around(r, 200, zero, spread), zero, zero))
			for _, query := range append(around(r, 3, zero, 1), zero, w.rows[0], w.rows[50]) {
				w.check(t, query, 10, nil)
				w.check(t, query, 300, nil)
			}
		}
	}
}

func TestWideRowsTakeAboutAnEighthOfTheirRawVectors(t *testing.T) {
	const cells, rows = 160, 40_000
	r, vec := rand.New(rand.NewPCG(2, 2)), make([]float32, wideDim)
	x := New(vector.L2, wideDim, make([]float32, cells*wideDim))
	defer x.Close()
	for i := range rows {
		x.Add(r.IntN(cells), uint32(i), vec)
	}
	if perRow := x.Bytes() / rows; perRow > 400 {
		t.Errorf("%d bytes a row", perRow)
	}
}

func TestUnlikelyContendersAreReadOnlyWhenEstimatesAreCrowded(t *testing.T) {
	const k, sigma = 30, 1
	for _, c := range []struct {
		gap  float32 // between one estimate and the next
		kept int
	}{{0.3, k + 3}, {0.01, 2 * k}} {
		var s Searcher
		s.Reset(make([]float32, wideDim), vector.L2, k)
		s.probed, s.cells = 1, 100
		candidates := make([]candidate, 2*k)
		for i := range candidates {
			candidates[i] = candidate{distance: 100 + c.gap*float32(i), sigma: sigma}
		}
		if kept := len(s.withoutUnlikely(candidates)); kept != c.kept {
			t.Errorf("with estimates %g apart, %d candidates were kept, want %d", c.gap, kept, c.kept)
		}
	}
}
