package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// noteRedefined, with a field's name, is the key of the note that holds its RedefinedAt.
const noteRedefined = "redefined:"

// RedefinedAt returns when a field took over a dynamic field's name. For the vector it is when the metric
// last changed, and for schema.WrittenField when the TTL did. Otherwise it is 0.
// A name that no field can have may stand for another part of the definition.
func (c *Collection) RedefinedAt(field string) hlc.Timestamp {
	at, _ := strconv.ParseUint(c.Notes[noteRedefined+field], 10, 64)
	return hlc.Timestamp(at)
}

// NoteRedefined sets a field's RedefinedAt, in a definition that is being altered.
func (c *Collection) NoteRedefined(field string, at hlc.Timestamp) {
	c.Notes = maps.Collect(maps.All(c.Notes))
	c.Notes[noteRedefined+field] = strconv.FormatUint(uint64(at), 10)
}

// droppedPartition, with a partition's ID, stands for that partition in RedefinedAt.
const droppedPartition = "(dropped partition) "

// maxDatedDrops bounds those notes.
const maxDatedDrops = 64

// datedDrops returns when the latest dropped partitions were dropped, by their IDs.
func (c *Collection) datedDrops() map[int64]hlc.Timestamp {
	drops := map[int64]hlc.Timestamp{}
	for key := range c.Notes {
		if text, found := strings.CutPrefix(key, noteRedefined+droppedPartition); found {
			id, _ := strconv.ParseInt(text, 10, 64)
			drops[id] = c.RedefinedAt(droppedPartition + text)
		}
	}
	return drops
}

// UndatedDrops returns those of the latest DroppedPartitions that have no date.
func (c *Collection) UndatedDrops() []int64 {
	latest, dates := c.DroppedPartitions[max(len(c.DroppedPartitions)-maxDatedDrops, 0):], c.datedDrops()
	return slices.DeleteFunc(slices.Clone(latest), func(id int64) bool { return dates[id] != 0 })
}

// DatePartitionDrop notes when a partition was dropped, in a definition that is being altered.
func (c *Collection) DatePartitionDrop(id int64, at hlc.Timestamp) {
	c.NoteRedefined(droppedPartition+strconv.FormatInt(id, 10), at)
	if drops := c.datedDrops(); len(drops) > maxDatedDrops {
		oldest := slices.MinFunc(slices.Sorted(maps.Keys(drops)), func(a, b int64) int { return cmp.Compare(drops[a], drops[b]) })
		delete(c.Notes, noteRedefined+droppedPartition+strconv.FormatInt(oldest, 10))
	}
}

// UndroppedAt returns a filter for the rows whose partitions are not known to have been dropped by some time, or nil for all.
func (c *Collection) UndroppedAt(snapshot hlc.Timestamp) *filter.Expr {
	drops := c.datedDrops()
	maps.DeleteFunc(drops, func(_ int64, at hlc.Timestamp) bool { return at > snapshot })
	attr := c.Schema.Attr(schema.PartitionField)
	if len(drops) == 0 || attr < 0 {
		return nil
	}
	return filter.AttrIn(&c.Schema, attr, slices.Collect(maps.Keys(drops))).Not()
}

// noteOldestData is no longer written. Imports added it at cluster version 36.
const noteOldestData = "oldest_data"

// sameIdentity compares those of two definitions' notes that tell collections apart.
func sameIdentity(a, b map[string]string) bool {
	identity := func(notes map[string]string) map[string]string {
		notes = maps.Clone(notes)
		maps.DeleteFunc(notes, func(key, _ string) bool { return strings.HasPrefix(key, noteRedefined) || key == noteOldestData })
		return notes
	}
	return maps.Equal(identity(a), identity(b))
}
