package ivf

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

func catalogue(first, n, dim int) (vectors []float32) {
	source := workload.New(workload.Config{Seed: 1, Dim: dim})
	for i := range n {
		vectors = source.AppendRow(vectors, uint64(first+i))
	}
	return vectors
}

func gaussian(n int, offset, spread float64) []float32 {
	r, v := rand.New(rand.NewPCG(uint64(n), 1)), make([]float32, n)
	for i := range v {
		v[i] = float32(offset + spread*r.NormFloat64())
	}
	return v
}

func TestPartitionIsBalancedAndRepeatable(t *testing.T) {
	const size = 32
	for name, c := range map[string]struct {
		dim     int
		vectors []float32
	}{
		"one row":    {5, gaussian(5, 0, 1)},
		"a line":     {1, gaussian(5000, 0, 1)},
		"identical":  {20, gaussian(20*3000, 7, 0)},
		"far away":   {20, gaussian(20*3000, 1e6, 1)},
		"a burst":    {20, append(gaussian(20*2000, 0, 1), gaussian(20*2000, 1, 1e-5)...)},
		"two levels": {8, gaussian(8*40_000, 0, 1)},
	} {
		for _, metric := range []vector.Metric{vector.L2, vector.Cosine} {
			o := Options{Metric: metric, RowsPerCell: size, Seed: 1}
			centroids, cells := Partition(c.vectors, c.dim, o)
			sizes := make([]int, len(centroids)/c.dim)
			for _, cell := range cells {
				sizes[cell]++
			}
			mean := len(cells) / len(sizes)
			if slices.Min(sizes) == 0 || slices.Max(sizes) > fatFactor*size || mean < min(len(cells), size/2) {
				t.Errorf("%s, %v: sizes from %d to %d, mean %d", name, metric, slices.Min(sizes), slices.Max(sizes), mean)
			}
			if again, _ := Partition(c.vectors, c.dim, o); !slices.Equal(centroids, again) {
				t.Errorf("%s, %v: a second run differs", name, metric)
			}
		}
	}
}

func TestWarmStartFollowsTheRows(t *testing.T) {
	const dim = 32
	vectors := catalogue(0, 12_000, dim)
	warm, _ := Partition(vectors[:8000*dim], dim, Options{RowsPerCell: 100})
	spread := func(rows []float32, warm []float32) (sum float32) {
		centroids, cells := Partition(rows, dim, Options{RowsPerCell: 100, Warm: warm})
		if n, want := len(centroids)/dim, len(cells)/100; n < want*9/10 || n > want*11/10 {
			t.Errorf("%d cells, want about %d", n, want)
		}
		for i, c := range cells {
			sum += vector.SquaredL2(rows[i*dim:][:dim], centroids[int(c)*dim:][:dim])
		}
		return sum
	}
	for _, rows := range [][]float32{vectors[2000*dim:], vectors[:5000*dim]} {
		if got, cold := spread(rows, warm), spread(rows, nil); got > 1.03*cold {
			t.Errorf("a warm start leaves a spread of %g, and a cold one %g", got, cold)
		}
	}
}

func TestGroupBalancesWeight(t *testing.T) {
	const dim, n = 16, 400
	r, weights, total := rand.New(rand.NewPCG(1, 1)), make([]float64, n), 0.0
	for i := range weights {
		weights[i] = 1 + 3*r.Float64()
		total += weights[i]
	}
	for _, points := range [][]float32{catalogue(0, n, dim), make([]float32, n*dim)} {
		for _, parts := range []int{1, 2, 7, 20, 300, n} {
			loads := make([]float64, parts)
			for i, g := range Group(points, dim, weights, parts) {
				loads[g] += weights[i]
			}
			low, high, mean := slices.Min(loads), slices.Max(loads), total/float64(parts)
			if low == 0 || low < groupFloor*mean-8 || high > groupCeiling*mean+4 {
				t.Errorf("%d parts weigh from %.0f to %.0f, mean %.0f", parts, low, high, mean)
			}
		}
	}
}

// tableOver makes a table whose cells are the given points, and returns them by region.
func tableOver(metric vector.Metric, points []float32, dim, regionCount int) (*Table, [][]float32) {
	centroids, regions, placed := make([][]float32, regionCount+1), []*RegionCentroids{}, make([]float32, dim)
	for i, g := range Group(points, dim, nil, regionCount) {
		metric.Place(placed, points[i*dim:][:dim])
		centroids[g] = append(centroids[g], placed...)
	}
	for _, c := range centroids { // of which the last is empty
		regions = append(regions, NewRegionCentroids(dim, c))
	}
	return NewTable(metric, regions), centroids
}

