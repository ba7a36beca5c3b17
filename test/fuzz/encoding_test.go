package fuzz

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

// This file converts the model's values to and from each protocol. It shares no code
// with the server, so that a mistake there cannot cancel itself out.

func encodeJSON(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		return fmt.Appendf(nil, "%v", v) // a NaN in a wrong answer, which is only printed
	}
	return text
}

// decodeJSON keeps integers exact. Malformed text becomes an error value, which is
// equal to nothing in the model.
func decodeJSON(text []byte) any {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var v any
	if err := decoder.Decode(&v); err != nil {
		return err
	}
	return resolveNumbers(v)
}

func resolveNumbers(v any) any {
	switch v := v.(type) {
	case json.Number:
		if n, err := v.Int64(); err == nil {
			return n
		}
		x, _ := v.Float64()
		return x
	case []any:
		for i := range v {
			v[i] = resolveNumbers(v[i])
		}
	case object:
		for name := range v {
			v[name] = resolveNumbers(v[name])
		}
	}
	return v
}

type restRow = map[string]json.RawMessage

func (s *spec) fromREST(rows []restRow) []object {
	return convert(rows, func(raw restRow) object {
		row := object{}
		for name, text := range raw {
			row[name] = s.field(name).fromREST(text)
		}
		return row
	})
}

func (f field) fromREST(text []byte) any {
	switch f.kind {
	case schemapb.DataType_Float16Vector, schemapb.DataType_BFloat16Vector:
		var packed []byte
		if json.Unmarshal(text, &packed) == nil {
			return unpackHalves(f.kind, packed)
		}
	case schemapb.DataType_SparseFloatVector:
		var v sparse
		if json.Unmarshal(text, &v) == nil && v != nil {
			return v
		}
	case schemapb.DataType_Array:
		var items []json.RawMessage
		if json.Unmarshal(text, &items) == nil && items != nil {
			return convert(items, func(item json.RawMessage) any { return f.elementField().fromREST(item) })
		}
	case schemapb.DataType_FloatVector, schemapb.DataType_Int8Vector:
		var v []float32
		if json.Unmarshal(text, &v) == nil && v != nil {
			return v
		}
	case schemapb.DataType_Float:
		if x, err := strconv.ParseFloat(string(text), 32); err == nil {
			return x
		}
	case schemapb.DataType_Double:
		if x, err := strconv.ParseFloat(string(text), 64); err == nil {
			return x
		}
	}
	return decodeJSON(text)
}

func convert[From, To any](list []From, f func(From) To) []To {
	converted := make([]To, len(list))
	for i, x := range list {
		converted[i] = f(x)
	}
	return converted
}

func as[T any](v any) T { return v.(T) }

func boxed[T any](v T) any { return v }

// toColumns encodes rows as pymilvus does: a missing value takes no place in its column.
func (s *spec) toColumns(rows []object) []*schemapb.FieldData {
	var floats []float32
	for _, row := range rows {
		vector, _ := row[vectorField].([]float32) // A patch may have none.
		floats = append(floats, vector...)
	}
	columns := []*schemapb.FieldData{{FieldName: vectorField, Type: s.vectorType, Field: &schemapb.FieldData_Vectors{
		Vectors: packVectors(s.vectorType, s.dim, floats),
	}}}
	for _, f := range append([]field{s.key}, s.fields...) {
		var values []any
		var valid []bool
		for _, row := range rows {
			valid = append(valid, row[f.name] != nil)
			if row[f.name] != nil {
				values = append(values, row[f.name])
			}
		}
		if len(values) == 0 {
			continue
		}
		column := f.toColumn(values)
		if f.nullable || f.defaultValue != nil {
			column.ValidData = valid
		}
		columns = append(columns, column)
	}
	if s.further {
		columns = append(columns, furtherColumns(rows)...)
	}
	if s.dynamic {
		column := field{name: "$meta", kind: schemapb.DataType_JSON}.toColumn(convert(rows, func(row object) any {
			members := object{}
			for _, name := range dynamicFields {
				if row[name] != nil {
					members[name] = row[name]
				}
			}
			return members
		}))
		column.IsDynamic = true
		columns = append(columns, column)
	}
	return columns
}

