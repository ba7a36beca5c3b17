package ivf

import (
	"math/rand/v2"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

const (
	groupRounds = 10
	// A group's weight is held between these multiples of the mean, as far as
	// single points allow. Any tighter, and the last points to be placed land
	// in groups far from them.
	groupFloor   = 0.8
	groupCeiling = 1.15
)

// Group divides points, which lie end to end, into parts groups of neighbours
// with similar total weight, and returns each point's group. Nil weights are
// all equal. No group is empty unless there are fewer points than parts.
func Group(points []float32, dim int, weights []float64, parts int) []int {
	m := padded(points, dim)
	groups, total := make([]int, m.len()), 0.0
	if parts = min(parts, m.len()); parts <= 1 {
		return groups
	}
	for _, w := range weights {
		total += w
	}
	if total == 0 {
		weights, total = nil, float64(m.len())
	}
	mean := total / float64(parts)
	for g, members := range balance(m, weights, parts, mean) {
		for _, i := range members {
			groups[i] = g
		}
	}
	return groups
}

// balancer is k-means with a floor and a ceiling on each cluster's weight.
type balancer struct {
	*kmeans
	weights        []float64
	floor, ceiling float64
	loads          []float64
}

// balance returns the members of each group, whose weights should be near mean.
func balance(points matrix, weights []float64, parts int, mean float64) [][]int32 {
	if weights == nil {
		weights = slices.Repeat([]float64{1}, points.len())
	}
	b := balancer{newKMeans(points, sequence(points.len())), weights, groupFloor * mean, groupCeiling * mean, make([]float64, parts)}
	b.seed(parts, rand.New(rand.NewPCG(0, 0)))
	for range groupRounds {
		b.beginRound()
		b.placeAll()
		for g, members := range b.members {
			if len(members) > 0 {
				points.mean(b.centroids.row(g), members)
			}
		}
	}
	return b.members
}

// byRegret orders first the points that would lose most in their second choice,
// after any so heavy that they might not fit later.
func (b *balancer) byRegret() []uint64 {
	order := make([]uint64, len(b.rows))
	for i := range order {
		first := b.nearest(int32(i))
		best := b.distances[first]
		b.distances[first] = infinity
		priority := best - kernel.Min(b.distances)
		if b.weights[i] > b.ceiling/4 {
			priority = -1e30 * float32(1+b.weights[i]/b.ceiling)
		}
		order[i] = kernel.SortKey(priority, uint32(i))
	}
	slices.Sort(order)
	return order
}

func (b *balancer) placeAll() {
	clear(b.loads)
	clear(b.members)
	var unplaced float64
	for _, w := range b.weights {
		unplaced += w
	}
	// A group below the floor needs the gap filled, and will overshoot a little.
	overshoot := unplaced / float64(len(b.rows)) / 2
	need := func(load float64) float64 {
		if load >= b.floor {
			return 0
		}
		return b.floor - load + overshoot
	}
	shortfall, empty := need(0)*float64(len(b.loads)), len(b.loads)
	for placed, key := range b.byRegret() {
		i := int(uint32(key))
		w := b.weights[i]
		unplaced -= w
		g := b.choose(i, unplaced < shortfall)
		if len(b.rows)-placed == empty {
			g = slices.IndexFunc(b.members, func(rows []int32) bool { return len(rows) == 0 })
		}
		if len(b.members[g]) == 0 {
			empty--
		}
		shortfall += need(b.loads[g]+w) - need(b.loads[g])
		b.loads[g] += w
		b.members[g] = append(b.members[g], int32(i))
	}
}

// choose returns the nearest group that has room for point i, or failing that
// the lightest. When weight is scarce only groups below the floor have room.
func (b *balancer) choose(i int, scarce bool) int {
	b.nearest(int32(i))
	best := -1
	for g, load := range b.loads {
		fits := load+b.weights[i] <= b.ceiling && (!scarce || load < b.floor)
		if fits && (best < 0 || b.distances[g] < b.distances[best]) {
			best = g
		}
	}
	if best < 0 {
		return slices.Index(b.loads, slices.Min(b.loads))
	}
	return best
}
