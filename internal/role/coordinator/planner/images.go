package planner

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A node that stops loses its regions at once, since nobody knows whether it will return. If it does, it reports
// the regions of which its disk has images. It gets back those that still lack a copy, all in one move.

// noteImages takes a node's list of its images.
func (q *queryNodes) noteImages(h *host, images []view.RegionID) {
	if len(images) > len(h.images) {
		q.changed = true
	}
	h.images = images
}

// hasImage reports whether the node can load a region from its own disk.
func (h *host) hasImage(id view.RegionID) bool {
	if h == nil {
		return false
	}
	_, found := slices.BinarySearch(h.images, id)
	return found
}

// preferImages makes each region that lacks a copy want it on a node that has its image. A layout
// starts from the owners that are wanted, so it keeps them unless it has a reason to move the region.
func (p *placer) preferImages() {
	if !slices.ContainsFunc(p.nodes.all, func(h *host) bool { return len(h.images) > 0 }) {
		return
	}
	if p.wanted == nil {
		p.wanted = map[view.RegionID][]transport.Addr{}
	}
	arriving := map[view.RegionID]transport.Addr{}
	for _, b := range p.batches {
		for _, m := range b.moves {
			arriving[m.region] = m.to
		}
	}
	for _, addr := range p.nodes.healthy() {
		for _, id := range p.nodes.byAddr[addr].images {
			r := p.view.Region(id)
			if r == nil || len(r.Owners) >= copies || slices.Contains(r.Owners, addr) || arriving[id] != "" && arriving[id] != addr {
				continue
			}
			owners := append(slices.Clone(r.Owners), addr)
			if !p.zones.Confined(owners) && !p.nodes.lacksRoom(addr) {
				p.wanted[id], p.order = owners, append(p.order, id)
			}
		}
	}
	slices.Sort(p.order)
	p.order = slices.Compact(p.order)
}
