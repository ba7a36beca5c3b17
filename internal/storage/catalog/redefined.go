package catalog

import (
	"maps"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/hlc"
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

// sameIdentity compares those of two definitions' notes that tell collections apart.
func sameIdentity(a, b map[string]string) bool {
	identity := func(notes map[string]string) map[string]string {
		notes = maps.Clone(notes)
		maps.DeleteFunc(notes, func(key, _ string) bool { return strings.HasPrefix(key, noteRedefined) })
		return notes
	}
	return maps.Equal(identity(a), identity(b))
}
