package ivf

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Every second region has been compacted three times since the others were, and each time its centroids moved by some share
// of the distance from a query to the nearest.
func TestLineagesLengthenARouteOnlyWhereCentroidsHaveMovedFar(t *testing.T) {
	const cells, queries, dim, nprobe = 4000, 200, 100, 60
	points := catalogue(0, cells+queries, dim)
	table, _ := tableOver(vector.L2, points[:cells*dim], dim, 20)
	var distance float32
	for query := range slices.Chunk(points[cells*dim:], dim) {
		distance += root(table.Nearest(query).Distance) / queries
	}
	routed := func(share float32) (total float64) {
		step := share * distance
		table.SetLineages(func(r int) (uint32, *Lineage) {
			if r%2 == 0 {
				return uint32(r + 1), &Lineage{Horizon: 1000}
			}
			moves := Moves{{0, step}, {3000, step}, {2000, step}}
			return uint32(4000 + r), &Lineage{Horizon: 5000, Moves: slices.Repeat([]Moves{moves}, table.regions[r].cells)}
		})
		for query := range slices.Chunk(points[cells*dim:], dim) {
			total += float64(len(table.Route(query, nprobe, nil)))
		}
		return total
	}
	still := routed(0)
	if little, far := routed(0.15)/still, routed(0.5)/still; little > 1.05 || far < 1.2 {
		t.Errorf("short steps make routes %.2f times as long, and long ones %.2f", little, far)
	}
}
