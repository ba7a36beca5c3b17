package rabitq

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

func TestCachedRecordsPutMostClosePairsAtTheCutInOrder(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 32,000 searches")
	}
	const asked, returned, latent, dim = 13, 10, 16, 64
	r := rand.New(rand.NewPCG(1, 2))
	points := around(r, 12_000, make([]float32, latent), 1)
	for i := range points {
		points[i] = append(points[i], make([]float32, dim-latent)...)
	}
	for _, metric := range []vector.Metric{vector.L2, vector.Cosine} {
		w := newWorld(t, metric, points[:4000])
		for cell := len(allCells); len(w.indexes)*cell < minPairedCells; cell++ {
			w.probe = append(slices.Clip(w.probe), uint32(cell))
		}
		swaps := func() (n int) {
			for _, query := range points[4000:] {
				hits := w.search(t, query, asked, nil)
				byTruth := func(a, b Hit) int {
					return cmp.Compare(metric.Distance(query, w.rows[a.Row]), metric.Distance(query, w.rows[b.Row]))
				}
				if byTruth(slices.MaxFunc(hits[:returned], byTruth), slices.MinFunc(hits[returned:], byTruth)) > 0 {
					n++
				}
			}
			return n
		}
		w.s.Cached = func(int, uint32) ([]float32, bool) { return nil, false }
		without := swaps()
		w.s.Cached = func(_ int, row uint32) ([]float32, bool) {
			if w.refinements[row] != nil {
				return w.refinements[row], true
			}
			return w.rows[row], false
		}
		with := swaps()
		t.Logf("%v: %d answers had a wrong last row without the records, and %d with them", metric, without, with)
		if without < 10 || 2*with > without {
			t.Fail()
		}
	}
}
