package filter

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// listingWith returns a row of listings from its price, its info and its dynamic fields. Empty JSON is null.
func listingWith(price float64, info, dynamic string) []byte {
	values := []schema.Value{2: {Type: schema.Float, Float: price}, 5: {}}
	for i, document := range map[int]string{4: info, 5: dynamic} {
		if document != "" {
			values[i] = schema.Value{Type: schema.JSON, Bytes: []byte(document)}
		}
	}
	return schema.AppendAttrs(nil, values)
}

func TestFiltersMeanWhatTheySay(t *testing.T) {
	templates := map[string]Template{"large": {Values: []schema.Value{double(1.2345678901234568e18)}}}
	for _, c := range []struct {
		where         string
		key           int64
		price         float64
		info, dynamic string
		want          bool
	}{
		// A sign binds less tightly than a power (bug 16).
		{where: "id < -10**6", key: 0},
		{where: "id == - 10 ** 6", key: -1e6, want: true},
		{where: "-id**2 == -9 and (-3)**2 == 9", key: 3, want: true},
		{where: "id in [-2**2, 2**-1 * 4]", key: -4, want: true},
		{where: "id == -2**63", key: math.MinInt64, want: true},
		// A power of integers is an integer (bug 17).
		{where: "id % 2**4 == 0", key: 1e18 + 1},
		{where: "id == 10**18 + 1", key: 1e18},
		{where: "id == 2**63 - 1", key: math.MaxInt64, want: true},
		{where: "id**2 % 10 == 1 and (-1)**id == -1", key: 1e18 + 1, want: true},
		// A power is not divided as an integer, since it is a float in Milvus and in SQL.
		{where: "id / 10**3 <= 1 or id / -10**3 == -1 or id / (2**10 - 24) == 1 or id**1 / 1000 == 1", key: 1500},
		{where: "id / 10**3 == 1.5 and id / 1000 == 10**0", key: 1500, want: true},
		{where: "150 * 10**-id / 2 == 0 or 150 / 10**id == 1", key: 2},
		{where: "id / 10**3 == 10**15", key: 1e18 + 1},
		// A null JSON field is unknown, and a row with no dynamic fields merely lacks each (bug 18).
		{where: `info != "keep"`},
		{where: `info != "keep"`, info: " null "},
		{where: `info["a"] != 1 or not json_contains(info, 1) or array_length(info) != 1`},
		{where: `colour is null and $meta["colour"] is null and info is null`, want: true},
		// So is a member that is missing, null or of another type (bug 775).
		{where: `info["a"] != 1`, info: `{"a":null}`},
		{where: `colour != "red" or $meta["colour"] != "red"`},
		// JSON has one kind of number (bug 102), and declared integers are divided as such.
		{where: "cost / 100 < 0.5", dynamic: `{"cost":75}`},
		{where: "cost / 100 == 0.75 and 150 / n == 37.5", dynamic: `{"cost":75,"n":4}`, want: true},
		{where: "id / 10 == 7 and id / 10.0 == 7.5", key: 75, want: true},
		// No large number is rounded (bug 103).
		{where: "price >= 1800000060 or price in [1800000060.0] or price >= 1800000000.5", price: 1800000000},
		{where: "price == 1e11", price: float64(float32(1e11)), want: true},
		{where: "price >= 1e-50"},
		{where: "id % 1e3 == 0 or id == 1e18 or id * 1.0 == 1e18 or id / 1e9 == 1e9", key: 1e18 + 1},
		{where: "id == 1e18 + 1 and id + 0.5 > 1e18 + 1 and id * 100 % 7 == 4", key: 1e18 + 1, want: true},
		{where: "id == 9007199254740993.0", key: 1 << 53},
		{where: "id + 2 - 2 == id", key: math.MaxInt64, want: true},
		{where: "a == b or a % 10 != 5", dynamic: `{"a":18446744073709551615,"b":18446744073709551614}`},
		{where: "a == {large} and a == 1.2345678901234568e18", dynamic: `{"a":1234567890123456800}`, want: true},
		// The last of two members counts, as it does for clients (bug 104).
		{where: `state == "sold"`, dynamic: `{"state":"sold","state":"listed"}`},
		{where: `info["a"]["b"] == 2`, info: `{"a":{"b":1},"\u0061":{"b":3,"b":2}}`, want: true},
		// Half of a surrogate pair, in an old row, equals nothing else (bug 105).
		{where: `a == b or a == "\ufffd"`, dynamic: `{"a":"\ud83d","b":"\ud83e"}`},
	} {
		e, err := Parse(c.where, listings, templates)
		if err != nil {
			t.Error(err)
		} else if got := roundTrip(t, e).Match(schema.Key{Int: c.key}, listingWith(c.price, c.info, c.dynamic)); got != c.want {
			t.Errorf("got %v for %+v", got, c)
		}
	}
}

