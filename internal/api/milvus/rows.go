package milvus

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// maxBatch is as many rows of 128 dimensions as fit in a request.
const maxBatch = maxRequest / (4 * 128)

// rowBytes is about what the gateway keeps for each row of a batch, beside its values.
const rowBytes = 96

// reserveRows charges a call for what n rows take beyond their request. Default values
// are not in the request, and can make the rows far larger than it is.
func (c *collection) reserveRows(ctx context.Context, n int) error {
	each := rowBytes
	if c.Schema.Precision != schema.Float32Vector {
		each += 4 * c.Schema.Dim
	}
	for i := range c.fields {
		each += len(c.fields[i].fallback.Bytes)
	}
	bytes := min(int64(min(n, maxBatch))*int64(each), 2*maxRequest)
	if bytes <= admission.CallBytes {
		return nil
	}
	return ops.From(ctx).Reserve(bytes)
}

// rows checks a client's columns and turns them into n rows. Without keyed, the
// keys must be absent and are left zero.
func (c *collection) rows(ctx context.Context, data []*schemapb.FieldData, n int, keyed bool) (schema.Rows, error) {
	return c.decodeRows(ctx, data, n, keyed, false)
}

// decodeRows can also decode partial rows. Any field but the key may then be left out, and gets no default.
func (c *collection) decodeRows(ctx context.Context, data []*schemapb.FieldData, n int, keyed, partial bool) (rows schema.Rows, err error) {
	if n < 1 || n > maxBatch {
		return rows, invalid("the batch has %d rows (num_rows); it must have 1 to %d", n, maxBatch)
	}
	var room [schema.MaxFields]*schemapb.FieldData
	given := room[:len(c.fields)]
	if err := c.sortColumns(given, data); err != nil {
		return rows, err
	}
	var attrs []column
	for i := range c.fields {
		switch f := &c.fields[i]; {
		case partial && given[i] == nil && f != c.key:
		case f == c.vector:
			rows.Vectors, err = c.vectors(given[i], n)
		case f == c.key:
			rows.Keys, err = c.keys(given[i], n, keyed)
		default:
			attrs = append(attrs, column{field: f, schema: &c.Schema, lenient: c.lenient})
			err = attrs[len(attrs)-1].open(given[i], n)
		}
		if err != nil {
			return rows, err
		}
	}
	rows.Attrs, err = c.attrs(ctx, attrs, n)
	return rows, err
}

// sortColumns puts each column at the position of its field.
func (c *collection) sortColumns(given, data []*schemapb.FieldData) error {
	for _, d := range data {
		i := slices.IndexFunc(c.fields, func(f field) bool {
			return f.Name == d.FieldName || d.FieldName == "" && (int64(f.ID) == d.FieldId || d.IsDynamic && f.dynamic())
		})
		switch {
		case i < 0:
			return invalid("field %.80q does not exist in collection %q", d.FieldName, c.Name)
		case given[i] != nil:
			return invalid("field %q is given twice", c.fields[i].Name)
		case !c.fields[i].takes(d.Type):
			return invalid("field %q has type %v, but was given %v", c.fields[i].Name, c.fields[i].dataType, d.Type)
		}
		given[i] = d
	}
	return nil
}

func (c *collection) keys(data *schemapb.FieldData, n int, keyed bool) ([]schema.Key, error) {
	keys := make([]schema.Key, n)
	if !keyed {
		if given, _ := valuesOf(data.GetScalars(), c.key.Type); given > 0 {
			return nil, invalid("primary key %q has auto_id, so an insert cannot give it", c.key.Name)
		}
		return keys, nil
	}
	source := column{field: c.key}
	if err := source.open(data, n); err != nil {
		return nil, err
	}
	for i := range keys {
		v, err := source.next(i)
		if err != nil {
			return nil, err
		}
		keys[i] = schema.Key{Int: v.Int, Str: string(v.Bytes)}
	}
	return keys, nil
}

