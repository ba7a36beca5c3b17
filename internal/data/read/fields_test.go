package read

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

func field(t *testing.T, name string) filter.Field {
	s := &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Attrs: []schema.Field{{Name: "n", Type: schema.Int64}, {Name: "s", Type: schema.String}}}
	f, err := filter.ParseField(name, s)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func integer(n int64) schema.Value  { return schema.Value{Type: schema.Int64, Int: n} }
func double(x float64) schema.Value { return schema.Value{Type: schema.Double, Float: x} }
func text(s string) schema.Value    { return schema.Value{Type: schema.String, Bytes: []byte(s)} }

func rowOf(key int, values ...schema.Value) Hit {
	return Hit{Row: schema.Row{Key: schema.Key{Int: int64(key)}, Attrs: schema.AppendAttrs(nil, values)}}
}

// collectRemotely runs a collector that reads fields, and passes it and its result through their encodings.
func collectRemotely(c Collector, rows []Hit) (result Result, err error) {
	var q Request
	var p Partial
	err = codec.Unmarshal(codec.Marshal(&Request{Source: Source{From: AllRows}, Collector: c}), &q)
	p.Reset(q.Collector)
	for _, row := range rows {
		if p.Admits(0) && p.Keeps(0, row.Key) {
			p.OfferWithAttrs(Hit{Row: schema.Row{Key: row.Key}}, row.Attrs)
		}
	}
	sent := p.Result()
	err = errors.Join(err, p.Err(), codec.Unmarshal(codec.Marshal(&sent), &result))
	return result, err
}

func TestSortKeysCompareAsTheirValuesDo(t *testing.T) {
	rising := []schema.Value{
		schema.BoolValue(false), schema.BoolValue(true), double(-1e300), integer(math.MinInt64), integer(math.MinInt64 + 1), double(-1.5), integer(-1),
		integer(0), double(1e-300), integer(1 << 53), integer(1<<53 + 1), integer(math.MaxInt64 - 1), integer(math.MaxInt64), double(1 << 63),
		text(""), text("\x00"), text("\x00\x00"), text("\x01"), text("a"), text("a\x00"), text("ab"), text("\xff"), {},
	}
	for sign, d := range map[int]Direction{1: {}, -1: {Descending: true, NullsFirst: true}} {
		for i, a := range rising {
			for j, b := range rising[:i] {
				// Whatever a later field adds must not change the order.
				if bytes.Compare(append(d.appendValue(nil, a), byte(sign>>1)), append(d.appendValue(nil, b), ^byte(sign>>1))) != sign {
					t.Errorf("under %+v, values %d and %d are out of order", d, j, i)
				}
			}
		}
	}
	if GroupKey(double(math.Copysign(0, -1))) != GroupKey(integer(0)) || GroupKey(double(-3)) != GroupKey(integer(-3)) {
		t.Error("equal numbers fall into different groups")
	}
}

func TestAnOrderedMergeGivesTheAnswerOfASort(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		wanted := Collector{Limit: 1 + random.IntN(30), Order: &Order{[]SortField{{field(t, "n"), Direction{Descending: true}}}}}
		parts, stale, staleShare := make([][]Hit, 1+random.IntN(5)), map[schema.Key]bool{}, random.Float64()
		var visible []Hit
		for _, key := range random.Perm(random.IntN(600)) {
			row, part := rowOf(key, integer(random.Int64N(40)-20)), random.IntN(len(parts))
			parts[part], stale[row.Key] = append(parts[part], row), random.Float64() < staleShare
			if !stale[row.Key] {
				visible = append(visible, row)
			}
		}
		got := Merged{More: true, Next: wanted.FirstAsk()}
		for got.More {
			var results []Result
			for _, rows := range parts {
				result, err := collectRemotely(got.Next, rows)
				if err != nil {
					t.Fatal(err)
				}
				results = append(results, result)
			}
			got = wanted.Merge(got.Next, results, func(_ int, key schema.Key) bool { return stale[key] })
		}
		slices.SortFunc(visible, func(a, b Hit) int {
			return cmp.Or(cmp.Compare(schema.Attr(b.Attrs, 0).Int, schema.Attr(a.Attrs, 0).Int), a.Key.Compare(b.Key))
		})
		if want := visible[:min(len(visible), wanted.Limit)]; !slices.EqualFunc(got.Hits, want, func(a, b Hit) bool { return a.Key == b.Key }) {
			t.Fatalf("got %v, want %v", got.Hits, want)
		}
	}
}

func TestAnIntegerSumOverflowsOnlyIfItsTotalDoes(t *testing.T) {
	c := Collector{Facets: &Facets{Of: []filter.Field{field(t, "n")}}}
	table := Table{Columns: []Column{{Function: Sum}, {Function: Min}, {Function: CountValues}, {Function: CountRows}}}
	high, _ := collectRemotely(c, []Hit{rowOf(1, integer(math.MaxInt64)), rowOf(2, integer(math.MaxInt64)), rowOf(3)})
	low, _ := collectRemotely(c, []Hit{rowOf(4, integer(math.MinInt64)), rowOf(5, integer(math.MinInt64))})
	rows, err := table.Rows(c.Facets, c.Merge(c, []Result{high, low}, nil).Result, 0, 1)
	if err != nil || rows[0][0].Int != -2 || rows[0][1].Int != math.MinInt64 || rows[0][2].Int != 4 || rows[0][3].Int != 5 {
		t.Errorf("got %v and %v", rows, err)
	}
	if _, err := table.Rows(c.Facets, high, 0, 1); !errors.Is(err, failure.Invalid) {
		t.Errorf("a sum that overflows gave %v", err)
	}
}

