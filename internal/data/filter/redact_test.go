package filter

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// checkRedacted tests that redaction loses none of the rows that pass, and adds none if it claims to be exact.
func checkRedacted(t *testing.T, e *Expr, source string, rows []schema.Row) {
	t.Helper()
	if e == nil {
		return
	}
	_, exact := e.root.redacted(true)
	redacted := roundTrip(t, e.Redacted())
	for i, row := range rows {
		want, got := e.Match(row.Key, row.Attrs), redacted.Match(row.Key, row.Attrs)
		if got != want && (want || exact) {
			t.Fatalf("%s is %v for row %d, but %v once it is redacted", source, want, i, got)
		}
	}
}

func TestRedactedFiltersPassTheSameRows(t *testing.T) {
	var keyed []schema.Row
	for i, attrs := range rows {
		keyed = append(keyed, schema.Row{Key: schema.Key{Int: int64(i)}, Attrs: attrs})
	}
	for source := range matches {
		e, err := Parse(source, listings, templates)
		if err != nil {
			t.Fatal(err)
		}
		checkRedacted(t, e, source, keyed)
	}
}

func TestARedactedFilterTellsRowsApartWithoutQuotingThem(t *testing.T) {
	s := &schema.Schema{Key: schema.Field{Name: "id", Type: schema.String}, Attrs: []schema.Field{
		{Name: "info", Type: schema.JSON}, {Name: "home", Type: schema.Geometry},
	}}
	attrs := func(info, home string) []byte {
		point, err := schema.ParseGeometry(home)
		if err != nil {
			t.Fatal(err)
		}
		return schema.AppendAttrs(nil, []schema.Value{{Type: schema.JSON, Bytes: []byte(info)}, point})
	}
	erased := attrs(`{"phone": 447700900123, "tags": ["secret"], "at": "2026-03-01"}`, "POINT(2.34567 48.85678)")
	other := attrs(`{"phone": 447700900124, "tags": ["open"], "at": "2026-03-02"}`, "POINT(2.4 48.9)")
	values := [][]byte{[]byte("secre"), codec.Marshal(integer(447700900123)), binary.LittleEndian.AppendUint64(nil, math.Float64bits(48.85678))}
	quotes := func(e *Expr) (found bool) {
		for _, value := range values {
			found = found || bytes.Contains(codec.Marshal(e), value)
		}
		return found
	}
	for _, source := range []string{
		`id == "secret"`, `not (id != "secret")`, `id like "%secre_"`, `"secret" <= id <= "secret"`, `not (id < "secret")`,
		`info["phone"] in [1, 447700900123]`, `info["tags"] == ["secret"]`, `json_contains_all(info["tags"], ["secret"])`,
		`json_contains(info["tags"], "secret")`, `(id == "secret") == (1 < 2)`, `info["at"] < "2026-03-02" or id == "secrets"`,
		`st_equals(home, "POINT(2.34567 48.85678)")`, `st_dwithin(home, "POINT(2.34567 48.85678)", 5)`,
		`not st_dwithin(home, "POINT(2.5 48.85678)", 10500)`,
	} {
		e, err := Parse(source, s, nil)
		if err != nil {
			t.Fatal(err)
		}
		redacted := roundTrip(t, e.Redacted())
		if !quotes(e) || quotes(redacted) {
			t.Errorf("%s quotes the row: %v; once it is redacted: %v", source, quotes(e), quotes(redacted))
		}
		if !redacted.Match(schema.Key{Str: "secret"}, erased) || redacted.Match(schema.Key{Str: "open"}, other) {
			t.Errorf("%s no longer tells the rows apart", source)
		}
	}
}
