package milvus

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/base/failure"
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
}

func (c *collection) output(names []string) (output, error) {
	out := output{collection: c}
	if len(names) > maxOutputFields {
		return out, invalid("there are %d output fields, over the limit of %d", len(names), maxOutputFields)
	}
	for _, name := range names {
		switch f := c.field(name); {
		case f != nil:
			out.add(f)
		case name == "*":
			for i := range c.fields {
				out.add(&c.fields[i])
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
	}
	return hits * each
}

// data returns the columns, which an empty result must have too.
func (out *output) data(ctx context.Context, hits []read.Hit) ([]*schemapb.FieldData, error) {
	columns := make([]*schemapb.FieldData, len(out.columns))
	for i, f := range out.columns {
		data := &schemapb.FieldData{Type: f.dataType, FieldName: f.Name, FieldId: int64(f.ID), IsDynamic: f.dynamic()}
		columns[i] = data
		if f == out.vector {
			data.Field = &schemapb.FieldData_Vectors{Vectors: out.vectorsOf(hits)}
			continue
		}
		values, err := out.values(ctx, f, hits)
		if err != nil {
			return nil, err
		}
		if f.Nullable && !f.dynamic() {
			data.ValidData = convert(values, func(v schema.Value) bool { return !v.Null() })
		}
		data.Field = &schemapb.FieldData_Scalars{Scalars: out.replyColumn(ctx, f, values)}
		if err := cmp.Or(out.checkShadowed(f, values), out.retype(ctx, data, f, values)); err != nil {
			return nil, err
		}
	}
	return columns, nil
}

// rowsPerCheck is how many rows of a column are read between two checks that the caller is still there.
const rowsPerCheck = 64

// values returns a field's value in each hit.
func (out *output) values(ctx context.Context, f *field, hits []read.Hit) ([]schema.Value, error) {
	var wanted map[string]bool
	if f.dynamic() && out.members != nil {
		wanted = make(map[string]bool, len(out.members))
		for _, name := range out.members {
			wanted[name] = true
		}
	}
	values := make([]schema.Value, len(hits))
	for i := range hits {
		if i%rowsPerCheck == 0 {
			if err := checkStillWanted(ctx); err != nil {
				return nil, err
			}
		}
		values[i] = out.value(f, hits[i].Row)
		if wanted != nil && !values[i].Null() {
			values[i].Bytes = filter.SelectMembers(values[i].Bytes, wanted)
		}
	}
	return values, nil
}

// checkStillWanted fails once the caller of a read has left, so that its reply is built no further.
func checkStillWanted(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return failure.Unavailable.Errorf("the call ended before its reply had been built: %v", err)
	}
	return nil
}

func (out *output) vectorsOf(hits []read.Hit) *schemapb.VectorField {
	floats := make([]float32, 0, len(hits)*out.Schema.Dim)
	for i := range hits {
		floats = append(floats, hits[i].Vector...)
	}
	return packedColumn(out.Schema.Dim, floats, out.Schema.Precision)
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
