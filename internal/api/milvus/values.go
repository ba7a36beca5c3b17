package milvus

import (
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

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
	case schema.String:
		return indexed(column.GetStringData().GetData(), stringValue)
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
	case schema.String:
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

func vectorColumn(dim int, floats []float32) *schemapb.VectorField {
	return &schemapb.VectorField{Dim: int64(dim), Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: floats}}}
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
