package catalog

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Promotion says that a shard's log began again when a standby was promoted. It needs compat.Retained.
type Promotion struct {
	// Frontier is how far the standby had the old log, and At is where the new one begins. The writes in between are lost.
	Frontier hlc.Timestamp `json:"Frontier"`
	At       hlc.Timestamp `json:"At"`
	// Pending holds back clients' calls until the shard has nodes, and no row of a key whose ban was copied.
	Pending bool `json:"Pending,omitempty"`
}

// Unplaced stands for the nodes of a promoted store's logs and regions, until its new cluster has chosen some. It cannot be dialled.
const Unplaced transport.Addr = "unplaced"

// BeginPromotion forgets the nodes of the cluster that the catalog was copied from, and the auto IDs that it may have given out since.
func (c *Catalog) BeginPromotion() {
	c.Drained, c.FailedDisks, c.Superseded = nil, nil, false
	c.NextAutoID = max(c.NextAutoID, int64(c.Version)<<noteShift) + foreignMargin<<noteShift
}

// Promote has each of a collection's logs begin again, on nodes that have yet to be chosen.
func (c *Collection) Promote(p Promotion) {
	p.Pending = true
	for i := range c.Shards {
		c.Shards[i].Founders, c.Shards[i].Members, c.Shards[i].Promotion = []transport.Addr{Unplaced}, []transport.Addr{Unplaced}, p
	}
}

// Promotion returns the collection's last, or zero. All its shards have the same.
func (c *Collection) Promotion() Promotion {
	if len(c.Shards) == 0 {
		return Promotion{}
	}
	return c.Shards[0].Promotion
}

// IsUnplaced reports whether the collection has been promoted, and its logs have no nodes yet.
func (c *Collection) IsUnplaced() bool {
	return len(c.Shards) > 0 && slices.Contains(c.Shards[0].Founders, Unplaced)
}
