package gateway

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bugs 330, 333 and 334.
func TestACopyLivesAsLongAsItsOriginal(t *testing.T) {
	now, key := time.Unix(1e9, 0), schema.Key{Int: 7}
	recent, expired := now.Add(-time.Second), now.Add(-time.Hour)
	def := &catalog.Collection{Schema: schema.Schema{Key: schema.Field{Type: schema.Int64}, Attrs: []schema.Field{{Name: "version", Type: schema.Int64}}}}
	if err := def.SetTTL(catalog.TTL{Seconds: 60}, expired, expired); err != nil {
		t.Fatal(err)
	}
	stored := func(version int64, written time.Time) keyedRows {
		attrs := schema.AppendAttrs(nil, []schema.Value{{Type: schema.Int64, Int: version}, schema.TimestampValue(written)})
		return keyedRows{def, map[schema.Key]schema.Row{key: {Key: key, Attrs: attrs}}}
	}
	edit := schema.Edit{Ops: []schema.FieldOp{{Attr: 0}}, Version: schema.VersionTest{Compare: schema.GreaterVersion}}
	edit.Patches.Append(stored(3, now).rows[key])
	for name, c := range map[string]struct {
		original, copy       keyedRows
		keepsStamp, replaces bool
	}{
		"a first copy": {stored(3, recent), keyedRows{def: def}, true, false},
		"an edit that the expired original skipped":    {stored(1, expired), keyedRows{def: def}, true, false},
		"a renewal that is copied late":                {stored(3, recent), stored(1, expired), true, true},
		"a late copy of a row that has expired since":  {stored(3, expired), stored(1, expired), true, false},
		"a write to a copy that outlived its original": {stored(1, expired), stored(2, recent), false, true},
		"a write to a copy that expired by itself":     {stored(1, recent), stored(2, expired), false, false},
	} {
		stamps, replaceable := followOriginals(&edit, c.copy, c.original, now)
		_, keepsStamp := stamps[key]
		row, copied := c.copy.rows[key]
		replaces := copied && replaceable.Match(key, row.Attrs)
		if keepsStamp != c.keepsStamp || replaces != c.replaces {
			t.Errorf("%s: keeps the time of writing: %t; may replace the stored row: %t", name, keepsStamp, replaces)
		}
	}
}

// Bug 351.
func TestAnEditWaitsOnlyForCopiesThatItCouldLose(t *testing.T) {
	key := schema.Key{Int: 7}
	at := func(version int64) map[schema.Key]schema.Value {
		return map[schema.Key]schema.Value{key: {Type: schema.Int64, Int: version}}
	}
	for _, c := range []struct {
		copy, original, edit int64
		waits                bool
	}{{1, 2, 3, true}, {1, 2, 2, false}, {1, 3, 3, true}, {1, 3, 2, false}} {
		copies := Copies{versions: at(c.copy), originalVersions: at(c.original)}
		if waits := copies.mayLose(key, c.edit); waits != c.waits {
			t.Errorf("%+v: waits: %t", c, waits)
		}
	}
}
