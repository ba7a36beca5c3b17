package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/placement"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// New regions are placed on healthy nodes, which can load them at once. But a node whose last call failed
// is usually back within a moment, and keeps its regions until it is declared down. If a new region ignored
// such nodes, a compaction during a brief fault would replace two copies with one, or two zones with one.

// completeOwners adds owners to a new region until it has the wanted number, in more than one zone if possible.
// Any node that is not down will do. It prefers heirs, which are the owners of the region being replaced.
func (p *placer) completeOwners(owners, heirs []transport.Addr, wanted int) []transport.Addr {
	if len(owners) >= wanted && !p.zones.Confined(owners) {
		return owners
	}
	candidates := p.nodes.standing()
	for _, heir := range heirs {
		if !p.nodes.down(heir) && !slices.Contains(candidates, heir) { // A new planner may not have heard of it yet.
			candidates = append(candidates, heir)
		}
	}
	candidates = slices.DeleteFunc(p.nodes.eligible(candidates), func(node transport.Addr) bool {
		return slices.Contains(owners, node) || p.nodes.lacksRoom(node) && !slices.Contains(heirs, node)
	})

	owners = slices.Clone(owners)
	rank := func(node transport.Addr) int {
		rank := 2 * p.zones.Sharing(node, owners)
		if !slices.Contains(heirs, node) {
			rank++
		}
		return rank
	}
	for len(owners) < wanted && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b transport.Addr) int { return cmp.Compare(rank(a), rank(b)) })
		owners = append(owners, best)
		candidates = slices.DeleteFunc(candidates, func(node transport.Addr) bool { return node == best })
	}
	if len(owners) > 1 && p.zones.Confined(owners) {
		// Placement has already considered the healthy nodes, and may have had a reason to leave them out.
		healthy := p.nodes.healthy()
		for _, node := range candidates {
			if slices.Contains(heirs, node) && !slices.Contains(healthy, node) && !p.zones.Same(node, owners[0]) {
				owners[len(owners)-1] = node
				break
			}
		}
	}
	return owners
}

// copiesFor returns how many copies a region should have. It keeps those it has
// until it is measured to need only half of them.
func (p *placer) copiesFor(r view.Region) int {
	heat, measured := p.stats.heatOf(r)
	if !measured {
		return max(copies, len(r.Owners))
	}
	needed := heat / max(hotFloor, hotShare*p.stats.heat/float64(max(len(p.nodes.all), 1)))
	return max(copies, int(math.Ceil(needed)), min(len(r.Owners), int(math.Ceil(2*needed))))
}

// placeOutputs gives owners to the outputs of one of the compactions in progress.
// They must be loaded somewhere in any case, so here a change of owner is free.
func (p *placer) placeOutputs(c *compaction, all []*compaction) {
	layout, input := p.layoutWithout(c, all), p.view.Region(c.input.ID)
	heirs, wanted := input.Owners, max(copies, p.copiesFor(*input)/max(1, len(c.outputs)))
	for i := range c.outputs {
		r := &c.outputs[i]
		r.Owners = heirs
		if inherited := p.stats.of(*input).popularity; inherited.readings > 0 {
			p.stats.of(*r).popularity = inherited
		}
		r.Owners = p.completeOwners(layout.Place(p.placeable(*r, wanted)), heirs, wanted)
		if len(heirs) == 1 && slices.ContainsFunc(r.Owners, p.nodes.lacksRoom) && slices.Contains(p.nodes.healthy(), heirs[0]) {
			r.Owners = heirs // A region that is waiting for room does not gain its second copy this way either.
		}
	}
}

// placing is the layout on which outputs were last placed. Making one takes a pass over every
// region, so a large cluster, where many jobs finish each second, uses it for several.
type placing struct {
	layout  *placement.Layout
	nodes   []transport.Addr
	regions []view.RegionID // the view's when it was made, which are its first
	made    time.Time
}

// layoutWithout returns the layout as it will be after the finished compactions, less the outputs of one.
func (p *placer) layoutWithout(c *compaction, all []*compaction) *placement.Layout {
	s, nodes := &p.placing, p.nodes.healthy()
	_, listed := slices.BinarySearch(s.regions, c.input.ID)
	if !listed || !p.nodes.large() || !slices.Equal(nodes, s.nodes) || p.now.Sub(s.made) >= reviewEvery {
		regions := slices.Clip(p.view.Regions)
		*s = placing{nodes: nodes, regions: make([]view.RegionID, len(regions)), made: p.now}
		for i := range regions {
			s.regions[i] = regions[i].ID
		}
		for _, other := range all {
			if other != c {
				regions = append(regions, other.outputs...)
			}
		}
		s.layout = p.layout(regions)
	}
	for _, other := range all {
		if i, listed := slices.BinarySearch(s.regions, other.input.ID); listed && other.finished {
			s.layout.Remove(i)
		}
	}
	return s.layout
}
