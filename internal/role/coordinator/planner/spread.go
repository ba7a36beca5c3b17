package planner

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Regions that were written together, as after a load or a manual compaction, fill together. Left to
// their thresholds, none would be rewritten for a long time and then all would. So inserts earn credit
// for rewriting, every compaction spends it, and what is left over goes to the region nearest to being
// due. Once the regions are out of step, those that are due use it all. The credit must match the
// long-run rate, since any shortfall comes back as a wave. See journal/handoff/waves-of-compaction.md.
const (
	// creditPerRow is just under what growth costs in any case: 1/ln(1.9) rows rewritten for each added.
	// A row that a compaction evicts is added to another region, and earns as much as an inserted one.
	creditPerRow = 1.5
	// A region that grows no larger costs 1.9/0.9 rows for each added. So a row that leaves
	// a region, dead or evicted, earns the difference between that and the cost of growth.
	creditPerRowRemoved = 0.55
	// earlyScore is the least score at which a region is worth rewriting early.
	earlyScore = 0.1
	// The credit is at most creditRegions full regions, so that it cannot be saved up for a surge. The debt
	// is at most debtShare of the collection, so that an ordinary lull does not lead to extra work.
	creditRegions, debtShare = 4, 0.05
)

// earnCredit accounts for a seal whose view has just been published. A bulk load earns
// nothing, since it puts compaction off on purpose.
func (c *compactor) earnCredit(sealed *interval) {
	if c.ingest.bulkLoad() {
		return
	}
	for _, task := range sealed.commits {
		c.heldCredit += creditFor(task)
	}
	// Writes release what compactions have earned, up to the usual budget. Otherwise
	// compactions that evict half of their rows would pay for each other without end.
	bytes, most := float64(sealed.bytes), creditRegions*float64(c.fullRegionBytes())
	released := min(c.heldCredit, (usualRewrites-creditPerRow)*bytes)
	c.credit, c.heldCredit = min(c.credit+creditPerRow*bytes+released, most), min(c.heldCredit-released, most)
}

// creditFor returns what a compaction earns for the rows that it has dropped or passed on.
func creditFor(task *compaction) float64 {
	removed := task.input.Size()
	for _, r := range task.outputs {
		removed -= r.Bytes
	}
	return creditPerRow*float64(task.remnant.Bytes) + creditPerRowRemoved*float64(max(removed, 0))
}

// spendCredit accounts for a compaction of r, whether it is due or early.
func (c *compactor) spendCredit(r view.Region) {
	total := 0
	for _, other := range c.view.Regions {
		total += other.Size()
	}
	c.credit = max(c.credit-float64(r.Size()), -debtShare*float64(total))
}

// affordsEarly reports whether the credit covers a compaction of r before it is due.
func (c *compactor) affordsEarly(r view.Region) bool {
	return float64(r.Size()) <= c.credit
}

// ownersAreReady returns a test of whether a region's owners allow a compaction that is not due. Outputs go only to healthy
// nodes, so it waits while an owner is in doubt, or a short cut would move the region away. It also waits for a second copy.
func (c *compactor) ownersAreReady() func(*view.Region) bool {
	healthy := map[transport.Addr]bool{}
	for _, node := range c.nodes.healthy() {
		healthy[node] = true
	}
	inDoubt := func(owner transport.Addr) bool { return !healthy[owner] }
	return func(r *view.Region) bool {
		return !slices.ContainsFunc(r.Owners, inDoubt) && (len(healthy) < copies || c.lendable(r))
	}
}

// fullRegionBytes is the size of the largest region, or of a seal if that is more.
func (c *compactor) fullRegionBytes() int {
	most := c.sealBytes()
	for _, r := range c.view.Regions {
		most = max(most, r.Size())
	}
	return most
}
