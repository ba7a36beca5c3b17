package schema

import (
	"reflect"
	"testing"
)

func TestConvert(t *testing.T) {
	text := func(s string) Value { return Value{Type: JSON, Bytes: []byte(s)} }
	seven, half := Value{Type: Int64, Int: 7}, Value{Type: Double, Float: 0.5}
	for _, c := range []struct {
		from, to Type
		v, want  Value // A null is wanted if there is no conversion.
	}{
		{Int32, Int64, seven, seven},
		{Int32, Double, seven, Value{Type: Double, Float: 7}},
		{Int64, JSON, seven, text("7")},
		{Int64, Timestamp, seven, Value{}},
		{Int64, String, seven, Value{}},
		{Double, Int64, half, Value{}},
		{JSON, Int64, text("9007199254740993"), Value{Type: Int64, Int: 1<<53 + 1}},
		{JSON, Int64, text(`"7"`), Value{}},
		{JSON, Double, text("0.5"), half},
		{JSON, Bool, text("true"), BoolValue(true)},
		{JSON, Array, text("[7, 7]"), ArrayValue([]Value{seven, seven})},
		{JSON, Array, text("[7, null]"), Value{}},
	} {
		to := Field{Type: c.to, Element: Int64}
		got, ok := to.Convert(c.v, &Field{Type: c.from})
		if ok == c.want.Null() || ok && !reflect.DeepEqual(got, c.want) {
			t.Errorf("%+v: got %+v, %t", c, got, ok)
		}
	}
}
