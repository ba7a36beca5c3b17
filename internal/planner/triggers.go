package planner

import (
	"math"

	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/view"
)

const (
	// fanIn is how many regions of one size are merged, and the ratio between sizes.
	fanIn = 4
	// deadShare of a region's rows is the point at which it is rewritten alone.
	deadShare = 0.2
	// maxDeltas is how many deltas one region may keep in the view.
	maxDeltas = 256
)

// chooseInputs returns regions of one shard that should be rewritten as one, or nil.
func (p *Planner) chooseInputs() []view.Region {
	type class struct{ shard, tier int }
	busy, peers := p.compactions.inputs(), map[class][]view.Region{}
	for _, r := range p.view.Regions {
		if busy[r.ID] {
			continue
		}
		live := r.Rows - p.compactions.states[r.File].Dead
		switch {
		case p.overdue(r), float64(live) < (1-deadShare)*float64(r.Rows):
			return p.withSmaller(r, busy)
		case live*fanIn <= p.policy.regionRows():
			c := class{r.Shard, int(math.Log(float64(p.policy.regionRows())/float64(max(live, 1))) / math.Log(fanIn))}
			if peers[c] = append(peers[c], r); len(peers[c]) == fanIn {
				return peers[c]
			}
		}
	}
	return nil
}

// overdue reports whether a region must be rewritten whatever it costs.
func (p *Planner) overdue(r view.Region) bool {
	wanted := p.compactions.wanted
	return r.Normalized != (p.collection.Metric == vector.Cosine) ||
		r.Base < wanted && wanted <= p.view.Frontier ||
		len(p.view.DeltasAfter(r.Base)) > maxDeltas
}

// withSmaller returns r, and the smaller regions of its shard that fit in with it.
func (p *Planner) withSmaller(r view.Region, busy map[view.RegionID]bool) []view.Region {
	inputs, rows := []view.Region{r}, r.Rows
	for _, other := range p.view.Regions {
		if other.Shard == r.Shard && other.ID != r.ID && !busy[other.ID] && other.Rows <= r.Rows && rows+other.Rows <= p.policy.regionRows() {
			inputs, rows = append(inputs, other), rows+other.Rows
		}
	}
	return inputs
}
