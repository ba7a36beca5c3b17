package rabitq

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

func TestRepackingAnswersLikeHiding(t *testing.T) { repackAndCompare(t, 5000, 64) }

func TestRepackingWideRows(t *testing.T) { repackAndCompare(t, 300, wideDim) }

func repackAndCompare(t *testing.T, n, dim int) {
	r := rand.New(rand.NewPCG(1, 1))
	rows := around(r, n, make([]float32, dim), 1)
	x := New(vector.L2, dim, slices.Concat(rows[:4]...))
	defer x.Close()
	for i, row := range rows {
		x.Add(r.IntN(3), uint32(i), row)
	}
	keep := func(row uint32) bool { return row%3 != 0 }
	packed := x.Repack(keep)
	defer packed.Close()
	search := func(x *Index, query []float32, accept func(uint32) bool) []Hit {
		var s Searcher
		s.Reset(query, vector.L2, 5)
		s.Scan(x, allCells, accept)
		hits, _ := s.Finish(func(_ int, row uint32, dst []float32) error {
			copy(dst, rows[row])
			return nil
		})
		return hits
	}
	for _, query := range rows[:300] {
		got, want := search(packed, query, nil), search(x, query, keep)
		if !slices.EqualFunc(got, want, func(a, b Hit) bool { return a.Row == b.Row }) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func TestRepackingEndsFragmentation(t *testing.T) {
	const cells = 100
	vec := make([]float32, 128)
	x := New(vector.L2, len(vec), make([]float32, cells*len(vec)))
	defer x.Close()
	for row := range 200 * cells {
		x.Add(row/200, uint32(row), vec)
	}
	if x.Fragmented() {
		t.Error("an index that was loaded cell by cell is fragmented")
	}
	for row := range 32 * cells {
		x.Add(row%cells, uint32(200*cells+row), vec)
	}
	packed := x.Repack(func(uint32) bool { return true })
	defer packed.Close()
	if !x.Fragmented() || packed.Fragmented() {
		t.Errorf("fragmented after scattered appends: %v; after repacking: %v", x.Fragmented(), packed.Fragmented())
	}
}

func TestRepackingStrandedIndexesClosesTheGapsInThePool(t *testing.T) {
	vec, indexes := make([]float32, 3072), make([]*Index, 24)
	for i := range indexes {
		indexes[i] = New(vector.L2, len(vec), make([]float32, largeCells*len(vec)))
	}
	for row := range 2000 * len(indexes) { // so that every huge page is shared
		indexes[row%len(indexes)].Add(0, uint32(row), vec)
	}
	for _, x := range indexes[6:] {
		x.Close()
	}
	before := len(pages.slabs)
	for _, x := range indexes[:6] {
		if FindHighWaterMark().Strands(x) {
			old := x
			x = old.Repack(func(uint32) bool { return true })
			old.Close()
		}
		defer x.Close()
	}
	if after := len(pages.slabs); after > before/2 {
		t.Errorf("a quarter of the pages are in use, but %d slabs of %d remain", after, before)
	}
}

func BenchmarkRepack(b *testing.B) {
	const cells, rows = 160, 40_000
	r, vec := rand.New(rand.NewPCG(2, 2)), make([]float32, 128)
	x := New(vector.L2, 128, make([]float32, cells*128))
	defer x.Close()
	for i := range rows {
		x.Add(r.IntN(cells), uint32(i), vec)
	}
	for b.Loop() {
		x.Repack(func(row uint32) bool { return row%25 != 0 }).Close()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rows, "ns/row")
}
