package ivf

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

func TestRouteWideGivesTheNearestCellsOfTheRegionsNotSkipped(t *testing.T) {
	const dim, cells, regions, queries = 32, 8000, 80, 20
	points := catalogue(0, cells+queries, dim)
	everyOther := make([]bool, regions+1)
	for region := range everyOther {
		everyOther[region] = region%2 == 0
	}
	for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
		table, _ := tableOver(metric, points[:cells*dim], dim, regions)
		for _, skip := range [][]bool{nil, everyOther} {
			skipped := func(p Probe) bool { return skip != nil && skip[p.Region] }
			for _, n := range []int{100, 1000, 3000} {
				missed := 0
				for query := range slices.Chunk(points[cells*dim:], dim) {
					got := table.RouteWide(query, n, skip, nil)
					checkRoute(t, got)
					if len(got) < n || len(got) > n+n/8+1 || slices.ContainsFunc(got, skipped) {
						t.Fatalf("%v: asked for %d cells, and got %d, or one in a skipped region", metric, n, len(got))
					}
					nearest := slices.DeleteFunc(table.Route(query, math.Inf(1), nil), skipped)[:n/2]
					missed += len(slices.DeleteFunc(nearest, func(p Probe) bool { return includes(got, p) }))
				}
				if missed > queries*n/2/50 {
					t.Errorf("%v: routes to %d cells missed %d of the nearest %d", metric, n, missed, queries*n/2)
				}
			}
		}
	}
}

// checkRoute requires the cells to be in order. A query node refuses a cell that is named twice.
func checkRoute(t *testing.T, probes []Probe) {
	t.Helper()
	seen := map[Probe]bool{}
	for _, p := range probes {
		seen[Probe{Region: p.Region, Cell: p.Cell}] = true
	}
	sorted := slices.IsSortedFunc(probes, func(a, b Probe) int { return cmp.Compare(a.Distance, b.Distance) })
	if len(seen) != len(probes) || !sorted {
		t.Fatalf("%d probes name %d cells; sorted: %v", len(probes), len(seen), sorted)
	}
}

func TestRouteWideAtTheExtremes(t *testing.T) {
	const dim, cells, regions = 32, 2000, 20
	for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
		table, _ := tableOver(metric, catalogue(0, cells, dim), dim, regions)
		for _, query := range [][]float32{catalogue(cells, 1, dim), make([]float32, dim), gaussian(dim, 0, 1e14), gaussian(dim, 0, 1e-30)} {
			checkRoute(t, table.RouteWide(query, 50, nil, nil))
			all := table.RouteWide(query, 10*cells, nil, nil)
			checkRoute(t, all)
			none := table.RouteWide(query, 50, slices.Repeat([]bool{true}, regions+1), nil)
			if len(all) != cells || len(none) != 0 {
				t.Errorf("%v, from %v: got %d of all the cells, and %d with every region skipped", metric, query[0], len(all), len(none))
			}
		}
	}
}
