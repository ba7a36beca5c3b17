package milvus

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/schema"
)

// output is the fields that a read returns.
type output struct {
	*collection
	columns []*field
	members []string // the dynamic fields, if only some are wanted

	wantAttrs, wantVector bool
}

func (c *collection) output(names []string) (output, error) {
	o := output{collection: c}
	if len(names) > 1024 {
		return o, invalid("there are %d output fields, over the limit of 1024", len(names))
	}
	for _, name := range names {
		switch f := c.field(name); {
		case f != nil:
			o.add(f)
		case name == "*":
			for i := range c.fields {
				o.add(&c.fields[i])
			}
		case !c.Schema.Dynamic:
			return o, invalid("output field %.80q does not exist", name)
		case name == "" || strings.ContainsAny(name, "(["): // an aggregate or a path
			return o, unsupported("the output field %.80q", name)
		case !slices.Contains(o.members, name):
			o.members = append(o.members, name)
		}
	}
	if slices.ContainsFunc(o.columns, (*field).dynamic) {
		o.members = nil
	} else if o.members != nil {
		o.add(c.field(schema.DynamicField))
	}
	return o, nil
}

func (o *output) add(f *field) {
	if !slices.Contains(o.columns, f) {
		o.columns = append(o.columns, f)
		o.wantAttrs, o.wantVector = o.wantAttrs || f.attr >= 0, o.wantVector || f == o.vector
	}
}

// names returns the fields as clients look for them in a reply.
func (o *output) names() []string {
	var names []string
	for _, f := range o.columns {
		if !f.dynamic() || o.members == nil {
			names = append(names, f.Name)
		}
	}
	return append(names, o.members...)
}

// size guesses how many bytes that many hits will take.
func (o *output) size(hits int64) int64 {
	each := int64(read.HitBytes)
	if o.wantVector {
		each += 4 * int64(o.Schema.Dim)
	}
	if o.wantAttrs {
		each += 256
	}
	return hits * each
}

// data returns the columns, which an empty result must have too.
func (o *output) data(hits []read.Hit) []*schemapb.FieldData {
	return convert(o.columns, func(f *field) *schemapb.FieldData {
		data := &schemapb.FieldData{Type: f.dataType, FieldName: f.Name, FieldId: f.id, IsDynamic: f.dynamic()}
		if f == o.vector {
			data.Field = &schemapb.FieldData_Vectors{Vectors: o.vectorsOf(hits)}
			return data
		}
		values := convert(hits, func(hit read.Hit) schema.Value { return o.value(f, hit.Row) })
		if f.Nullable && !f.dynamic() {
			data.ValidData = convert(values, func(v schema.Value) bool { return !v.Null() })
		}
		data.Field = &schemapb.FieldData_Scalars{Scalars: columnOf(values, f.Type)}
		return data
	})
}

func (o *output) vectorsOf(hits []read.Hit) *schemapb.VectorField {
	floats := make([]float32, 0, len(hits)*o.Schema.Dim)
	for i := range hits {
		floats = append(floats, hits[i].Vector...)
	}
	return vectorColumn(o.Schema.Dim, floats)
}

func (o *output) value(f *field, row schema.Row) schema.Value {
	switch {
	case f == o.key && f.Type == schema.String:
		return stringValue(row.Key.Str)
	case f == o.key:
		return intValue(row.Key.Int)
	}
	v := schema.Attr(row.Attrs, f.attr)
	var members map[string]json.RawMessage
	if f.dynamic() && o.members != nil && !v.Null() && json.Unmarshal(v.Bytes, &members) == nil {
		maps.DeleteFunc(members, func(name string, _ json.RawMessage) bool { return !slices.Contains(o.members, name) })
		v.Bytes, _ = json.Marshal(members) // they were just parsed
	}
	return v
}

func keyOf(hit read.Hit) schema.Key { return hit.Key }
