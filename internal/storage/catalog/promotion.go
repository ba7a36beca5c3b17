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

// Failover records one promotion of a whole store. It outlives the collections, and the later promotions.
type Failover struct {
	// Version is that of the last catalog that came from the primary.
	Version uint64 `json:"Version"`
	// The standby had that catalog at Copied, and was promoted At. What the primary created in between is unknown.
	Copied hlc.Timestamp `json:"Copied"`
	At     hlc.Timestamp `json:"At"`
	// Logs has the promotion of each of that catalog's collections.
	Logs map[ID]Promotion `json:"Logs"`
}

// LostBy returns what each failover lost of a collection. For one that had been dropped, that is the time in which a copy of it may have been restored.
func (c *Catalog) LostBy(id ID) (lost []Promotion) {
	for _, f := range c.Failovers {
		if p, promoted := f.Logs[id]; promoted {
			lost = append(lost, p)
		} else if uint64(id) <= f.Version {
			lost = append(lost, Promotion{Frontier: f.Copied, At: f.At})
		}
	}
	return lost
}

// Lost reports whether the write that the old log made at some time is gone.
func (p Promotion) Lost(t hlc.Timestamp) bool { return p.Frontier < t && t <= p.At }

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
