package parquetio

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// decoder makes rows of one file's values.
type decoder struct {
	schema     *schema.Schema
	columns    []column
	exported   bool
	checkValue func(*schema.Field, schema.Value) error

	// The row in hand.
	key    schema.Value
	vector []float32
	attrs  []schema.Value
	extras map[string]any // columns that become dynamic fields
}

type column struct {
	name     string
	unsigned bool
	isJSON   bool
	ignored  bool
	field    *schema.Field // nil for the vector, and for an extra
	into     *schema.Value
	leaf     parquet.LeafColumn
}

// newDecoder matches a file's columns to fields. The rows of an exported file have been accepted
// before, perhaps by an earlier version, so they are not held to the rules for new values.
func newDecoder(file *parquet.Schema, s *schema.Schema, exported bool) (*decoder, error) {
	d := &decoder{schema: s, exported: exported, attrs: make([]schema.Value, len(s.Attrs)), extras: map[string]any{}, checkValue: (*schema.Field).CheckNew}
	if exported {
		d.checkValue = (*schema.Field).Check
	}
	for _, path := range file.Columns() {
		leaf, _ := file.Lookup(path...)
		kind := leaf.Node.Type().String()
		c := column{name: path[0], leaf: leaf, unsigned: strings.HasPrefix(kind, "INT(") && strings.HasSuffix(kind, "false)"), isJSON: kind == "JSON"}
		repeated := slices.ContainsFunc(d.columns, func(other column) bool { return other.name == c.name })
		switch attr := s.Attr(c.name); {
		case attr < 0 && c.name != s.Key.Name && c.name != s.Vector && pandasIndex.MatchString(c.name):
			c.ignored = true
		case c.name == s.Vector && (repeated || leaf.MaxRepetitionLevel > 1):
			return nil, fmt.Errorf("column %q must be one list of floats", c.name)
		case c.name == s.Vector:
		case attr >= 0 && s.Attrs[attr].Type == schema.Array:
			if repeated || leaf.MaxRepetitionLevel != 1 {
				return nil, fmt.Errorf("column %q must be one list of %v", c.name, s.Attrs[attr].Element)
			}
			c.field, c.into = &s.Attrs[attr], &d.attrs[attr]
		case attr < 0 && exported && (&schema.Field{Name: c.name}).Hidden():
			c.ignored = true // The collection has no partitions, or no time to live.
		case len(path) > 1 || leaf.MaxRepetitionLevel > 0 || strings.HasPrefix(kind, "DECIMAL"):
			return nil, fmt.Errorf("column %q is a list, a group or a decimal, which its field cannot hold; make it JSON text or a double, or the field an Array", c.name)
		case repeated || !utf8.ValidString(c.name):
			return nil, fmt.Errorf("column name %q is given twice, or is not UTF-8", c.name)
		case c.name == s.Key.Name:
			c.field, c.into = &s.Key, &d.key
		case attr >= 0:
			c.field, c.into = &s.Attrs[attr], &d.attrs[attr]
		case unfilledField(file, s, c.name) != "":
			return nil, fmt.Errorf("column %q differs from field %q only in case or spaces; rename it", c.name, unfilledField(file, s, c.name))
		case !s.Dynamic:
			return nil, fmt.Errorf("the collection has no field %q, and no dynamic fields", c.name)
		}
		if c.name != s.Vector && !c.ignored && !keepsMeaning(kind, c.field) {
			return nil, fmt.Errorf("column %q has the type %s, which would not keep its meaning; make it a string, an integer or a float", c.name, kind)
		}
		d.columns = append(d.columns, c)
	}
	return d, nil
}

// pandasIndex matches the name under which pandas saves a frame's unnamed index, which only numbers its rows.
var pandasIndex = regexp.MustCompile(`^__index_level_\d+__$`)

// unfilledField returns the field that a column was probably meant for, if no column has that field's exact name.
func unfilledField(file *parquet.Schema, s *schema.Schema, column string) string {
	fields := []string{s.Key.Name, s.Vector}
	for _, f := range s.Attrs {
		fields = append(fields, f.Name)
	}
	for _, field := range fields {
		filled := slices.ContainsFunc(file.Fields(), func(f parquet.Field) bool { return f.Name() == field })
		if !filled && strings.EqualFold(field, strings.TrimSpace(column)) {
			return field
		}
	}
	return ""
}

