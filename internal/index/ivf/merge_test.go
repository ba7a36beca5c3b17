package ivf

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func byDistance(a, b Probe) int { return cmp.Compare(a.Distance, b.Distance) }

// mergePlainly is the simple version of routeMerger.merge.
func mergePlainly(route, others []Probe, limit int) []Probe {
	merged, positions := slices.Clone(route), make(map[place]int, len(route))
	for i, p := range route {
		positions[place{uint32(p.Region), p.Cell}] = i
	}
	others = slices.Clone(others)
	slices.SortFunc(others, byDistance)
	for _, p := range others {
		at := place{uint32(p.Region), p.Cell}
		if i, held := positions[at]; held {
			merged[i].Distance = min(merged[i].Distance, p.Distance)
		} else if len(merged) < len(route)+limit {
			positions[at], merged = len(merged), append(merged, p)
		}
	}
	slices.SortStableFunc(merged, byDistance)
	return merged
}

// randomRoute returns a route with many tied distances, and other cells that overlap it and each other.
func randomRoute(r *rand.Rand, n int) (route, others []Probe) {
	for _, cell := range r.Perm(3 * n)[:n] {
		route = append(route, Probe{cell / 8, uint32(cell % 8), float32(r.IntN(n))})
	}
	for _, distance := range r.Perm(2 * n) {
		cell := r.IntN(3 * n)
		others = append(others, Probe{cell / 8, uint32(cell % 8), float32(distance) / 2})
	}
	slices.SortFunc(route, byDistance)
	return route, others
}

func TestMergingAgreesWithThePlainVersion(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var m routeMerger
	for n := 1; n < 400; n++ {
		route, others := randomRoute(r, n)
		limit := r.IntN(2 * n)
		if got, want := m.merge(route, others, limit), mergePlainly(route, others, limit); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func BenchmarkMerge(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	var routes, others [64][]Probe
	for i := range routes {
		routes[i], others[i] = randomRoute(r, 120)
	}
	for name, merge := range map[string]func(route, others []Probe, limit int) []Probe{"plain": mergePlainly, "merger": new(routeMerger).merge} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				merge(routes[i%len(routes)], others[i%len(routes)], 150)
			}
		})
	}
}