func TestRouteFindsTheNearestCells(t *testing.T) {
	const cells, queries = 8000, 50
	clumps := func(v []float32) []float32 {
		for i := range v {
			v[i] += float32(i / 8 % 2 * 5000)
		}
		return v
	}
	for _, c := range []struct {
		metric vector.Metric
		dim    int
		points []float32
	}{
		{vector.L2, 100, catalogue(0, cells+queries, 100)},
		{vector.IP, 100, catalogue(0, cells+queries, 100)},
		{vector.Cosine, 100, catalogue(0, cells+queries, 100)},
		{vector.L2, 1, gaussian(cells+queries, 0, 1)},
		{vector.L2, 8, clumps(gaussian(8*(cells+queries), 1e4, 1))},
	} {
		t.Run(fmt.Sprint(c.metric, c.dim), func(t *testing.T) {
			table, centroids := tableOver(c.metric, c.points[:cells*c.dim], c.dim, 80)
			missed := 0
			for query := range slices.Chunk(c.points[cells*c.dim:], c.dim) {
				distance := func(p Probe) float32 {
					return c.metric.Distance(query, centroids[p.Region][int(p.Cell)*c.dim:][:c.dim])
				}
				all := table.Route(query, math.Inf(1), nil)
				if len(all) != cells {
					t.Fatalf("unbounded nprobe gave %d cells", len(all))
				}
				best := slices.MinFunc(all, func(a, b Probe) int { return int(math.Copysign(1, float64(distance(a)-distance(b)))) })
				if !includes(table.Route(query, 50, nil), best) {
					missed++
				}
				if !includes(table.Route(query, 0, nil), table.Nearest(query)) {
					t.Fatal("a vector's route leaves out its own cell")
				}
			}
			if missed > queries/10 {
				t.Errorf("%d of %d routes missed the nearest cell", missed, queries)
			}
		})
	}
}

// A caller who has too few rows asks again with more nprobe, and must get more cells.
func TestNProbeBoundsTheCells(t *testing.T) {
	for _, dim := range []int{2, 100} {
		points := catalogue(0, 4020, dim)
		table, _ := tableOver(vector.L2, points[:4000*dim], dim, 40)
		for query := range slices.Chunk(points[3980*dim:], dim) {
			for _, nprobe := range []int{1, 10, 100, 1000, 3999} {
				probes := table.Route(query, float64(nprobe), nil)
				sorted := slices.IsSortedFunc(probes, func(a, b Probe) int { return cmp.Compare(a.Distance, b.Distance) })
				most := 2 * nprobe
				if nprobe < 100 { // Only among so few cells are these points flat enough to need MaxRouteFactor.
					most = 4 * nprobe
				}
				if probes[len(probes)-1].Distance <= 1.4*probes[0].Distance { // all tie; the numbers are the test's own
					most = max(most, 128)
				}
				if len(probes) <= nprobe/4 || len(probes) > most+2 || !sorted {
					t.Fatalf("nprobe %d gave %d cells; sorted: %v", nprobe, len(probes), sorted)
				}
			}
		}
	}
}

func TestTinyTables(t *testing.T) {
	if probes := NewTable(vector.L2, nil).Route([]float32{1}, 10, nil); len(probes) > 0 {
		t.Errorf("an empty table gave %v", probes)
	}
	for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
		table := NewTable(metric, []*RegionCentroids{NewRegionCentroids(2, nil), NewRegionCentroids(2, []float32{0, 0})})
		for _, query := range [][]float32{{0, 0}, {1e15, -1e15}} {
			if probes := table.Route(query, 10, nil); len(probes) != 1 || probes[0].Region != 1 || table.Nearest(query).Region != 1 {
				t.Errorf("%v: %v goes to %v", metric, query, probes)
			}
		}
	}
}

