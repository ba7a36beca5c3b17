package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// pickerInput gathers the statistics for the picker.
func (c *compactor) pickerInput() *pickerInput {
	return &pickerInput{
		regions: c.view.Regions, stats: c.stats.knownOfView(), metric: c.collection.Metric,
		cellRows: c.cellRows(), regionBytes: c.regionBytes(),
		oldestBase: c.oldestBase(), erasureBase: c.erasureBase(), repairBase: c.damage.repairBase(),
		needsLengths: c.needsLengths(),
		newestWrite:  c.ingest.newest,
		quietSeals:   float64(c.now.Sub(c.ingest.written)) / float64(c.policy.SealAge),
	}
}

// dueRegions returns the regions that should be rewritten, in order. If none is due, it may return one to be rewritten early.
func (c *compactor) dueRegions() []candidate {
	in, busy := c.pickerInput(), c.inputs()
	eligible := func(r *view.Region, stats *region) bool { return !busy[r.ID] && !c.now.Before(stats.notBefore) }
	for i, stats := range in.stats {
		if !busy[in.regions[i].ID] && c.reachedOrWake(stats.notBefore) {
			stats.due = false
		}
	}
	due, next := pickCompactions(in, eligible, c.ownersAreReady())
	// When writes have stopped there is no surge to prevent, and the index should come to rest.
	writing := in.quietSeals <= quietSeals && !c.ingest.bulkLoad()
	if len(due) == 0 && writing && next.region != nil && c.affordsEarly(*next.region) {
		return []candidate{next}
	}
	for _, candidate := range due {
		candidate.stats.due = true
	}
	if c.workers.rushing() && in.quietSeals > quietSeals {
		// A load's deltas can go as its oldest bases do, which makes room in the store for the new ones.
		slices.SortStableFunc(due, func(a, b candidate) int { return cmp.Or(a.rank()-b.rank(), cmp.Compare(a.region.Base, b.region.Base)) })
	}
	return due
}

// leastLoadShare of a collection must have come in a surge, for that to count as a load. The backlog
// of an outage looks the same, if searches failed too, but a minute of it is about a hundredth of the full load's rows.
const leastLoadShare = 0.05

// surge follows a run of heavy writes that has not ended.
type surge struct {
	rate  float64   // the highest, in bytes a second, or 0 if there is none
	bytes float64   // that it has written
	seen  time.Time // when the writes were last looked at
}

// watchLoad notices when a load ends, and marks the regions that a pause in the writes would make due. A load leaves
// cells of nearly twice their size, on purpose. If ordinary traffic followed at once, every search would go on paying for that.
func (c *compactor) watchLoad() {
	rate, stored := c.ingest.writeRate(), c.currentDebt().stored
	written := rate * c.now.Sub(c.surge.seen).Seconds()
	c.surge.seen = c.now
	if c.ingest.surging(stored) {
		c.surge.rate, c.surge.bytes = max(c.surge.rate, rate), c.surge.bytes+written
		return
	}
	// A collection may merely have outgrown writes that go on as before.
	if rate >= c.surge.rate/2 {
		return
	}
	loaded := c.surge.bytes
	c.surge = surge{seen: c.now}
	if loaded < leastLoadShare*float64(stored) {
		return
	}
	in := c.pickerInput()
	for i, stats := range in.stats {
		stats.filledByLoad = in.addedScore(&in.regions[i], addedWhenQuiet) >= 1
	}
}

// overdueScore is the score at which a compaction has waited for longer than routine explains.
const overdueScore = 2

// pendingRows counts the rows of the regions that are being compacted, are due, or will be due once writes
// have paused. Without the last, a load would look finished just before its splits began.
// Under steady writes there are always some, so it also counts those that are more than routine.
func (c *compactor) pendingRows() (pending, overdue int) {
	now, busy := c.pickerInput(), c.inputs()
	paused := *now
	paused.quietSeals = max(now.quietSeals, quietSeals+1)
	stored := 0
	for i, stats := range now.stats {
		r := &now.regions[i]
		stored += r.Size()
		if busy[r.ID] || paused.assess(r, stats).score >= 1 {
			pending += r.Rows + r.Added
		}
		due := now.assess(r, stats)
		if due.score >= overdueScore || due.urgent || due.repairs || r.PredatesLineage() || c.needsLengths() && !r.Lengths.Known() || r.Base < c.wanted {
			overdue += r.Rows + r.Added
		}
	}
	if c.ingest.surging(stored) {
		return pending, pending
	}
	return pending, overdue
}

// oldestBase returns the time before which no region's base should lie. Every
// region keeps all the deltas or checkpoints since its base, so one that nobody writes to would
// keep them for ever. They may weigh as much as the base files, and no more.
func (c *compactor) oldestBase() (oldest hlc.Timestamp) {
	if wanted := c.wanted; wanted <= c.view.Frontier {
		oldest = wanted
	}
	allowance := c.sealBytes()
	for _, r := range c.view.Regions {
		allowance += r.Bytes
	}
	if c.ingest.bulkLoad() { // Most of what they hold is then in no base yet.
		allowance *= 2
	}
	for _, d := range slices.Backward(c.view.Deltas) {
		if d.Earliest == 0 {
			continue // Compaction made it. To count it could chase its rows round for ever.
		}
		allowance -= d.Bytes
		if allowance < 0 {
			return max(oldest, d.After+1)
		}
	}
	for _, checkpoint := range slices.Backward(c.view.Checkpoints) {
		if checkpoint.Earliest == 0 || checkpoint.Through > c.view.DeltasBegin() {
			continue // Some of its rows have just been counted, in deltas that are about to go.
		}
		allowance -= checkpoint.Bytes
		if allowance < 0 {
			return max(oldest, checkpoint.Earliest)
		}
	}
	return oldest
}

// needsLengths is as in pickerInput.
func (c *compactor) needsLengths() bool { return c.recordsLengths && c.collection.Metric == vector.IP }
