package rabitq

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

var metrics = []vector.Metric{vector.L2, vector.IP, vector.Cosine}

// world is some rows dealt into the cells of two indexes.
type world struct {
	metric  vector.Metric
	rows    [][]float32
	indexes []*Index
	lists   []*Lists // of each index; its row at a place in a cell is in list place % worldLists
	entries [][worldLists]int
	probe   []uint32
	s       Searcher

	refinements []Refinement
	expected    map[uint32]bool // the refined rows whose raw vectors were announced
}

const worldLists = 3

// allCells are those that have rows. An index has far more, as a real one has
// far more than a search probes.
var allCells = []uint32{0, 1, 2, 3}

// around returns n points scattered about centroid.
func around(r *rand.Rand, n int, centroid []float32, spread float64) [][]float32 {
	points := make([][]float32, n)
	for i := range points {
		for _, x := range centroid {
			points[i] = append(points[i], x+float32(spread*r.NormFloat64()))
		}
	}
	return points
}

func newWorld(t *testing.T, metric vector.Metric, rows [][]float32) *world {
	w, dim := &world{metric: metric, rows: rows, probe: allCells}, len(rows[0])
	centroids := make([]float32, 100*dim)
	for c := range allCells {
		metric.Place(centroids[c*dim:][:dim], rows[c%len(rows)])
	}
	for range 2 {
		x := New(metric, dim, centroids)
		t.Cleanup(x.Close)
		w.indexes = append(w.indexes, x)
	}
	for i, row := range rows {
		var refinement Refinement
		if i%3 != 2 { // A third of the rows have their raw vectors at hand instead.
			refinement = make(Refinement, RefinementLen(dim))
			w.indexes[i%2].Refine(refinement, i/2%len(allCells), row)
		}
		w.refinements = append(w.refinements, refinement)
		w.indexes[i%2].Add(i/2%len(allCells), uint32(i), row)
	}
	w.s.Stored, w.expected = w, map[uint32]bool{}
	for _, x := range w.indexes {
		l, sizes := x.NewLists(worldLists, len(rows)/2), [worldLists]int{}
		t.Cleanup(l.Close)
		for _, cell := range allCells {
			for place := range uint32(x.Rows(int(cell))) {
				l.Add([]Entry{{place % worldLists, cell, place}})
				sizes[place%worldLists]++
			}
		}
		w.lists, w.entries = append(w.lists, l), append(w.entries, sizes)
	}
	return w
}

func (w *world) Refinement(_ int, row uint32) (Refinement, error) { return w.refinements[row], nil }

func (w *world) ExpectRaw(_ int, row uint32) { w.expected[row] = true }

func (w *world) read(source int, row uint32, dst []float32) error {
	if source != int(row%2) {
		return fmt.Errorf("row %d is not in source %d", row, source)
	}
	if w.refinements[row] != nil && !w.expected[row] {
		return fmt.Errorf("the raw vector of row %d was read without notice", row)
	}
	copy(dst, w.rows[row])
	return nil
}

func (w *world) search(t *testing.T, query []float32, k int, accept func(uint32) bool) []Hit {
	clear(w.expected)
	w.s.Reset(query, w.metric, k)
	for _, x := range w.indexes {
		w.s.Scan(x, w.probe, accept)
	}
	hits, err := w.s.Finish(w.read)
	if err != nil {
		t.Fatal(err)
	}
	return hits
}

// searchLists is search by way of the lists, with only the accepted rows picked.
func (w *world) searchLists(t *testing.T, query []float32, k int, accept func(uint32) bool) []Hit {
	w.s.Reset(query, w.metric, k)
	for source, x := range w.indexes {
		w.s.Scan(x, nil, nil)
		if len(w.probe) == x.Cells() {
			w.s.Insist()
		}
		for list, n := range w.entries[source] {
			var set []uint32
			if accept != nil {
				set = make([]uint32, n/32+1)
				for i := range n {
					if accept(x.Row(w.lists[source].At(list, i))) {
						set[i/32] |= 1 << (i % 32)
					}
				}
			}
			w.s.PickList(source, w.lists[source], list, n, set)
		}
	}
	hits, err := w.s.Finish(w.read)
	if err != nil {
		t.Fatal(err)
	}
	return hits
}

// check holds a search by lists and one by cells to what Finish promises, and returns the lower recall.
func (w *world) check(t *testing.T, query []float32, k int, accept func(uint32) bool) float64 {
	t.Helper()
	byLists := w.checkHits(t, w.searchLists(t, query, k, accept), query, k, accept)
	return min(byLists, w.checkHits(t, w.search(t, query, k, accept), query, k, accept))
}

