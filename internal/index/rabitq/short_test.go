package rabitq

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// measure returns the mean recall and reranks of some searches of the world's cells. Like a gateway,
// it asks for spare rows, on which a search of wide vectors relies.
func (w *world) measure(t *testing.T, queries [][]float32, k int) (recall, reranks float64) {
	for _, query := range queries {
		recall += w.checkHits(t, w.search(t, query, k+3, nil)[:k], query, k, nil)
		reranks += float64(w.s.Work().Reranked)
	}
	return recall / float64(len(queries)), reranks / float64(len(queries))
}

// Two standard errors should leave about 2.3% of the bounds above the true distance. Many more
// would lose recall, and many fewer would waste reranks.
func TestPlainBoundsOfWideRowsFailAsOftenAsClaimed(t *testing.T) {
	const trials = 4000
	r, zero := rand.New(rand.NewPCG(1, 2)), make([]float32, wideDim)
	for _, c := range []struct {
		likeness    float32 // how much of the residual lies along the query
		least, most int
	}{{0, trials / 100, trials / 30}, {0.5, trials / 200, trials / 30}, {100, 0, 0}} {
		var s Searcher
		failures, bounds := 0, make([]float32, kernel.Lanes)
		for range trials {
			pair := around(r, 2, zero, 1)
			query, row := pair[0], pair[1]
			for i := range row {
				row[i] = (c.likeness*query[i] + row[i]) / sqrt(1+c.likeness*c.likeness)
			}
			x := New(vector.L2, wideDim, zero)
			x.Add(0, 0, row)
			s.Reset(query, vector.L2, 1)
			s.Scan(x, []uint32{0}, nil)
			s.cells = 100 // or the search would be thorough
			s.Flush()
			s.scanner.estimate.Intercept *= 2 / plainSigmas
			kernel.ScanBlocks(bounds, s.scanner.blocks.pointers()[:1], s.scanner.blocks.pointers(), s.scanner.table.entries, 0, s.scanner.estimate)
			if bounds[0] > vector.SquaredL2(query, row) {
				failures++
			}
			x.Close()
		}
		if failures < c.least || failures > c.most {
			t.Errorf("likeness %g: %d of %d bounds were above the distance", c.likeness, failures, trials)
		}
	}
}

func TestATightCellFarFromTheOriginStillRulesRowsOut(t *testing.T) {
	for _, dim := range []int{128, wideFrom} {
		measureAround := func(middle []float32) (recall, reranks float64) {
			rows := around(rand.New(rand.NewPCG(1, 2)), 3050, middle, 0.003)
			return newWorld(t, vector.L2, rows[50:]).measure(t, rows[:50], 1)
		}
		_, usual := measureAround(make([]float32, dim))
		if recall, reranks := measureAround(slices.Repeat([]float32{1}, dim)); recall < 0.95 || reranks > 1.05*usual {
			t.Errorf("%d dimensions: recall is %.3f from %.0f reranks, against %.0f at the origin", dim, recall, reranks, usual)
		}
	}
}
