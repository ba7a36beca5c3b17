package backup

import (
	"encoding/json"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// rowNamer names rows with auto IDs, which have no keys, so that a later import knows them wherever they are in its files.
// A name depends on the collection, the data's time, the row's values, and how many equal rows precede it.
// It does not depend on the order of columns, or on fields that the row leaves unset. See journal/handoff/imports-and-takedowns.md.
type rowNamer struct {
	schema   *schema.Schema
	defaults map[string]schema.Value
	seed     uint64
	seen     map[uint64]uint64 // how many rows have had each hash of values
	encoded  codec.Writer
}

func newRowNamer(def *catalog.Collection, defaults map[string]schema.Value, asOf hlc.Timestamp) *rowNamer {
	return &rowNamer{schema: &def.Schema, defaults: defaults, seed: xxhash.Sum64(fmt.Appendln(nil, def.ID, uint64(asOf))), seen: map[uint64]uint64{}}
}

// next takes each of the files' rows in turn.
func (n *rowNamer) next(row schema.Row) uint64 {
	hash := n.hashOf(row)
	n.seen[hash]++
	return max(codec.Mix(hash+n.seen[hash])%protocol.FingerprintLimit, 1)
}

func (n *rowNamer) hashOf(row schema.Row) uint64 {
	n.encoded.Buf = n.encoded.Buf[:0]
	n.encoded.Uint64(n.seed)
	n.encoded.Floats(row.Vector)
	sum := xxhash.Sum64(n.encoded.Buf)
	for i := range n.schema.Attrs {
		f, v := &n.schema.Attrs[i], schema.Attr(row.Attrs, i)
		switch {
		case v.Null():
		case f.Name == schema.DynamicField:
			var members map[string]json.RawMessage
			_ = json.Unmarshal(v.Bytes, &members) // The row's builder made this object.
			for name, text := range members {
				sum += n.hashOfValue(name, text)
			}
		case !f.Hidden():
			text := textOf(f, v)
			if unset := n.defaults[f.Name]; unset.Null() || string(text) != string(textOf(f, unset)) {
				sum += n.hashOfValue(f.Name, text)
			}
		}
	}
	return sum
}

func (n *rowNamer) hashOfValue(field string, text []byte) uint64 {
	n.encoded.Buf = n.encoded.Buf[:0]
	n.encoded.Text(field)
	n.encoded.Bytes(text)
	return xxhash.Sum64(n.encoded.Buf)
}

// textOf spells a value as a dynamic field would, if it can, so that a row keeps its name when that field is declared.
func textOf(f *schema.Field, v schema.Value) []byte {
	if !f.Type.IsVector() {
		if converted, ok := (&schema.Field{Type: schema.JSON}).Convert(v, f); ok {
			return converted.Bytes
		}
	}
	return schema.AppendAttrs(nil, []schema.Value{v})
}

// checkNoUnnamedRows refuses data that a collection may have had through a restore or a bulk import, since those record no names.
func checkNoUnnamedRows(def *catalog.Collection, start admin.ImportStart, asOf hlc.Timestamp) error {
	filled, how := min(def.BulkImportBase(), start.Now), "filled by a bulk import"
	if def.Origin != nil && def.Origin.Opened > filled {
		filled, how = def.Origin.Opened, "restored"
	}
	if filled <= max(asOf, start.Remembered()) {
		return nil
	}
	return fmt.Errorf("collection %q was %s at %s, and cannot tell which of these rows it had by then; those would be added again under new IDs, "+
		"even if they have been taken down; remove them from the files, and add --as-of %d to this command and to any repeat", def.Name, how, inUTC(filled), uint64(start.Now))
}
