package catalog

import (
	"cmp"
	"maps"
	"strconv"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// These keys of a collection's Notes hold timestamps. A restore or an import copies the first from its source.
const (
	NoteCreated  = "created"
	noteImported = "imported"
	noteDropped  = "dropped"
)

// Created returns when c was created or imported, or 0 if that is not known. A restored collection has the time of its source.
func (c *Collection) Created() hlc.Timestamp {
	at, _ := strconv.ParseUint(cmp.Or(c.Notes[noteImported], c.Notes[NoteCreated]), 10, 64)
	return hlc.Timestamp(at)
}

// ImportedAt returns the definition of a collection that is made from an export of c at that time.
func (c *Collection) ImportedAt(at hlc.Timestamp) Collection {
	def := *c
	def.Notes = map[string]string{}
	maps.Copy(def.Notes, c.Notes)
	def.Notes[noteImported] = strconv.FormatUint(uint64(at), 10)
	return def
}

// MarkDropped begins the drop of c, which is part of a catalog that is being edited.
func (c *Collection) MarkDropped(at hlc.Timestamp) {
	if c.Dropping() {
		return
	}
	notes := map[string]string{}
	maps.Copy(notes, c.Notes)
	notes[noteDropped] = strconv.FormatUint(uint64(at), 10)
	c.Epoch, c.Notes = DropEpoch, notes
}

// DroppedAt returns when c's drop began, or 0 if it has not, or if an older program began it.
// A rollback of the store can undo a drop, and this time tells that one from the next.
func (c *Collection) DroppedAt() hlc.Timestamp {
	at, _ := strconv.ParseUint(c.Notes[noteDropped], 10, 64)
	return hlc.Timestamp(at)
}

// SameNotes reports whether two definitions have the same declared schema and notes, apart from the time of an import.
func (c *Collection) SameNotes(other *Collection) bool {
	return c.Declared == other.Declared && sameIdentity(c.ImportedAt(0).Notes, other.ImportedAt(0).Notes)
}

// historyNotes returns the fewest notes from which Created and DroppedAt give the same times.
func (c *Collection) historyNotes() map[string]string {
	notes := map[string]string{}
	for key, at := range map[string]hlc.Timestamp{NoteCreated: c.Created(), noteDropped: c.DroppedAt()} {
		if at != 0 {
			notes[key] = strconv.FormatUint(uint64(at), 10)
		}
	}
	return notes
}
