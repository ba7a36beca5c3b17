package catalog

import (
	"iter"
	"slices"

	"github.com/parcelbright/tidewater/internal/hlc"
)

// A reshard replaces all of a collection's logs with a new generation of them. The catalog changes
// twice: once to list the new logs, and once to retire the old ones when everything in them has been
// sealed. The switch itself, in between, is made by the logs. See journal/resharding.md.

// MaxShards is far more than the write rate of any cluster calls for. Stored log numbers depend on it.
const MaxShards = 64

// RetiredShards describes a generation of logs that a reshard has replaced.
type RetiredShards struct {
	Count int
	// Until is at or after every write in those logs, and before every write in their successors.
	Until hlc.Timestamp
}

// Generation returns how many reshards preceded the creation of the log.
func (id ShardID) Generation() int { return id.Index / MaxShards }

// Position returns the log's place among those of its generation, as schema.Key.Shard counts.
func (id ShardID) Position() int { return id.Index % MaxShards }

// Shard returns the ID of the log at a position in one generation.
func (id ID) Shard(generation, position int) ShardID {
	return ShardID{Collection: id, Index: generation*MaxShards + position}
}

// Generation returns the generation of c.Shards.
func (c *Collection) Generation() int { return len(c.Retired) }

// Resharding reports whether a reshard has begun and not finished.
func (c *Collection) Resharding() bool { return len(c.Next) > 0 }

// ShardsSince returns the time up to which the collection's writes were in logs that are now retired.
func (c *Collection) ShardsSince() hlc.Timestamp {
	if len(c.Retired) == 0 {
		return 0
	}
	return c.Retired[len(c.Retired)-1].Until
}

// ShardsOf returns the logs of a generation, or nil if they are retired or do not exist yet.
func (c *Collection) ShardsOf(generation int) []Shard {
	switch generation {
	case c.Generation():
		return c.Shards
	case c.Generation() + 1:
		return c.Next
	}
	return nil
}

// Logs yields every log that must be running: those of c.Shards, and then those of c.Next.
func (c *Collection) Logs() iter.Seq2[ShardID, Shard] {
	return func(yield func(ShardID, Shard) bool) {
		for generation := c.Generation(); generation <= c.Generation()+1; generation++ {
			for position, placed := range c.ShardsOf(generation) {
				if !yield(c.ID.Shard(generation, position), placed) {
					return
				}
			}
		}
	}
}

// Log returns where a log lives, if it is among c.Logs.
func (c *Collection) Log(id ShardID) (Shard, bool) {
	shards := c.ShardsOf(id.Generation())
	if id.Index < 0 || id.Position() >= len(shards) {
		return Shard{}, false
	}
	return shards[id.Position()], true
}

// Log returns where a log lives, if some collection has it.
func (c *Catalog) Log(id ShardID) (Shard, bool) {
	def := c.Get(id.Collection)
	if def == nil {
		return Shard{}, false
	}
	return def.Log(id)
}

// Removed reports whether a log is gone for good, because of a drop or a reshard.
// A log that is merely newer than c has not been removed.
func (c *Catalog) Removed(id ShardID) bool {
	def := c.Get(id.Collection)
	return c.Dropped(id.Collection) || def != nil && id.Generation() < def.Generation()
}

// Retirement says that a generation of a collection's logs is no longer needed.
type Retirement struct {
	Collection ID
	Generation int
	Until      hlc.Timestamp // as in RetiredShards
}

// Due reports whether c has yet to make the retirement.
func (r Retirement) Due(c *Catalog) bool {
	def := c.Get(r.Collection)
	return def != nil && def.Generation() == r.Generation && def.Resharding() && !def.Dropping()
}

// Apply finishes the reshard in a catalog that is being edited, if that is still due. It copies what it changes.
func (r Retirement) Apply(c *Catalog) {
	if !r.Due(c) {
		return
	}
	c.Edit(r.Collection, func(def *Collection) {
		def.Retired = append(slices.Clip(def.Retired), RetiredShards{len(def.Shards), r.Until})
		def.Shards, def.Next = def.Next, nil
	})
}

// Edit replaces a collection with a copy that edit has changed. The copy has its own lists of shards.
func (c *Catalog) Edit(id ID, edit func(*Collection)) {
	at := slices.IndexFunc(c.Collections, func(def *Collection) bool { return def.ID == id })
	def := *c.Collections[at]
	def.Shards, def.Next = slices.Clone(def.Shards), slices.Clone(def.Next)
	edit(&def)
	c.Collections = slices.Clone(c.Collections)
	c.Collections[at] = &def
}
