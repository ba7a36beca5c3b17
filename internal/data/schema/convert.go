package schema

import (
	"encoding/json"
	"math"
	"strconv"
)

// This file carries a value from one collection's field to another's, which may have another type.

// Convert returns another field's value in f's type, and false if that type has no such value.
// A number is rounded only to become a Float or a Double. It does not check f's limits.
func (f *Field) Convert(v Value, from *Field) (_ Value, ok bool) {
	switch {
	case v.Null() || f.Type == from.Type && f.Element == from.Element:
		return v, true
	case from.Type == JSON:
		return f.fromJSON(v.Bytes)
	case f.Type == JSON:
		plain, ok := from.plain(v)
		text, err := json.Marshal(plain)
		return Value{Type: JSON, Bytes: text}, ok && err == nil
	case f.Type == Array && from.Type == Array:
		var elements []Value
		for element := range v.Elements() {
			converted, ok := f.element().Convert(element, from.element())
			if !ok {
				return Value{}, false
			}
			elements = append(elements, converted)
		}
		return ArrayValue(elements), true
	case from.Type.Family() == Double:
		return f.fromNumber(v)
	}
	return Value{}, false
}

func (f *Field) element() *Field { return &Field{Type: f.Element} }

func (f *Field) fromNumber(v Value) (_ Value, ok bool) {
	x := v.Float
	if v.Type == Int64 {
		x = float64(v.Int)
	}
	switch {
	case f.Type == Double:
		return Value{Type: Double, Float: x}, true
	case f.Type == Float:
		return Value{Type: Float, Float: float64(float32(x))}, true
	case v.Type == Int64:
		return v, f.Type.IsInteger()
	}
	return Value{Type: Int64, Int: int64(x)}, f.Type.IsInteger() && x == math.Trunc(x) && math.Abs(x) < 1<<53
}

func (f *Field) fromJSON(text []byte) (_ Value, ok bool) {
	var parsed any
	if json.Unmarshal(text, &parsed) != nil {
		return Value{}, false
	}
	switch v := parsed.(type) {
	case nil:
		return Value{}, true
	case bool:
		return BoolValue(v), f.Type == Bool
	case string:
		return Value{Type: String, Bytes: []byte(v)}, f.Type == String
	case float64:
		if n, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			return f.fromNumber(Value{Type: Int64, Int: n})
		}
		return f.fromNumber(Value{Type: Double, Float: v})
	}
	var texts []json.RawMessage
	if f.Type != Array || json.Unmarshal(text, &texts) != nil {
		return Value{}, false
	}
	elements := make([]Value, len(texts))
	for i := range texts {
		elements[i], ok = f.element().fromJSON(texts[i])
		if !ok || elements[i].Null() {
			return Value{}, false
		}
	}
	return ArrayValue(elements), true
}

// plain returns one of f's values as json.Marshal takes it. A time or a shape has no single spelling.
func (f *Field) plain(v Value) (_ any, ok bool) {
	switch f.Type {
	case Bool:
		return v.Int != 0, true
	case Float, Double:
		return v.Float, true
	case String:
		return string(v.Bytes), true
	case Array:
		elements := []any{}
		for element := range v.Elements() {
			plain, ok := f.element().plain(element)
			if !ok {
				return nil, false
			}
			elements = append(elements, plain)
		}
		return elements, true
	}
	return v.Int, f.Type.IsInteger()
}
