package milvus

import (
	"context"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// What a reply keeps in memory for one value, whether or not it is null.
const (
	numberBytes = 8
	textBytes   = 24  // beside the text itself
	arrayBytes  = 160 // beside the elements: each array is two messages and a wrapper
)

const (
	// rowsPerCheck is how many rows of a column are built between two checks that the caller is still there.
	rowsPerCheck = 64
	// bytesPerCharge is how far a reply may grow before the shared budget is told.
	bytesPerCharge = 64 << 10
)

// replyBuilder builds every column of one read's reply, and charges the call for each value as it goes.
//
// The stored size of the rows is no guide to the size of a reply. A default is stored once, a null is not
// stored at all, a shape's text can be forty times its stored size, and many columns can repeat one value.
type replyBuilder struct {
	schema        *schema.Schema
	size, charged int64
}

// charge accounts for more of the reply. It fails if the reply is too large, or the gateway has no room for it.
func (b *replyBuilder) charge(ctx context.Context, bytes int64) error {
	b.size += bytes
	if b.size > read.MaxBytes {
		return read.ErrTooLarge
	}
	if b.size-b.charged < bytesPerCharge {
		return nil
	}
	b.charged = b.size
	return ops.From(ctx).ReserveResult(b.size)
}

// vectors builds the column of the hits' vectors.
func (b *replyBuilder) vectors(ctx context.Context, hits []read.Hit) (*schemapb.FieldData, error) {
	if err := b.charge(ctx, 4*int64(b.schema.Dim)*int64(len(hits))); err != nil {
		return nil, err
	}
	floats := make([]float32, 0, len(hits)*b.schema.Dim)
	for i := range hits {
		floats = append(floats, hits[i].Vector...)
	}
	return &schemapb.FieldData{Field: &schemapb.FieldData_Vectors{Vectors: packedColumn(b.schema.Dim, floats, b.schema.Precision)}}, nil
}

// furtherVectors builds the column of a vector field that does not place rows.
func (b *replyBuilder) furtherVectors(ctx context.Context, f *schema.Field, values []schema.Value) (*schemapb.FieldData, error) {
	if f.Nullable && sdkretry.Has(ctx, sdkretry.IgnoresVectorValidity) && slices.ContainsFunc(values, schema.Value.Null) {
		return nil, invalid("this SDK cannot read the vector field %q, which has nulls, and would give a row another row's vector; "+
			"leave it out of the output fields, or use pymilvus 3, the Node or Java SDK, REST or Tidewater's Go client", f.Name)
	}
	for _, v := range values {
		size := textBytes + int64(len(v.Bytes))
		if f.Type == schema.Dense && !v.Null() { // It is unpacked on the way.
			size += 4 * int64(f.Dim)
		}
		if err := b.charge(ctx, size); err != nil {
			return nil, err
		}
	}
	data := &schemapb.FieldData{Field: &schemapb.FieldData_Vectors{Vectors: vectorAttrColumn(values, f)}}
	if f.Nullable {
		data.ValidData = convert(values, func(v schema.Value) bool { return !v.Null() })
	}
	return data, checkStillWanted(ctx)
}

// scalars builds a column of f's type. It has validity flags if f is nullable, or if any value is null.
func (b *replyBuilder) scalars(ctx context.Context, f *schema.Field, rows int, valueAt func(row int) (schema.Value, error)) (*schemapb.FieldData, error) {
	asMicros := f.Type == schema.Timestamp && sdkretry.Has(ctx, sdkretry.IntegerTimestamps)
	spellNulls := f.Type == schema.JSON && sdkretry.Has(ctx, sdkretry.IgnoresJSONValidity)
	values, valid, flagged := make([]schema.Value, rows), make([]bool, rows), f.Nullable
	for i := range values {
		if i%rowsPerCheck == 0 {
			if err := checkStillWanted(ctx); err != nil {
				return nil, err
			}
		}
		v, err := valueAt(i)
		if err != nil {
			return nil, err
		}
		valid[i], flagged = !v.Null(), flagged || v.Null()
		if spellNulls && v.Null() {
			v = jsonValue([]byte("null"))
		} else if !asMicros {
			v = shown(v, f.Type, b.schema)
		}
		if err := b.charge(ctx, replyBytes(v, f.Type)); err != nil {
			return nil, err
		}
		values[i] = v
	}
	data := &schemapb.FieldData{}
	if flagged {
		data.ValidData = valid
	}
	if asMicros {
		data.Field = &schemapb.FieldData_Scalars{Scalars: microsColumn(values)}
	} else {
		data.Field = &schemapb.FieldData_Scalars{Scalars: fieldColumn(values, f)}
	}
	return data, nil
}

// replyBytes returns how much memory a value takes in a column of type t.
func replyBytes(v schema.Value, t schema.Type) int64 {
	switch t {
	case schema.Array:
		size := int64(arrayBytes)
		for element := range v.Elements() {
			size += replyBytes(element, element.Type)
		}
		return size
	case schema.String, schema.JSON, schema.Timestamp, schema.Geometry:
		return textBytes + int64(len(v.Bytes))
	case schema.Bool:
		return 1
	case schema.Int64, schema.Double:
		return numberBytes
	}
	return numberBytes / 2
}

func microsColumn(timestamps []schema.Value) *schemapb.ScalarField {
	micros := convert(timestamps, func(v schema.Value) int64 { return v.Int })
	return &schemapb.ScalarField{Data: &schemapb.ScalarField_TimestamptzData{TimestamptzData: &schemapb.TimestamptzArray{Data: micros}}}
}

// checkStillWanted fails once the caller of a read has left, so that its reply is built no further.
func checkStillWanted(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return failure.Unavailable.Errorf("the call ended before its reply had been built: %v", err)
	}
	return nil
}