// checkHits returns the recall of some hits, counting ties.
func (w *world) checkHits(t *testing.T, hits []Hit, query []float32, k int, accept func(uint32) bool) float64 {
	t.Helper()
	var truth []float32
	for i, row := range w.rows {
		if accept == nil || accept(uint32(i)) {
			truth = append(truth, w.metric.Distance(query, row))
		}
	}
	slices.Sort(truth)
	seen, found := map[uint32]bool{}, 0
	if k = min(k, len(truth)); len(hits) != k {
		t.Fatalf("%d hits, want %d", len(hits), k)
	}
	for i, h := range hits {
		exact := w.metric.Distance(query, w.rows[h.Row])
		if seen[h.Row] || h.Source != int(h.Row%2) || accept != nil && !accept(h.Row) || i > 0 && h.Distance < hits[i-1].Distance {
			t.Fatalf("hit %d of %v is repeated, hidden or misplaced", i, hits)
		}
		if math.Abs(float64(h.Distance-exact)) > 0.01*math.Abs(float64(exact)) {
			t.Fatalf("row %d scored %g, truly %g", h.Row, h.Distance, exact)
		}
		seen[h.Row] = true
		if exact <= truth[k-1]+rounding(w.metric, truth[k-1]) {
			found++
		}
	}
	return float64(found) / float64(max(k, 1))
}

// rounding returns how far a distance may be off because a float32 similarity has no more digits.
// Small cosine distances are summed in float64, so near-duplicates get no allowance.
func rounding(metric vector.Metric, distance float32) float32 {
	if metric == vector.L2 || metric == vector.Cosine && distance < 1e-3 {
		return 0
	}
	return 5e-7 * max(metric.Score(distance), 0)
}

func TestRecallAndScores(t *testing.T) {
	shapes := []struct {
		dim            int
		offset, spread float64
	}{{1, 0, 1}, {3, 0, 1}, {100, 0, 1}, {128, 1e4, 1}, {128, 0, 1e-12}, {128, 0, 1e13}, {770, 1, 1}, {4096, 0, 1}}
	for _, metric := range metrics {
		for _, shape := range shapes {
			t.Run(fmt.Sprint(metric, shape), func(t *testing.T) {
				r, centroid := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]float32{float32(shape.offset)}, shape.dim)
				w := newWorld(t, metric, around(r, min(5000, 1_000_000/shape.dim), centroid, shape.spread))
				queries, recall := append(around(r, 20, centroid, shape.spread), w.rows[:10]...), 0.0
				for _, query := range queries {
					recall += w.check(t, query, 10, nil) / float64(len(queries))
					w.check(t, query, 1000, nil)
				}
				if recall < 0.95 {
					t.Errorf("recall %.3f", recall)
				}
			})
		}
	}
}

func TestProbingEveryCellFindsEveryNeighbour(t *testing.T) {
	r, zero := rand.New(rand.NewPCG(1, 2)), make([]float32, 128)
	w, every := newWorld(t, vector.L2, around(r, 5000, zero, 1)), make([]uint32, 100)
	for c := range every {
		every[c] = uint32(c)
	}
	w.probe = every
	for _, query := range around(r, 100, zero, 1) {
		if recall := w.check(t, query, 10, nil); recall < 1 {
			t.Errorf("recall %.1f", recall)
		}
	}
}

func TestBurstsOfDuplicates(t *testing.T) {
	for _, metric := range metrics {
		for _, shape := range []struct {
			dim    int
			spread float64
		}{{128, 0}, {128, 1e-4}, {128, 1e-2}, {wideDim, 0}, {wideDim, 1e-4}, {wideDim, 1e-2}} {
			r, spread := rand.New(rand.NewPCG(3, 4)), shape.spread
			rows := around(r, 2000, make([]float32, shape.dim), 1)
			burst := around(r, 1500, rows[99], spread)
			w := newWorld(t, metric, append(rows, burst...))
			queries, refined := append(around(r, 5, rows[99], 0.5), burst[:20]...), 0.0
			for _, query := range queries {
				refined += w.check(t, query, 10, nil) / float64(len(queries))
			}
			if refined < 0.98 {
				t.Errorf("%v, %+v: recall %.3f with refinements", metric, shape, refined)
			}
			clear(w.refinements)
			for _, query := range queries {
				if recall := w.check(t, query, 10, nil); recall < 1 {
					t.Errorf("%v, %+v: recall %.1f", metric, shape, recall)
				}
			}
		}
	}
}

