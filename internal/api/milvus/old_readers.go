package milvus

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A field goes in a column of another type if its SDK predates that of the field, or nulls. Such an SDK decodes by the reply's type, not the schema's.

// replyType returns the type of the column that holds a field's values in some hits.
func (out *output) replyType(ctx context.Context, f *field, hits []read.Hit) schemapb.DataType {
	hasNull := func(hit read.Hit) bool { return out.value(f, hit.Row).Null() }
	switch {
	case f.Nullable && out.losesNulls(ctx, f) && slices.ContainsFunc(hits, hasNull):
		return schemapb.DataType_JSON
	case (f.Type == schema.Timestamp || f.Type == schema.Geometry) && sdkretry.Has(ctx, sdkretry.LacksTextTypes):
		return schemapb.DataType_VarChar
	}
	return f.dataType
}

func (out *output) losesNulls(ctx context.Context, f *field) bool {
	return sdkretry.Has(ctx, sdkretry.IgnoresValidity) ||
		out.ofSearch && f.Type == schema.Array && sdkretry.Has(ctx, sdkretry.IgnoresArrayValidityInHits)
}

// describedSchema returns the declared schema, with a VarChar for each field whose type the caller's SDK would reject.
func (c *collection) describedSchema(ctx context.Context) *schemapb.CollectionSchema {
	rejected := func(f *schemapb.FieldSchema) bool {
		return f.DataType == schemapb.DataType_Timestamptz && sdkretry.Has(ctx, sdkretry.RejectsTimestampFields) ||
			f.DataType == schemapb.DataType_Geometry && sdkretry.Has(ctx, sdkretry.RejectsGeometryFields)
	}
	if !slices.ContainsFunc(c.declared.Fields, rejected) {
		return c.declared
	}
	described := proto.CloneOf(c.declared)
	for _, f := range described.Fields {
		if rejected(f) {
			f.DataType = schemapb.DataType_VarChar
			f.TypeParams = withPairs(f.TypeParams, []*commonpb.KeyValuePair{{Key: "max_length", Value: "65535"}}, nil)
		}
	}
	return described
}

// retypedColumn builds a column of VarChar, or of JSON in which each null is spelt out.
func (out *output) retypedColumn(ctx context.Context, reply *replyBuilder, f *field, as schema.Type, hits []read.Hit) (*schemapb.FieldData, error) {
	isText := f.Type == schema.String || f.Type == schema.Timestamp || f.Type == schema.Geometry
	quotesShow := isText && sdkretry.Has(ctx, sdkretry.ReadsJSONAsText)
	return reply.scalars(ctx, &schema.Field{Type: as, Nullable: f.Nullable}, len(hits), func(i int) (schema.Value, error) {
		v := shown(out.value(f, hits[i].Row), f.Type, &out.Schema)
		if as == schema.String {
			return v, nil
		}
		text, err := json.Marshal(plainValue(v, f.Type))
		if err != nil || quotesShow {
			return v, invalid("this SDK cannot read the field %q, which has nulls; leave it out of the output fields, "+
				"filter by \"%[1]s is not null\", or use version 2.5 or later", f.Name)
		}
		return jsonValue(text), nil
	})
}

// plainValue returns a value in the form that json.Marshal takes.
func plainValue(v schema.Value, t schema.Type) any {
	switch {
	case v.Null():
		return nil
	case t == schema.Array:
		elements := []any{}
		for element := range v.Elements() {
			elements = append(elements, plainValue(element, element.Type))
		}
		return elements
	case v.Type == schema.Bool:
		return v.Int != 0
	case v.Type == schema.String:
		return string(v.Bytes)
	case v.Type == schema.Int64:
		return v.Int
	}
	return json.Number(strconv.FormatFloat(v.Float, 'e', -1, 64)) // With an exponent, even a whole number is read as a float.
}
