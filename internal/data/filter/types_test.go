package filter

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

var typedSchema = &schema.Schema{
	Key: schema.Field{Name: "id", Type: schema.Int64}, Timezone: "Europe/London",
	Attrs: []schema.Field{
		{Name: "tags", Type: schema.Array, Element: schema.String}, {Name: "sizes", Type: schema.Array, Element: schema.Float},
		{Name: "listed", Type: schema.Timestamp}, {Name: "place", Type: schema.Geometry}, {Name: "area", Type: schema.Geometry},
		{Name: "info", Type: schema.JSON}, {Name: "none", Type: schema.Array, Element: schema.Int64},
		{Name: "stock", Type: schema.Int64, Backfill: schema.AppendAttrs(nil, []schema.Value{integer(7)})},
		{Name: schema.PartitionField, Type: schema.Int64},
	},
}

func TestArraysTimesAndShapes(t *testing.T) {
	place, _ := schema.ParseGeometry("POINT (-0.12 51.5)")
	area, _ := schema.ParseGeometry("POLYGON ((0 0, 4 0, 4 4, 0 4, 0 0))")
	attrs := schema.AppendAttrs(nil, []schema.Value{
		schema.ArrayValue([]schema.Value{text("new"), text("rare")}), schema.ArrayValue([]schema.Value{{Type: schema.Float, Float: 0.1}, {Type: schema.Float, Float: 42}}),
		schema.TimestampValue(time.Date(2026, 7, 31, 9, 0, 0, 0, time.UTC)), place, area, {Type: schema.JSON, Bytes: []byte(`[[1, "a"], [[2.0]], 3]`)},
	})
	for want, sources := range map[truth][]string{
		yes: {
			`array_contains(tags, "new")`, `array_contains(tags, "new") and array_contains(tags, "rare")`, `array_contains(tags, "old") or array_contains(tags, "rare")`,
			`array_contains_any(tags, ["old", "rare"])`, `array_contains_all(tags, ["rare", "new"])`, `array_contains_all(tags, [])`, `json_contains(tags, "new")`,
			`array_length(tags) == 2`, `tags[1] == "rare"`, `tags[0] like "n%"`, `tags == ["new", "rare"]`, `tags in [[], ["new", "rare"]]`, `tags is not null`,
			`array_contains(sizes, 0.1)`, `array_contains(sizes, 42)`, `sizes[0] == 0.1`, `sizes[1] + 1 > 42`, `sizes == [0.1, 42]`, `tags[2] is null`, `none is null`,
			`json_contains(info, [1, "a"])`, `json_contains_all(info, [[[2]], 3])`, `info[0] == [1.0, "a"]`,
			`listed == ISO '2026-07-31T09:00:00Z'`, `listed == "2026-07-31 10:00:00"`, `ISO '2026-07-31' < listed < ISO '2026-08-01'`, `listed in ["2026-07-31T11:00:00+02:00"]`,
			`listed + INTERVAL 'P1M1DT1H' == ISO '2026-09-01T10:00:00Z'`, `listed - interval 'P1W' + interval 'PT1S' == ISO '2026-07-24T09:00:01Z'`,
			`listed > ISO '2026-08-01T00:00:00Z' - INTERVAL 'P1D'`,
			`st_dwithin(place, 'POINT (-0.13 51.5)', 700)`, `ST_WITHIN(place, 'POLYGON ((-1 51, 1 51, 0 52, -1 51))')`, `st_contains(area, 'POINT (1 1)')`, `place is not null`,
			`stock == 7`, `stock is not null`,
		},
		no: {
			`array_contains(tags, "old")`, `array_contains_any(tags, [])`, `array_contains_all(tags, ["new", "old"])`, `tags == ["rare", "new"]`, `tags == ["new"]`,
			`json_contains(info, [1])`, `info[0] == [1, "a", 2]`, `info[1] == [3]`, `listed > ISO '2026-07-31T09:00:00Z'`,
			`st_dwithin(place, 'POINT (-0.13 51.5)', 680)`, `st_within(place, 'POLYGON ((-1 51, 1 51, 1 52, -1 51))')`, `st_contains(area, 'POINT (0 1)')`,
		},
		unknown: {`tags[2] == "new"`, `array_contains(none, 1)`, `array_length(none) == 0`, `none[0] == 1`, `none == []`},
	} {
		for _, source := range sources {
			for source, passes := range map[string]bool{source: want == yes, "not (" + source + ")": want == no} {
				e, err := Parse(source, typedSchema, nil)
				if err != nil {
					t.Fatal(err)
				}
				e = Decode(codec.NewReader(codec.Marshal(e)))
				if e == nil || e.Shape(&schema.Schema{}) == "" || e.Match(schema.Key{}, attrs) != passes {
					t.Fatalf("%s should be %v", source, passes)
				}
				var ranks [][]Rank
				for _, test := range e.Sieve().Tests {
					ranks = append(ranks, []Rank{test.Rank(schema.Key{}, attrs)})
				}
				if passes && e.Sieve().Next(ranks, 0, 1) != 0 {
					t.Errorf("the sieve of %s rejects a row that passes", source)
				}
			}
		}
	}
}

