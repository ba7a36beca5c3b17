package ivf

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

const groupedDim, groupedCells = 768, 4

// groupedRegions returns small regions around rows of the catalogue, moved by some distance along each axis.
func groupedRegions(metric vector.Metric, first, regionCount int, moved float32) (regions []*RegionCentroids) {
	spread := gaussian(groupedCells*groupedDim, 0, 0.1)
	for middle := range slices.Chunk(catalogue(first, regionCount, groupedDim), groupedDim) {
		centroids := slices.Clone(spread)
		for i := range centroids {
			centroids[i] += middle[i%groupedDim] + moved
		}
		for centroid := range slices.Chunk(centroids, groupedDim) {
			metric.Place(centroid, centroid)
		}
		regions = append(regions, NewRegionCentroids(groupedDim, centroids))
	}
	return regions
}

// checkLevel checks that every region with a cell is in one group of a tolerable size, and that
// searches near some vectors find what they would if they scored every region.
func checkLevel(t *testing.T, table *Table, queries []float32) {
	t.Helper()
	if table.above == nil {
		t.Fatal("the table has no level above its regions")
	}
	groups := make([]int, len(table.regions))
	for g, members := range table.above.members {
		if len(members) == 0 || len(members) > fatFactor*groupSize || len(members) != table.above.table.regions[g].cells {
			t.Fatalf("a group has %d members, and its region %d", len(members), table.above.table.regions[g].cells)
		}
		for _, r := range members {
			groups[r]++
		}
	}
	for r, n := range groups {
		if n != min(1, table.regions[r].cells) {
			t.Fatalf("region %d is in %d groups", r, n)
		}
	}
	flat, missed, sought := flatten(table), 0, 0
	for query := range slices.Chunk(queries, groupedDim) {
		probes := table.Route(query, 40, nil)
		if position(probes, table.Nearest(query)) != 0 {
			t.Fatal("a vector's route does not begin with its own cell")
		}
		for _, cell := range flat.Route(query, 40, nil)[:10] {
			if sought++; !includes(probes, cell) {
				missed++
			}
		}
	}
	if missed > sought/100 {
		t.Errorf("%d of the %d nearest cells were missed", missed, sought)
	}
	if all := table.Route(queries[:groupedDim], math.Inf(1), nil); len(all) != table.Cells() {
		t.Errorf("an unbounded search gave %d cells of %d", len(all), table.Cells())
	}
}

func TestGroupedRegionsAreFoundUnderEveryMetric(t *testing.T) {
	for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
		regions := append(groupedRegions(metric, 0, 3000, 0), NewRegionCentroids(groupedDim, nil))
		checkLevel(t, NewTable(metric, regions), catalogue(1<<40, 20, groupedDim))
	}
}

// Every region is replaced in turn by one in a distant place, so groups are dissolved and split.
func TestGroupsFollowTheirRegions(t *testing.T) {
	const regionCount, batch, moved = 3000, 100, 3
	table, queries := NewTable(vector.L2, groupedRegions(vector.L2, 0, regionCount, 0)), catalogue(1<<40, 10, groupedDim)
	for i := range queries {
		queries[i] += moved
	}
	for first := 0; first < regionCount; first += batch {
		previous := append(sequence(regionCount)[batch:], slices.Repeat([]int32{-1}, batch)...)
		table = table.Update(slices.Concat(table.regions[batch:], groupedRegions(vector.L2, regionCount+first, batch, moved)), previous)
		if first%(10*batch) == 0 || first+batch == regionCount {
			checkLevel(t, table, queries)
		}
	}
}

func TestAnUpdateEncodesOnlyTheGroupsThatChanged(t *testing.T) {
	before := NewTable(vector.L2, groupedRegions(vector.L2, 0, 3000, 0))
	after := replace(before, 1, rand.New(rand.NewPCG(1, 2)))
	encoded := slices.DeleteFunc(slices.Clone(after.above.table.regions), func(p *RegionCentroids) bool { return slices.Contains(before.above.table.regions, p) })
	if len(encoded) > 3 {
		t.Errorf("replacing one region changed %d of %d groups", len(encoded), len(after.above.members))
	}
	checkLevel(t, after, catalogue(1<<40, 5, groupedDim))
}

func TestAWideRouteLooksPastSkippedGroups(t *testing.T) {
	table := NewTable(vector.L2, groupedRegions(vector.L2, 0, 3000, 0))
	skip := slices.Repeat([]bool{true}, 3000)
	query := catalogue(1<<40, 1, groupedDim)
	if probes := table.RouteWide(query, 100, skip, nil); len(probes) > 0 {
		t.Fatalf("%d cells were found in skipped regions", len(probes))
	}
	for r := 0; r < len(skip); r += 300 {
		skip[r] = false
	}
	probes := table.RouteWide(query, 100, skip, nil)
	if len(probes) != 10*groupedCells || slices.ContainsFunc(probes, func(p Probe) bool { return skip[p.Region] }) {
		t.Errorf("the ten regions left gave %v", probes)
	}
}
