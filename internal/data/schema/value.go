package schema

import "github.com/parcelbright/tidewater/internal/base/codec"

// Value is what one row holds in one field. The zero value is null.
type Value struct {
	Type  Type    // Bool, Int64 for every integer and Timestamp, Float, Double, String, JSON, Array, Geometry, or 0 for null
	Int   int64   // an integer, or a Bool as 0 or 1
	Float float64 // a Float or a Double
	Bytes []byte  // a String, the text of a JSON value, an Array or a Geometry; never written to
}

// BoolValue returns b as a Value.
func BoolValue(b bool) Value {
	if b {
		return Value{Type: Bool, Int: 1}
	}
	return Value{Type: Bool}
}

// Null reports whether there is no value.
func (v Value) Null() bool { return v.Type == 0 }

// Encode writes v with its type, so that it can be read without the schema. Every type
// from String on, including those of later releases, is written as a length and that many bytes.
func (v Value) Encode(w *codec.Writer) {
	w.Byte(byte(v.Type))
	switch v.Type {
	case 0:
	case Bool, Int64:
		w.Int(v.Int)
	case Float:
		w.Float32(float32(v.Float))
	case Double:
		w.Float64(v.Float)
	default:
		w.Bytes(v.Bytes)
	}
}

// Decode implements codec.Decoder. It refuses an unknown type, since its caller means to use the value.
func (v *Value) Decode(r *codec.Reader) {
	*v = readValue(r)
	if v.Type.ValueType() != v.Type {
		r.FailTooNew("a value has the unknown " + v.Type.String())
	}
}

func readValue(r *codec.Reader) Value {
	v := Value{Type: Type(r.Byte())}
	switch v.Type {
	case 0:
	case Bool, Int64:
		v.Int = r.Int()
	case Float:
		v.Float = float64(r.Float32())
	case Double:
		v.Float = r.Float64()
	case Int8, Int16, Int32:
		r.Fail("unknown type of value")
		return Value{}
	default:
		v.Bytes = r.Bytes()
	}
	return v
}

// AppendAttrs appends a row's attributes, one value for each of Schema.Attrs.
// Trailing nulls take no room, so most rows that are only a key and a vector
// have no attributes at all.
func AppendAttrs(dst []byte, values []Value) []byte {
	for len(values) > 0 && values[len(values)-1].Null() {
		values = values[:len(values)-1]
	}
	w := codec.Writer{Buf: dst}
	for _, v := range values {
		v.Encode(&w)
	}
	return w.Buf
}

// Attr returns value i of what AppendAttrs wrote. It points into attrs. A value of
// an unknown type has its Type and its Bytes, so AppendAttrs writes it back unchanged.
func Attr(attrs []byte, i int) Value {
	for r := codec.NewReader(attrs); r.Len() > 0; i-- {
		if v := readValue(r); i == 0 {
			return v
		}
	}
	return Value{}
}
