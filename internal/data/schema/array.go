package schema

import (
	"iter"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// MaxCapacity is the most elements that an array can have, as in Milvus.
const MaxCapacity = 4096

// ArrayValue returns an array of some elements. Its Bytes are their encodings, one after another.
func ArrayValue(elements []Value) Value {
	var w codec.Writer
	for _, element := range elements {
		element.Encode(&w)
	}
	return Value{Type: Array, Bytes: w.Buf}
}

// Elements yields the elements of an array, which point into it. A null has none.
func (v Value) Elements() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for r := codec.NewReader(v.Bytes); r.Len() > 0; {
			if !yield(readValue(r)) {
				return
			}
		}
	}
}

// Element returns an array's element i, or null if it has none there.
func (v Value) Element(i int) Value { return Attr(v.Bytes, i) }

// Len returns how many elements an array has.
func (v Value) Len() (n int) {
	for range v.Elements() {
		n++
	}
	return n
}

// ElementField describes the elements of an Array field.
func (f *Field) ElementField() Field {
	return Field{Name: f.Name, Type: f.Element, MaxLength: f.MaxLength}
}

// CanBeElement reports whether an array can hold values of type t.
func (t Type) CanBeElement() bool { return t >= Bool && t <= String }

func (f *Field) checkArray(v Value) error {
	if n := v.Len(); n > f.MaxCapacity {
		return invalid("the array has %d elements, over the max_capacity of %d", n, f.MaxCapacity)
	}
	each, i := f.ElementField(), 0
	for element := range v.Elements() {
		if element.Type != f.Element.ValueType() {
			return invalid("element %d has type %v, but the array holds %v", i, element.Type, f.Element)
		}
		if err := each.Check(element); err != nil {
			return invalid("element %d: %v", i, err)
		}
		i++
	}
	return nil
}
