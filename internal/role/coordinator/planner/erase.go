package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// erasureBase returns the time before which no region's base may lie, if the rows
// that were deleted or replaced long ago are to leave the store in time.
//
// Nobody knows which region held such a row, and its key is in a delta that stays
// until every region has passed it. So all that are older must be rewritten. That
// begins at half the limit, which leaves them the other half. A checkpoint keeps the date of the deltas that it replaces.
func (c *compactor) erasureBase() hlc.Timestamp {
	if c.policy.EraseWithin <= 0 {
		return 0
	}
	old := c.oldFrontier()
	due := func(earliest hlc.Timestamp) bool {
		return earliest != 0 && (earliest <= old || c.reachedOrWake(earliest.Time().Add(c.policy.EraseWithin/2)))
	}
	var base hlc.Timestamp
	for _, d := range slices.Backward(c.view.Deltas) {
		if due(d.Earliest) {
			base = d.Through
			break
		}
	}
	for _, checkpoint := range slices.Backward(c.view.Checkpoints) {
		if due(checkpoint.Earliest) {
			return max(base, checkpoint.Through)
		}
	}
	return base
}

// frontierSeen says that every change up to a frontier had been made by some time on the planner's clock.
type frontierSeen struct {
	frontier hlc.Timestamp
	at       time.Time
}

// oldFrontier returns a frontier below which changes are due for erasure whatever their timestamps say, or 0.
// A log that has followed a wrong clock stays ahead, so the planner then notes for itself when it saw each frontier.
func (c *compactor) oldFrontier() hlc.Timestamp {
	every, seen := c.policy.EraseWithin/8, c.frontiersAhead
	if c.view.Frontier > hlc.At(c.now.Add(every)) {
		if n := len(seen); n == 0 || c.view.Frontier > seen[n-1].frontier && c.reachedOrWake(seen[n-1].at.Add(every)) {
			seen = append(seen, frontierSeen{c.view.Frontier, c.now})
		}
	}
	old := func(i int) bool {
		return i < len(seen) && c.reachedOrWake(seen[i].at.Add(c.policy.EraseWithin/2-every))
	}
	for old(1) {
		seen = seen[1:]
	}
	c.frontiersAhead = seen
	if !old(0) {
		return 0
	}
	return seen[0].frontier
}