func TestMisusedTypesAreRefused(t *testing.T) {
	for source, want := range map[string]string{
		`array_contains(tags, 1)`: "cannot compare", `tags == "new"`: "cannot compare", `tags == [1]`: "cannot compare", `tags < ["a"]`: "no order",
		`tags["a"] == "b"`: "position", `tags[-1] == "b"`: "position", `tags[0][0] == "b"`: "Array or a JSON", `array_length(stock) == 1`: "Array or a JSON",
		`tags == info`: "cannot compare", `listed > 1700000000`: "ISO", `listed > stock`: "cannot compare", `listed > info`: "cannot compare",
		`listed > ISO '2026-02-30'`: "valid time", `listed + 1 > listed`: "interval", `listed + INTERVAL '1 day' > listed`: "ISO 8601",
		`listed + INTERVAL 'P9999999999D' > listed`: "years", `listed * 2 > 1`: "arithmetic", `place == place`: "cannot compare",
		`st_within(stock, 'POINT (1 1)')`: "Geometry field", `st_within(place, 'POINT')`: "WKT", `st_within(place, 1)`: "string",
		`st_dwithin(place, 'POINT (51.5 120)', 1)`: "latitude", `st_dwithin(place, 'POINT (1 1)', -1)`: "negative", `$partition == 0`: "does not exist",
	} {
		if _, err := Parse(source, typedSchema, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", source, err, want)
		}
	}
}

func TestTheDeepestFilterCanBeNarrowedAgainAndAgain(t *testing.T) {
	e, err := Parse(strings.Repeat("not ", maxDepth-3)+"id == 1", typedSchema, nil)
	if err != nil {
		t.Fatal(err)
	}
	e = e.And(AttrIn(typedSchema, 7, []int64{7})).After(typedSchema, schema.Key{}).Among(typedSchema, []schema.Key{{Int: 2}})
	if keys, _, _ := Decode(codec.NewReader(codec.Marshal(e))).Keys(); !slices.Equal(keys, []schema.Key{{Int: 2}}) {
		t.Fatal(keys)
	}
}

func TestJSONArraysAndObjectsAreEqualByStructure(t *testing.T) {
	classes := [][]string{
		{`["oak","tin"]`, `[ "\u006fak" , "tin" ]`}, {`["tin","oak"]`}, {`["oaktin"]`}, {`[]`, `[ ]`}, {`{}`}, {`[[]]`}, {`[null]`}, {`[""]`}, {`[false]`},
		{`[0]`, `[-0.0]`}, {`[42]`, `[42.0]`, `[4.2e1]`}, {`["42"]`}, {`[0.5]`, `[5e-1]`}, {`[[1],2]`}, {`[[1,2]]`},
		{`[9007199254740993]`}, {`[9007199254740992.0]`}, {`[1e20]`, `[100000000000000000000]`}, {`[100000000000000000001]`},
		{`{"eu":42,"uk":[{"a":1,"b":2}]}`, `{"uk":0, "uk":[{"b":2,"a":1}], "eu":42.0}`}, {`{"eu":42}`}, {`{"eu":42,"uk":null}`},
	}
	s := &schema.Schema{Attrs: []schema.Field{{Name: "pair", Type: schema.JSON}}}
	equal, err := Parse(`pair[0] == pair[1]`, s, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, class := range classes {
		for _, other := range slices.Concat(classes...) {
			attrs := schema.AppendAttrs(nil, []schema.Value{{Type: schema.JSON, Bytes: []byte("[" + class[0] + "," + other + "]")}})
			want, sameType := slices.Contains(class, other), class[0][0] == other[0]
			if equal.Match(schema.Key{}, attrs) != want || equal.Not().Match(schema.Key{}, attrs) != (sameType && !want) {
				t.Errorf("%s == %s should be %v", class[0], other, want)
			}
		}
	}
}