func TestAmbiguousFiltersAreRefused(t *testing.T) {
	old := &schema.Schema{Key: listings.Key, Attrs: []schema.Field{{Name: "False", Type: schema.Bool}, {Name: "not", Type: schema.Int64}}}
	for s, refusals := range map[*schema.Schema]map[string]string{
		listings: {
			"id == 2**3**2": "parentheses", "id == 2**-3**2": "parentheses", "id == 0123": "leading zero", "id == 0_123": "leading zero",
			"views / 100 < 0.5": "fraction", "price > 1 / 2": "fraction", "n == views / 2": "fraction",
			"(views / 2 + 1) * 1.5 > 1": "fraction", "price in [1 / 2]": "fraction",
			"id >= 9007199254740992.5": "more digits", "id == -9223372036854775809.0": "more digits", "id < 9223372036854775806.5": "more digits",
			"id < 10**30": "exactly", "id < 10**400": "finite", "id < 2**9223372036854775807": "finite", `title == "bike \ud83d"`: "surrogate",
			"False == false": "$meta", "true in [true]": "$meta", "exists true": "$meta", "true is not null": "$meta",
			"not - 1 > 0": "$meta", "sold and NOT+views > 0": "$meta",
		},
		old: {"False == false": "keyword", "id in [1] or False": "keyword", "not - 1 > 0": "keyword"},
	} {
		for source, want := range refusals {
			if _, err := Parse(source, s, nil); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s: got %v, want %q", source, err, want)
			}
		}
	}
	if _, err := Parse("not (- views > 0) and !-views > 0 and not -5 < views < 5", listings, nil); err != nil {
		t.Errorf("a condition that begins with a sign cannot be negated: %v", err)
	}
	if _, err := Parse("NOT (id > 1) or false", old, nil); err != nil {
		t.Errorf("the keywords cannot be written in other capitals: %v", err)
	}
}

func TestCostlyArithmeticIsMeteredAndNotIndexed(t *testing.T) {
	for source, leastWork := range map[string]int64{"1e308 % (id * 1e-300) >= 0": remainderWork, "id * 1e300 / 7 >= 0": 2 * bigWork} {
		m := Meter{Pause: func() error { return nil }}
		if !m.Match(anyOf(t, source, 1), schema.Key{Int: 3}, nil) || m.Work() < leastWork {
			t.Errorf("%s is charged %d units", source, m.Work())
		}
	}
	test := anyOf(t, "id * 1e300 / 7 >= 0", 1).Sieve().Tests[0]
	if allocs := testing.AllocsPerRun(10, func() { test.Rank(schema.Key{Int: 3}, nil) }); allocs > 0 {
		t.Error("an index, which has no meter, uses math/big")
	}
}

func TestNestedKeyListsAreNotCopiedAtEachLevel(t *testing.T) {
	many := Template{List: true}
	for i := range int64(20_000) {
		many.Values = append(many.Values, integer(2*i))
	}
	source := "id in {many}"
	for i := range 60 {
		source = fmt.Sprintf("((%s or id == %d) and sold)", source, 2*i+1)
	}
	e, err := Parse(source, listings, map[string]Template{"many": many})
	if err != nil {
		t.Fatal(err)
	}
	if keys, _, _ := e.Keys(); len(keys) != 20_060 {
		t.Fatalf("there are %d keys", len(keys))
	}
	if allocs := testing.AllocsPerRun(1, func() { e.root.keys() }); allocs > 10 {
		t.Errorf("listing the keys made %v lists", allocs)
	}
}

func TestAShortRequestCannotRepeatATemplateIntoALongFilter(t *testing.T) {
	templates := map[string]Template{"short": {Values: []schema.Value{text("red")}}, "long": {Values: []schema.Value{text(strings.Repeat("x", 1<<20))}}}
	for source, accepted := range map[string]bool{
		strings.Repeat("title == {short} or ", 10_000): true, strings.Repeat("title == {long} or ", 4): true, strings.Repeat("title == {long} or ", 6): false,
	} {
		if _, err := Parse(source+"sold", listings, templates); (err == nil) != accepted {
			t.Errorf("%.20s, in %d bytes: %v", source, len(source), err)
		}
	}
}

// A number such as 5e-324 takes fifty times as long to read as most, so a list of them can take many seconds.
func TestALongListIsNotReadForACallerThatHasLeft(t *testing.T) {
	left, calls := errors.New("the caller has left"), 0
	_, err := ParseWithin("price in ["+strings.Repeat("5e-324,", 5000)+"]", listings, nil, func(int64) error {
		if calls++; calls > 1 { // The first call reserves the memory of the whole list.
			return left
		}
		return nil
	})
	if err != left {
		t.Errorf("got %v after %d checks", err, calls)
	}
}

func TestNumbersThatAreSlowToReadAreMetered(t *testing.T) {
	for number, slow := range map[string]bool{
		"5e-324": true, "1e-329": true, "1e309": true, "12345678901234567890e280": true,
		"0.000000e+00": false, "-1.2345678901234567e-120": false, "0.1000000000000000055511151231257827": false, "7": false,
	} {
		m := Meter{Pause: func() error { return nil }}
		m.Match(anyOf(t, "json_contains(doc, 2)", 1), schema.Key{}, schema.AppendAttrs(nil, []schema.Value{{}, {Type: schema.JSON, Bytes: []byte("[" + number + "]")}}))
		if (m.Work() > 10_000) != slow {
			t.Errorf("%s is charged %d units", number, m.Work())
		}
	}
}
