package ivf

import (
	"math"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// manyRegions returns a table large enough to have int4 blocks, and its centroids end to end.
// Every other region is moved by apart along each axis.
func manyRegions(metric vector.Metric, dim, cells int, apart float32) (*Table, []float32) {
	const regionCount = 2000
	centroids, middles := gaussian(regionCount*cells*dim, 0, 0.3), catalogue(0, regionCount, dim)
	for i := range centroids {
		r := i / (cells * dim)
		centroids[i] += middles[r*dim+i%dim] + apart*float32(r%2)
	}
	regions := []*RegionCentroids{}
	for centroid := range slices.Chunk(centroids, dim) {
		metric.Place(centroid, centroid)
	}
	for region := range slices.Chunk(centroids, cells*dim) {
		regions = append(regions, NewRegionCentroids(dim, region))
	}
	return NewTable(metric, append(regions, NewRegionCentroids(dim, nil))), centroids
}

func TestALargeTableFindsTheNearestCells(t *testing.T) {
	const dim, cells, queries, nearest = 128, 16, 20, 20
	for _, c := range []struct {
		metric vector.Metric
		apart  float32
	}{{vector.L2, 0}, {vector.IP, 0}, {vector.Cosine, 0}, {vector.L2, 10}} {
		table, centroids := manyRegions(c.metric, dim, cells, c.apart)
		if table.int4Middles.data == nil {
			t.Fatal("the table has no int4 blocks")
		}
		missed, distances := 0, make([]float32, table.Cells())
		for query := range slices.Chunk(catalogue(1<<40, queries, dim), dim) {
			c.metric.Distances(distances, query, centroids)
			probes := table.Route(query, 300, nil)
			if nearestCell := table.Nearest(query); position(probes, nearestCell) != 0 {
				t.Fatalf("%v: a vector's route does not begin with its own cell", c)
			}
			for range nearest {
				best := slices.Index(distances, slices.Min(distances))
				if distances[best] = infinity; !includes(probes, Probe{Region: best / cells, Cell: uint32(best % cells)}) {
					missed++
				}
			}
		}
		if missed > queries*nearest/100 {
			t.Errorf("%v: %d of the %d nearest cells were missed", c, missed, queries*nearest)
		}
		if all := table.Route(centroids[:dim], math.Inf(1), nil); len(all) != table.Cells() {
			t.Errorf("%v: unbounded nprobe gave %d cells of %d", c, len(all), table.Cells())
		}
		for cell := 0; cell < table.Cells() && c.metric != vector.IP; cell += 101 {
			if nearestCell := table.Nearest(centroids[cell*dim:][:dim]); nearestCell.Region*cells+int(nearestCell.Cell) != cell {
				t.Errorf("%v: the centroid of cell %d belongs in %v", c, cell, nearestCell)
			}
		}
	}
}

// From far enough away every cell ties, and each tied cell is looked for among all the probes.
func TestAFarQueryHasFewTiedCells(t *testing.T) {
	const dim = 128
	table, _ := manyRegions(vector.IP, dim, 16, 0)
	d := table.beginSearch(gaussian(dim, 0, 1e13))
	defer d.end()
	if nearestCells := len(d.nearestCells()); nearestCells > 1+assignBreadth {
		t.Errorf("it has %d nearestCells among %d cells", nearestCells, table.Cells())
	}
}
