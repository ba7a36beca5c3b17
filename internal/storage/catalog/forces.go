package catalog

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// Force is a forced recovery that may have given up some of a shard's writes. It needs compat.Stamped.
//
// Invariant: if a row of that shard has a ListedIn below Version, its key has not been listed after Kept.
type Force struct {
	// Kept is at or after every write that the new log inherited.
	Kept    hlc.Timestamp `json:"Kept"`
	Version uint64        `json:"Version"` // of the catalog
	// Timed says that every row which has been listed since has schema.ListedAtField, in a successor too. It needs compat.Audited.
	Timed bool `json:"Timed,omitempty"`
}

// AddForce records a Force that is about to begin. The new log must refuse what is sent under an earlier epoch than def then has.
func (c *Catalog) AddForce(def *Collection, shard int, kept hlc.Timestamp) {
	c.AddStamps(def)
	c.addListingTimes(def)
	c.Reroute(def)
	forces := &def.Shards[shard].Forces
	*forces = slices.DeleteFunc(*forces, func(f Force) bool { return f.Kept >= kept })
	*forces = append(*forces, Force{kept, c.Version, def.HasListingTimes()})
	if next := c.Get(def.Naming.Successor); next != nil && !c.Closed(next.ID) {
		c.AddStampsToPair(def, next)
	}
}

// ForceBefore returns the last Force that inherited nothing from some time on, or else zero.
func (s Shard) ForceBefore(t hlc.Timestamp) Force {
	for _, f := range slices.Backward(s.Forces) {
		if f.Kept < t {
			return f
		}
	}
	return Force{}
}

func (c *Collection) hasTimedForce() bool {
	isTimed := func(f Force) bool { return f.Timed }
	return slices.ContainsFunc(c.Shards, func(s Shard) bool { return slices.ContainsFunc(s.Forces, isTimed) })
}

// HasForcesOf reports whether no shard was forced between two definitions of one collection.
func (c *Collection) HasForcesOf(other *Collection) bool {
	return slices.EqualFunc(c.Shards, other.Shards, func(a, b Shard) bool { return slices.Equal(a.Forces, b.Forces) })
}
