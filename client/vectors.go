package client

import (
	"cmp"
	"fmt"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file converts further vector fields to and from their columns.

// Sparse is the value of a SparseFloatVector: a weight, which is not negative, for each of some indices.
type Sparse map[uint32]float32

func (s Sparse) packed() []byte {
	elements := make([]schema.SparseElement, 0, len(s))
	for index, weight := range s {
		elements = append(elements, schema.SparseElement{Index: index, Weight: weight})
	}
	return schema.SparseValue(elements).Bytes
}

func isVector(t schemapb.DataType) bool {
	return isDense(t) || t == schemapb.DataType_BinaryVector || t == schemapb.DataType_SparseFloatVector
}

// furtherColumn is scalarColumn for a vector in Row.Fields. A nil takes no place in it.
func furtherColumn(f *schemapb.FieldSchema, values []any) (_ *schemapb.FieldData, err error) {
	valid, vectors := make([]bool, len(values)), &schemapb.VectorField{}
	switch f.DataType {
	case schemapb.DataType_SparseFloatVector:
		rows := &schemapb.SparseFloatArray{}
		for i, row := range as[Sparse](values, valid, &err) {
			valid[i] = valid[i] && (row != nil || !f.Nullable)
			if valid[i] {
				rows.Contents = append(rows.Contents, row.packed())
			}
		}
		vectors.Data = &schemapb.VectorField_SparseFloatVector{SparseFloatVector: rows}
	case schemapb.DataType_BinaryVector:
		packed, each := flatten[byte](values, valid, &err)
		vectors.Dim, vectors.Data = int64(8*each), &schemapb.VectorField_BinaryVector{BinaryVector: packed}
	default:
		floats, dim := flatten[float32](values, valid, &err)
		if err == nil {
			vectors, err = vectorColumn(f.DataType, floats, dim)
		}
	}
	return &schemapb.FieldData{FieldName: f.Name, Type: f.DataType, Field: &schemapb.FieldData_Vectors{Vectors: vectors}, ValidData: valid}, err
}

// flatten is as for vectors. It joins those that are not nil, and returns the length that they must all have.
func flatten[T any](values []any, valid []bool, err *error) (all []T, each int) {
	for i, row := range as[[]T](values, valid, err) {
		valid[i] = row != nil
		each = cmp.Or(each, len(row))
		if valid[i] && (len(row) != each || each == 0) {
			*err = fmt.Errorf("the vector of row %d has %d elements, unlike the field's", i, len(row))
		}
		all = append(all, row...)
	}
	return all, each
}

// furtherAt returns the nth vector of a column that is not null.
func furtherAt(column *schemapb.VectorField, n int) any {
	switch data := column.Data.(type) {
	case *schemapb.VectorField_SparseFloatVector:
		sparse := Sparse{}
		for e := range (schema.Value{Bytes: data.SparseFloatVector.Contents[n]}).SparseElements() {
			sparse[e.Index] = e.Weight
		}
		return sparse
	case *schemapb.VectorField_BinaryVector:
		size := int(column.Dim) / 8
		return data.BinaryVector[n*size:][:size:size]
	}
	return vectorAt(column, n)
}
