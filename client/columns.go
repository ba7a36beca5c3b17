package client

import (
	"bytes"
	"encoding/json"
	"maps"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

const dynamicField = "$meta"

// columns turns rows into what the protocol carries.
func (c *Collection[K]) columns(rows []Row[K]) ([]*schemapb.FieldData, error) {
	vectors := &schemapb.VectorField{}
	var floats []float32
	keys, undeclared := make([]any, len(rows)), make([]any, len(rows))
	for i, row := range rows {
		if vectors.Dim = int64(len(rows[0].Vector)); len(row.Vector) != len(rows[0].Vector) {
			return nil, refuse("row %d has dimension %d, and row 0 has %d", i, len(row.Vector), vectors.Dim)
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
	vectors.Data = &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: floats}}
	columns := []*schemapb.FieldData{{FieldName: c.vector.Name, Type: c.vector.DataType, Field: &schemapb.FieldData_Vectors{Vectors: vectors}}}

	var failed error
	add := func(name string, t schemapb.DataType, values []any) {
		column, err := scalarColumn(name, t, values)
		if columns = append(columns, column); err != nil {
			failed = refuse("field %q: %v", name, err)
		}
	}
	add(c.key.Name, c.key.DataType, keys)
	for _, f := range c.scalars {
		values := make([]any, len(rows))
		for i, row := range rows {
			values[i] = row.Fields[f.Name]
		}
		add(f.Name, f.DataType, values)
	}
	if c.dynamic {
		add(dynamicField, schemapb.DataType_JSON, undeclared)
	}
	return columns, failed
}

// scalarColumn holds values, of which nil is null.
func scalarColumn(name string, t schemapb.DataType, values []any) (*schemapb.FieldData, error) {
	var err error
	s := &schemapb.ScalarField{}
	switch t {
	case schemapb.DataType_Bool:
		s.Data = &schemapb.ScalarField_BoolData{BoolData: &schemapb.BoolArray{Data: as[bool](values, &err)}}
	case schemapb.DataType_Int64:
		s.Data = &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: as[int64](values, &err)}}
	case schemapb.DataType_Float:
		s.Data = &schemapb.ScalarField_FloatData{FloatData: &schemapb.FloatArray{Data: as[float32](values, &err)}}
	case schemapb.DataType_Double:
		s.Data = &schemapb.ScalarField_DoubleData{DoubleData: &schemapb.DoubleArray{Data: as[float64](values, &err)}}
	case schemapb.DataType_VarChar:
		s.Data = &schemapb.ScalarField_StringData{StringData: &schemapb.StringArray{Data: as[string](values, &err)}}
	case schemapb.DataType_JSON:
		texts := &schemapb.JSONArray{}
		for _, text := range as[json.RawMessage](values, &err) {
			texts.Data = append(texts.Data, text)
		}
		s.Data = &schemapb.ScalarField_JsonData{JsonData: texts}
	default:
		s.Data = &schemapb.ScalarField_IntData{IntData: &schemapb.IntArray{Data: as[int32](values, &err)}}
	}
	column := &schemapb.FieldData{FieldName: name, Type: t, Field: &schemapb.FieldData_Scalars{Scalars: s}}
	for _, v := range values {
		column.ValidData = append(column.ValidData, v != nil)
	}
	return column, err
}

// as converts values to a column's type, by way of JSON if they have another,
// which accepts an int for an int64 and refuses 1.5. It sets *err on failure.
func as[T any](values []any, err *error) []T {
	typed := make([]T, len(values))
	for i := 0; i < len(values) && *err == nil; i++ {
		var ok bool
		if typed[i], ok = values[i].(T); ok || values[i] == nil {
			continue
		}
		var text []byte
		if text, *err = json.Marshal(values[i]); *err == nil {
			*err = json.Unmarshal(text, &typed[i])
		}
	}
	return typed
}

func keysIn[K Key](ints *schemapb.LongArray, strings *schemapb.StringArray) []K {
	if keys, ok := any(ints.GetData()).([]K); ok {
		return keys
	}
	return any(strings.GetData()).([]K)
}

// hits is the reverse of columns. Numbers inside JSON come back as json.Number.
func (c *Collection[K]) hits(keys []K, columns []*schemapb.FieldData) ([]Hit[K], error) {
	hits := make([]Hit[K], len(keys))
	for i := range hits {
		hits[i].Key = keys[i]
		for _, column := range columns {
			if column.FieldName == c.key.Name || len(column.ValidData) > 0 && !column.ValidData[i] {
				continue
			}
			if err := hits[i].set(column, i); err != nil {
				return nil, err
			}
		}
	}
	return hits, nil
}

func (r *Row[K]) set(column *schemapb.FieldData, i int) error {
	if vectors := column.GetVectors(); vectors != nil {
		dim := int(vectors.Dim)
		r.Vector = vectors.GetFloatVector().GetData()[i*dim : (i+1)*dim : (i+1)*dim]
		return nil
	}
	if r.Fields == nil {
		r.Fields = make(map[string]any)
	}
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
