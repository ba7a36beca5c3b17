package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

const (
	// autoIDBlock is how many auto IDs a gateway reserves at a time, so in practice it does so once for
	// each collection. The first 33 million blocks stay exact as JavaScript numbers.
	autoIDBlock = 1 << 28
	// noteAutoIDs is the note that carries a collection's highest auto ID into its backups and exports.
	// It begins with that ID's high bits, which older programs used as the number of a block.
	noteAutoIDs, noteShift = "auto_ids", 32
	// noteImportedIDs is the ID after the highest key that an import was to write. See SkipImportedKeys.
	noteImportedIDs = "imported_ids"
	// noteImportedKeys is a digest of those keys, by which the import's file is known again. See MayImport.
	noteImportedKeys = "imported_keys"
	// foreignMargin, in a note's units, is room for a quarter of a million reservations.
	foreignMargin = 1 << 14
)

// ReserveAutoIDs takes the IDs from first to before end for one of the catalog's collections. No other
// collection of the cluster is given them, so an auto ID names the same row in every copy of a collection.
func (c *Catalog) ReserveAutoIDs(def *Collection) (first, end int64) {
	first, end = c.ReserveSpareAutoIDs(def)
	def.setNote(noteAutoIDs, fmt.Sprint((end-1)>>noteShift, " ", end))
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
	first = max(first, def.endOfAutoIDs()) // The collection may have come from another cluster.
	c.NextAutoID = first + autoIDBlock
	return first, c.NextAutoID
}

// SkipForeignAutoIDs prepares a definition from another cluster's backup. Nothing here can know which IDs
// that cluster gave out after the backup, so the collection goes on from a random point far beyond them.
func (c *Collection) SkipForeignAutoIDs() {
	if c.Schema.AutoID {
		c.setNote(noteAutoIDs, fmt.Sprint(c.endOfAutoIDs()>>noteShift+foreignMargin+rand.Int64N(foreignMargin)))
	}
}

// SkipImportedKeys prepares a definition from an export, whose keys scan visits. The collection takes inserts while the import
// runs, so its auto IDs must avoid the keys that are still to come. The file's notes do not tell of those from spare blocks or upserts.
func (c *Collection) SkipImportedKeys(scan func(visit func(schema.Key)) error) error {
	if !c.Schema.AutoID {
		return nil
	}
	// Keys that are further ahead than a restore skips were chosen by clients. Following them could use up all the IDs.
	end := c.endOfAutoIDs()
	limit := end + 2*foreignMargin<<noteShift
	digest, err := digestKeys(scan, func(key schema.Key) {
		if id := AutoIDOf(key); id < limit {
			end = max(end, id+1)
		}
	})
	c.setNote(noteImportedIDs, fmt.Sprint(end))
	c.setNote(noteImportedKeys, digest)
	return err
}

// MayImport reports whether c, which has auto IDs, can take an export with some definition and keys, and lose none of its own rows.
// It can if it was created for those keys, or if the export is its own and it has reserved no IDs since. Like notes
// show no more than that: a collection and its import give out the same IDs from then on, each in its own cluster.
func (c *Collection) MayImport(exported *Collection, scan func(visit func(schema.Key)) error) (bool, error) {
	ours := c.Notes[noteImportedKeys]
	if ours == "" && exported.Notes[noteImportedKeys] == "" {
		// An older program may have made both by imports. They are then different collections, whatever their other notes.
		ourImport, theirImport := c.Notes[noteImported], exported.Notes[noteImported]
		return c.SameNotes(exported) && (theirImport == "" || theirImport == ourImport), nil
	}
	if c.Declared == exported.Declared && sameIdentity(c.Notes, exported.Notes) {
		return true, nil
	}
	theirs, err := digestKeys(scan, func(schema.Key) {})
	return ours == theirs && c.Notes[NoteCreated] == exported.Notes[NoteCreated], err // Two collections may have the same keys.
}

func digestKeys(scan func(visit func(schema.Key)) error, visit func(schema.Key)) (string, error) {
	var digest uint64
	err := scan(func(key schema.Key) {
		digest = codec.Mix(digest + key.Hash())
		visit(key)
	})
	return strconv.FormatUint(digest, 16), err
}

// endOfAutoIDs returns the ID after all those that the collection's notes show to be taken, or 0.
func (c *Collection) endOfAutoIDs() int64 {
	imported, _ := strconv.ParseInt(c.Notes[noteImportedIDs], 10, 64) // 0 if there is none
	first, second, _ := strings.Cut(c.Notes[noteAutoIDs], " ")
	high, err := strconv.ParseInt(first, 10, 64)
	if err != nil {
		return imported
	}
	end, err := strconv.ParseInt(second, 10, 64)
	if err != nil { // An older program or SkipForeignAutoIDs noted only the high bits.
		end = (high + 1) << noteShift
	}
	return max(end, imported)
}

func (c *Collection) setNote(key, text string) {
	notes := map[string]string{}
	maps.Copy(notes, c.Notes)
	notes[key] = text
	c.Notes = notes
}

// AutoKey returns the key that an auto ID is in c.
func (c *Collection) AutoKey(id int64) schema.Key {
	if c.Schema.Key.Type == schema.String {
		return schema.Key{Str: strconv.FormatInt(id, 10)}
	}
	return schema.Key{Int: id}
}

// AutoIDOf returns the auto ID that a key could be, or 0.
func AutoIDOf(key schema.Key) int64 {
	if key.Str == "" {
		return key.Int
	}
	var id int64
	if len(key.Str) <= 18 && key.Str[0] >= '1' && key.Str[0] <= '9' {
		id, _ = strconv.ParseInt(key.Str, 10, 64)
	}
	return id
}
