package milvus

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// retype gives a reply's column another type if its SDK predates the field's own, or nulls. Such an SDK decodes by the reply's type, not the schema's.
func (c *collection) retype(ctx context.Context, column *schemapb.FieldData, f *field, values []schema.Value) error {
	if (f.Type == schema.Timestamp || f.Type == schema.Geometry) && sdkretry.Has(ctx, sdkretry.LacksTextTypes) {
		texts := convert(values, func(v schema.Value) schema.Value { return shown(v, f.Type, &c.Schema) })
		column.Type = schemapb.DataType_VarChar
		column.Field = &schemapb.FieldData_Scalars{Scalars: fieldColumn(texts, &schema.Field{Type: schema.String})}
	}
	if !slices.Contains(column.ValidData, false) || !sdkretry.Has(ctx, sdkretry.IgnoresValidity) {
		return nil
	}
	texts := make([]schema.Value, len(values))
	for i, v := range values {
		text, err := json.Marshal(plainValue(shown(v, f.Type, &c.Schema), f.Type))
		if err != nil {
			return invalid("this SDK cannot read the field %q, which has nulls; leave it out of the output fields, or use pymilvus 2.5 or later", f.Name)
		}
		texts[i] = jsonValue(text)
	}
	column.Type = schemapb.DataType_JSON
	column.Field = &schemapb.FieldData_Scalars{Scalars: fieldColumn(texts, &schema.Field{Type: schema.JSON})}
	return nil
}

// plainValue returns a value in the form that json.Marshal takes.
func plainValue(v schema.Value, t schema.Type) any {
	switch {
	case v.Null():
		return nil
	case t == schema.JSON:
		return json.RawMessage(v.Bytes)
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
