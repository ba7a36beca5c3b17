package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// batchBytes makes a write large enough to be quick, and small enough that it
// holds up the other writes to its shard for only a few milliseconds.
const batchBytes = 2 << 20

// Options say how records become rows.
type Options struct {
	// TimeUnit is that of the integers that times are converted to or from.
	TimeUnit TimeUnit
	// Defaults stand in for nulls and missing columns, by the field's name. An export keeps its nulls.
	Defaults map[string]schema.Value
	// Accepted says that the rows come from this collection, or from the one that it is a copy of.
	// They may then be older than a lowered limit, or than an added field.
	Accepted bool
	// Check, unless nil, refuses a row that fits the schema, but that its collection would not take.
	Check func(schema.Row) error
	// WithoutKeys says that the collection will choose the keys, so the records must have none.
	WithoutKeys bool
}

// Rows passes the source's records to visit, which owns them, as batches of rows. Columns are matched to fields
// by name, and the others become dynamic fields.
func Rows(source Source, s *schema.Schema, options Options, visit func(*schema.Rows) error) error {
	b, batch, size := newBuilder(s, options), &schema.Rows{}, 0
	var stopped error // by visit, and so no fault of the record in hand
	err := source(func(r Record) error {
		row, err := b.build(r)
		if err != nil {
			return err
		}
		batch.Append(row)
		size += 16 + len(row.Key.Str) + 4*s.Dim + len(row.Attrs)
		if size >= batchBytes {
			full := batch
			rows := full.Len() + full.Len()/16 + 1 // Rows differ in size, and one too many would copy the batch.
			batch = &schema.Rows{Keys: make([]schema.Key, 0, rows), Vectors: make([]float32, 0, rows*s.Dim), Attrs: make([][]byte, 0, rows)}
			size = 0
			stopped = visit(full)
		}
		return stopped
	})
	if stopped != nil {
		return stopped
	}
	if err != nil || size == 0 {
		return err
	}
	return visit(batch)
}

// CheckColumns says why no row with a file's columns could be built. The sample has a Binary or a Time
// for each column of such a type, and nil for the others.
func CheckColumns(sample Record, s *schema.Schema, options Options) error {
	b := newBuilder(s, options)
	if err := b.fill(sample); err != nil {
		return err
	}
	return b.addExtras()
}

// builder makes one row at a time.
type builder struct {
	Options
	schema   *schema.Schema
	names    []string // of the last record
	exported bool     // as the last record
	targets  []target // for each of names

	// The row in hand.
	key    schema.Value
	vector []float32
	attrs  []schema.Value
	extras Record // the columns that become dynamic fields
}

// target is where a column's values go. The zero value is for a column that becomes a dynamic field.
type target struct {
	ignored, isVector bool
	field             *schema.Field
	into              *schema.Value
}

func newBuilder(s *schema.Schema, options Options) *builder {
	return &builder{Options: options, schema: s, attrs: make([]schema.Value, len(s.Attrs))}
}

// rowNumbers matches the names under which pandas saves a frame's unnamed index, in Parquet and in CSV.
var rowNumbers = regexp.MustCompile(`^(__index_level_\d+__)?$`)

// match finds the target of each column.
func (b *builder) match(names []string) error {
	b.names, b.targets = append(b.names[:0], names...), b.targets[:0]
	seen := make(map[string]bool, len(names))
	for _, name := range names {
		t, err := b.targetOf(name)
		if err != nil {
			return err
		}
		if seen[name] && !t.ignored {
			return fmt.Errorf("column name %q is given twice", name)
		}
		seen[name] = true
		b.targets = append(b.targets, t)
	}
	return nil
}

func (b *builder) targetOf(name string) (target, error) {
	s := b.schema
	switch attr, hidden := s.Attr(name), (&schema.Field{Name: name}).Hidden(); {
	case !utf8.ValidString(name):
		return target{}, fmt.Errorf("column name %q is not UTF-8", name)
	case name == s.Vector && !s.PlacedByKey():
		return target{isVector: true}, nil
	case name == s.Key.Name && b.WithoutKeys:
		return target{}, fmt.Errorf("the collection chooses its own IDs, so a row cannot have %q", name)
	case name == s.Key.Name:
		return target{field: &s.Key, into: &b.key}, nil
	case hidden && !b.exported:
		return target{}, fmt.Errorf("column %q has the name of a hidden field; remove or rename it", name)
	case attr >= 0:
		return target{field: &s.Attrs[attr], into: &b.attrs[attr]}, nil
	case rowNumbers.MatchString(name), hidden:
		return target{ignored: true}, nil
	case b.unfilledField(name) != "":
		return target{}, fmt.Errorf("column %q differs from field %q only in case or spaces; rename it", name, b.unfilledField(name))
	case !s.Dynamic:
		return target{}, fmt.Errorf("the collection has no field %q, and no dynamic fields", name)
	}
	return target{}, nil
}

// unfilledField returns the field that a column was probably meant for, if no column has that field's exact name.
func (b *builder) unfilledField(column string) string {
	fields := []string{b.schema.Key.Name, b.schema.Vector}
	for _, f := range b.schema.Attrs {
		fields = append(fields, f.Name)
	}
	for _, field := range fields {
		if strings.EqualFold(field, strings.Join(strings.Fields(column), "_")) && !slices.Contains(b.names, field) {
			return field
		}
	}
	return ""
}

// build returns a row whose vector is valid until the next call.
func (b *builder) build(r Record) (schema.Row, error) {
	if err := b.fill(r); err != nil {
		return schema.Row{}, err
	}
	if err := b.addExtras(); err != nil {
		return schema.Row{}, err
	}
	if err := b.check(); err != nil {
		return schema.Row{}, err
	}
	key := schema.Key{Int: b.key.Int, Str: string(b.key.Bytes)}
	row := schema.Row{Key: key, Vector: b.vector, Attrs: schema.AppendAttrs(nil, b.attrs)}
	if b.Check != nil {
		return row, b.Check(row)
	}
	return row, nil
}