func TestAnAverageKeepsItsFloatsWhenItsIntegersOverflow(t *testing.T) {
	b := Bucket{Summaries: []Summary{{Count: 4, Min: integer(1), Max: integer(1), SumHigh: 1, FloatSum: 3 << 64}}}
	if got, err := (Column{Function: Average}).value(nil, &b); got.Float != 1<<64 || err != nil {
		t.Errorf("got %v and %v", got.Float, err)
	}
}

func TestHugeNumbersAreOrderedAndGroupedAsFiltersCompareThem(t *testing.T) {
	dynamic := schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}}
	dynamic.EnableDynamic()
	x, err := filter.ParseField("x", &dynamic)
	if err != nil {
		t.Fatal(err)
	}
	values := map[string]schema.Value{}
	for _, digits := range []string{
		"9223372036854775807", "9223372036854775808", "9223372036854775809", "99999999999999999999", "100000000000000000000", "1e20",
		"100000000000000000001", "999999999999999999999999999999", "1000000000000000000000000000000", "1e30", "1000000000000000019884624938656",
	} {
		for _, number := range []string{digits, "-" + digits} {
			values[number] = x.Value(schema.Key{}, schema.AppendAttrs(nil, []schema.Value{{Type: schema.JSON, Bytes: []byte(`{"x":` + number + "}")}}))
		}
	}
	for left, a := range values {
		for right, b := range values {
			if got, want := strings.Compare(GroupKey(a), GroupKey(b)), filter.CompareValues(a, b); got != want {
				t.Errorf("%s and %s compare as %d, want %d", left, right, got, want)
			}
		}
	}
}

func TestFieldsAreCollectedInBoundedMemory(t *testing.T) {
	var many []Hit
	for key := range MaxBuckets + 1 {
		many = append(many, rowOf(key))
	}
	long := slices.Repeat([]Hit{rowOf(0, integer(0), text(string(make([]byte, schema.MaxString))))}, 600)
	for i := range long {
		long[i].Key.Int = int64(i)
	}
	byKey := Collector{Facets: &Facets{By: []filter.Field{field(t, "id")}}}
	_, tooMany := collectRemotely(byKey, many)
	_, longBuckets := collectRemotely(Collector{Facets: &Facets{By: []filter.Field{field(t, "id"), field(t, "s")}}}, long)
	_, longKeys := collectRemotely(Collector{Limit: 1000, Order: &Order{[]SortField{{Field: field(t, "s")}}}}, long)
	a, _ := collectRemotely(byKey, many[:100])
	b, _ := collectRemotely(byKey, many[100:])
	_, merged := new(Table).Rows(byKey.Facets, byKey.Merge(byKey, []Result{a, b}, nil).Result, 0, 1)
	for i, err := range []error{tooMany, longBuckets, longKeys, merged} {
		if !errors.Is(err, failure.TooLarge) {
			t.Errorf("case %d gave %v", i, err)
		}
	}
}

func TestACursorIsNotMisledByRounding(t *testing.T) {
	hit := func(key int64, distance float32, vector int) Hit {
		h := Hit{Row: schema.Row{Key: schema.Key{Int: key}}, Distance: distance, Fingerprint: 1}
		h.Fingerprint <<= vector
		return h
	}
	c := (*Cursor)(nil).Advance([]Hit{hit(9, 0.9999999, 1)}).Advance([]Hit{hit(3, 1, 2), hit(5, 1, 2)})
	for _, shown := range []Hit{hit(9, 1.0000001, 1), hit(3, 1.0000001, 2), hit(5, 1.0000001, 2)} {
		if c.admits(&shown) {
			t.Errorf("%+v would be shown again", shown)
		}
	}
	for _, next := range []Hit{hit(6, 0.9999999, 2), hit(1, 1.0000001, 3), hit(7, 1, 4)} {
		if !c.admits(&next) {
			t.Errorf("%+v would be skipped", next)
		}
	}
}

func TestEqualJSONValuesShareABucket(t *testing.T) {
	var parts []Result
	for _, value := range []string{`[42]`, `{"eu":42,"uk":8}`, `[42.0]`, `{"uk":8, "eu":42}`, `[43]`} {
		parts = append(parts, Result{Buckets: []Bucket{{Values: []schema.Value{{Type: schema.JSON, Bytes: []byte(value)}}, Rows: 1}}})
	}
	if got := mergeBuckets(parts); len(got) != 3 || got[0].Rows != 2 || got[1].Rows != 2 {
		t.Errorf("three values make the buckets %v", got)
	}
}
