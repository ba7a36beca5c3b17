package ban

import (
	"context"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Bug 1220.
func TestUnboundHasJustTheBansThatWouldMissTheirKeys(t *testing.T) {
	bans := func(keys ...schema.Key) Source {
		records := (&Order{ID: 1}).Records(keys)
		return func(_ context.Context, visit func([]Record) error) error { return visit(slices.Clone(records)) }
	}
	long, zero := schema.Key{Int: 1e15}, schema.Key{}
	for name, c := range map[string]struct {
		source, target Source
		from, to       schema.Type
		want           int
	}{
		"a short number":           {bans(decimalOf(7)), bans(), schema.String, schema.Int64, 0},
		"a long one, and a word":   {bans(decimalOf(long.Int), schema.Key{Str: "sku"}), bans(), 0, schema.Int64, 2},
		"banned there as a number": {bans(decimalOf(long.Int)), bans(long), schema.String, schema.Int64, 0},
		"banned in both forms":     {bans(decimalOf(long.Int), long), bans(), 0, schema.Int64, 0},
		"copied before":            {bans(schema.Key{Str: "sku"}), bans(schema.Key{Str: "sku"}), 0, schema.Int64, 0},
		"the empty string":         {bans(zero), bans(), schema.String, schema.Int64, 1},
		"zero among integers":      {bans(zero), bans(), 0, schema.Int64, 0},
		"zero among strings":       {bans(zero, long), bans(zero), schema.Int64, schema.String, 1},
		"zero banned as text":      {bans(zero), bans(decimalOf(0)), schema.Int64, schema.String, 0},
		"either, synced before":    {bans(zero), bans(zero), 0, schema.String, 0},
	} {
		got, err := c.source.Unbound(t.Context(), c.from, c.to, c.target)
		if len(got) != c.want || err != nil {
			t.Errorf("%s: %d, not %d: %v", name, len(got), c.want, err)
		}
	}
}
