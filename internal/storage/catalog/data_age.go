package catalog

import (
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// noteOldestData says how old the data was that an import put in a collection, if that is older than the collection. It has a
// timestamp, and the ID of the collection that took the import, since a restored copy has its source's notes. It needs compat.Stamped.
const noteOldestData = "oldest_data"

// oldestData returns that time, or hlc.Max, and whether the import was into c itself.
func (c *Collection) oldestData() (read hlc.Timestamp, own bool) {
	var at, into uint64
	if _, err := fmt.Sscan(c.Notes[noteOldestData], &at, &into); err != nil {
		return hlc.Max, false
	}
	return hlc.Timestamp(at), ID(into) == c.ID
}

// copiedSince returns the time before which a restored copy's rows allow for every delete that its restore knew of.
func (c *Collection) copiedSince() hlc.Timestamp {
	if read, own := c.oldestData(); own {
		return min(read, c.Origin.Opened)
	}
	return c.Origin.Opened
}

// MustNoteData reports whether a name that passed to def might miss a takedown since some data was read. That needs another
// collection to have been made before def, or before its restore ended.
func (c *Catalog) MustNoteData(def *Collection, read hlc.Timestamp) bool {
	isEarlier := func(other *Collection) bool { return other.ID < def.ID }
	hasPast := def.Origin != nil || len(c.Drops) > 0 || c.ForgottenDrops != 0 || slices.ContainsFunc(c.Collections, isEarlier)
	return hasPast && def.postdatesData(read)
}

func (c *Collection) postdatesData(read hlc.Timestamp) bool {
	return read < c.rowsSince() || c.Origin != nil && read < c.copiedSince()
}

// NoteData makes MustNoteData false, for a collection that is part of a catalog that is being edited.
func (c *Collection) NoteData(read hlc.Timestamp) {
	if c.postdatesData(read) {
		oldest, _ := c.oldestData()
		c.setNote(noteOldestData, fmt.Sprint(uint64(min(read, oldest)), uint64(c.ID)))
	}
}
