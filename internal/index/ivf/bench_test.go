package ivf

import (
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// BenchmarkTable times the table of 160 million rows, and smaller ones.
// The centroids are not real ones, so it says nothing of recall.
func BenchmarkTable(b *testing.B) {
	const dim, cells = 128, 160
	spread, middles := gaussian(cells*dim, 0, 0.3), catalogue(0, 4000, dim)
	regions, centroids := make([]*RegionCentroids, len(middles)/dim), make([]float32, cells*dim)
	for r := range regions {
		for i := range centroids {
			centroids[i] = spread[i] + middles[r*dim+i%dim]
		}
		regions[r] = NewRegionCentroids(dim, centroids)
	}
	queries := catalogue(1<<40, 1000, dim)
	var probes []Probe
	for _, regionCount := range []int{25, 250, len(regions)} {
		table := NewTable(vector.L2, regions[:regionCount])
		for _, op := range []struct {
			name string
			run  func(query []float32)
		}{
			{"NewTable", func([]float32) { NewTable(vector.L2, regions[:regionCount]) }},
			{"Nearest", func(q []float32) { table.Nearest(q) }},
			{"Route", func(q []float32) { probes = table.Route(q, 100, probes[:0]) }},
		} {
			b.Run(fmt.Sprint(op.name, "/", regionCount*cells), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					op.run(queries[i%1000*dim:][:dim])
				}
			})
		}
	}
}
