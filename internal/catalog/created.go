package catalog

import (
	"cmp"
	"maps"
	"strconv"

	"github.com/parcelbright/tidewater/internal/hlc"
)

// These keys of a collection's Notes hold timestamps. A restore or an import copies the first from its source.
const (
	NoteCreated  = "created"
	noteImported = "imported"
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

// SameNotes reports whether two definitions have the same notes, apart from the time of an import.
func (c *Collection) SameNotes(other *Collection) bool {
	return maps.Equal(c.ImportedAt(0).Notes, other.ImportedAt(0).Notes)
}

// creationNotes returns the fewest notes from which Created gives the same time.
func (c *Collection) creationNotes() map[string]string {
	if c.Created() == 0 {
		return nil
	}
	return map[string]string{NoteCreated: strconv.FormatUint(uint64(c.Created()), 10)}
}
