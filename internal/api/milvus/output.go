package milvus

import (
	"context"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

const (
	// maxOutputFields bounds the work of a read, since each name is compared with the rest.
	maxOutputFields = 1024
	// usualAttrBytes is a guess at a row's attributes, before any has been read.
	usualAttrBytes = 256
)

// output is the fields that a read returns.
type output struct {
	*collection
	columns []*field
	members []string // the dynamic fields, if only some are wanted
	// declaredLater has the fields that have taken over dynamic fields' names since the snapshot of an iterator.
	declaredLater map[string]bool

	wantAttrs, wantVector bool
	ofSearch              bool
}

func (c *collection) output(names []string) (output, error) {
	out := output{collection: c}
	if len(names) > maxOutputFields {
		return out, invalid("there are %d output fields, over the limit of %d", len(names), maxOutputFields)
	}
	for _, name := range names {
		switch f := c.field(name); {
		case f != nil && f.Computed():
			return out, invalid("field %q is the output of a BM25 function, which cannot be read; ask for %q", name, f.BM25Of)
		case f != nil:
			out.add(f)
		case name == "*":
			for i := range c.fields {
				if !c.fields[i].Computed() {
					out.add(&c.fields[i])
				}
			}
		case !c.Schema.Dynamic:
			return out, invalid("output field %.80q does not exist", name)
		case name == "" || strings.ContainsAny(name, "(["): // an aggregate or a path
			return out, unsupported("the output field %.80q", name)
		case !slices.Contains(out.members, name):
			out.members = append(out.members, name)
		}
	}
	if slices.ContainsFunc(out.columns, (*field).dynamic) {
		out.members = nil
	} else if out.members != nil {
		out.add(c.field(schema.DynamicField))
	}
	return out, nil
}

func (out *output) add(f *field) {
	if !slices.Contains(out.columns, f) {
		out.columns = append(out.columns, f)
		out.wantAttrs, out.wantVector = out.wantAttrs || f.attr >= 0, out.wantVector || f == out.vector
	}
}

// has reports whether a reply will name a field.
func (out *output) has(name string) bool {
	return slices.Contains(out.members, name) || slices.ContainsFunc(out.columns, func(f *field) bool { return f.Name == name })
}

// names returns the fields as clients look for them in a reply.
func (out *output) names() []string {
	var names []string
	for _, f := range out.columns {
		if !f.dynamic() || out.members == nil {
			names = append(names, f.Name)
		}
	}
	return append(names, out.members...)
}

// size guesses how many bytes that many hits will take.
func (out *output) size(hits int64) int64 {
	each := int64(read.HitBytes)
	if out.wantVector {
		each += 4 * int64(out.Schema.Dim)
	}
	if out.wantAttrs {
		each += usualAttrBytes
		for i := range out.Schema.Attrs {
			each += int64(out.Schema.Attrs[i].VectorBytes())
		}
	}
	return hits * each
}

// data returns the columns, which an empty result must have too.
func (out *output) data(ctx context.Context, reply *replyBuilder, hits []read.Hit) ([]*schemapb.FieldData, error) {
	columns := make([]*schemapb.FieldData, len(out.columns))
	for i, f := range out.columns {
		as := out.replyType(ctx, f, hits)
		data, err := out.column(ctx, reply, f, as, hits)
		if err != nil {
			return nil, err
		}
		data.Type, data.FieldName, data.FieldId, data.IsDynamic = as, f.Name, int64(f.ID), f.dynamic()
		columns[i] = data
	}
	return columns, nil
}

func (out *output) column(ctx context.Context, reply *replyBuilder, f *field, as schemapb.DataType, hits []read.Hit) (*schemapb.FieldData, error) {
	switch {
	case f == out.vector:
		return reply.vectors(ctx, hits)
	case f.isVector():
		return reply.furtherVectors(ctx, &f.Field, convert(hits, func(hit read.Hit) schema.Value { return out.value(f, hit.Row) }))
	case f.dynamic():
		return out.dynamicColumn(ctx, reply, f, hits)
	case as != f.dataType:
		return out.retypedColumn(ctx, reply, f, fieldTypes[as], hits)
	}
	return reply.scalars(ctx, &f.Field, len(hits), func(i int) (schema.Value, error) { return out.value(f, hits[i].Row), nil })
}

// dynamicColumn returns the wanted dynamic fields of each hit. It leaves out those that were written before
// fields of their names were added, which an SDK would show in place of the fields' own values.
func (out *output) dynamicColumn(ctx context.Context, reply *replyBuilder, f *field, hits []read.Hit) (*schemapb.FieldData, error) {
	wanted, declared := map[string]bool{}, map[string]bool{}
	for _, name := range out.members {
		wanted[name] = true
	}
	for _, added := range out.Schema.Attrs[f.attr+1:] {
		if !added.Hidden() {
			declared[added.Name] = true
		}
	}
	none := jsonValue([]byte("{}"))
	return reply.scalars(ctx, &schema.Field{Type: schema.JSON}, len(hits), func(i int) (schema.Value, error) {
		v := out.value(f, hits[i].Row)
		if v.Null() {
			return none, nil
		}
		if len(wanted) > 0 {
			v.Bytes = filter.SelectMembers(v.Bytes, wanted)
		}
		if err := out.checkShadowed(v.Bytes); err != nil {
			return v, err
		}
		if len(declared) > 0 {
			v.Bytes = filter.DropMembers(v.Bytes, declared)
		}
		return v, nil
	})
}

func (out *output) value(f *field, row schema.Row) schema.Value {
	switch {
	case f == out.key && f.Type == schema.String:
		return stringValue(row.Key.Str)
	case f == out.key:
		return intValue(row.Key.Int)
	}
	return f.Filled(schema.Attr(row.Attrs, f.attr))
}

func keyOf(hit read.Hit) schema.Key { return hit.Key }
