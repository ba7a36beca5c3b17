package archive

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/internal/schema"
)

// decoder makes rows of one file's values.
type decoder struct {
	schema  *schema.Schema
	columns []column

	// The row in hand.
	key    schema.Value
	vector []float32
	attrs  []schema.Value
	extras map[string]any // columns that become dynamic fields
}

type column struct {
	name     string
	unsigned bool
	field    *schema.Field // nil for the vector, and for an extra
	into     *schema.Value
}

func newDecoder(file *parquet.Schema, s *schema.Schema) (*decoder, error) {
	d := &decoder{schema: s, attrs: make([]schema.Value, len(s.Attrs)), extras: map[string]any{}}
	for _, path := range file.Columns() {
		leaf, _ := file.Lookup(path...)
		kind := leaf.Node.Type().String()
		c := column{name: path[0], unsigned: strings.HasPrefix(kind, "INT(") && strings.HasSuffix(kind, "false)")}
		switch attr := s.Attr(c.name); {
		case c.name == s.Vector:
		case len(path) > 1 || leaf.MaxRepetitionLevel > 0 || strings.HasPrefix(kind, "DECIMAL"):
			return nil, fmt.Errorf("column %q is a list, a group or a decimal, which no field can hold; make it JSON text or a double", c.name)
		case c.name == s.Key.Name:
			c.field, c.into = &s.Key, &d.key
		case attr >= 0:
			c.field, c.into = &s.Attrs[attr], &d.attrs[attr]
		case !s.Dynamic:
			return nil, fmt.Errorf("the collection has no field %q, and no dynamic fields", c.name)
		}
		d.columns = append(d.columns, c)
	}
	return d, nil
}

// decode returns a row whose vector is valid until the next call.
func (d *decoder) decode(values parquet.Row) (row schema.Row, err error) {
	d.vector = d.vector[:0]
	clear(d.attrs)
	clear(d.extras)
	for _, v := range values {
		c := &d.columns[v.Column()]
		if err := d.take(c, v); err != nil {
			return row, fmt.Errorf("column %q: %w", c.name, err)
		}
	}
	if err := d.check(); err != nil {
		return row, err
	}
	key := schema.Key{Int: d.key.Int, Str: string(d.key.Bytes)}
	return schema.Row{Key: key, Vector: d.vector, Attrs: schema.AppendAttrs(nil, d.attrs)}, nil
}

func (d *decoder) take(c *column, v parquet.Value) (err error) {
	switch isVector := c.name == d.schema.Vector; {
	case isVector && v.Kind() == parquet.Float:
		d.vector = append(d.vector, v.Float())
	case isVector && v.Kind() == parquet.Double:
		d.vector = append(d.vector, float32(v.Double()))
	case isVector:
		return errors.New("a vector must be a list of floats, with no nulls")
	case c.field != nil:
		*c.into, err = convert(c.plain(v), c.field.Type)
	case !v.IsNull():
		d.extras[c.name] = c.plain(v)
	}
	return err
}

// plain returns v as nil, a bool, an int64, a uint64 too large for that, a float64 or a string.
func (c *column) plain(v parquet.Value) any {
	switch kind := v.Kind(); {
	case v.IsNull():
		return nil
	case kind == parquet.Boolean:
		return v.Boolean()
	case kind == parquet.Int32 && c.unsigned:
		return int64(v.Uint32())
	case kind == parquet.Int32:
		return int64(v.Int32())
	case kind == parquet.Int64 && c.unsigned && v.Int64() < 0:
		return v.Uint64()
	case kind == parquet.Int64:
		return v.Int64()
	case kind == parquet.Float:
		return float64(v.Float())
	case kind == parquet.Double:
		return v.Double()
	}
	return v.String()
}

func convert(plain any, to schema.Type) (schema.Value, error) {
	switch x := plain.(type) {
	case nil:
		return schema.Value{}, nil
	case bool:
		if to == schema.Bool {
			return schema.BoolValue(x), nil
		}
	case int64:
		if to >= schema.Int8 && to <= schema.Int64 {
			return schema.Value{Type: schema.Int64, Int: x}, nil
		}
		if to == schema.Float || to == schema.Double {
			return convert(float64(x), to)
		}
	case float64:
		if to == schema.Float {
			x = float64(float32(x))
		}
		if to == schema.Float || to == schema.Double {
			return schema.Value{Type: to, Float: x}, nil
		}
	case string:
		if to == schema.String || to == schema.JSON {
			return schema.Value{Type: to, Bytes: []byte(x)}, nil
		}
	}
	return schema.Value{}, fmt.Errorf("a value of type %T does not fit a field of type %v", plain, to)
}

func (d *decoder) check() error {
	s := d.schema
	if len(d.vector) != s.Dim {
		return fmt.Errorf("field %q has dimension %d, but was given %d floats", s.Vector, s.Dim, len(d.vector))
	}
	if err := schema.CheckVector(d.vector); err != nil {
		return fmt.Errorf("field %q: %w", s.Vector, err)
	}
	if err := s.Key.Check(d.key); err != nil {
		return fmt.Errorf("field %q: %w", s.Key.Name, err)
	}
	if s.Dynamic {
		if err := d.gather(&d.attrs[len(d.attrs)-1]); err != nil {
			return fmt.Errorf("the dynamic fields: %w", err)
		}
	}
	for i, f := range s.Attrs {
		if err := f.Check(d.attrs[i]); err != nil {
			return fmt.Errorf("field %q: %w", f.Name, err)
		}
	}
	return nil
}

// gather checks the row's dynamic fields, and adds the extra columns to them.
func (d *decoder) gather(dynamic *schema.Value) (err error) {
	var members map[string]json.RawMessage
	if !dynamic.Null() && (json.Unmarshal(dynamic.Bytes, &members) != nil || bytes.Equal(dynamic.Bytes, []byte("null"))) {
		return errors.New("they must be a JSON object")
	}
	for name := range members {
		if name == d.schema.Key.Name || name == d.schema.Vector || d.schema.Attr(name) >= 0 {
			return fmt.Errorf("one has the name of field %q", name)
		}
	}
	if len(d.extras) > 0 {
		for name, member := range members {
			d.extras[name] = member
		}
		dynamic.Type = schema.JSON
		dynamic.Bytes, err = json.Marshal(d.extras)
	}
	return err
}
