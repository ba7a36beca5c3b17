package ivf

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// A backfill gives 800,000 rows the same placeholder vector, so they all reach one region, which must then
// be clustered. Seals wait for a compaction once its region has gained 320 MiB, and inserts are refused soon
// after. So this must take about as long as it does for as many distinct rows. The test allows four times that.
func TestIdenticalRowsAreClusteredAsFastAsOthers(t *testing.T) {
	if testing.Short() {
		t.Skip("it is long, and timed")
	}
	const rows, dim = 800_000, 32
	random, vectors := rand.New(rand.NewPCG(1, 1)), make([]float32, rows*dim)
	cluster := func(value func() float32) time.Duration {
		for i := range vectors {
			vectors[i] = value()
		}
		began := time.Now()
		Partition(vectors, dim, Options{Metric: vector.L2})
		return time.Since(began)
	}
	distinct, identical := cluster(random.Float32), cluster(func() float32 { return 0.5 })
	if identical > 4*distinct {
		t.Fatalf("identical rows took %v, and distinct ones %v", identical, distinct)
	}
}

// A region is split by cells, so one whose copies of a vector had all gathered in one cell could not be split.
func TestCopiesOfAVectorDoNotGatherInOneCell(t *testing.T) {
	const rows, dim, size = 100 * RowsPerCell, 16, RowsPerCell
	random, vectors := rand.New(rand.NewPCG(1, 1)), make([]float32, rows*dim)
	for i := range vectors {
		vectors[i] = 0.5
		if i/dim%100 == 0 { // One row in a hundred is different.
			vectors[i] += 0.1 * float32(random.NormFloat64())
		}
	}
	centroids, cells := Partition(vectors, dim, Options{Metric: vector.L2, RowsPerCell: size})
	sizes := make([]int, len(centroids)/dim)
	for _, cell := range cells {
		sizes[cell]++
	}
	if largest := slices.Max(sizes); largest > fatFactor*size {
		t.Errorf("a cell has %d of the %d rows", largest, rows)
	}
}

// tableOfCopies has regions in which most cells have the placeholder as their centroid.
func tableOfCopies(metric vector.Metric, placeholder []float32, regionCount int) *Table {
	random, dim := rand.New(rand.NewPCG(2, 2)), len(placeholder)
	var regions []*RegionCentroids
	for range regionCount {
		vectors := slices.Repeat(placeholder, 400)
		for i := range 20 * dim {
			vectors[i] *= random.Float32() // so that the placeholder has the greatest product too
		}
		centroids, _ := Partition(vectors, dim, Options{Metric: metric, RowsPerCell: 4})
		regions = append(regions, NewRegionCentroids(dim, centroids))
	}
	return NewTable(metric, regions)
}

// Bug 68. If one region took a whole backfill, it would gain rows faster than it could be compacted.
func TestCopiesOfAVectorAreSpreadOverItsCellsAndSearchesLookInAll(t *testing.T) {
	const regionCount, rows = 30, 30_000
	for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
		for _, dim := range []int{5, 100, 128} {
			placeholder := slices.Repeat([]float32{0.3}, dim)
			table, random := tableOfCopies(metric, placeholder, regionCount), rand.New(rand.NewPCG(3, 3))
			routed := map[place]bool{}
			for _, p := range table.Route(placeholder, 8, nil) {
				routed[place{uint32(p.Region), p.Cell}] = true
			}
			gained, missed := make([]int, regionCount), 0
			for range rows {
				p := table.Assign(placeholder, random.Uint64())
				gained[p.Region]++
				if !routed[place{uint32(p.Region), p.Cell}] {
					missed++
				}
			}
			if most := slices.Max(gained); most > 2*rows/regionCount || missed > 0 {
				t.Errorf("%v, %d dimensions: one region gained %d of %d rows, and a search would miss %d", metric, dim, most, rows, missed)
			}
		}
	}
}

// Bug 68.
func TestARowScoresARepeatedCentroidOnceInEachRegion(t *testing.T) {
	const regionCount = 30
	placeholder := slices.Repeat([]float32{0.3}, 32)
	table, near := tableOfCopies(vector.L2, placeholder, regionCount), slices.Clone(placeholder)
	near[0] += 0.01
	d := table.beginSearch(near)
	defer d.end()
	if nearestCell := d.nearestCell(); nearestCell.Distance > 0.001 || len(d.found) > 4*regionCount {
		t.Errorf("%d of %d cells were scored, to find one at %v", len(d.found), table.Cells(), nearestCell.Distance)
	}
}

func TestOneCellOfCopiesLeadsToAllTheOthers(t *testing.T) {
	placeholder := slices.Repeat([]float32{0.3}, 32)
	table := tableOfCopies(vector.L2, placeholder, 100)
	repeats := table.AppendRepeats(nil, []Probe{table.Assign(placeholder, 1), table.Assign(placeholder, 2)})
	want := countCells(table.repeated[bitsOf(slices.Concat(placeholder, make([]float32, table.width-32)))])
	if len(repeats) != want {
		t.Fatalf("got %d cells, want %d", len(repeats), want)
	}
	for hash := uint64(0); hash < uint64(want); hash += 97 {
		if cell := table.Assign(placeholder, hash); !includes(repeats, cell) {
			t.Fatalf("copies go to %v, which is not listed", cell)
		}
	}
}
