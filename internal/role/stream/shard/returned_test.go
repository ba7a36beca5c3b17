package shard

import (
	"maps"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Bug 1262.
func TestARowHasTheTimeOfItsKeysLastListing(t *testing.T) {
	const attr, asOf = 1, 5
	for name, size := range map[string]int{"small": 10, "staged": 3 << 20} {
		s := newRecordedShard(t, nil)
		rowsOf := func(listedAt int64, keys ...int64) (w schema.Write) {
			values := []schema.Value{{Type: schema.String, Bytes: make([]byte, size)}, {Type: schema.Int64, Int: listedAt}}
			for _, key := range keys {
				w.Rows.Append(schema.Row{Key: schema.Key{Int: key}, Vector: []float32{1}, Attrs: schema.AppendAttrs(nil, values)})
			}
			return w
		}
		check := func(what string, want map[int64]hlc.Timestamp) {
			changes, got := s.changes(), map[int64]hlc.Timestamp{}
			written := changes[len(changes)-1].Rows
			for i, key := range written.Keys {
				got[key.Int] = hlc.Timestamp(schema.Attr(written.Attrs[i], attr).Int)
			}
			if !maps.Equal(got, want) {
				t.Errorf("%s: after %s the keys were listed at %v, want %v", name, what, got, want)
			}
		}
		guard, readAt := protocol.Guard{GuardFlags: protocol.GuardFlags{ListedAtAttr: attr}}, s.newest
		s.try(rowsOf(0, 1, 2), guard)
		listed := s.changes()[0].Time
		check("a listing", map[int64]hlc.Timestamp{1: listed, 2: listed})

		size, guard.AsOf = 10, asOf
		s.submitAttempt(protocol.Attempt{Number: 2, Write: rowsOf(asOf, 2, 3), Guard: guard, Edit: &protocol.Edit{Inherits: true, Inherited: -1, ReadAt: readAt}})
		s.await(2)
		check("an import that it overtook", map[int64]hlc.Timestamp{2: listed, 3: asOf})
	}
}
