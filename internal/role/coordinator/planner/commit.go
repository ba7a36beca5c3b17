package planner

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A compaction leaves a remnant: the rows that it evicted, and those that its input gained meanwhile.
// A seal job routes them to other regions, so a compaction is committed by the view that publishes that seal.

// claim gives the sealer ready compactions to commit with the batch that begins with first, until their
// remnants reach limit bytes. It also returns those bytes. next is the view that the batch will follow.
func (c *compactor) claim(first *interval, next *view.View, limit int) (claimed []*compaction, bytes int) {
	c.settleOutdated(next)
	if c.ingest.searched && c.yieldsToSeals() {
		// A commit changes the regions, so gateways and seal jobs would have to route the whole backlog again.
		return nil, 0
	}
	for _, task := range c.all {
		if task.awaitsSeal() && bytes < limit {
			task.interval = first
			claimed, bytes = append(claimed, task), bytes+c.remnantBytes(task)
		}
	}
	return claimed, bytes
}

// unclaimed returns how many compactions wait for a seal, and the bytes of their remnants.
func (c *compactor) unclaimed() (count, bytes int) {
	for _, task := range c.all {
		if task.awaitsSeal() {
			count, bytes = count+1, bytes+c.remnantBytes(task)
		}
	}
	return count, bytes
}

func (c *compaction) awaitsSeal() bool { return c.ready && c.interval == nil }

// oldestWork is the compactions' part of editor.oldestWork.
func (c *compactor) oldestWork(limit view.Number) view.Number {
	for _, task := range c.all {
		if task.interval == nil || !task.interval.proposed {
			limit = min(limit, task.createdIn)
		}
	}
	return limit
}

func (c *compactor) release(of *interval) {
	c.all = slices.DeleteFunc(c.all, func(task *compaction) bool { return task.interval == of })
}

// remnantBytes counts the rows that a compaction evicted, and those that came too late for it.
func (c *compactor) remnantBytes(task *compaction) int {
	return task.remnant.Bytes + c.gained(task)
}

// gained returns how many bytes a compaction's input has been given since it began.
func (c *compactor) gained(task *compaction) int {
	return c.view.Region(task.input.ID).AddedBytes - task.input.AddedBytes
}

// commit swaps the inputs of the interval's compactions for their outputs. It gives
// the same IDs when the job is sent as when its view is drafted.
func (c *interval) commit(next *view.View) {
	for _, done := range c.commits {
		next.Regions = slices.DeleteFunc(next.Regions, func(r view.Region) bool { return r.ID == done.input.ID })
		admit(next, done.outputs)
	}
}

// admit adds regions to a draft, under new IDs.
func admit(next *view.View, regions []view.Region) {
	for _, r := range regions {
		next.LastRegion++
		r.ID = next.LastRegion
		next.Regions = append(next.Regions, r)
	}
}
