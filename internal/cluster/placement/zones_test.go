package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/net/zone"
)

// zoned returns zones with so many nodes in each.
func zoned(sizes ...int) (nodes []Node) {
	for z, size := range sizes {
		for i := range size {
			name := string(rune('a' + z))
			nodes = append(nodes, Node{Addr: transport.Addr(fmt.Sprint(name, i)), Zone: name})
		}
	}
	return nodes
}

func confined(nodes []Node, regions []Region) (ids []int) {
	zones := zone.Map{}
	for _, n := range nodes {
		zones[n.Addr] = n.Zone
	}
	for i, r := range regions {
		if zones.Confined(r.Owners) {
			ids = append(ids, i)
		}
	}
	return ids
}

func withoutZones(nodes []Node) []Node {
	nodes = slices.Clone(nodes)
	for i := range nodes {
		nodes[i].Zone = ""
	}
	return nodes
}

func TestCopiesAreInDifferentZonesOfAnySizes(t *testing.T) {
	for _, sizes := range [][]int{{4, 4, 4}, {5, 5}, {1, 1, 1}, {2, 1}, {8, 2}, {10, 2}, {8, 1, 1}, {6, 4, 1}, {3, 3, 3, 3, 3}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			nodes, fresh, placed, relabelled := zoned(sizes...), scatter(600), scatter(600), scatter(600)
			l := New(nodes, nil)
			for i := range placed {
				placed[i].Owners = []transport.Addr{"a0", "a1"} // as if its parent had been confined
				placed[i].Owners = l.Place(placed[i])
			}
			if n := len(confined(nodes, placed)); n > 0 {
				t.Errorf("Place confined %d regions", n)
			}
			settle(t, withoutZones(nodes), relabelled)
			for _, regions := range [][]Region{fresh, placed, relabelled} {
				settle(t, nodes, regions)
				checkBalance(t, nodes, regions)
				if n := len(confined(nodes, regions)); n > 0 {
					t.Errorf("%d regions are confined", n)
				}
			}
		})
	}
}

func TestOneZoneIsPlacedLikeNone(t *testing.T) {
	with, without := New(zoned(9), scatter(300)).Settle(), New(withoutZones(zoned(9)), scatter(300)).Settle()
	if !slices.EqualFunc(with, without, slices.Equal) {
		t.Error("the layouts differ")
	}
}

func TestATinyZoneIsFilledButNotOverloaded(t *testing.T) {
	nodes, regions := zoned(29, 1), scatter(900)
	settle(t, nodes[:29], regions)
	settle(t, nodes, regions)
	checkBalance(t, nodes, regions)
	mean, held := 2*len(regions)/len(nodes), len(regions)-len(confined(nodes, regions))
	if held < mean*(maxZoneOverload-1) || held > mean*(maxZoneOverload+1) {
		t.Errorf("the lone node has %d regions, and the mean is %d", held, mean)
	}
}

func TestPinnedAndCoolingRegionsAreKeptInTwoZones(t *testing.T) {
	nodes, regions := zoned(2, 2), scatter(200)
	for i := range regions {
		regions[i].Owners, regions[i].Pinned = []transport.Addr{"a0", "a1"}, true
		if i%2 == 0 {
			regions[i].Owners, regions[i].Pinned = []transport.Addr{"a0", "a1", "b0"}, false
		}
	}
	for i, owners := range New(nodes, regions).Settle() {
		regions[i].Owners = owners
	}
	if n := len(confined(nodes, regions)); n > 0 {
		t.Errorf("%d regions are confined", n)
	}
}

func TestNoChangeOfNodesConfinesARegionThatKeepsItsOwners(t *testing.T) {
	random, regions := rand.New(rand.NewPCG(5, 6)), scatter(300)
	for range 60 {
		nodes := zoned(1+random.IntN(20), 1+random.IntN(4), random.IntN(3))
		for i := range nodes {
			nodes[i].Cores = 1 + random.IntN(2)
		}
		var safe []int
		for i, r := range New(nodes, regions).regions {
			if len(r.holders) == 2 && r.soleZone(nil) == noZone {
				safe = append(safe, i)
			}
		}
		settle(t, nodes, regions)
		for _, i := range confined(nodes, regions) {
			if slices.Contains(safe, i) {
				t.Fatalf("region %d was in two zones, and is now on %v", i, regions[i].Owners)
			}
		}
	}
}

// BenchmarkFourBillionRows times the planner's work for 86,000 regions on 600 nodes.
func BenchmarkFourBillionRows(b *testing.B) {
	random, regions := rand.New(rand.NewPCG(1, 2)), make([]Region, 86_000)
	for i := range regions {
		centroid := make([]float32, 24)
		for d := range centroid {
			centroid[d] = float32(random.NormFloat64())
		}
		regions[i] = Region{Rows: 32_000 + random.IntN(32_000), Sketch: Sketch(centroid), Copies: 2}
	}
	settled := func(nodes []Node, regions []Region) []Region {
		regions = slices.Clone(regions)
		for i, owners := range New(nodes, regions).Settle() {
			regions[i].Owners = owners
		}
		return regions
	}
	three := zoned(200, 200, 200)
	none := withoutZones(three)
	plain, spread := settled(none, settled(none, regions)), settled(three, settled(three, regions))
	for _, c := range []struct {
		name    string
		nodes   []Node
		regions []Region
	}{
		{"steady/no-zones", none, plain}, {"steady/zones", three, spread},
		{"lose-200/no-zones", none[:400], plain}, {"lose-200/zones", three[:400], spread},
		{"regain-200/no-zones", none, settled(none[:400], plain)}, {"regain-200/zones", three, settled(three[:400], spread)},
		{"add-zones", three, plain},
	} {
		b.Run(c.name, func(b *testing.B) {
			var after []Region
			for b.Loop() {
				after = settled(c.nodes, c.regions)
			}
			moved := 0
			for i, r := range after {
				moved += len(slices.DeleteFunc(slices.Clone(r.Owners), func(o transport.Addr) bool { return slices.Contains(c.regions[i].Owners, o) }))
			}
			l, distance := New(c.nodes, after), 0.0
			for _, r := range l.regions {
				distance += cost(r, r.holders[0]) + cost(r, r.holders[1])
			}
			b.ReportMetric(distance/float64(2*len(after)), "distance²")
			b.ReportMetric(float64(moved), "moves")
			b.ReportMetric(float64(len(confined(c.nodes, after))), "confined")
		})
	}
}
