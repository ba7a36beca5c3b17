package ivf

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// A table with many regions does not score every region's centroid. It clusters those centroids
// into groups, and keeps a second Table in which each group is a region and each region is a cell.
// Finding the regions near a vector is then the same work as finding the cells near it, one level
// up. The upper table may have a level above it in turn.
//
// The constants were measured on 7,000 and 86,000 regions; see journal/search/routing-levels.md.
const (
	// maxFlatBytes is the most that a table's region centroids may weigh, at a byte for each
	// dimension, before they are grouped. Below it, scoring them all is as quick.
	maxFlatBytes = 2 << 20
	// groupSize is the mean number of regions in a new group. A group is split when it has
	// doubled, and dissolved when it has shrunk to a quarter.
	groupSize = 128
	// groupBreadth scales how many regions' centroids are scanned. It is the least with which
	// searches find as many of the nearest cells as when every region is scored.
	groupBreadth = 13
)

// level is the table above another.
type level struct {
	table *Table
	// members gives, for each cell of each region of table, the position of a region in the table below.
	// A region without cells is in no group.
	members [][]uint32
}

// newLevel clusters regions from scratch.
func newLevel(regions []*RegionCentroids) *level {
	var filled []uint32
	for r, p := range regions {
		if p.cells > 0 {
			filled = append(filled, uint32(r))
		}
	}
	l := &level{members: cluster(regions, filled)}
	groups := make([]*RegionCentroids, len(l.members))
	for g, members := range l.members {
		groups[g] = groupCentroids(regions, members)
	}
	l.table = NewTable(vector.L2, groups)
	return l
}

// update returns the level for a changed list of regions, given as for Table.Update. It encodes
// again only the groups that gain or lose a region. A new region joins the nearest group, and a
// group's centroid follows its members, so as regions are rewritten this amounts to online k-means.
func (l *level) update(before int, regions []*RegionCentroids, previous []int32) *level {
	positions := slices.Repeat([]int32{-1}, before)
	var arrivals []uint32
	for r, old := range previous {
		if old >= 0 {
			positions[old] = int32(r)
		} else if regions[r].cells > 0 {
			arrivals = append(arrivals, uint32(r))
		}
	}
	if 2*len(arrivals) > len(regions) {
		return newLevel(regions)
	}
	members, changed := l.survivors(positions, len(regions))
	dissolved := make([]bool, len(members))
	for g := range members {
		if changed[g] && len(members[g]) < groupSize/4 {
			arrivals, members[g], dissolved[g] = append(arrivals, members[g]...), nil, true
		}
	}
	for _, r := range arrivals {
		g, found := l.nearestGroup(regions[r].origin, dissolved)
		if !found {
			return newLevel(regions)
		}
		members[g], changed[g] = append(members[g], r), true
	}

	next := &level{}
	var groups []*RegionCentroids
	var kept []int32
	for g, group := range members {
		if !changed[g] {
			next.members, groups, kept = append(next.members, group), append(groups, l.table.regions[g]), append(kept, int32(g))
			continue
		}
		for _, part := range splitIfLarge(regions, group) {
			next.members, groups, kept = append(next.members, part), append(groups, groupCentroids(regions, part)), append(kept, -1)
		}
	}
	next.table = l.table.Update(groups, kept)
	return next
}

// survivors returns each group's members under their new positions, which are -1 for regions
// that have gone, and whether the group has lost any.
func (l *level) survivors(positions []int32, regions int) (members [][]uint32, changed []bool) {
	members, changed = make([][]uint32, len(l.members)), make([]bool, len(l.members))
	all := make([]uint32, 0, regions)
	for g, group := range l.members {
		first := len(all)
		for _, r := range group {
			if positions[r] >= 0 {
				all = append(all, uint32(positions[r]))
			}
		}
		members[g], changed[g] = slices.Clip(all[first:]), len(all)-first < len(group)
	}
	return members, changed
}

// nearestGroup returns the group nearest to a rotated point, of those that are not set in skip.
func (l *level) nearestGroup(point []float32, skip []bool) (group uint32, found bool) {
	d := searchStates.Get().(*searchState)
	defer d.end()
	d.table, d.byProduct, d.query = l.table, false, append(d.query[:0], point...)
	d.scoreRegions(skip)
	nearest := d.nearestRegions(1)
	if len(nearest) == 0 {
		return 0, false
	}
	return nearest[0], true
}

