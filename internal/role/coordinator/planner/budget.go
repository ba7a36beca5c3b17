package planner

import (
	"cmp"
	"math"
	"time"
)

// Compaction takes processor time from searches and from seals, on index nodes and on the query nodes that
// load its outputs. So it yields to seals that are late for want of processors, and while the collection is being searched
// it may rewrite only a multiple of what is being written. If the debt grows all the same, the budget is lifted, and then inserts are slowed.
// journal/handoff/compaction-budget.md has the measurements.
const (
	// The budget is usualRewrites bytes for each one written, which is just above what steady churn needs. It
	// rises to mostRewrites as the debt approaches fullBudgetDebt, a share of the collection.
	usualRewrites, mostRewrites = 3.0, 4.0
	fullBudgetDebt              = 0.05
	// leastBudgetPerCore is the budget without writes, in bytes a second for each core of the query
	// nodes. It costs about 2% of those cores, and lets a bulk delete or a manual compaction finish.
	leastBudgetPerCore = 512 << 10
	// budgetCarryOver is how much unused budget is kept. More would be spent in a burst after a pause.
	budgetCarryOver = time.Second

	// maxInFlight bounds the compactions between their start and their commit. Their outputs take memory on
	// query nodes beside their inputs, and their remnants grow. Without searches, a large pool of workers
	// may have inFlightPerWorker each, which a bulk load needs because its seals take several seconds.
	maxInFlight, inFlightPerWorker = 32, 8
	// maxYield is how long compaction waits for seals that are running but stay late.
	// After that their lateness is not a backlog that waiting would clear.
	maxYield = 30 * time.Second
)

// pacer spaces out jobs to a rate that keeps changing. Unlike a token bucket it has no limit on the
// size of one job: each starts as soon as those before it have been paid for.
type pacer struct {
	rate    float64 // bytes a second
	owed    float64 // bytes; negative if some are carried over
	updated time.Time
}

// advance pays off what it can at the old rate, and then sets a new one.
func (p *pacer) advance(now time.Time, rate float64) {
	p.owed = max(p.owed-p.rate*now.Sub(p.updated).Seconds(), -p.rate*budgetCarryOver.Seconds())
	p.rate, p.updated = max(rate, 1), now
}

// freeAt returns when the next job may start, at the present rate.
func (p *pacer) freeAt() time.Time {
	seconds := min(max(p.owed, 0)/p.rate, time.Hour.Seconds())
	return p.updated.Add(time.Duration(math.Ceil(seconds*1000)) * time.Millisecond)
}

// advanceBudgets brings both pacers up to date.
func (c *compactor) advanceBudgets() {
	debt := c.currentDebt()
	urgency := min(1, float64(debt.bytes)/(fullBudgetDebt*float64(max(debt.stored, 1))))
	rewrites := usualRewrites + urgency*(mostRewrites-usualRewrites)
	least := cmp.Or(c.policy.leastBudget, leastBudgetPerCore*c.nodes.cores)
	c.budget.advance(c.now, max(float64(least), rewrites*c.ingest.writeRate()))

	// Erasure begins at half its limit. This rate rewrites the whole collection in half of the time that is left.
	if limit := c.policy.EraseWithin; limit > 0 {
		c.erasureBudget.advance(c.now, float64(debt.stored)/(limit/4).Seconds())
	}
}

// freeSlots returns how many more compactions may start now, whatever their size.
func (c *compactor) freeSlots() int {
	running, limit := c.running(), maxInFlight
	if !c.ingest.searched {
		limit = max(limit, inFlightPerWorker*len(c.workers.active()))
	}
	free := min(c.workers.compactionSlots()-running, limit-len(c.all))
	if c.backoff.failing() {
		return min(free, 1-running)
	}
	return free
}

// budgeted reports whether a compaction must wait for the budget, and is charged to it. Repairs need not. Nor does any
// once the debt nears its limit: the budget follows the inserts, so slowing those would starve the work that they wait for.
func (c *compactor) budgeted(next candidate) bool {
	return c.ingest.searched && !next.urgent && !next.repairs && c.pressure() < warningPressure
}

// yieldsToSeals reports whether compaction should leave the processors, or a starved store, to seals that are late.
// Otherwise the seals are waiting for their requests in turn, and yielding would only add to the debt.
// Splitting must keep up, so it does not yield in a bulk load, or when the debt will soon slow inserts.
func (c *compactor) yieldsToSeals() bool {
	return c.ingest.sealsLate() && (c.processorsBusy() || c.calls.storeIsStarved()) &&
		!c.ingest.bulkLoad() && c.ingest.behindFor() < maxYield && c.pressure() < warningPressure
}

// processorsBusy reports whether the nodes that compact, or those that load the outputs, are short of processors.
func (c *compactor) processorsBusy() bool {
	return c.nodes.processors.saturated(c.now, len(c.nodes.all)) || c.workers.processors.saturated(c.now, len(c.workers.active()))
}
