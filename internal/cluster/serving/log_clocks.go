package serving

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// readingLag is how early the worst of many readings may be, for no other reason than a slow reply.
const readingLag = time.Second

// LogsPresent returns the present time by the clocks that stamp writes, or zero if no shard has told its own. This node's
// wall clock has no part in it. If the shards disagree, it is at most readingLag ahead of the slowest.
func (h *Host) LogsPresent() hlc.Timestamp {
	var clocks []hlc.Timestamp
	for _, c := range *h.open.Load() {
		if c.remote != nil {
			clocks = append(clocks, c.remote.ShardClocks()...)
		} else {
			clocks = append(clocks, c.logs.Status().Clocks...)
		}
	}
	clocks = slices.DeleteFunc(clocks, func(clock hlc.Timestamp) bool { return clock == 0 })
	if len(clocks) == 0 {
		return 0
	}
	return min(slices.Max(clocks), slices.Min(clocks).Add(readingLag))
}
