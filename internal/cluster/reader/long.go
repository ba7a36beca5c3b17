package reader

import (
	"cmp"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Under IP a row that is much longer than the rest beats the query's neighbours from far away, in a region to
// which no route leads. A query node scores a region's long rows along with any of its cells. So a search ends with
// a round for one cell of each region that it has not visited, and whose longest row could enter its result.
// journal/search/long-rows-under-ip.md has the measurements.

const (
	// That round asks at most minLongRegions regions, or one for each cell probed. Where more could win, long rows are
	// common enough for the samples of recall to show them, and the calibrator raises the cells and this limit together.
	minLongRegions = 256
	// cosineSlack is about how much better a row may point towards a query than its region's middle does.
	// It only orders the regions when there are too many.
	cosineSlack = 0.5
)

// longRegion is a routed region that may have long rows.
type longRegion struct {
	position int     // in the atlas
	longest  float32 // infinite if it is not known
}

// findLongRegions returns those of an atlas's regions, in its order.
func findLongRegions(v *view.View, routed []view.RegionID) (found []longRegion) {
	for position, id := range routed {
		switch lengths := v.Region(id).Lengths; {
		case !lengths.Known():
			found = append(found, longRegion{position, float32(math.Inf(1))})
		case lengths.Longest > view.LongRatio*lengths.Usual:
			found = append(found, longRegion{position, lengths.Longest})
		}
	}
	return found
}

// firstCell is shared by the parts that ask for long rows. Nothing may change it.
var firstCell = []uint32{0}

// longParts returns parts that ask up to most regions for their long rows. It leaves out the
// regions that have been visited, and those whose longest row cannot come within q.MaxDistance.
func (v *Routes) longParts(q *read.Request, visited map[view.RegionID]bool, most int) []fanout.Part {
	length := lengthOf(q.Vector)
	regions := slices.DeleteFunc(slices.Clone(v.long), func(r longRegion) bool {
		return visited[v.Atlas.Regions[r.position]] || q.MaxDistance.Set && -length*r.longest > q.MaxDistance.Distance
	})
	if len(regions) > most {
		v.sortByLikelyScore(regions, q.Vector)
		regions = regions[:most]
	}
	parts := make([]fanout.Part, len(regions))
	for i, r := range regions {
		parts[i] = v.routed[r.position]
		parts[i].Cells, parts[i].Benefit = firstCell, fanout.Required
	}
	return parts
}

// sortByLikelyScore puts first the regions whose longest rows are likely to have the greatest product with a query.
func (v *Routes) sortByLikelyScore(regions []longRegion, query []float32) {
	scores, length := make([]float32, len(v.routed)), lengthOf(query)
	for _, r := range regions {
		middle := v.Atlas.MiddleOf(r.position)
		longest, reach := r.longest, lengthOf(middle)
		if math.IsInf(float64(longest), 1) {
			longest = 2 * reach // A middle is shorter than its rows.
		}
		scores[r.position] = longest * (vector.Dot(query, middle)/(length*reach) + cosineSlack)
	}
	slices.SortFunc(regions, func(a, b longRegion) int { return cmp.Compare(scores[b.position], scores[a.position]) })
}

func lengthOf(vec []float32) float32 { return float32(math.Sqrt(float64(vector.Dot(vec, vec)))) }

// noteVisits records the regions whose long rows a round has scored.
func (p *prober) noteVisits(asked []fanout.Assignment) {
	if len(p.view.long) == 0 {
		return
	}
	if p.visited == nil {
		p.visited = map[view.RegionID]bool{}
	}
	for _, share := range asked {
		for _, part := range share.Parts {
			if len(part.Cells) > 0 {
				p.visited[part.ID] = true
			}
		}
	}
}

// probeLongRows plans a last round if a region that the search has not visited may have a row
// long enough to enter its result. It reports whether it did. The calibrator is not told of these cells.
func (p *prober) probeLongRows() bool {
	if len(p.view.long) == 0 {
		return false
	}
	for position, complete := range p.complete {
		if complete {
			p.visited[p.view.Atlas.Regions[position]] = true
		}
	}
	p.round = round{kind: longRows, parts: p.view.longParts(&p.asking, p.visited, max(minLongRegions, p.needed))}
	return len(p.round.parts) > 0
}

// withLongRegions adds to a near reference's parts those that ask for the long rows of other regions.
func (v *Routes) withLongRegions(parts []fanout.Part, q *read.Request, cells int) []fanout.Part {
	if len(v.long) == 0 {
		return parts
	}
	visited := make(map[view.RegionID]bool, len(parts))
	for _, part := range parts {
		visited[part.ID] = true
	}
	return append(parts, v.longParts(q, visited, max(nearFactor*minLongRegions, cells))...)
}
