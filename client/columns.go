package client

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

const dynamicField = "$meta"

// columns turns rows into what the protocol carries.
func (c *Collection[K]) columns(rows []Row[K]) ([]*schemapb.FieldData, error) {
	var floats []float32
	keys, undeclared := make([]any, len(rows)), make([]any, len(rows))
	for i, row := range rows {
		if len(row.Vector) != len(rows[0].Vector) {
			return nil, refuse("row %d has dimension %d, and row 0 has %d", i, len(row.Vector), len(rows[0].Vector))
		}
		rest := maps.Clone(row.Fields)
		for _, f := range c.scalars {
			delete(rest, f.Name)
		}
		if keys[i], floats = row.Key, append(floats, row.Vector...); len(rest) > 0 {
			if undeclared[i] = rest; !c.dynamic {
				return nil, refuse("row %d has fields that collection %q does not: %v", i, c.name, rest)
			}
		}
	}
	var columns []*schemapb.FieldData
	if c.vector != nil {
		vectors, err := vectorColumn(c.vector.DataType, floats, len(floats)/max(len(rows), 1))
		if err != nil {
			return nil, err
		}
		columns = append(columns, &schemapb.FieldData{FieldName: c.vector.Name, Type: c.vector.DataType, Field: &schemapb.FieldData_Vectors{Vectors: vectors}})
	} else if len(floats) > 0 {
		return nil, refuse("collection %q has no field for Row.Vector", c.name)
	}
	var failed error
	add := func(f *schemapb.FieldSchema, values []any) {
		column, err := fieldColumn(f, values)
		if columns = append(columns, column); err != nil {
			failed = refuse("field %q: %v", f.Name, err)
		}
	}
	add(c.key, keys)
	for _, f := range c.scalars {
		values := make([]any, len(rows))
		for i, row := range rows {
			values[i] = row.Fields[f.Name]
			if f.DataType == schemapb.DataType_JSON && !f.Nullable && isNilSliceOrMap(values[i]) {
				values[i] = json.RawMessage("null") // The field cannot be null, but it can hold JSON's null.
			}
		}
		add(f, values)
	}
	if c.dynamic {
		add(&schemapb.FieldSchema{Name: dynamicField, DataType: schemapb.DataType_JSON}, undeclared)
	}
	return columns, failed
}

func isNilSliceOrMap(value any) bool {
	v := reflect.ValueOf(value)
	return (v.Kind() == reflect.Slice || v.Kind() == reflect.Map) && v.IsNil()
}

// scalarColumn holds values, of which nil is null, as is a nil pointer, map or slice.
func scalarColumn(name string, t schemapb.DataType, values []any) (*schemapb.FieldData, error) {
	var err error
	valid := make([]bool, len(values))
	s := &schemapb.ScalarField{}
	switch t {
	case schemapb.DataType_Bool:
		s.Data = &schemapb.ScalarField_BoolData{BoolData: &schemapb.BoolArray{Data: as[bool](values, valid, &err)}}
	case schemapb.DataType_Int64:
		s.Data = &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: as[int64](values, valid, &err)}}
	case schemapb.DataType_Float:
		s.Data = &schemapb.ScalarField_FloatData{FloatData: &schemapb.FloatArray{Data: as[float32](values, valid, &err)}}
	case schemapb.DataType_Double:
		s.Data = &schemapb.ScalarField_DoubleData{DoubleData: &schemapb.DoubleArray{Data: as[float64](values, valid, &err)}}
	case schemapb.DataType_Geometry:
		s.Data = &schemapb.ScalarField_GeometryWktData{GeometryWktData: &schemapb.GeometryWktArray{Data: as[string](values, valid, &err)}}
	case schemapb.DataType_VarChar, schemapb.DataType_Timestamptz: // JSON spells a time.Time in RFC 3339.
		s.Data = &schemapb.ScalarField_StringData{StringData: &schemapb.StringArray{Data: as[string](values, valid, &err)}}
	case schemapb.DataType_JSON:
		texts := &schemapb.JSONArray{}
		for _, text := range as[json.RawMessage](values, valid, &err) {
			texts.Data = append(texts.Data, text)
		}
		s.Data = &schemapb.ScalarField_JsonData{JsonData: texts}
	default:
		s.Data = &schemapb.ScalarField_IntData{IntData: &schemapb.IntArray{Data: as[int32](values, valid, &err)}}
	}
	column := &schemapb.FieldData{FieldName: name, Type: t, Field: &schemapb.FieldData_Scalars{Scalars: s}, ValidData: valid}
	return column, err
}

// as converts values to a column's type, and marks those that are not null as valid. It sets *err on failure.
func as[T any](values []any, valid []bool, err *error) []T {
	typed := make([]T, len(values))
	for i := 0; i < len(values) && *err == nil; i++ {
		if raw, isRaw := values[i].(json.RawMessage); values[i] == nil || isRaw && raw == nil {
			continue
		}
		typed[i], valid[i] = values[i].(T)
		if !valid[i] {
			valid[i], *err = convert(values[i], &typed[i])
		}
	}
	return typed
}

