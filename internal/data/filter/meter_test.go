package filter

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

var meteredSchema = &schema.Schema{
	Key:   schema.Field{Name: "id", Type: schema.Int64},
	Attrs: []schema.Field{{Name: "title", Type: schema.String}, {Name: "doc", Type: schema.JSON}},
}

// longRow has a title and a JSON array of about 60 KB each.
func longRow() []byte {
	doc := schema.Value{Type: schema.JSON, Bytes: []byte("[" + strings.Repeat("1,", 30_000) + "1]")}
	return schema.AppendAttrs(nil, []schema.Value{text(strings.Repeat("a", 60_000)), doc})
}

func anyOf(t *testing.T, term string, n int) *Expr {
	t.Helper()
	e, err := Parse(term+strings.Repeat(" or "+term, n-1), meteredSchema, nil)
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func TestMeterStopsInTheMiddleOfARow(t *testing.T) {
	stop := errors.New("stop")
	for _, term := range []string{
		`title like "%` + strings.Repeat("a", 1000) + `b"`, `title not like "%b%"`,
		`doc[29999] == 2`, `json_contains(doc, 2)`, `array_length(doc) == 0`,
	} {
		e := anyOf(t, "("+term+" and id < 0)", 5000)
		m := Meter{Pause: func() error { return stop }}
		if m.Match(e, schema.Key{}, longRow()) || m.Err() != stop || m.Work() > 16*pauseWork {
			t.Errorf("%.30s: stopped by %v after %d units of work", term, m.Err(), m.Work())
		}
	}
}

func TestOnlyCostlyFiltersRunOutOfWork(t *testing.T) {
	for terms, want := range map[int]error{4: nil, 500: ErrTooCostly} {
		e, attrs := anyOf(t, `title like "%z%"`, terms), longRow()
		m := Meter{Pause: func() error { return nil }, work: baseWork} // as if many rows had gone before
		for range 20 {
			m.Match(e, schema.Key{}, attrs)
		}
		if m.Err() != want || e.Costly() != (want != nil) {
			t.Errorf("%d terms: got %v, and Costly is %v", terms, m.Err(), e.Costly())
		}
	}
}

func TestALongListIsCostly(t *testing.T) {
	for n, want := range map[int]bool{1000: false, 50_000: true} {
		values := make([]schema.Value, n)
		for i := range values {
			values[i] = integer(int64(i))
		}
		e, err := Parse("id not in {a}", meteredSchema, map[string]Template{"a": {Values: values, List: true}})
		if err != nil || e.Costly() != want {
			t.Errorf("%d values: Costly is %v: %v", n, e.Costly(), err)
		}
	}
}

func TestCostlyOperandsAreNotIndexed(t *testing.T) {
	for source, want := range map[string]int{
		`doc[0] + 1 > 2`: 1, `(title like "%a%") == true`: 0, strings.Repeat("doc[0] + ", 50) + "1 > 2": 0,
	} {
		if got := len(anyOf(t, source, 1).Sieve().Tests); got != want {
			t.Errorf("%.40s has %d indexed tests, want %d", source, got, want)
		}
	}
}

// numbers returns a JSON array of the integers from first up to end.
func numbers(first, end int) string {
	items := make([]string, 0, end-first)
	for n := first; n < end; n++ {
		items = append(items, strconv.Itoa(n))
	}
	return "[" + strings.Join(items, ",") + "]"
}

// meterOn tests one document, and returns whether it passed and the work that was counted.
func meterOn(t *testing.T, source, doc string) (passed bool, work int64) {
	t.Helper()
	m := Meter{Pause: func() error { return nil }}
	attrs := schema.AppendAttrs(nil, []schema.Value{text(""), {Type: schema.JSON, Bytes: []byte(doc)}})
	passed = m.Match(anyOf(t, source, 1), schema.Key{}, attrs)
	return passed, m.Work()
}

// Bug 800: the array was read again for each value.
func TestContainsAllReadsAnArrayOnce(t *testing.T) {
	long := numbers(0, 3000)
	for _, c := range []struct {
		doc, values string
		want        bool
	}{
		{long, "[7]", true}, {long, long, true}, {long, numbers(1, 3001), false}, {long, numbers(0, 50_000), false},
		{"[1,1.0,1]", "[1,2]", false}, {"[2.0,1]", "[1,1.0,2]", true}, {"[]", "[]", true}, {"7", "[]", false},
		{`[[3],"a",null,1]`, `[1,"a",[3]]`, true}, {`[[4],"a",1]`, `[1,"a",[3]]`, false}, {"[[3],[1]]", "[1,[3]]", false},
	} {
		passed, work := meterOn(t, "json_contains_all(doc, "+c.values+")", c.doc)
		if passed != c.want || work > int64(rowWork+2*byteWork*len(c.doc)) {
			t.Errorf("%.30s in %.30s: got %v after %d units of work", c.values, c.doc, passed, work)
		}
	}
}

// Bug 800: only an array's bytes were counted, which is far too little for short numbers.
func TestEachElementThatIsParsedIsCounted(t *testing.T) {
	const elements = 1000
	ones := "[" + strings.Repeat("1,", elements-1) + "1]"
	for _, source := range []string{"json_contains(doc, 2)", "json_contains_all(doc, [1,2])", "json_contains_all(doc, [[2]])", "doc == " + ones} {
		if _, work := meterOn(t, source, ones); work < elements*operandWork {
			t.Errorf("%.30s: %d elements counted as %d units of work", source, elements, work)
		}
	}
}
