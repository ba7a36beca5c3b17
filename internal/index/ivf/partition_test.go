package ivf

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// A round looks only at nearby centroids, and moves the centroids by the rows that change
// clusters. Neither shortcut may leave the rows much farther from their centroids than they need be.
func TestAGrownRegionsRowsEndInTheirNearestCells(t *testing.T) {
	const dim, rows, size = 32, 20_000, 64
	vectors := catalogue(0, rows, dim)
	warm, _ := Partition(vectors[:rows/2*dim], dim, Options{RowsPerCell: size})
	centroids, cells := Partition(vectors, dim, Options{RowsPerCell: size, Warm: warm})
	distances := make([]float32, len(centroids)/dim)
	var assigned, least float64
	for i, cell := range cells {
		vector.L2.Distances(distances, vectors[i*dim:][:dim], centroids)
		assigned, least = assigned+float64(distances[cell]), least+float64(slices.Min(distances))
	}
	if assigned > 1.01*least {
		t.Errorf("the squared distances to the rows' cells sum to %.0f, and to their nearest cells %.0f", assigned, least)
	}
}

// BenchmarkPartitionAGrownRegion clusters a region that has gained 80% more rows.
func BenchmarkPartitionAGrownRegion(b *testing.B) {
	const dim, before, after = 128, 45_000, 81_000
	vectors := catalogue(0, after, dim)
	warm, _ := Partition(vectors[:before*dim], dim, Options{})
	var centroids []float32
	var cells []uint32
	for b.Loop() {
		centroids, cells = Partition(vectors, dim, Options{Warm: warm})
	}
	var sum float64
	for i, cell := range cells {
		sum += float64(vector.SquaredL2(vectors[i*dim:][:dim], centroids[int(cell)*dim:][:dim]))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*after), "ns/row")
	b.ReportMetric(sum/after, "squared-distance")
}
