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
// begins at half the limit, which leaves them the other half.
func (p *Planner) erasureBase() hlc.Timestamp {
	if p.policy.EraseWithin <= 0 {
		return 0
	}
	old := p.oldFrontier()
	for _, d := range slices.Backward(p.view.Deltas) {
		if d.Earliest != 0 && (d.Earliest <= old || p.due(d.Earliest.Time().Add(p.policy.EraseWithin/2))) {
			return d.Through
		}
	}
	return 0
}

// frontierSeen says that every change up to a frontier had been made by some time on the planner's clock.
type frontierSeen struct {
	frontier hlc.Timestamp
	at       time.Time
}

// oldFrontier returns a frontier below which changes are due for erasure whatever their timestamps say, or 0.
// A log that has followed a wrong clock stays ahead, so the planner then notes for itself when it saw each frontier.
func (p *Planner) oldFrontier() hlc.Timestamp {
	every, seen := p.policy.EraseWithin/8, p.frontiersAhead
	if p.view.Frontier > hlc.At(p.now.Add(every)) {
		if n := len(seen); n == 0 || p.view.Frontier > seen[n-1].frontier && p.due(seen[n-1].at.Add(every)) {
			seen = append(seen, frontierSeen{p.view.Frontier, p.now})
		}
	}
	old := func(i int) bool { return i < len(seen) && p.due(seen[i].at.Add(p.policy.EraseWithin/2-every)) }
	for old(1) {
		seen = seen[1:]
	}
	p.frontiersAhead = seen
	if !old(0) {
		return 0
	}
	return seen[0].frontier
}