func TestZeroVectors(t *testing.T) {
	for _, metric := range metrics {
		zero := make([]float32, 8)
		w := newWorld(t, metric, append(around(rand.New(rand.NewPCG(5, 6)), 50, zero, 1), zero, zero))
		w.check(t, zero, 5, nil)
		w.check(t, w.rows[0], 100, nil)
		newWorld(t, metric, [][]float32{zero, zero, zero}).check(t, zero, 2, nil)
	}
}

func TestHiddenRowsLeaveRoomForOthers(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	w := newWorld(t, vector.L2, around(r, 6000, make([]float32, 32), 1))
	for _, every := range []uint32{2, 100, 1000, 10_000} {
		w.check(t, w.rows[1], 10, func(row uint32) bool { return row%every == every-1 })
	}
}

func TestFinishAgainAfterMoreCells(t *testing.T) {
	w := newWorld(t, vector.L2, around(rand.New(rand.NewPCG(9, 10)), 24, make([]float32, 16), 1))
	want := slices.Clone(w.search(t, w.rows[3], 20, nil))
	w.s.Reset(w.rows[3], vector.L2, 20)
	var got []Hit
	for _, x := range w.indexes {
		w.s.Scan(x, allCells, nil)
		got, _ = w.s.Finish(w.read)
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestFailedReadFailsTheSearch(t *testing.T) {
	w, broken := newWorld(t, vector.L2, around(rand.New(rand.NewPCG(1, 1)), 100, make([]float32, 16), 1)), errors.New("disk")
	w.s.Reset(w.rows[50], vector.L2, 1)
	w.s.Scan(w.indexes[0], allCells, nil)
	if _, err := w.s.Finish(func(int, uint32, []float32) error { return broken }); !errors.Is(err, broken) {
		t.Errorf("got %v", err)
	}
}

func TestOrdinarySearchNeitherAllocatesNorReads(t *testing.T) {
	r := rand.New(rand.NewPCG(11, 12))
	points := around(r, 4001, make([]float32, 128), 1)
	// Random points are so nearly equidistant that a third of all queries would need raw vectors
	// to rank them. So the ten neighbours are placed at distances that their codes tell apart.
	for i, point := range points[100:110] {
		scale := sqrt(float32(160+3*i) / vector.SquaredL2(point, points[0]))
		for j, x := range points[0] {
			point[j] = x + scale*(point[j]-x)
		}
	}
	w := newWorld(t, vector.L2, points[1:])
	if n := testing.AllocsPerRun(20, func() { w.search(t, points[0], 10, nil) }); n > 0 || w.s.Work().Read > 0 {
		t.Errorf("%v allocations, and %+v", n, w.s.Work())
	}
}

// A few enormous rows drag the index's origin so far away that all the others,
// and the query, round to one point.
func TestRowsDwarfedByOthers(t *testing.T) {
	r, zero := rand.New(rand.NewPCG(13, 14)), make([]float32, 8)
	small := around(r, 200, zero, 1)
	w := newWorld(t, vector.L2, slices.Concat(around(r, 3, zero, 1e11), small))
	for _, query := range small[:20] {
		if recall := w.check(t, query, 10, nil); recall < 1 {
			t.Errorf("recall %.1f", recall)
		}
	}
}

// A gateway asks for 13 rows in order to return 10, so the order within the result matters.
func TestNearCopiesSeenFromAfarAreRankedRightWithinTheResult(t *testing.T) {
	const products, copies, asked, returned = 200, 20, 13, 10
	r := rand.New(rand.NewPCG(13, 14))
	var rows [][]float32
	for _, product := range around(r, products, make([]float32, 64), 1) {
		rows = append(rows, around(r, copies, product, 0.02)...)
	}
	w, agreed := newWorld(t, vector.L2, rows), 0
	queries := around(r, 100, make([]float32, 64), 1)
	for _, query := range queries {
		w.probe = allCells[:len(allCells)-1] // A search of every cell is more careful.
		got := slices.Clone(w.search(t, query, asked, nil)[:returned])
		w.s.Reset(query, w.metric, returned)
		w.s.SetPrecise()
		for _, x := range w.indexes {
			w.s.Scan(x, w.probe, nil)
		}
		want, err := w.s.Finish(w.read)
		if err != nil {
			t.Fatal(err)
		}
		for _, hit := range want {
			if slices.ContainsFunc(got, func(h Hit) bool { return h.Row == hit.Row }) {
				agreed++
			}
		}
	}
	if recall := float64(agreed) / float64(returned*len(queries)); recall < 0.985 {
		t.Errorf("the recall is %.3f", recall)
	}
}