func splitIfLarge(regions []*RegionCentroids, group []uint32) [][]uint32 {
	switch {
	case len(group) == 0:
		return nil
	case len(group) <= 2*groupSize:
		return [][]uint32{group}
	}
	return cluster(regions, group)
}

// cluster divides some regions into groups of neighbours.
func cluster(regions []*RegionCentroids, members []uint32) [][]uint32 {
	points := originsOf(regions, members)
	centroids, assigned := Partition(points.data, points.width, Options{Metric: vector.L2, RowsPerCell: groupSize})
	groups := make([][]uint32, len(centroids)/points.width)
	for i, g := range assigned {
		groups[g] = append(groups[g], members[i])
	}
	return groups
}

// groupCentroids returns a region whose cells are the centroids of some regions. Those are already rotated.
func groupCentroids(regions []*RegionCentroids, members []uint32) *RegionCentroids {
	return encodeCentroids(originsOf(regions, members), func(_, _ []float32) {})
}

func originsOf(regions []*RegionCentroids, members []uint32) matrix {
	points := newMatrix(len(regions[0].origin), len(members))
	for i, r := range members {
		copy(points.row(i), regions[r].origin)
	}
	return points
}

// candidatesFor returns how many regions' centroids to scan for the n nearest of so many. It grows
// slowly with n, because the farther of the n regions seldom hold a cell that is probed.
func candidatesFor(n, regions int) int {
	return max(2*n, int(groupBreadth*math.Sqrt(float64(regions))*math.Cbrt(float64(n))))
}

// enterLevel starts the search of the table above, for the same query.
func (d *searchState) enterLevel() {
	if d.above == nil {
		d.above = new(searchState)
	}
	a := d.above
	a.table, a.query, a.byProduct = d.table.above.table, d.query, d.byProduct
	a.scoreRegions(nil)
	d.regions, d.sought, d.candidates = d.regions[:0], 0, 0
}

// scoreNearestRegions sees that d.regions has the scores of the n nearest regions not yet opened.
// Without a level above, it has every region's score already.
func (d *searchState) scoreNearestRegions(n int) {
	if d.table.above == nil {
		return
	}
	a := d.above
	d.sought += n
	for wanted := candidatesFor(d.sought, len(d.table.regions)); d.candidates < wanted; {
		first := len(a.bounds)
		a.open(a.table.regionsHolding(wanted - d.candidates))
		if len(a.bounds) == first {
			break
		}
		d.ruleOutSkipped(first)
		d.candidates += kernel.CountBelow(a.bounds[first:], infinity)
	}
	if len(a.bounds) > 0 {
		a.rerank(kernel.Cutoff(a.bounds, n+n/2, n/4+1))
	}
	if len(a.scores) > 0 { // In few dimensions the signs say little, and some near regions do not have the lowest bounds.
		a.rerank(kernel.Cutoff(a.scores, n, n/8))
	}
	d.regions = a.scores
}

// ruleOutSkipped discards the bounds of the regions that the caller has asked to skip, from one bound on.
func (d *searchState) ruleOutSkipped(first int) {
	if d.skip == nil {
		return
	}
	for block := first / kernel.Lanes; block < len(d.above.firsts); block++ {
		start := d.above.firsts[block]
		members := d.table.above.members[start.region][start.cell:]
		for lane, r := range members[:min(len(members), kernel.Lanes)] {
			if int(r) < len(d.skip) && d.skip[r] {
				d.above.bounds[block*kernel.Lanes+lane] = infinity
			}
		}
	}
}

// toPositions turns indexes of d.regions into positions in the table.
func (d *searchState) toPositions(chosen []uint32) []uint32 {
	if d.narrowed {
		for i, at := range chosen {
			chosen[i] = d.among[at]
		}
	}
	if d.table.above != nil {
		for i, at := range chosen {
			found := d.above.found[at]
			chosen[i] = d.table.above.members[found.Region][found.Cell]
		}
	}
	return chosen
}