func (b *builder) fill(r Record) error {
	if b.names == nil || !slices.Equal(r.Names, b.names) || r.Exported != b.exported {
		b.exported = r.Exported
		if err := b.match(r.Names); err != nil {
			return err
		}
		if err := b.checkRequiredColumns(); err != nil {
			return err
		}
	}
	b.key, b.vector = schema.Value{}, b.vector[:0]
	b.extras = Record{Names: b.extras.Names[:0], Values: b.extras.Values[:0]}
	clear(b.attrs)
	if b.schema.PlacedByKey() { // The gateway fills it in.
		b.vector = append(b.vector, make([]float32, b.schema.Dim)...)
	}
	for i, value := range r.Values {
		if err := b.take(i, value); err != nil {
			return errInColumn(r.Names[i], err)
		}
	}
	return nil
}

func (b *builder) checkRequiredColumns() error {
	required := []string{b.schema.Key.Name, b.schema.Vector}
	if b.schema.PlacedByKey() {
		required = required[:1]
	}
	if b.WithoutKeys {
		required = required[1:]
	}
	for _, name := range required {
		if !slices.Contains(b.names, name) {
			return fmt.Errorf("there is no column %q among %.40q", name, b.names[:min(len(b.names), 20)])
		}
	}
	return nil
}

func (b *builder) take(column int, value any) (err error) {
	t := b.targets[column]
	_, hasDefault := b.Defaults[b.names[column]]
	switch {
	case t.ignored || value == nil:
	case t.isVector:
		b.vector, err = appendDense(b.vector, value, b.schema.Dim, b.schema.Precision)
	case value == Text("") && (hasDefault || t.into == &b.key): // An empty cell is then no string.
	case t.field != nil:
		*t.into, err = b.convert(value, t.field)
	case !isNull(value):
		b.extras.Names, b.extras.Values = append(b.extras.Names, b.names[column]), append(b.extras.Values, value)
	}
	return err
}

func isNull(value any) bool {
	text, isJSON := value.(JSON)
	return value == nil || value == Text("") || isJSON && string(text) == "null"
}

func (b *builder) check() error {
	s := b.schema
	if len(b.vector) != s.Dim {
		return fmt.Errorf("field %q has dimension %d, but was given %d floats", s.Vector, s.Dim, len(b.vector))
	}
	if err := schema.CheckVector(b.vector); err != nil {
		return fmt.Errorf("field %q: %w", s.Vector, err)
	}
	if err := s.Precision.Round(b.vector); err != nil {
		return errInField(s.Vector, err)
	}
	if err := b.checkValue(&s.Key, b.key); err != nil && !b.WithoutKeys {
		return fmt.Errorf("field %q: %w", s.Key.Name, err)
	}
	for i := range s.Attrs {
		f := &s.Attrs[i]
		if b.attrs[i].Null() && !b.exports(f.Name) {
			b.attrs[i] = b.Defaults[f.Name]
		}
		switch err := b.checkValue(f, b.attrs[i]); {
		case err == nil:
		case f.Type == schema.String || b.attrs[i].Null(): // These faults are told without the value.
			return fmt.Errorf("field %q: %w", f.Name, err)
		default:
			return errInField(f.Name, err)
		}
	}
	return nil
}

func (b *builder) checkValue(f *schema.Field, v schema.Value) error {
	if b.Accepted || b.exported && f.Type == schema.JSON {
		return f.Check(v)
	}
	return f.CheckNew(v)
}

// exports reports whether the record is of an export that has a column for some field.
func (b *builder) exports(field string) bool { return b.exported && slices.Contains(b.names, field) }

// mayShadow reports whether a dynamic field may have the name of an attribute. Clients cannot see hidden fields, so they may
// use those names. A field that was added follows the dynamic one, in which older rows may have a member of its name.
func (b *builder) mayShadow(attr int) bool {
	f := &b.schema.Attrs[attr]
	return f.Hidden() || attr > b.schema.DynamicAttr() && (b.Accepted || b.exports(f.Name))
}

// addExtras checks the row's dynamic fields, and adds the extra columns to them.
func (b *builder) addExtras() error {
	s := b.schema
	if !s.Dynamic {
		return nil
	}
	dynamic := &b.attrs[s.DynamicAttr()]
	var members map[string]json.RawMessage
	if !dynamic.Null() && (!utf8.Valid(dynamic.Bytes) || json.Unmarshal(dynamic.Bytes, &members) != nil || members == nil) {
		return errors.New("the dynamic fields must be a JSON object")
	}
	for name := range members {
		attr := s.Attr(name)
		if name == s.Key.Name || name == s.Vector || attr >= 0 && !b.mayShadow(attr) {
			return fmt.Errorf("a dynamic field has the name of field %q", name)
		}
		if slices.Contains(b.extras.Names, name) {
			return fmt.Errorf("%q is both a column and a member of %s", name, schema.DynamicField)
		}
	}
	if len(b.extras.Names) == 0 {
		return nil
	}
	text := []byte{'{'}
	if len(members) > 0 {
		text = bytes.Clone(bytes.TrimSpace(dynamic.Bytes))
		text[len(text)-1] = ','
	}
	for i, name := range b.extras.Names {
		if i > 0 {
			text = append(text, ',')
		}
		var err error
		text, err = appendMember(text, name, b.extras.Values[i])
		if err != nil {
			return errInColumn(name, err)
		}
	}
	*dynamic = schema.Value{Type: schema.JSON, Bytes: append(text, '}')}
	return nil
}
