package schema

import (
	"math"
	"reflect"
	"strings"
	"testing"
)

func TestAttrsRoundTrip(t *testing.T) {
	values := []Value{
		BoolValue(true), {}, {Type: Int64, Int: math.MinInt64}, {Type: Float, Float: 0.5}, {Type: Double, Float: 0.1},
		{Type: String}, {Type: String, Bytes: []byte("é")}, {Type: JSON, Bytes: []byte("[1]")}, {}, {},
	}
	attrs := AppendAttrs(nil, values)
	for i, want := range values {
		if got := Attr(attrs, i); !reflect.DeepEqual(got, want) {
			t.Errorf("value %d is %v, want %v", i, got, want)
		}
	}
	if attrs := AppendAttrs(nil, make([]Value, 3)); attrs != nil {
		t.Errorf("three nulls are encoded as %x, want nothing", attrs)
	}
}

func FuzzAttr(f *testing.F) {
	f.Add(AppendAttrs(nil, []Value{BoolValue(true), {Type: String, Bytes: []byte("a")}}), 1)
	f.Fuzz(func(_ *testing.T, attrs []byte, i int) { Attr(attrs, i) })
}

func TestChecksNameTheProblem(t *testing.T) {
	changed := func(edit func(*Schema)) error {
		s := Schema{Key: Field{Name: "id", Type: Int64}, Vector: "v", Dim: 2}
		edit(&s)
		return s.Check()
	}
	integer := func(t Type, n int64) error { return (&Field{Type: t}).Check(Value{Type: Int64, Int: n}) }
	for i, c := range []struct {
		err  error
		want string // "" for no error
	}{
		{changed(func(*Schema) {}), ""},
		{changed(func(s *Schema) { s.Dim = MaxDim + 1 }), "dimension"},
		{changed(func(s *Schema) { s.Vector = "id" }), "duplicate"},
		{changed(func(s *Schema) { s.Vector = "1v" }), "digit"},
		{changed(func(s *Schema) { s.Key.Type = String }), "max_length"},
		{changed(func(s *Schema) { s.Key.Type = Double }), "primary key"},
		{integer(Int8, -128), ""},
		{integer(Int8, 128), "range"},
		{integer(Int16, 32767), ""},
		{integer(Int16, -32769), "range"},
		{integer(Int32, 1<<31), "range"},
		{(&Field{Type: Bool}).Check(Value{}), "null"},
		{(&Field{Type: String, MaxLength: 1}).Check(Value{Type: String, Bytes: []byte("é")}), "max_length"},
		{(&Field{Type: JSON}).Check(Value{Type: JSON, Bytes: []byte("{")}), "JSON"},
		{CheckVector([]float32{0, 1e14}), ""},
		{CheckVector([]float32{0, float32(math.NaN())}), "element 1"},
		{CheckVector([]float32{float32(math.Inf(-1))}), "element 0"},
		{CheckVector([]float32{3e38}), "overflow"},
		{CheckMagnitude([]float32{0, 0}), ""},
		{CheckMagnitude([]float32{1e-40, 1e-17}), ""},
		{CheckMagnitude([]float32{0, 1e-25}), "underflow"},
	} {
		if (c.err == nil) != (c.want == "") || c.err != nil && !strings.Contains(c.err.Error(), c.want) {
			t.Errorf("case %d: got %v, want %q", i, c.err, c.want)
		}
	}
}
