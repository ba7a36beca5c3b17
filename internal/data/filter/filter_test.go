package filter

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

var listings = &schema.Schema{
	Key: schema.Field{Name: "id", Type: schema.Int64}, Vector: "vector", Dim: 2, Dynamic: true,
	Attrs: []schema.Field{
		{Name: "sold", Type: schema.Bool}, {Name: "views", Type: schema.Int64, Nullable: true},
		{Name: "price", Type: schema.Float}, {Name: "title", Type: schema.String},
		{Name: "info", Type: schema.JSON}, {Name: schema.DynamicField, Type: schema.JSON},
	},
}

func listing(sold bool, views schema.Value, price float64, title, info, dynamic string) []byte {
	return schema.AppendAttrs(nil, []schema.Value{
		schema.BoolValue(sold), views, {Type: schema.Float, Float: price}, text(title),
		{Type: schema.JSON, Bytes: []byte(info)}, {Type: schema.JSON, Bytes: []byte(dynamic)},
	})
}

// rows have the keys 0, 1 and 2.
var rows = [][]byte{
	listing(true, integer(1<<53+1), 0.1, "red é_shoe", `{"size": {"eu": 42}, "tags": ["a", "b]", 3]}`, `{"colour":"red","n":1}`),
	listing(false, integer(math.MinInt64), 2.5, `it's "100%"`, ` {"t\u0061gs":[],"q":"\"\ud83d\ude00\n"} `, `{"colour":7,"n":1.5,"z":null}`),
	listing(false, schema.Value{}, 30, "", `[1, 9007199254740993, true]`, ``),
}

var templates = map[string]Template{
	"ids": {List: true, Values: []schema.Value{integer(2), integer(0)}}, "colour": {Values: []schema.Value{text("red")}},
}

// matches gives the keys of the rows that pass each filter.
var matches = map[string]string{
	" ": "012", "true": "012", "1 > 2": "", "sold": "0", "!sold": "12", "sold == False": "12", "sold in [TRUE]": "0",
	"id in [2, 0, 2,]": "02", "id not in [1]": "02", "id IN []": "", "id in [-1, 3 - 2, 2.0, 0.5]": "12", "1 == id": "1",
	"0 < id <= 2": "12", "2 > id >= 1": "1", "id != 1": "02", "id <> 1": "02", "id in {ids}": "02", "id < 0.5": "0",
	"id == 0 or id == 1 and sold": "0", "(id == 0 || id == 1) && NOT sold": "1", "not id in [0] AND not (id > 1)": "1",
	"views == 9007199254740993": "0", "views == 9007199254740992": "", "views > 9007199254740992.0": "0",
	"views == -9223372036854775808": "1", "views - 1 < 0": "1", "views * 4096 > 0": "0", "views * 1023 > 0": "0", "views % 2 == 1": "0",
	"views is null": "2", "views IS NOT NULL": "01", "views != 5": "01", "not (views > 0)": "1", "views not in [1]": "01",
	"views > 0 or id == 2": "02", "not (views > 0 and sold)": "12", "10 / id == 5": "2", "-id == -1": "1",
	"price == 0.1": "0", "price <= 0.1": "0", "price in [0.1, 30]": "02", "price * 2 + 1 == 6": "1", "price > 2 ** 4": "2",
	"price > id": "012", "price < 1e+1": "01", "id == 3 / 2": "1", "(id > 0) == sold": "",
	`title == ""`: "2", `title == 'it\'s "100%"'`: "1", `title > "j"`: "0", `title like "red%"`: "0", `title like "%"`: "012",
	`title like "red __shoe"`: "0", `title like "%\%_"`: "1", `title like "%e%e"`: "0", `title not like "%o%"`: "12",
	`title like "%\\_s%"`: "0", `title like "red"`: "", `title == "red \u00e9_shoe"`: "0",
	`info["size"]["eu"] >= 42`: "0", `info['tags'][1] == "b]"`: "0", `info[1] == 9007199254740993`: "2", `info[2] == true`: "2",
	`info["q"] == "\"😀\n"`: "1", `exists info["tags"]`: "01", `info["size"] is null`: "12", `info["size"] == 1`: "",
	`json_contains(info["tags"], 3)`: "0", `JSON_CONTAINS_ALL(info["tags"], ["a", 3.0])`: "0", `array_length(info["tags"]) == 0`: "1",
	`json_contains_all(info["tags"], ["a", 4])`: "", `json_contains_any(info, [5, true])`: "2", `not json_contains(info, 1)`: "", `not json_contains(info, 2)`: "2",
	`colour == "red"`: "0", `colour != "red"`: "", `colour != "blue"`: "0", `colour > 0`: "1", `colour == {colour}`: "0", `$meta["n"] + 1 > 2`: "1",
	`colour in ["red", 7]`: "01", `colour like "r%"`: "0", `z is null`: "012", `n == 1.0`: "0", `nothing == nothing`: "",
}

func roundTrip(t *testing.T, e *Expr) *Expr {
	r := codec.NewReader(codec.Marshal(e))
	e = Decode(r)
	if err := r.Finish(); err != nil {
		t.Fatal(err)
	}
	return e
}

func passing(e *Expr) (keys string) {
	for i, attrs := range rows {
		if e.Match(schema.Key{Int: int64(i)}, attrs) {
			keys += fmt.Sprint(i)
		}
	}
	return keys
}