// One absurd row must not cost its neighbours their cells or their place in the table.
func TestOutliersDoNotBlurTheRest(t *testing.T) {
	const dim, rows = 32, 4000
	for _, scale := range []float32{1e3, 1e11} {
		points, clean := catalogue(0, rows, dim), catalogue(0, rows, dim)
		for i := range dim {
			points[i] *= scale
		}
		spread := func(rows []float32) (sum float32) {
			centroids, cells := Partition(rows, dim, Options{RowsPerCell: 50})
			for i := 1; i < len(cells); i++ {
				sum += vector.SquaredL2(rows[i*dim:][:dim], centroids[int(cells[i])*dim:][:dim])
			}
			return sum
		}
		if got, want := spread(points), spread(clean); got > 1.05*want {
			t.Errorf("scale %g: the cells' spread is %g, and %g without the outlier", scale, got, want)
		}
		_, centroids := tableOver(vector.L2, clean, dim, 40)
		var regions []*RegionCentroids
		for _, c := range centroids {
			regions = append(regions, NewRegionCentroids(dim, c))
		}
		regions[0] = NewRegionCentroids(dim, slices.Concat(centroids[0], points[:dim]))
		table := NewTable(vector.L2, append(regions, NewRegionCentroids(dim, points[:dim])))
		for c := range len(centroids[0]) / dim {
			if got := table.Nearest(centroids[0][c*dim:][:dim]); got.Region != 0 || got.Cell != uint32(c) {
				t.Fatalf("scale %g: centroid %d of region 0 goes to %v", scale, c, got)
			}
		}
	}
}

// The burst's centroids differ by far less than their codes' rounding.
func TestABurstAmongOtherRowsIsSearchedWhole(t *testing.T) {
	const dim, others, copies = 64, 3000, 3000
	vectors := append(gaussian(dim*others, 0, 1), gaussian(dim*copies, 1, 1e-3)...)
	for _, metric := range []vector.Metric{vector.L2, vector.Cosine, vector.IP} {
		centroids, cells := Partition(vectors, dim, Options{Metric: metric, RowsPerCell: 32})
		table, missed := NewTable(metric, []*RegionCentroids{NewRegionCentroids(dim, centroids)}), 0
		for row := others; row < others+copies; row++ {
			if !includes(table.Route(vectors[row*dim:][:dim], 8, nil), Probe{Cell: cells[row]}) {
				missed++
			}
		}
		if missed > copies/100 {
			t.Errorf("%v: %d of %d rows lie outside the cells that their own vectors probe", metric, missed, copies)
		}
	}
}

// Within the burst the rows are noise, however easy the queries that set the nprobe.
func TestAQueryInALooseBurstFindsItsNeighboursAtALowNProbe(t *testing.T) {
	const dim, others, copies, queries = 64, 10_000, 10_000, 200
	vectors := append(gaussian(dim*others, 0, 1), gaussian(dim*copies, 1, 0.05)...)
	centroids, cells := Partition(vectors, dim, Options{RowsPerCell: 128})
	table, distances, missed := NewTable(vector.L2, []*RegionCentroids{NewRegionCentroids(dim, centroids)}), make([]float32, len(cells)), 0
	for query := range slices.Chunk(gaussian(dim*queries, 1, 0.05), dim) {
		vector.L2.Distances(distances, query, vectors)
		if !includes(table.Route(query, 8, nil), Probe{Cell: cells[slices.Index(distances, slices.Min(distances))]}) {
			missed++
		}
	}
	if missed > queries/20 {
		t.Errorf("%d of %d queries missed the cell of their nearest row", missed, queries)
	}
}

func TestANeighbourhoodServesTheRowsAroundItsPoint(t *testing.T) {
	const cells, queries = 4000, 100
	for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
		for _, dim := range []int{3, 100} {
			points := catalogue(0, cells+queries, dim)
			for point := range slices.Chunk(points, dim) {
				metric.Place(point, point)
			}
			table, _ := tableOver(metric, points[:cells*dim], dim, 80)
			var around Neighbourhood
			missed := 0
			for point := range slices.Chunk(points[cells*dim:], dim) {
				around.Reset(table, point)
				row := slices.Clone(point)
				row[0] += 0.01
				least := infinity
				for centroid := range slices.Chunk(points[:cells*dim], dim) {
					least = min(least, vector.SquaredL2(row, centroid))
				}
				if got := around.Distance(row); math.Abs(math.Sqrt(float64(got))-math.Sqrt(float64(least))) > 0.02*math.Sqrt(float64(vector.Dot(row, row))) {
					missed++
				}
			}
			if missed > queries/20 {
				t.Errorf("%v, %d dimensions: %d of %d distances are not those of the nearest centroid", metric, dim, missed, queries)
			}
		}
	}
}
