package schema

import (
	"encoding/json"
	"fmt"
	"math"
	"unicode/utf8"

	"github.com/parcelbright/tidewater/internal/data/geo"
)

// Type is the type of a key or an attribute. Its number is stored, in the catalog and with each value.
type Type uint8

// The types. A new one needs a row in the table below, and a cluster version. Its values either
// have an existing type, as those of Int8 do, or are bytes, which every release can skip: see Value.Encode.
const (
	Bool Type = iota + 1
	Int8
	Int16
	Int32
	Int64
	Float
	Double
	String
	JSON
	Array     // see ArrayValue
	Timestamp // an Int64 of microseconds since 1970
	Geometry  // well-known binary; see package geo
	Dense     // a further vector, packed at its field's Precision
	Binary    // a vector of bits
	Sparse    // see SparseValue
)

// types says what each type is. The row of an unknown type is zero.
var types = [math.MaxUint8 + 1]struct {
	name   string
	values Type                      // see Type.ValueType
	family Type                      // see Type.Family
	check  func(*Field, Value) error // nil if every value fits
}{
	0:      {name: "null"},
	Bool:   {"Bool", Bool, Bool, nil},
	Int8:   {"Int8", Int64, Double, checkInteger[int8]},
	Int16:  {"Int16", Int64, Double, checkInteger[int16]},
	Int32:  {"Int32", Int64, Double, checkInteger[int32]},
	Int64:  {"Int64", Int64, Double, nil},
	Float:  {"Float", Float, Double, checkFinite},
	Double: {"Double", Double, Double, checkFinite},
	String: {"VarChar", String, String, checkString},
	JSON:   {"JSON", JSON, JSON, checkJSON},

	Array:     {"Array", Array, Array, nil}, // Field.Check checks each element.
	Timestamp: {"Timestamptz", Int64, Timestamp, checkTimestamp},
	Geometry:  {"Geometry", Geometry, Geometry, checkGeometry},

	Dense:  {"FloatVector", Dense, Dense, checkVectorBytes},
	Binary: {"BinaryVector", Binary, Binary, checkVectorBytes},
	Sparse: {"SparseFloatVector", Sparse, Sparse, checkSparse},
}

// String returns the name by which Milvus clients know t.
func (t Type) String() string {
	if types[t].name == "" {
		return fmt.Sprintf("Type(%d)", uint8(t))
	}
	return types[t].name
}

// ValueType returns the type of the values in a field of type t.
func (t Type) ValueType() Type { return types[t].values }

// Family maps the types that can be compared with each other to one of them.
func (t Type) Family() Type { return types[t].family }

// IsInteger reports whether t is an integer of any width.
func (t Type) IsInteger() bool { return t.ValueType() == Int64 && t.Family() == Double }

func checkInteger[T int8 | int16 | int32](f *Field, v Value) error {
	if int64(T(v.Int)) != v.Int {
		return invalid("%d is out of range for %v", v.Int, f.Type)
	}
	return nil
}

func checkFinite(_ *Field, v Value) error {
	if math.IsNaN(v.Float) || math.IsInf(v.Float, 0) {
		return invalid("%v is not a finite number", v.Float)
	}
	return nil
}

func checkString(f *Field, v Value) error {
	if len(v.Bytes) > f.MaxLength {
		return invalid("the string's length is %d bytes, over the max_length of %d", len(v.Bytes), f.MaxLength)
	}
	if !utf8.Valid(v.Bytes) {
		return invalid("the string is not UTF-8")
	}
	return nil
}

func checkJSON(_ *Field, v Value) error {
	if len(v.Bytes) > MaxJSON {
		return invalid("the JSON's length is %d bytes, over the limit of %d", len(v.Bytes), MaxJSON)
	}
	if !json.Valid(v.Bytes) || !utf8.Valid(v.Bytes) {
		return invalid("the value is not valid JSON")
	}
	return nil
}

func checkGeometry(_ *Field, v Value) error {
	if err := geo.Check(v.Bytes); err != nil {
		return invalid("%v", err)
	}
	return nil
}

// ParseGeometry reads well-known text, such as POINT (-0.12 51.5). Field.Check says whether the shape is valid.
func ParseGeometry(text string) (Value, error) {
	wkb, err := geo.Encode(text)
	if err != nil {
		return Value{}, invalid("%v", err)
	}
	return Value{Type: Geometry, Bytes: wkb}, nil
}
