package cell

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/vector"
)

func TestSearchSeesEveryRowAddedBeforeIt(t *testing.T) {
	rows := around(rand.New(rand.NewPCG(1, 1)), 10_000, make([]float32, 64), 1)
	x := New(vector.L2, 64, slices.Concat(rows[:4]...))
	defer x.Close()
	var added atomic.Int32
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			var s Searcher
			for n := 0; n < len(rows); {
				if n = int(added.Load()); n == 0 {
					continue
				}
				s.Reset(rows[n-1], vector.L2, 1)
				s.Scan(x, allCells, nil)
				hits, _ := s.Finish(func(_ int, row uint32, dst []float32) error {
					copy(dst, rows[row])
					return nil
				})
				if len(hits) != 1 || hits[0].Row != uint32(n-1) || hits[0].Distance != 0 {
					t.Errorf("got %v, want row %d at distance 0", hits, n-1)
					return
				}
			}
		})
	}
	for i, row := range rows {
		x.Add(i/50%len(allCells), uint32(i), row)
		added.Add(1)
	}
	readers.Wait()
}

func TestMemoryAfterScatteredAppends(t *testing.T) {
	const cells, rows = 160, 40_000
	r, vec := rand.New(rand.NewPCG(2, 2)), make([]float32, 128)
	x := New(vector.L2, 128, make([]float32, cells*128))
	for i := range rows {
		x.Add(r.IntN(cells), uint32(i), vec)
	}
	if perRow := x.Bytes() / rows; perRow > 175 {
		t.Errorf("%d bytes a row", perRow)
	}
	if x.Close(); len(pages.slabs) > 0 {
		t.Errorf("%d slabs are still mapped", len(pages.slabs))
	}
}

func TestTinyIndexStaysTiny(t *testing.T) {
	x := New(vector.L2, 128, make([]float32, 128))
	if x.Add(0, 0, make([]float32, 128)); x.Bytes() > 5000 {
		t.Errorf("one row takes %d bytes", x.Bytes())
	}
}

func BenchmarkAdd(b *testing.B) {
	rows := around(rand.New(rand.NewPCG(3, 3)), 40_000, make([]float32, 128), 1)
	for b.Loop() {
		x := New(vector.L2, 128, rows[0])
		for i, row := range rows {
			x.Add(0, uint32(i), row)
		}
		x.Close()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(rows)), "ns/row")
}
