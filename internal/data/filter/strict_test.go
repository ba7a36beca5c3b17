package filter

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestAComparisonWithAMissingOrMistypedMemberIsUnknown(t *testing.T) {
	var rows []schema.Row
	for _, document := range []string{`{"a":2}`, `{"a":3}`, `{}`, `{"a":null}`, `{"a":"x"}`, `{"a":[1]}`, `{"a":{"b":1}}`, `{"a":true}`} {
		rows = append(rows, schema.Row{Attrs: listingWith(0, document, document)})
	}
	passing := func(e *Expr) (passed string) {
		e = roundTrip(t, e)
		for i, admitted := range admittedByIndexes(e, rows) {
			if admitted && e.Match(rows[i].Key, rows[i].Attrs) {
				passed += fmt.Sprint(i)
			}
		}
		return passed
	}
	// Each result has the rows that pass, and those that pass if the comparisons are lenient.
	for source, want := range map[string]string{
		`a != 2`:                     "1 1234567",
		`info["a"] != 2`:             "1 1234567",
		`a not in [2, 7]`:            "1 1234567",
		`not (a < 3)`:                "1 1234567",
		`a + 1 != 3`:                 "1 1234567",
		`a != "y"`:                   "4 01234567",
		`a != false`:                 "7 01234567",
		`a != [2]`:                   "5 01234567",
		`a not like "y%"`:            "4 01234567",
		`not json_contains(a, "x")`:  "5 01234567",
		`array_length(a) != 2`:       "5 01234567",
		`a in [2, "x"]`:              "04 04",
		`a not in [2, "y"]`:          " 1234567",
		`a not in []`:                "01234567 01234567",
		`not (a != info["a"])`:       "014567 014567",
		`not (a < info["a"])`:        "0147 01234567",
		`a != 2 or a is null`:        "123 1234567",
		`not (a == 2 and price > 0)`: "01234567 01234567",
	} {
		e, err := Parse(source, listings, nil)
		if err != nil {
			t.Fatal(err)
		}
		if got := passing(e) + " " + passing(e.Lenient()); got != want {
			t.Errorf("%s passes %q, want %q", source, got, want)
		}
	}
}

// A restore replays stored filters, and a retry is known by the hash of its filter.
func TestALenientFilterIsEncodedAsBeforeClusterVersion36(t *testing.T) {
	e, err := Parse("a != 2", listings, nil)
	if err != nil {
		t.Fatal(err)
	}
	stored := []byte("\x01\a\x00\x00\x01\t\x00\x01\x05\x04\x01\x04\x05\x01\x01\b\x01a\x00")
	if got := codec.Marshal(e.Lenient()); !bytes.Equal(got, stored) {
		t.Fatalf("it is encoded as %q", got)
	}
	if !Decode(codec.NewReader(stored)).Match(schema.Key{}, listingWith(0, "", "{}")) {
		t.Error("a stored delete no longer takes a row that lacks the member")
	}
}

func TestOnlyATestForNullPassesARowByAMisspeltField(t *testing.T) {
	for source, want := range map[string]int{
		`colur != "red"`: 0, `not json_contains(colur, 1)`: 0, `colur is null`: 1, `not exists colur`: 1, `colur not in []`: 1, `(colur is null) == true`: 1,
	} {
		e, err := Parse(source, listings, nil)
		if err != nil {
			t.Fatal(err)
		}
		if paths := e.PassesIfAbsent(listings); len(paths) != want {
			t.Errorf("%s may pass a row by the absence of %v", source, paths)
		}
	}
}