func (f field) toColumn(values []any) *schemapb.FieldData {
	column := &schemapb.ScalarField{}
	switch f.kind {
	case schemapb.DataType_Bool:
		column.Data = &schemapb.ScalarField_BoolData{BoolData: &schemapb.BoolArray{Data: convert(values, as[bool])}}
	case schemapb.DataType_Int64:
		column.Data = &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: convert(values, as[int64])}}
	case schemapb.DataType_Float:
		column.Data = &schemapb.ScalarField_FloatData{FloatData: &schemapb.FloatArray{Data: convert(values, func(v any) float32 { return float32(v.(float64)) })}}
	case schemapb.DataType_Double:
		column.Data = &schemapb.ScalarField_DoubleData{DoubleData: &schemapb.DoubleArray{Data: convert(values, as[float64])}}
	case schemapb.DataType_Array:
		arrays := convert(values, func(v any) *schemapb.ScalarField { return f.elementField().toColumn(v.([]any)).GetScalars() })
		column.Data = &schemapb.ScalarField_ArrayData{ArrayData: &schemapb.ArrayArray{Data: arrays, ElementType: f.element}}
	case schemapb.DataType_Geometry:
		column.Data = &schemapb.ScalarField_GeometryWktData{GeometryWktData: &schemapb.GeometryWktArray{Data: convert(values, as[string])}}
	case schemapb.DataType_VarChar, schemapb.DataType_Timestamptz:
		column.Data = &schemapb.ScalarField_StringData{StringData: &schemapb.StringArray{Data: convert(values, as[string])}}
	case schemapb.DataType_JSON:
		column.Data = &schemapb.ScalarField_JsonData{JsonData: &schemapb.JSONArray{Data: convert(values, encodeJSON)}}
	default:
		column.Data = &schemapb.ScalarField_IntData{IntData: &schemapb.IntArray{Data: convert(values, func(v any) int32 { return int32(v.(int64)) })}}
	}
	return &schemapb.FieldData{FieldName: f.name, Type: f.kind, Field: &schemapb.FieldData_Scalars{Scalars: column}}
}

func (f field) toDefault() *schemapb.ValueField {
	switch v := f.defaultValue; {
	case v == nil:
		return nil
	case f.kind == schemapb.DataType_Bool:
		return &schemapb.ValueField{Data: &schemapb.ValueField_BoolData{BoolData: v.(bool)}}
	case f.kind == schemapb.DataType_Int64:
		return &schemapb.ValueField{Data: &schemapb.ValueField_LongData{LongData: v.(int64)}}
	case f.kind == schemapb.DataType_Float:
		return &schemapb.ValueField{Data: &schemapb.ValueField_FloatData{FloatData: float32(v.(float64))}}
	case f.kind == schemapb.DataType_Double:
		return &schemapb.ValueField{Data: &schemapb.ValueField_DoubleData{DoubleData: v.(float64)}}
	case f.kind == schemapb.DataType_VarChar || f.kind == schemapb.DataType_Timestamptz || f.kind == schemapb.DataType_Geometry:
		return &schemapb.ValueField{Data: &schemapb.ValueField_StringData{StringData: v.(string)}}
	case f.kind == schemapb.DataType_JSON:
		return &schemapb.ValueField{Data: &schemapb.ValueField_BytesData{BytesData: encodeJSON(v)}}
	default:
		return &schemapb.ValueField{Data: &schemapb.ValueField_IntData{IntData: int32(v.(int64))}}
	}
}

