package sealed

import (
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestKeyIndexGrowsAndShrinks(t *testing.T) {
	const rows = 600_000
	var x keyIndex
	defer x.clear()
	key := func(row uint32) schema.Key { return schema.Key{Int: int64(row / 3)} } // each has three rows
	check := func(step uint32) {
		t.Helper()
		var places []place
		for row := range uint32(rows) {
			places = x.find(key(row), places[:0])
			if slices.Contains(places, placeOf(7, row)) != (row%step == 0) {
				t.Fatalf("with one row in %d, the key of row %d is at %v", step, row, places)
			}
		}
		if perRow := x.bytes() / int64(rows/step); perRow > 8*100/minLoad {
			t.Errorf("%d bytes a row", perRow)
		}
	}
	for row := range uint32(rows) {
		x.add(key(row), placeOf(7, row))
	}
	check(1)
	for row := range uint32(rows) {
		if row%4 != 0 {
			x.remove(key(row), placeOf(7, row))
		}
	}
	check(4)
}

func TestColumnsCrossChunks(t *testing.T) {
	c := newColumns(&schema.Schema{Key: schema.Field{Type: schema.String}})
	defer c.free()
	text := func(row uint32) string {
		if row == 100 {
			return strings.Repeat("x", 2*chunkBytes)
		}
		return strings.Repeat("y", int(row%50))
	}
	for row := range uint32(3 * chunkWords) {
		c.append(schema.Key{Str: text(row + 1)}, []byte(text(row)), 1)
	}
	for row := range c.rows {
		if key, attrs := c.row(row); key.Str != text(row+1) || string(attrs) != text(row) {
			t.Fatalf("row %d is %v, %q", row, key, attrs)
		}
	}
}

func (x *keyIndex) add(key schema.Key, p place)    { x.change(key, p, (*keyTable).add) }
func (x *keyIndex) remove(key schema.Key, p place) { x.change(key, p, (*keyTable).remove) }

func (x *keyIndex) change(key schema.Key, p place, apply func(*keyTable, uint64)) {
	t, tag := x.lock(key)
	defer t.mu.Unlock()
	apply(t, tag|uint64(p))
}
