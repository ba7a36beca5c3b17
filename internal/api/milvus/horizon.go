package milvus

import (
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// applyHorizon stops a write that is known to be older than the cluster's horizon, since the shards
// may have forgotten the deletes that it would undo. It has every delete count against one that is younger.
func (c *writeCall) applyHorizon(horizon time.Duration) error {
	age := c.StatedAge()
	if age <= horizon {
		if age > protocol.MaxSendAge { // A shard takes so old a send time for a wrong clock, perhaps its own.
			c.Earliest = earlier(c.Earliest, c.Arrived.Add(-age))
		}
		return nil
	}
	return untimely{invalid("this call says that it was made %v ago, and the cluster's horizon for remembering deletes is %v; "+
		"if the write is still wanted, make a new call, and if it was new, set the client's clock", age.Round(time.Second), horizon)}
}