// keepsMeaning reports whether the values of a Parquet type mean the same in a field, which is nil for a
// dynamic one. Any type that is not listed does not: UUIDs, 16-bit floats and the like are just bytes.
func keepsMeaning(kind string, field *schema.Field) bool {
	name, _, _ := strings.Cut(kind, "(")
	switch name {
	case "BOOLEAN", "INT", "INT32", "INT64", "FLOAT", "DOUBLE", "STRING", "ENUM", "JSON", "NULL":
		return true
	case "BYTE_ARRAY":
		// Some writers do not mark their text. Only a declared field says that this is text.
		return field != nil
	case "DATE", "TIME", "TIMESTAMP":
		if field != nil && field.Type == schema.Timestamp {
			return name == "TIMESTAMP"
		}
		// Only a declared integer field says that a count of the file's unit is wanted.
		return field != nil && field.Type.IsInteger()
	}
	return false
}

// decode returns a row whose vector is valid until the next call.
func (d *decoder) decode(values parquet.Row) (row schema.Row, err error) {
	d.key, d.vector = schema.Value{}, d.vector[:0]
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
	case c.ignored:
	case isVector && v.Kind() == parquet.Float:
		d.vector = append(d.vector, v.Float())
	case isVector && v.Kind() == parquet.Double:
		d.vector = append(d.vector, float32(v.Double()))
	case isVector:
		return errors.New("a vector must be a list of floats, with no nulls")
	case c.field != nil && c.field.Type == schema.Array:
		return c.takeElement(v)
	case c.field != nil:
		*c.into, err = d.scalar(c, v)
	case !v.IsNull():
		d.extras[c.name], err = c.extra(v)
	}
	return err
}

// extra returns v as the value of a dynamic field.
func (c *column) extra(v parquet.Value) (any, error) {
	plain := c.plain(v)
	switch text, isText := plain.(string); {
	case isText && !utf8.ValidString(text): // which the JSON encoder would quietly mend
		return nil, errors.New("the string is not UTF-8")
	case c.isJSON:
		return json.RawMessage(text), nil
	}
	return plain, nil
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
		if to.IsInteger() {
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
	if err := cmp.Or(s.Precision.Round(d.vector), schema.CheckVector(d.vector)); err != nil {
		return fmt.Errorf("field %q: %w", s.Vector, err)
	}
	if err := s.Key.Check(d.key); err != nil {
		return fmt.Errorf("field %q: %w", s.Key.Name, err)
	}
	if s.Dynamic {
		if err := d.gather(&d.attrs[s.DynamicAttr()]); err != nil {
			return fmt.Errorf("the dynamic fields: %w", err)
		}
	}
	for i, f := range s.Attrs {
		if err := d.checkValue(&f, d.attrs[i]); err != nil {
			return fmt.Errorf("field %q: %w", f.Name, err)
		}
	}
	return nil
}

// gather checks the row's dynamic fields, and adds the extra columns to them.
func (d *decoder) gather(dynamic *schema.Value) (err error) {
	var members map[string]json.RawMessage
	if !dynamic.Null() && (!utf8.Valid(dynamic.Bytes) || json.Unmarshal(dynamic.Bytes, &members) != nil || members == nil) {
		return errors.New("they must be a JSON object")
	}
	for name := range members {
		// A field that was added follows the dynamic one, in which older rows may have a member of its name.
		attr := d.schema.Attr(name)
		if name == d.schema.Key.Name || name == d.schema.Vector || attr >= 0 && !(d.exported && attr > d.schema.DynamicAttr()) {
			return fmt.Errorf("one has the name of field %q", name)
		}
	}
	if len(d.extras) > 0 {
		if err := schema.CheckJSONEscapes(dynamic.Bytes); err != nil { // The members' names are about to be encoded again.
			return err
		}
		for name, member := range members {
			if _, taken := d.extras[name]; taken {
				return fmt.Errorf("%q is both a column and a member of %s", name, schema.DynamicField)
			}
			d.extras[name] = member
		}
		var text bytes.Buffer
		encoder := json.NewEncoder(&text)
		encoder.SetEscapeHTML(false)
		err = encoder.Encode(d.extras)
		*dynamic = schema.Value{Type: schema.JSON, Bytes: bytes.TrimSpace(text.Bytes())}
	}
	return err
}
