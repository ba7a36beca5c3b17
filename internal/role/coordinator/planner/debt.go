package planner

import "github.com/parcelbright/tidewater/internal/storage/view"

// The limits on debt, at which inserts begin to be slowed. They count only the rows that regions have gained,
// since slower inserts would do nothing about dead ones.
const (
	// maxExcessShare of the collection may lie in regions beyond the sizes at which they came
	// due. Splitting is then under a tenth of a doubling behind. A small collection may have maxRerouted bytes there.
	maxExcessShare = 0.05
	// maxOverfill bounds that excess in one region, which a job must be able to hold.
	maxOverfill = 256 << 20
	// maxRerouted bounds the bytes that regions gain while they are being compacted.
	// Seal jobs must hold them all, and route them a second time.
	maxRerouted = 320 << 20
)

// debt is the rewriting that writes have made necessary, and that has not been committed yet. It leaves
// out the compactions that were asked for, or are due only because of their age or a pause in the writes.
type debt struct {
	view *view.View // that it was measured in

	rows, bytes int // live, in the regions that have passed a threshold
	stored      int // bytes in all regions

	// excess adds up the bytes that regions have gained since they came due, and mostExcess is the greatest.
	// overfilled is the size of those regions.
	excess, mostExcess, overfilled int
}

// currentDebt returns the debt of the newest view.
func (c *compactor) currentDebt() debt {
	if c.debt.view != c.view {
		c.debt = measureDebt(c.pickerInput())
		c.debt.view = c.view
	}
	return c.debt
}

// pressure returns the debt as a multiple of the nearest of its limits.
func (c *compactor) pressure() float64 {
	d, rerouted := c.currentDebt(), 0
	for _, task := range c.all {
		if !task.ready {
			rerouted += c.gained(task)
		}
	}
	// The rows that are being sealed cannot be held back any more, and the overfilled regions will get their share.
	coming := float64(c.ingest.sealingBytes) * float64(d.overfilled) / float64(max(d.stored, 1))
	return max(
		(float64(d.excess)+coming)/max(maxRerouted, maxExcessShare*float64(d.stored)),
		float64(d.mostExcess)/maxOverfill,
		float64(rerouted)/maxRerouted,
	)
}

func measureDebt(in *pickerInput) (d debt) {
	for i, stats := range in.stats {
		r := &in.regions[i]
		d.stored += r.Size()
		limits := usualThresholds(r)
		added := in.addedScore(r, limits.added)
		// One region that cannot be compacted must not slow the whole collection. It stops taking rows instead.
		if added > 1 && stats.failure == nil && !r.Overgrown() {
			excess := int(float64(r.AddedBytes) * (1 - 1/added))
			d.excess, d.mostExcess, d.overfilled = d.excess+excess, max(d.mostExcess, excess), d.overfilled+r.Size()
		}
		if max(added, in.deadShare(r, stats)/limits.dead) >= 1 {
			d.rows += stats.live
			d.bytes += liveBytes(r, stats)
		}
	}
	return d
}

// liveBytes estimates how much a compaction of r would write.
func liveBytes(r *view.Region, stats *region) int {
	return stats.live * (r.Size() / max(r.Rows+r.Added, 1))
}
