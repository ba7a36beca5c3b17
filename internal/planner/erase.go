package planner

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/hlc"
)

// erasureBase returns the time before which no region's base may lie, if the rows
// that were deleted or replaced long ago are to leave the store in time.
//
// Nobody knows which region held such a row, and its key is in a delta that stays
// until every region has passed it. So all that are older must be rewritten. That
// begins at half the limit, which leaves them the other half.
func (p *Planner) erasureBase() hlc.Timestamp {
	if p.policy.EraseWithin > 0 {
		for _, d := range slices.Backward(p.view.Deltas) {
			if d.Earliest != 0 && p.due(d.Earliest.Time().Add(p.policy.EraseWithin/2)) {
				return d.Through
			}
		}
	}
	return 0
}
