package milvus

import (
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/geo"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

func intValue[T int32 | int64](n T) schema.Value {
	return schema.Value{Type: schema.Int64, Int: int64(n)}
}
func floatValue(x float32) schema.Value  { return schema.Value{Type: schema.Float, Float: float64(x)} }
func doubleValue(x float64) schema.Value { return schema.Value{Type: schema.Double, Float: x} }
func stringValue(s string) schema.Value  { return schema.Value{Type: schema.String, Bytes: []byte(s)} }
func jsonValue(text []byte) schema.Value { return schema.Value{Type: schema.JSON, Bytes: text} }

func convert[From, To any](list []From, f func(From) To) []To {
	converted := make([]To, len(list))
	for i, x := range list {
		converted[i] = f(x)
	}
	return converted
}

// valuesOf returns how many values of type t a column holds, and a way to read them.
// Clients send timestamps and geometries as text, and these stay so. See stored.
func valuesOf(column *schemapb.ScalarField, t schema.Type) (int, func(int) schema.Value) {
	switch t {
	case schema.Bool:
		return indexed(column.GetBoolData().GetData(), schema.BoolValue)
	case schema.Int64:
		return indexed(column.GetLongData().GetData(), intValue)
	case schema.Float:
		return indexed(column.GetFloatData().GetData(), floatValue)
	case schema.Double:
		return indexed(column.GetDoubleData().GetData(), doubleValue)
	case schema.String, schema.Timestamp:
		return indexed(column.GetStringData().GetData(), stringValue)
	case schema.Geometry:
		if texts := column.GetStringData(); texts != nil {
			return indexed(texts.Data, stringValue)
		}
		return indexed(column.GetGeometryWktData().GetData(), stringValue)
	case schema.Array:
		return indexed(column.GetArrayData().GetData(), arrayValue)
	case schema.JSON:
		return indexed(column.GetJsonData().GetData(), jsonValue)
	}
	return indexed(column.GetIntData().GetData(), intValue)
}

func indexed[T any](list []T, f func(T) schema.Value) (int, func(int) schema.Value) {
	return len(list), func(i int) schema.Value { return f(list[i]) }
}

// columnOf is the reverse of valuesOf. A null becomes its type's zero.
func columnOf(values []schema.Value, t schema.Type) *schemapb.ScalarField {
	column := &schemapb.ScalarField{}
	switch t {
	case schema.Bool:
		data := convert(values, func(v schema.Value) bool { return v.Int != 0 })
		column.Data = &schemapb.ScalarField_BoolData{BoolData: &schemapb.BoolArray{Data: data}}
	case schema.Int64:
		data := convert(values, func(v schema.Value) int64 { return v.Int })
		column.Data = &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: data}}
	case schema.Float:
		data := convert(values, func(v schema.Value) float32 { return float32(v.Float) })
		column.Data = &schemapb.ScalarField_FloatData{FloatData: &schemapb.FloatArray{Data: data}}
	case schema.Double:
		data := convert(values, func(v schema.Value) float64 { return v.Float })
		column.Data = &schemapb.ScalarField_DoubleData{DoubleData: &schemapb.DoubleArray{Data: data}}
	case schema.Geometry:
		data := convert(values, func(v schema.Value) string { return string(v.Bytes) })
		column.Data = &schemapb.ScalarField_GeometryWktData{GeometryWktData: &schemapb.GeometryWktArray{Data: data}}
	case schema.String, schema.Timestamp:
		data := convert(values, func(v schema.Value) string { return string(v.Bytes) })
		column.Data = &schemapb.ScalarField_StringData{StringData: &schemapb.StringArray{Data: data}}
	case schema.JSON:
		data := convert(values, func(v schema.Value) []byte {
			if v.Null() {
				return []byte("{}") // clients parse it before they look at its validity
			}
			return v.Bytes
		})
		column.Data = &schemapb.ScalarField_JsonData{JsonData: &schemapb.JSONArray{Data: data}}
	default:
		data := convert(values, func(v schema.Value) int32 { return int32(v.Int) })
		column.Data = &schemapb.ScalarField_IntData{IntData: &schemapb.IntArray{Data: data}}
	}
	return column
}

// fieldColumn is columnOf for a field of any type, arrays included.
func fieldColumn(values []schema.Value, f *schema.Field) *schemapb.ScalarField {
	if f.Type != schema.Array {
		return columnOf(values, f.Type)
	}
	arrays := &schemapb.ArrayArray{ElementType: schemapb.DataType(schemapb.DataType_value[f.Element.String()])}
	arrays.Data = convert(values, func(v schema.Value) *schemapb.ScalarField { return columnOf(slices.Collect(v.Elements()), f.Element) })
	return &schemapb.ScalarField{Data: &schemapb.ScalarField_ArrayData{ArrayData: arrays}}
}

// arrayValue reads one row's array, whatever the type of its elements. Field.Check refuses the wrong one.
func arrayValue(row *schemapb.ScalarField) schema.Value {
	var t schema.Type
	switch row.GetData().(type) {
	case nil, *schemapb.ScalarField_IntData:
		t = schema.Int32
	case *schemapb.ScalarField_BoolData:
		t = schema.Bool
	case *schemapb.ScalarField_LongData:
		t = schema.Int64
	case *schemapb.ScalarField_FloatData:
		t = schema.Float
	case *schemapb.ScalarField_DoubleData:
		t = schema.Double
	case *schemapb.ScalarField_StringData:
		t = schema.String
	case *schemapb.ScalarField_JsonData:
		t = schema.JSON
	default:
		return schema.ArrayValue([]schema.Value{{Type: schema.Array}})
	}
	var w codec.Writer
	n, element := valuesOf(row, t)
	for i := range n {
		element(i).Encode(&w)
	}
	return schema.Value{Type: schema.Array, Bytes: w.Buf}
}

// stored turns a value as clients send it into what a field of type t holds.
func stored(v schema.Value, t schema.Type, s *schema.Schema) (schema.Value, error) {
	switch {
	case v.Type != schema.String:
	case t == schema.Timestamp:
		return schema.ParseTimestamp(string(v.Bytes), s.Zone())
	case t == schema.Geometry:
		return schema.ParseGeometry(string(v.Bytes))
	}
	return v, nil
}

// shown is the reverse of stored.
func shown(v schema.Value, t schema.Type, s *schema.Schema) schema.Value {
	switch {
	case v.Null():
	case t == schema.Timestamp:
		return schema.Value{Type: schema.String, Bytes: schema.FormatTimestamp(v, s.Zone())}
	case t == schema.Geometry:
		return schema.Value{Type: schema.String, Bytes: geo.Format(v.Bytes)}
	}
	return v
}

// idsOf lists keys of type t, taking one from each item.
func idsOf[T any](t schema.Type, items []T, key func(T) schema.Key) *schemapb.IDs {
	if t == schema.String {
		data := convert(items, func(item T) string { return key(item).Str })
		return &schemapb.IDs{IdField: &schemapb.IDs_StrId{StrId: &schemapb.StringArray{Data: data}}}
	}
	data := convert(items, func(item T) int64 { return key(item).Int })
	return &schemapb.IDs{IdField: &schemapb.IDs_IntId{IntId: &schemapb.LongArray{Data: data}}}
}