// convert stores a value of another type by way of JSON, which accepts an int for an int64
// and refuses 1.5. It reports false for a null, and refuses what JSON would quietly change.
func convert(value, into any) (valid bool, err error) {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return false, err
	}
	text := bytes.TrimSpace(encoded.Bytes())
	if string(text) == "null" {
		return false, nil
	}
	// The encoder writes this escape for a byte that is not UTF-8, and a real U+FFFD as it is.
	if bytes.Contains(bytes.ReplaceAll(text, []byte(`\\`), nil), []byte(`\ufffd`)) {
		return false, errors.New("a string is not UTF-8")
	}
	v := reflect.Indirect(reflect.ValueOf(value))
	switch into.(type) {
	case *string, *json.RawMessage:
		if hasBytes(reflect.ValueOf(value)) {
			return false, errors.New("a []byte would be stored in base64; convert it to a string or a json.RawMessage")
		}
	case *int32, *int64:
		// JSON has only the digits that tell a float from its neighbours, and zeros after them.
		if v.Kind() == reflect.Float64 && math.Abs(v.Float()) >= 1<<53 || v.Kind() == reflect.Float32 && math.Abs(v.Float()) >= 1<<24 {
			return false, fmt.Errorf("the float %g is too large to stand for one integer", v.Float())
		}
	}
	return true, json.Unmarshal(text, into)
}

// hasBytes reports whether the JSON encoder would write any part of a value in base64.
func hasBytes(v reflect.Value) bool {
	if !v.IsValid() || encodesItself(v.Type()) || v.CanAddr() && encodesItself(reflect.PointerTo(v.Type())) {
		return false
	}
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		return hasBytes(v.Elem())
	case reflect.Slice, reflect.Array, reflect.Map:
		element := v.Type().Elem()
		if v.Kind() == reflect.Slice && element.Kind() == reflect.Uint8 && !encodesItself(reflect.PointerTo(element)) {
			return v.Len() > 0
		}
		for _, member := range v.Seq2() {
			if hasBytes(member) {
				return true
			}
		}
	case reflect.Struct:
		for field, member := range v.Fields() {
			if (field.IsExported() || field.Anonymous) && field.Tag.Get("json") != "-" && hasBytes(member) {
				return true
			}
		}
	}
	return false
}

func encodesItself(t reflect.Type) bool {
	return t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

func keysIn[K Key](ints *schemapb.LongArray, strings *schemapb.StringArray) []K {
	if keys, ok := any(ints.GetData()).([]K); ok {
		return keys
	}
	return any(strings.GetData()).([]K)
}

// hitsOf is the reverse of columns. Numbers inside JSON come back as json.Number.
func hitsOf[K Key](keyName, vectorName string, keys []K, columns []*schemapb.FieldData) ([]Hit[K], error) {
	hits := make([]Hit[K], len(keys))
	for i := range hits {
		hits[i].Key = keys[i]
	}
	for _, column := range columns {
		valid := 0 // A null takes no place in a column of vectors.
		for i := range hits {
			switch vectors := column.GetVectors(); {
			case column.FieldName == keyName || len(column.ValidData) > 0 && !column.ValidData[i]:
				continue
			case vectors == nil:
				if err := hits[i].set(column, i); err != nil {
					return nil, err
				}
			case column.FieldName == vectorName:
				hits[i].Vector = vectorAt(vectors, i)
			default:
				hits[i].makeFields()[column.FieldName] = furtherAt(vectors, valid)
			}
			valid++
		}
	}
	return hits, nil
}

func (r *Row[K]) makeFields() map[string]any {
	if r.Fields == nil {
		r.Fields = make(map[string]any)
	}
	return r.Fields
}

func (r *Row[K]) set(column *schemapb.FieldData, i int) error {
	r.makeFields()
	var value any
	switch data := column.GetScalars().GetData().(type) {
	case *schemapb.ScalarField_BoolData:
		value = data.BoolData.Data[i]
	case *schemapb.ScalarField_IntData:
		value = data.IntData.Data[i]
	case *schemapb.ScalarField_LongData:
		value = data.LongData.Data[i]
	case *schemapb.ScalarField_FloatData:
		value = data.FloatData.Data[i]
	case *schemapb.ScalarField_DoubleData:
		value = data.DoubleData.Data[i]
	case *schemapb.ScalarField_StringData:
		value = data.StringData.Data[i]
		if column.Type == schemapb.DataType_Timestamptz {
			t, err := time.Parse(time.RFC3339, data.StringData.Data[i])
			if err != nil {
				return err
			}
			value = t
		}
	case *schemapb.ScalarField_GeometryWktData:
		value = data.GeometryWktData.Data[i]
	case *schemapb.ScalarField_ArrayData:
		value = elementsOf(data.ArrayData.Data[i])
	case *schemapb.ScalarField_JsonData:
		decoder := json.NewDecoder(bytes.NewReader(data.JsonData.Data[i]))
		if decoder.UseNumber(); column.IsDynamic {
			return decoder.Decode(&r.Fields)
		}
		if err := decoder.Decode(&value); err != nil {
			return err
		}
	}
	r.Fields[column.FieldName] = value
	return nil
}
