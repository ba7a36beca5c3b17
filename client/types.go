package client

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file converts arrays and narrow vectors to and from their columns.

var precisions = map[schemapb.DataType]schema.Precision{
	schemapb.DataType_FloatVector: schema.Float32Vector, schemapb.DataType_Float16Vector: schema.Float16Vector,
	schemapb.DataType_BFloat16Vector: schema.BFloat16Vector, schemapb.DataType_Int8Vector: schema.Int8Vector,
}

func isDense(t schemapb.DataType) bool {
	_, ok := precisions[t]
	return ok
}

// vectorColumn holds vectors in a field's type, to which it rounds floats in place.
func vectorColumn(t schemapb.DataType, floats []float32, dim int) (*schemapb.VectorField, error) {
	p, column := precisions[t], &schemapb.VectorField{Dim: int64(dim)}
	for start := 0; start < len(floats); start += dim {
		if err := p.Round(floats[start : start+dim]); err != nil {
			return nil, refuse("row %d: %v", start/dim, err)
		}
	}
	switch p {
	case schema.Float32Vector:
		column.Data = &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: floats}}
	case schema.Float16Vector:
		column.Data = &schemapb.VectorField_Float16Vector{Float16Vector: p.Pack(nil, floats)}
	case schema.BFloat16Vector:
		column.Data = &schemapb.VectorField_Bfloat16Vector{Bfloat16Vector: p.Pack(nil, floats)}
	case schema.Int8Vector:
		column.Data = &schemapb.VectorField_Int8Vector{Int8Vector: p.Pack(nil, floats)}
	}
	return column, nil
}

func vectorAt(column *schemapb.VectorField, i int) []float32 {
	dim := int(column.Dim)
	unpack := func(p schema.Precision, packed []byte) []float32 {
		floats := make([]float32, dim)
		p.Unpack(floats, packed[i*dim*p.Size():])
		return floats
	}
	switch data := column.Data.(type) {
	case *schemapb.VectorField_Float16Vector:
		return unpack(schema.Float16Vector, data.Float16Vector)
	case *schemapb.VectorField_Bfloat16Vector:
		return unpack(schema.BFloat16Vector, data.Bfloat16Vector)
	case *schemapb.VectorField_Int8Vector:
		return unpack(schema.Int8Vector, data.Int8Vector)
	}
	return column.GetFloatVector().GetData()[i*dim : (i+1)*dim : (i+1)*dim]
}

// fieldColumn is scalarColumn for a field of any type. An Array takes raw JSON or any slice, of which a nil one is null if the field is nullable.
func fieldColumn(f *schemapb.FieldSchema, values []any) (*schemapb.FieldData, error) {
	if isVector(f.DataType) {
		return furtherColumn(f, values)
	}
	if f.DataType != schemapb.DataType_Array {
		return scalarColumn(f.Name, f.DataType, values)
	}
	arrays, valid := &schemapb.ArrayArray{ElementType: f.ElementType}, make([]bool, len(values))
	for i, value := range values {
		if encoder := selfEncodingBytes(value); encoder != nil {
			var texts []json.RawMessage
			if _, err := convert(encoder, &texts); err != nil && !isNilSliceOrMap(value) {
				return nil, fmt.Errorf("the JSON of row %d is not an array: %w", i, err)
			}
			value = texts
		}
		var elements []any
		if v := reflect.ValueOf(value); v.Kind() == reflect.Slice || v.Kind() == reflect.Array {
			for _, element := range v.Seq2() {
				elements = append(elements, element.Interface())
			}
		} else if value != nil {
			return nil, fmt.Errorf("an array must be a slice, not a %T", value)
		}
		column, err := scalarColumn(f.Name, f.ElementType, elements)
		if err != nil {
			return nil, err
		}
		if slices.Contains(column.ValidData, false) {
			return nil, fmt.Errorf("the array of row %d holds a nil", i)
		}
		arrays.Data, valid[i] = append(arrays.Data, column.GetScalars()), value != nil && !(f.Nullable && isNilSliceOrMap(value))
	}
	scalars := &schemapb.ScalarField{Data: &schemapb.ScalarField_ArrayData{ArrayData: arrays}}
	return &schemapb.FieldData{FieldName: f.Name, Type: f.DataType, Field: &schemapb.FieldData_Scalars{Scalars: scalars}, ValidData: valid}, nil
}

// selfEncodingBytes returns a pointer to a slice of bytes that has an encoding of its own, as json.RawMessage has,
// and nil for any other value. Such bytes are not an array's elements. A pointer has the methods of both kinds of receiver.
func selfEncodingBytes(value any) any {
	v := reflect.ValueOf(value)
	if v.Kind() != reflect.Slice || v.Type().Elem().Kind() != reflect.Uint8 || !encodesItself(reflect.PointerTo(v.Type())) {
		return nil
	}
	pointer := reflect.New(v.Type())
	pointer.Elem().Set(v)
	return pointer.Interface()
}

// elementsOf returns a row's array as a slice, which is not nil even if it is empty.
func elementsOf(array *schemapb.ScalarField) any {
	switch data := array.GetData().(type) {
	case *schemapb.ScalarField_BoolData:
		return append([]bool{}, data.BoolData.GetData()...)
	case *schemapb.ScalarField_LongData:
		return append([]int64{}, data.LongData.GetData()...)
	case *schemapb.ScalarField_FloatData:
		return append([]float32{}, data.FloatData.GetData()...)
	case *schemapb.ScalarField_DoubleData:
		return append([]float64{}, data.DoubleData.GetData()...)
	case *schemapb.ScalarField_StringData:
		return append([]string{}, data.StringData.GetData()...)
	}
	return append([]int32{}, array.GetIntData().GetData()...)
}