func (c *collection) attrs(ctx context.Context, columns []column, n int) ([][]byte, error) {
	attrs := make([][]byte, n)
	values, dynamic := make([]schema.Value, len(c.Schema.Attrs)), c.Schema.DynamicAttr()
	var all []byte // rows share it, so that there is no allocation for each
	if c.target != nil && c.target[0].ID != 0 {
		values[c.Schema.Attr(schema.PartitionField)] = intValue(c.target[0].ID)
	}
	for i := 0; i < n && len(values) > 0; i++ {
		var err error
		for j := 0; j < len(columns) && err == nil; j++ {
			if ctx.Err() != nil { // One shape can take a second to validate.
				return nil, ops.EndedInParsing(ctx)
			}
			values[columns[j].attr], err = columns[j].next(i)
		}
		if err == nil && dynamic >= 0 {
			values[dynamic], err = c.dynamicValue(values[dynamic], i)
		}
		if err != nil {
			return nil, err
		}
		start := len(all)
		if all = schema.AppendAttrs(all, values); len(all) > start {
			attrs[i] = all[start:len(all):len(all)]
		}
		// Default values can make rows far larger than their request.
		if len(all) > 2*maxRequest {
			return nil, invalid("the batch is too large once its default values are filled in; send smaller batches")
		}
	}
	return attrs, nil
}

// dynamicValue checks a row's dynamic fields, and returns null if there are none.
func (c *collection) dynamicValue(v schema.Value, row int) (schema.Value, error) {
	if v.Null() {
		return v, nil
	}
	var members map[string]json.RawMessage
	if json.Unmarshal(v.Bytes, &members) != nil {
		return v, invalid("field %q, row %d: the dynamic fields must be a JSON object", schema.DynamicField, row)
	}
	for i := range c.fields {
		if name := c.fields[i].Name; members[name] != nil && !c.lenient {
			return v, invalid("row %d has a dynamic field with the name of field %q", row, name)
		}
	}
	if len(members) == 0 {
		return schema.Value{}, nil
	}
	return v, nil
}

// column reads one attribute of a request, row by row.
type column struct {
	*field
	schema  *schema.Schema         // for its timezone
	value   func(int) schema.Value // nil if the field was left out
	valid   []bool                 // empty if every row has a value
	padded  bool                   // rows without a value take a place too
	lenient bool                   // as in collection
	taken   int

	defaultChecked bool
}

func (c *column) open(data *schemapb.FieldData, n int) (err error) {
	if data == nil {
		if !c.Nullable && c.fallback.Null() {
			return invalid("field %q is missing, and is not nullable", c.Name)
		}
		return nil
	}
	var count int
	if c.Type.IsVector() {
		count, c.value, err = vectorValues(data.GetVectors(), &c.Field)
	} else {
		count, c.value = valuesOf(data.GetScalars(), c.Type)
	}
	if err != nil {
		return err
	}
	c.valid, c.padded = data.ValidData, count == n
	present := n
	for _, valid := range c.valid {
		if !valid {
			present--
		}
	}
	if len(c.valid) != 0 && len(c.valid) != n {
		return invalid("field %q has %d validity flags for %d rows (num_rows)", c.Name, len(c.valid), n)
	}
	if count != n && count != present {
		return invalid("field %q has %d values of type %v for %d rows (num_rows)", c.Name, count, c.Type, present)
	}
	return nil
}

func (c *column) next(row int) (schema.Value, error) {
	v := c.fallback
	given := c.value != nil && (len(c.valid) == 0 || c.valid[row])
	if given {
		v = c.value(c.taken)
		c.taken++
	} else if c.padded {
		c.taken++
	}
	if c.dynamic() && (len(v.Bytes) == 0 || string(v.Bytes) == "{}") {
		return schema.Value{}, nil
	}
	v, err := stored(v, c.Type, c.schema)
	if err == nil && !c.lenient && (given || !c.defaultChecked) {
		err = c.CheckNew(v)
	}
	c.defaultChecked = c.defaultChecked || !given
	if err != nil {
		return v, invalid("field %q, row %d: %v", c.Name, row, err)
	}
	return v, nil
}

// takes reports whether a column of a type can hold f's values. See describedSchema for who sends a time as a VarChar.
func (f *field) takes(t schemapb.DataType) bool {
	return t == f.dataType || t == schemapb.DataType_String && f.Type == schema.String ||
		t == schemapb.DataType_VarChar && (f.Type == schema.Timestamp || f.Type == schema.Geometry)
}
