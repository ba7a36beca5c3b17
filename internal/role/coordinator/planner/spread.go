package planner

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Regions that were written together, as after a load or a manual compaction, fill together. Left to
// their thresholds, none would be rewritten for a long time and then all would. So inserts earn credit
// for rewriting, every compaction spends it, and what is left over goes to the region nearest to being
// due. Once the regions are out of step, those that are due use it all. See journal/handoff/load-memory.md.
const (
	// creditPerRow is just under what growth costs in any case: 1/ln(1.9) rows rewritten for each added.
	creditPerRow = 1.5
	// earlyScore is the least score at which a region is worth rewriting early.
	earlyScore = 0.1
	// The credit is at most creditRegions full regions, so that it cannot be saved up for a surge. The debt
	// is at most debtShare of the collection, so that an ordinary lull does not lead to extra work.
	creditRegions, debtShare = 4, 0.05
)

// earnCredit accounts for a seal whose view has just been published. A bulk load earns
// nothing, since it puts compaction off on purpose.
func (c *compactor) earnCredit(bytes int) {
	if c.ingest.bulkLoad() {
		return
	}
	c.credit = min(c.credit+creditPerRow*float64(bytes), creditRegions*float64(c.fullRegionBytes()))
}

// spendCredit accounts for a compaction of r, whether it is due or early.
func (c *compactor) spendCredit(r view.Region) {
	total := 0
	for _, other := range c.view.Regions {
		total += other.Size()
	}
	c.credit = max(c.credit-float64(r.Size()), -debtShare*float64(total))
}

// affordsEarly reports whether r may be compacted before it is due. Outputs go only to healthy
// nodes, so it waits while an owner is in doubt, or a short cut would move the region away.
func (c *compactor) affordsEarly(r view.Region, score float64) bool {
	if score < earlyScore || float64(r.Size()) > c.credit {
		return false
	}
	healthy := c.nodes.healthy()
	return !slices.ContainsFunc(r.Owners, func(owner transport.Addr) bool { return !slices.Contains(healthy, owner) })
}

// fullRegionBytes is the size of the largest region, or of a seal if that is more.
func (c *compactor) fullRegionBytes() int {
	most := c.sealBytes()
	for _, r := range c.view.Regions {
		most = max(most, r.Size())
	}
	return most
}