func TestMatch(t *testing.T) {
	for source, want := range matches {
		e, err := Parse(source, listings, templates)
		if err != nil {
			t.Error(err)
		} else if got := passing(roundTrip(t, e)); got != want {
			t.Errorf("%s passes %q, want %q", source, got, want)
		}
		allowed := 0.0
		if source == "views * 4096 > 0" {
			allowed = 40 // The product needs 66 bits, and so math/big.
		}
		// The average rounds down, which forgives a scratch buffer that the pool dropped.
		if allocs := testing.AllocsPerRun(100, func() { e.Match(schema.Key{}, rows[0]) }); allocs > allowed {
			t.Errorf("%s makes %v allocations", source, allocs)
		}
	}
}

var mistakes = map[string]string{
	"id in [1, 2": `expected "]"`, "id = 1": `"=="`, "id == 1 1": "an operator", "id >": "ends", "id": "not a condition",
	"colour": "not a condition", `id == "1"`: "cannot compare", `title in [1]`: "cannot compare", "id like 'a'": "cannot compare",
	`title == "a`: "closing quote", `title == "\q"`: "escape", "id == 9223372036854775808": "64-bit", "id % 0 == 1": "zero",
	"vector == 1": "vector field", "id in {x}": "{x}", "id in {colour}": "list", "title + 1 > 0": "arithmetic",
	"text_match(title, 'a')": "text_match", "views == [1]": "cannot compare", "title[0] == 1": "JSON", "id in [views]": "constant",
	"views == null": "is null", "json_contains(title, 1)": "JSON field", "id == 1 and 2": "not a condition", "id == 1e999": "finite",
	"sold == (0 < id < 2) == sold": "chain",
	strings.Repeat("(", 1e5):       "nested", strings.Repeat("not ", 1e5): "nested", strings.Repeat("-", 1e5): "nested",
	strings.Repeat("id + ", 1e3) + "1": "nested", strings.Repeat("a[", 1e5): "nested", strings.Repeat("id > 1 or ", 1e5): "terms",
}

func TestErrorsNameTheProblem(t *testing.T) {
	for source, want := range mistakes {
		if _, err := Parse(source, listings, templates); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40s: got %v, want %q", source, err, want)
		}
	}
	fixed := &schema.Schema{Key: listings.Key}
	if _, err := Parse("colour == 1", fixed, nil); err == nil || !strings.Contains(err.Error(), `"colour" does not exist`) {
		t.Errorf("an unknown field gives %v", err)
	}
}

func TestKeys(t *testing.T) {
	named := &schema.Schema{Key: schema.Field{Name: "pk", Type: schema.String}}
	for source, want := range map[string]string{
		"id in [3, 1, 3]":                 "[1 3] true true",
		"id in []":                        "[] true true",
		"id == 2.0 or 1 == id or id == 2": "[1 2] true true",
		"id in [1, 2] and id in [2, 3]":   "[2] true true",
		"sold and id in [1, 2]":           "[1 2] true false",
		"id == 1 or (id == 2 and sold)":   "[1 2] true false",
		"id == 1 or sold":                 "[] false false",
		"id not in [1]":                   "[] false false",
		"id > 1 and sold":                 "[] false false",
		`pk in ['b', "a"] or pk == 'b'`:   `["a" "b"] true true`,
	} {
		s := listings
		if source[0] == 'p' {
			s = named
		}
		e, err := Parse(source, s, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(roundTrip(t, e).Keys()); got != want {
			t.Errorf("%s: got %s, want %s", source, got, want)
		}
	}
}

// FuzzParse requires that a filter survives the wire, and that Keys agrees with Match.
func FuzzParse(f *testing.F) {
	for source := range matches {
		f.Add(source, `{"colour":"r\u0065d"}`)
	}
	f.Fuzz(func(t *testing.T, source, document string) {
		e, err := Parse(source, listings, templates)
		if err != nil {
			return
		}
		if before, after := passing(e), passing(roundTrip(t, e)); before != after {
			t.Fatalf("passes %q before encoding and %q after", before, after)
		}
		keys, limited, sufficient := e.Keys()
		for i := range int64(4) {
			key := schema.Key{Int: i}
			passes, listed := e.Match(key, listing(true, integer(i), 1, document, document, document)), slices.Contains(keys, key)
			if limited && passes && !listed || sufficient && listed && !passes {
				t.Fatalf("key %d passes: %v, but Keys gives %v, sufficient: %v", i, passes, keys, sufficient)
			}
		}
	})
}

func FuzzDecode(f *testing.F) {
	for source := range matches {
		e, _ := Parse(source, listings, templates)
		f.Add(codec.Marshal(e), rows[1])
	}
	f.Fuzz(func(_ *testing.T, encoded, attrs []byte) { Decode(codec.NewReader(encoded)).Match(schema.Key{}, attrs) })
}

func BenchmarkParseTenKeys(b *testing.B) {
	for b.Loop() {
		Parse("id in [912345,12345,4512345,712345,8123451,2212345,312345,6612345,1912345,512345]", listings, nil)
	}
}

func BenchmarkMatch(b *testing.B) {
	for _, source := range []string{"id >= 5", `price < 10 and title == "red"`, `colour == "red"`} {
		e, _ := Parse(source, listings, nil)
		b.Run(source, func(b *testing.B) {
			for b.Loop() {
				e.Match(schema.Key{}, rows[0])
			}
		})
	}
}
