package milvus

import (
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file defines, reads and returns the vector fields that are attributes: every one but the vector that places a row.

func isVectorType(t schemapb.DataType) bool {
	_, dense := vectorTypes[t]
	return dense || t == schemapb.DataType_BinaryVector || t == schemapb.DataType_SparseFloatVector
}

// addVectorField makes the first dense vector that is not nullable the one that places rows, and any other an attribute.
func addVectorField(s *schema.Schema, f *schemapb.FieldSchema) error {
	precision, dense := vectorTypes[f.DataType]
	field := schema.Field{ID: schema.FieldID(f.FieldID), Name: f.Name, Nullable: f.Nullable, Dim: typeParam(f, "dim"), Precision: precision}
	switch {
	case f.IsPrimaryKey || f.DefaultValue.GetData() != nil:
		return invalid("vector field %.80q cannot be the primary key or have a default value", f.Name)
	case dense && !f.Nullable && s.Vector == "":
		s.VectorID, s.Vector, s.Dim, s.Precision = field.ID, f.Name, field.Dim, precision
		return schema.CheckName("field", f.Name)
	case dense:
		field.Type = schema.Dense
	case f.DataType == schemapb.DataType_BinaryVector:
		field.Type = schema.Binary
	case field.Dim != 0:
		return invalid("sparse field %.80q cannot have a dimension", f.Name)
	default:
		field.Type = schema.Sparse
	}
	s.Attrs = append(s.Attrs, field)
	return nil
}

// vectorValues is valuesOf for a vector attribute. A column of the wrong kind has no values.
func vectorValues(column *schemapb.VectorField, f *schema.Field) (int, func(int) schema.Value, error) {
	if f.Type == schema.Sparse {
		n, value := indexed(column.GetSparseFloatVector().GetContents(), schema.UnsortedSparse)
		return n, value, nil
	}
	packed, size := column.GetBinaryVector(), f.VectorBytes()
	if f.Type == schema.Dense {
		packed = packedBytes(column, f.Precision)
	}
	if len(packed) > 0 && (column.GetDim() != int64(f.Dim) || len(packed)%size != 0) {
		return 0, nil, invalid("field %q has dimension %d, but was given dimension %d in %d bytes", f.Name, f.Dim, column.GetDim(), len(packed))
	}
	return len(packed) / size, func(i int) schema.Value { return schema.Value{Type: f.Type, Bytes: packed[i*size:][:size]} }, nil
}

// vectorAttrColumn is the reverse of vectorValues. A null takes no place in it.
func vectorAttrColumn(values []schema.Value, f *schema.Field) *schemapb.VectorField {
	var rows [][]byte
	dim := int64(f.Dim)
	for _, v := range values {
		if !v.Null() {
			rows = append(rows, v.Bytes)
		}
		if v.Type == schema.Sparse {
			for e := range v.SparseElements() {
				dim = max(dim, int64(e.Index)+1)
			}
		}
	}
	switch f.Type {
	case schema.Sparse:
		sparse := &schemapb.SparseFloatArray{Contents: rows, Dim: dim}
		return &schemapb.VectorField{Dim: dim, Data: &schemapb.VectorField_SparseFloatVector{SparseFloatVector: sparse}}
	case schema.Binary:
		return &schemapb.VectorField{Dim: dim, Data: &schemapb.VectorField_BinaryVector{BinaryVector: slices.Concat(rows...)}}
	}
	return packedColumn(f.Dim, schema.Value{Bytes: slices.Concat(rows...)}.Floats(f.Precision), f.Precision)
}