func fromColumns(columns []*schemapb.FieldData) (rows []object, err error) {
	for i, column := range columns {
		values := withNulls(fromColumn(column), column)
		if i == 0 {
			rows = convert(values, func(any) object { return object{} })
		}
		if len(values) != len(rows) || len(column.ValidData) != 0 && len(column.ValidData) != len(rows) {
			return nil, fmt.Errorf("column %s has %d values and %d validity flags for %d rows", column.FieldName, len(values), len(column.ValidData), len(rows))
		}
		for j, v := range values {
			if members, ok := v.(object); ok && column.IsDynamic {
				maps.Copy(rows[j], members)
			} else if len(column.ValidData) == 0 || column.ValidData[j] {
				rows[j][column.FieldName] = v
			}
		}
	}
	return rows, nil
}

func fromColumn(column *schemapb.FieldData) (values []any) {
	scalars := column.GetScalars()
	switch column.Type {
	case schemapb.DataType_FloatVector, schemapb.DataType_Float16Vector, schemapb.DataType_BFloat16Vector, schemapb.DataType_Int8Vector:
		floats, dim := unpackVectors(column.Type, column.GetVectors()), int(column.GetVectors().GetDim())
		for ; dim > 0 && len(floats) >= dim; floats = floats[dim:] {
			values = append(values, floats[:dim])
		}
		return values
	case schemapb.DataType_SparseFloatVector:
		return convert(column.GetVectors().GetSparseFloatVector().GetContents(), unpackSparse)
	case schemapb.DataType_Bool:
		return convert(scalars.GetBoolData().GetData(), boxed)
	case schemapb.DataType_Int64:
		return convert(scalars.GetLongData().GetData(), boxed)
	case schemapb.DataType_Float:
		return convert(scalars.GetFloatData().GetData(), func(x float32) any { return float64(x) })
	case schemapb.DataType_Double:
		return convert(scalars.GetDoubleData().GetData(), boxed)
	case schemapb.DataType_Array:
		return convert(scalars.GetArrayData().GetData(), func(array *schemapb.ScalarField) any {
			return fromColumn(&schemapb.FieldData{Type: scalars.GetArrayData().ElementType, Field: &schemapb.FieldData_Scalars{Scalars: array}})
		})
	case schemapb.DataType_Geometry:
		return convert(scalars.GetGeometryWktData().GetData(), boxed)
	case schemapb.DataType_VarChar, schemapb.DataType_Timestamptz:
		return convert(scalars.GetStringData().GetData(), boxed)
	case schemapb.DataType_JSON:
		return convert(scalars.GetJsonData().GetData(), decodeJSON)
	}
	return convert(scalars.GetIntData().GetData(), func(n int32) any { return int64(n) })
}

func fromIDs(ids *schemapb.IDs) []any {
	return append(convert(ids.GetIntId().GetData(), boxed), convert(ids.GetStrId().GetData(), boxed)...)
}

// toTemplates encodes a filter's template values, whose lists have one type each.
func toTemplates(values object) map[string]*schemapb.TemplateValue {
	templates := map[string]*schemapb.TemplateValue{}
	for name, value := range values {
		t := &schemapb.TemplateValue{}
		switch v := value.(type) {
		case bool:
			t.Val = &schemapb.TemplateValue_BoolVal{BoolVal: v}
		case int64:
			t.Val = &schemapb.TemplateValue_Int64Val{Int64Val: v}
		case float64:
			t.Val = &schemapb.TemplateValue_FloatVal{FloatVal: v}
		case string:
			t.Val = &schemapb.TemplateValue_StringVal{StringVal: v}
		case []any:
			array := &schemapb.TemplateArrayValue{}
			if _, text := v[0].(string); text {
				array.Data = &schemapb.TemplateArrayValue_StringData{StringData: &schemapb.StringArray{Data: convert(v, as[string])}}
			} else {
				array.Data = &schemapb.TemplateArrayValue_LongData{LongData: &schemapb.LongArray{Data: convert(v, as[int64])}}
			}
			t.Val = &schemapb.TemplateValue_ArrayVal{ArrayVal: array}
		}
		templates[name] = t
	}
	return templates
}
