package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"
)

const (
	// autoIDBlock is how many auto IDs a gateway reserves at a time, so in practice it does so once for
	// each collection. The first 33 million blocks stay exact as JavaScript numbers.
	autoIDBlock = 1 << 28
	// noteAutoIDs is the note that carries a collection's highest auto ID into its backups and exports.
	// It begins with that ID's high bits, which older programs used as the number of a block.
	noteAutoIDs, noteShift = "auto_ids", 32
	// foreignMargin, in a note's units, is room for a quarter of a million reservations.
	foreignMargin = 1 << 14
)

// ReserveAutoIDs takes the IDs from first to before end for one of the catalog's collections. No other
// collection of the cluster is given them, so an auto ID names the same row in every copy of a collection.
func (c *Catalog) ReserveAutoIDs(def *Collection) (first, end int64) {
	first, end = c.ReserveSpareAutoIDs(def)
	def.noteAutoIDs(fmt.Sprint((end-1)>>noteShift, " ", end))
	return first, end
}

// ReserveSpareAutoIDs is ReserveAutoIDs for a block that may never be used. It leaves
// the collection's notes alone, since an import takes a change in those for a sign of use.
func (c *Catalog) ReserveSpareAutoIDs(def *Collection) (first, end int64) {
	first = c.NextAutoID
	if first == 0 {
		// Older programs counted from 1 in each collection, and used up a version of the catalog for each step.
		first = int64(c.Version) << noteShift
	}
	if noted := def.notedAutoIDs(); noted > (first-1)>>noteShift { // The collection came from another cluster.
		first = (noted + 1) << noteShift
	}
	c.NextAutoID = first + autoIDBlock
	return first, c.NextAutoID
}

// SkipForeignAutoIDs prepares a definition from another cluster's backup. Nothing here can know which IDs
// that cluster gave out after the backup, so the collection goes on from a random point far beyond them.
func (c *Collection) SkipForeignAutoIDs() {
	if c.Schema.AutoID {
		c.noteAutoIDs(fmt.Sprint(c.notedAutoIDs() + foreignMargin + rand.Int64N(foreignMargin)))
	}
}

func (c *Collection) notedAutoIDs() int64 {
	text, _, _ := strings.Cut(c.Notes[noteAutoIDs], " ")
	noted, _ := strconv.ParseInt(text, 10, 64) // 0 if there is none yet
	return noted
}

func (c *Collection) noteAutoIDs(text string) {
	notes := map[string]string{}
	maps.Copy(notes, c.Notes)
	notes[noteAutoIDs] = text
	c.Notes = notes
}
