package rabitq

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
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

// One search may meet indexes that share the rotated query and others that have their own origin.
func TestSearchAcrossIndexesWithAndWithoutAnOrigin(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 4))
	var indexes []*Index
	var rows [][]float32
	for _, offset := range []float32{1e4, 0, -1e4, 1} {
		points := around(r, 100, slices.Repeat([]float32{offset}, 64), 1)
		x := New(vector.L2, 64, slices.Concat(points[:4]...))
		defer x.Close()
		if far := offset*offset > 1; far != (x.origin != nil) {
			t.Errorf("at an offset of %g the origin is %v", offset, x.origin)
		}
		for i, point := range points {
			x.Add(i%4, uint32(len(rows)+i), point)
		}
		indexes, rows = append(indexes, x), append(rows, points...)
	}
	var s Searcher
	for want, row := range rows {
		query := around(r, 1, row, 0.3)[0]
		s.Reset(query, vector.L2, 1)
		for _, x := range indexes {
			s.Scan(x, allCells, nil)
		}
		hits, _ := s.Finish(func(_ int, row uint32, dst []float32) error {
			copy(dst, rows[row])
			return nil
		})
		if ratio := hits[0].Distance / vector.SquaredL2(query, row); int(hits[0].Row) != want || ratio < 0.99 || ratio > 1.01 {
			t.Fatalf("got %v, want row %d", hits, want)
		}
	}
}

// Small cells use up a page's room for centroids, and the later ones must do without a copy.
func TestCellsWithAndWithoutAStoredCentroid(t *testing.T) {
	const cells = 400
	rows := around(rand.New(rand.NewPCG(5, 5)), 3*cells, make([]float32, 128), 1)
	x := New(vector.L2, 128, slices.Concat(rows[:cells]...))
	defer x.Close()
	for i, row := range rows {
		x.Add(i%cells, uint32(i), row)
	}
	packed := x.Repack(func(uint32) bool { return true })
	defer packed.Close()
	for _, x := range []*Index{x, packed} {
		var s Searcher
		stored := 0
		for c := range cells {
			if x.cells[c].centroid != nil {
				stored++
			}
			s.Reset(rows[cells+c], vector.L2, 1)
			s.Scan(x, []uint32{uint32(c)}, nil)
			hits, _ := s.Finish(func(_ int, row uint32, dst []float32) error {
				copy(dst, rows[row])
				return nil
			})
			if int(hits[0].Row) != cells+c || hits[0].Distance != 0 {
				t.Fatalf("got %v in cell %d", hits, c)
			}
		}
		if stored == 0 || stored == cells {
			t.Errorf("%d of %d centroids are stored", stored, cells)
		}
	}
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
