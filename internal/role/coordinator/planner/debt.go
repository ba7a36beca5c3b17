package planner

import "github.com/parcelbright/tidewater/internal/storage/view"

// debt is the rewriting that writes have made necessary, and that has not been committed yet. It leaves
// out the compactions that were asked for, or are due only because of their age or a pause in the writes.
type debt struct {
	view *view.View // that it was measured in

	rows, bytes int // live, in the regions that have passed a threshold
	stored      int // bytes in all regions
}

// currentDebt returns the debt of the newest view.
func (c *compactor) currentDebt() debt {
	if c.debt.view != c.view {
		c.debt = measureDebt(c.pickerInput())
		c.debt.view = c.view
	}
	return c.debt
}

func measureDebt(in *pickerInput) (d debt) {
	for i, stats := range in.stats {
		r := &in.regions[i]
		d.stored += r.Size()
		limits := usualThresholds(r)
		if max(in.addedScore(r, limits.added), stats.deadShare()/limits.dead) >= 1 {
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
