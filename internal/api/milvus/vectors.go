package milvus

import (
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

var vectorTypes = map[schemapb.DataType]schema.Precision{
	schemapb.DataType_FloatVector: schema.Float32Vector, schemapb.DataType_Float16Vector: schema.Float16Vector,
	schemapb.DataType_BFloat16Vector: schema.BFloat16Vector, schemapb.DataType_Int8Vector: schema.Int8Vector,
}

// placeholderTypes has the type of a search's vectors for each precision.
var placeholderTypes = [...]commonpb.PlaceholderType{
	schema.Float32Vector: commonpb.PlaceholderType_FloatVector, schema.Float16Vector: commonpb.PlaceholderType_Float16Vector,
	schema.BFloat16Vector: commonpb.PlaceholderType_BFloat16Vector, schema.Int8Vector: commonpb.PlaceholderType_Int8Vector,
}

// searchPrecision returns how a search's vectors are encoded. They may be of the field's own type, or floats.
func (f *field) searchPrecision(kind commonpb.PlaceholderType) (schema.Precision, error) {
	own := f.Precision
	switch {
	case kind == commonpb.PlaceholderType_FloatVector:
		return schema.Float32Vector, nil
	case kind == placeholderTypes[own]:
		return own, nil
	case kind == commonpb.PlaceholderType_BinaryVector && own != schema.Float32Vector:
		return own, nil // pymilvus gives that type to any bytes, such as those of a vector that it has just read.
	}
	return 0, invalid("field %q has type %v, but the search has a %v", f.Name, own, kind)
}

// vectors checks a client's column of n vectors, and returns their elements.
func (c *collection) vectors(data *schemapb.FieldData, n int) ([]float32, error) {
	name, dim := c.Schema.Vector, c.Schema.Dim
	switch {
	case data == nil || slices.Contains(data.ValidData, false):
		return nil, invalid("field %q is missing, and is not nullable", name)
	case data.GetVectors().GetDim() != int64(dim):
		return nil, invalid("field %q has dimension %d, but was given dimension %d", name, dim, data.GetVectors().GetDim())
	case c.Schema.Precision != schema.Float32Vector && n*dim > maxElements:
		return nil, invalid("the batch's vectors have over %d elements; send smaller batches", maxElements)
	}
	floats := floatsOf(data.GetVectors(), c.Schema.Precision)
	if len(floats) != n*dim {
		return nil, invalid("field %q has %d floats, but %d rows of dimension %d need %d", name, len(floats), n, dim, n*dim)
	}
	for i := range n {
		if err := schema.CheckVector(floats[i*dim : (i+1)*dim]); err != nil {
			return nil, invalid("field %q, row %d: %v", name, i, err)
		}
	}
	return floats, nil
}

// maxElements keeps a batch of narrow vectors within the size of the largest request, once they are floats.
const maxElements = maxRequest / 4

// floatsOf returns the elements of a column of some precision. There are none if it has another, or a partial element.
func floatsOf(column *schemapb.VectorField, p schema.Precision) []float32 {
	if p == schema.Float32Vector {
		return column.GetFloatVector().GetData()
	}
	packed := packedBytes(column, p)
	if len(packed)%p.Size() != 0 {
		return nil
	}
	floats := make([]float32, len(packed)/p.Size())
	p.Unpack(floats, packed)
	return floats
}

// packedBytes returns the bytes of a column of some precision, or nil if it has another.
func packedBytes(column *schemapb.VectorField, p schema.Precision) []byte {
	switch p {
	case schema.Float16Vector:
		return column.GetFloat16Vector()
	case schema.BFloat16Vector:
		return column.GetBfloat16Vector()
	case schema.Int8Vector:
		return column.GetInt8Vector()
	}
	return codec.FloatBytes(column.GetFloatVector().GetData())
}

// packedColumn is the reverse of floatsOf.
func packedColumn(dim int, floats []float32, p schema.Precision) *schemapb.VectorField {
	column := vectorColumn(dim, floats)
	switch p {
	case schema.Float16Vector:
		column.Data = &schemapb.VectorField_Float16Vector{Float16Vector: p.Pack(nil, floats)}
	case schema.BFloat16Vector:
		column.Data = &schemapb.VectorField_Bfloat16Vector{Bfloat16Vector: p.Pack(nil, floats)}
	case schema.Int8Vector:
		column.Data = &schemapb.VectorField_Int8Vector{Int8Vector: p.Pack(nil, floats)}
	}
	return column
}

func vectorColumn(dim int, floats []float32) *schemapb.VectorField {
	return &schemapb.VectorField{Dim: int64(dim), Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: floats}}}
}
