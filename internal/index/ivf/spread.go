package ivf

import (
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// These were measured on a table of 1.2 million cells; see journal/search/routing-table.md.
const (
	// spreadBreadth is the fewest centroids worth opening in rings. A ring of a
	// narrower search would yield too few cells to judge by.
	spreadBreadth = 10_000
	// An average query's breadth is this many rings, and none gets more than twice that.
	usualRings = 6
	// A ring pays if one of this many centroids is among the likeliest. Scanning
	// them costs about what searching one cell does.
	worthScanning = 650
)

// spread opens regions a ring at a time, nearest first, for as long as they add enough
// to the n least bounds, and returns the limit of those. An easy query's cells lie in
// a few dozen regions, and a hard one's in several times the usual number.
func (d *searchState) spread(n, usual int) (limit float32) {
	queue, ring := d.nearestRegions(2*usual), usual/usualRings+1
	d.likely = d.likely[:0]
	for seen := 0; ; seen = len(d.bounds) {
		some := queue[:min(ring, len(queue))]
		d.scan(some)
		queue = queue[len(some):]
		fresh, before := d.bounds[seen:], len(d.likely)
		if seen == 0 {
			limit = kernel.Cutoff(fresh, n, n/8)
		}
		for _, i := range d.below(fresh, limit) {
			d.likely = append(d.likely, fresh[i])
		}
		d.likely = kernel.PadLanes(d.likely)
		limit = min(limit, kernel.Cutoff(d.likely, n, n/8))
		if len(queue) == 0 || kernel.CountBelow(d.likely[before:], limit)*worthScanning < len(fresh) {
			return limit
		}
	}
}

// nearestRegions lists in order about n of the regions not yet opened.
func (d *searchState) nearestRegions(n int) []uint32 {
	chosen := d.bestRegions(n, n/8)
	d.nearby = vector.Resize(d.nearby, len(chosen))
	for i, r := range chosen {
		d.nearby[i] = d.regions[r]
	}
	d.nearby = kernel.PadLanes(d.nearby)
	d.queue = kernel.Order(d.queue, d.nearby, len(chosen))
	for i, at := range d.queue {
		d.queue[i] = chosen[at]
	}
	return d.toPositions(d.queue)
}
