package ivf

import (
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// The clumps lie 1,400 times as far apart as they are wide. One region has half of the first clump's
// cells and nothing else, and the other has all the rest.
func TestRowsInDistantClumpsAreRoutedToTheirOwnCells(t *testing.T) {
	const rows, clumps = 9000, 3
	for seed, dim := range []int{16, 64, 100} {
		r := rand.New(rand.NewPCG(uint64(seed), 0))
		middles, vectors := make([]float32, clumps*dim), make([]float32, rows*dim)
		for i := range middles {
			middles[i] = float32(1000 * r.NormFloat64())
		}
		for i := range vectors {
			vectors[i] = middles[i%len(middles)] + float32(0.7*r.NormFloat64())
		}
		centroids, cells := Partition(vectors, dim, Options{RowsPerCell: 16})
		var regions [2][]float32
		places := make([]Probe, len(centroids)/dim)
		for c := range places {
			centroid, region := centroids[c*dim:][:dim], 0
			if c%2 == 0 && vector.SquaredL2(centroid, middles[:dim]) < 1e4 {
				region = 1
			}
			places[c] = Probe{Region: region, Cell: uint32(len(regions[region]) / dim)}
			regions[region] = append(regions[region], centroid...)
		}
		table, missed := NewTable(vector.L2, []*RegionCentroids{NewRegionCentroids(dim, regions[0]), NewRegionCentroids(dim, regions[1])}), 0
		for row, cell := range cells {
			if !includes(table.Route(vectors[row*dim:][:dim], 8, nil), places[cell]) {
				missed++
			}
		}
		if missed > rows/1000 {
			t.Errorf("dimension %d: %d rows of %d are not routed to their own cells", dim, missed, rows)
		}
	}
}
