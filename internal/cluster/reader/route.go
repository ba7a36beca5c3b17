package reader

import (
	"math"
	"slices"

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

// partsIn is partsFor, in the memory of two empty slices if they have room.
func (v *Routes) partsIn(parts []fanout.Part, cells []uint32, probes []ivf.Probe) []fanout.Part {
	type group struct{ region, cells int32 }
	groups, which := make([]group, 0, 256), make([]int32, 0, 1024)
	var hints [1024]uint16 // where a region's group may be, plus one
	for _, probe := range probes {
		region := int32(probe.Region)
		hint := &hints[uint(region)%uint(len(hints))]
		i := int(*hint) - 1
		if i >= 0 && groups[i].region != region {
			i = slices.IndexFunc(groups, func(g group) bool { return g.region == region })
		}
		if i < 0 {
			i, groups = len(groups), append(groups, group{region: region})
		}
		*hint = uint16(i%math.MaxUint16 + 1)
		groups[i].cells++
		which = append(which, int32(i))
	}
	parts = slices.Grow(parts, len(groups)+len(v.strays))[:len(groups)]
	cells = slices.Grow(cells, len(probes))[:len(probes)]
	for i, g := range groups {
		parts[i] = v.routed[g.region]
		parts[i].Cells, cells = cells[:0:g.cells], cells[g.cells:]
	}
	for i, probe := range probes {
		p := &parts[which[i]]
		p.Cells, p.Benefit = append(p.Cells, probe.Cell), p.Benefit+cellBenefit(i, len(probes))
	}
	return parts
}
