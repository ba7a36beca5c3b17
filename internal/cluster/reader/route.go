package reader

import (
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/index/recall"
)

// exhaustiveCells is so few that searching them all costs no more than the call to a query node.
const exhaustiveCells = 64

// smallCollection is the most cells that a node searches whole in a few milliseconds.
const smallCollection = 2048

// searchPlan says how a search is to reach its recall. The zero value searches every region whole.
type searchPlan struct {
	nprobe      float64       // about how many cells the first round probes, or zero for all of them
	calibration recall.Search // if nprobe is not zero
	precise     bool          // the query nodes are to rank by raw vectors
	reference   bool          // the search checks another's answer, and is not itself calibrated
	blend       *sample       // set if the sampler made the query up; finish notes there how to check the answer
}

// plan decides whether the search can be approximate, and if so the size of its first round.
func (s *search) plan(target float64) {
	s.searchPlan = searchPlan{}
	q, cells := &s.request, s.view.Atlas.Table.Cells()
	if !q.Approximate() || byKey(q.Filter) || q.Metric != s.view.Metric {
		return
	}
	s.precise = target >= preciseTarget
	if target < 1 && cells > exhaustiveCells {
		kind := recall.Kind{Metric: q.Metric.String(), Filter: q.Filter.Shape(s.view.Schema), Limit: q.Limit, Target: float32(target)}
		s.calibration = s.calibrator.Begin(kind, cells)
		s.nprobe = s.calibration.NProbe
	}
}

// cellsIn returns about how many cells a query node must search for some parts.
func (v *Routes) cellsIn(parts []fanout.Part) (cells int) {
	for i := range parts {
		if p := &parts[i]; p.Cells == nil && p.IfCheap == 0 {
			_, whole := v.Atlas.Locate(p.ID)
			cells += whole
		} else {
			cells += len(p.Cells)
		}
	}
	return cells
}

// isQuick reports whether a round gives no node more than quickCells, whichever owners are asked.
func (v *Routes) isQuick(parts []fanout.Part) bool {
	if cells := v.cellsIn(parts); cells <= quickCells || cells > quickRoundCells {
		return cells <= quickCells
	}
	held := make(map[*fanout.Peer]int, 32)
	for i := range parts {
		for _, owner := range parts[i].Owners {
			held[owner] += v.cellsIn(parts[i : i+1])
			if held[owner] > quickCells {
				return false
			}
		}
	}
	return true
}

// tag returns the cell for each of rows, or nil if the view has none. It is worked
// out once, here, and travels with the write to the other gateways and the indexer.
// It is also nil if this gateway lacks some cells, since those who have them would believe its tags.
func (v *Routes) Tag(rows *schema.Rows) []schema.Tag {
	if v.Atlas.Table.Cells() == 0 || len(v.Atlas.Damaged) > 0 || rows.Len() == 0 {
		return nil
	}
	tags := make([]schema.Tag, rows.Len())
	for i := range tags {
		tags[i] = v.Atlas.Tag(v.Atlas.Table.Assign(rows.Row(i).Vector, rows.Keys[i].Hash()))
	}
	return tags
}

// partsFor groups probes by region.
func (v *Routes) partsFor(probes []ivf.Probe) []fanout.Part { return v.partsIn(nil, nil, probes) }

// grouping is the working memory of partsIn.
type grouping struct {
	groupOf []int32 // by a region's position, its index in groups plus one; all zero between uses
	groups  []regionGroup
}

type regionGroup struct{ region, cells int32 }

var groupings = sync.Pool{New: func() any { return new(grouping) }}

// partsIn is partsFor, in the memory of two empty slices if they have room.
func (v *Routes) partsIn(parts []fanout.Part, cells []uint32, probes []ivf.Probe) []fanout.Part {
	g := groupings.Get().(*grouping)
	if len(g.groupOf) < len(v.routed) {
		g.groupOf = make([]int32, 2*len(v.routed))
	}
	groupOf, groups := g.groupOf, g.groups[:0]
	for _, probe := range probes {
		if groupOf[probe.Region] == 0 {
			groups = append(groups, regionGroup{region: int32(probe.Region)})
			groupOf[probe.Region] = int32(len(groups))
		}
		groups[groupOf[probe.Region]-1].cells++
	}
	parts = slices.Grow(parts, len(groups)+len(v.strays))[:len(groups)]
	cells = slices.Grow(cells, len(probes))[:len(probes)]
	start := int32(0)
	for i, group := range groups {
		parts[i] = v.routed[group.region]
		parts[i].Cells = cells[start : start+group.cells : start+group.cells]
		groups[i].cells, start = start, start+group.cells // It is now where the group's next cell goes.
	}
	for rank, probe := range probes {
		i := groupOf[probe.Region] - 1
		cells[groups[i].cells] = probe.Cell
		groups[i].cells++
		parts[i].Benefit += cellBenefit(rank, len(probes))
	}
	for _, group := range groups {
		groupOf[group.region] = 0
	}
	g.groups = groups
	groupings.Put(g)
	return parts
}
