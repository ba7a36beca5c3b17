package bench

import (
	"maps"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// groupField returns the name of the field that a search is grouped by, or "".
func (c Catalogue) groupField(g workload.Grouping) string {
	if !g.Set {
		return ""
	}
	return c.attributeNames()[g.Field]
}

// nearestGroups holds the distance of the best row in each of the nearest groups so far.
type nearestGroups map[int64]float32

func (n *nearestGroups) offer(group int64, distance float32, k int) {
	if *n == nil {
		*n = nearestGroups{}
	}
	best := *n
	if known, ok := best[group]; ok && known <= distance {
		return
	}
	best[group] = distance
	if len(best) > k {
		for other := range best {
			if best[other] > best[group] {
				group = other
			}
		}
		delete(best, group)
	}
}

func (n *nearestGroups) merge(others nearestGroups, k int) {
	for group, distance := range others {
		n.offer(group, distance, k)
	}
}

func (n nearestGroups) distances() nearest { return slices.Sorted(maps.Values(n)) }

// byGroup returns the evidence by which to score a grouped search, in which a row counts only if it is the
// best of its group. It also reports whether the answer lists each group once.
func (e evidence) byGroup() (_ evidence, distinct bool) {
	grouped := evidence{Nearest: e.Groups.distances()}
	for i, distance := range e.Returned {
		best, near := e.Groups[e.ReturnedGroups[i]]
		if !near || float64(distance) <= float64(best)+1e-5*math.Abs(float64(best)) {
			grouped.Returned = append(grouped.Returned, distance)
		}
	}
	return grouped, len(slices.Compact(slices.Sorted(slices.Values(e.ReturnedGroups)))) == len(e.ReturnedGroups)
}
