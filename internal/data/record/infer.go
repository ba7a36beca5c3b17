package record

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// maxInferredColumns bounds the memory of Infer. Any further columns become dynamic fields.
const maxInferredColumns = 4096

// longList is a length from which lists of floats are taken for embeddings, and not examined number by number.
const longList = 32

// Choices are the parts of a schema that a file may leave open.
type Choices struct {
	// Key names the key's column. It is "id" if empty.
	Key string
	// AutoID has the collection choose the keys, for a file that has none.
	AutoID bool
	// Vector names the vector's column. It may be empty if only one column could be the vector.
	Vector string
	// MayGroupWithPoints says that the file could write 1200 as 1.200.
	MayGroupWithPoints bool
	// MadeText, unless nil, is told of each column of mostly numbers or truth values that is text, and of the first cell that makes it so.
	MadeText func(column string, row int, cell string)
}

// Infer reads every record, and returns a schema that holds them all. Each field is nullable, and has the widest
// limits. A column is left to the dynamic fields if no field could have its name, or its values are of mixed types.
func Infer(source Source, choices Choices) (schema.Schema, error) {
	var columns []*survey
	byName := map[string]*survey{}
	keyName, rows := cmp.Or(choices.Key, "id"), 0
	err := source(func(r Record) error {
		rows++
		for i, name := range r.Names {
			if byName[name] == nil && len(columns) < maxInferredColumns && !rowNumbers.MatchString(name) {
				byName[name] = &survey{name: name, whole: name == keyName}
				columns = append(columns, byName[name])
			}
			if c := byName[name]; c != nil && !isNull(r.Values[i]) {
				c.add(r.Values[i], rows)
			}
		}
		return nil
	})
	if err != nil {
		return schema.Schema{}, err
	}
	if len(columns) == 0 {
		return schema.Schema{}, errors.New("there are no rows from which to create the collection")
	}
	for _, c := range columns {
		// A program that writes three decimals does so in every cell.
		if c.grouped != "" && !c.ungrouped && (c.pointless || choices.MayGroupWithPoints) && c.field().Type == schema.Double {
			return schema.Schema{}, fmt.Errorf("the points in column %q, as in %s, may separate thousands; "+
				"write integers without them, or create the collection yourself if they are decimal points", c.name, c.grouped)
		}
	}
	vector, err := chooseVector(columns, choices.Vector)
	if err != nil {
		return schema.Schema{}, err
	}
	s := schema.Schema{Vector: vector.name, Dim: vector.dim, AutoID: choices.AutoID, Dynamic: true}
	s.Key, err = chooseKey(byName[keyName], keyName, choices)
	for _, c := range columns {
		if choices.MadeText != nil && c.plainCells > c.oddCells && c.oddCells > 0 && c != vector {
			choices.MadeText(c.name, c.oddRow, string(c.odd))
		}
		const otherFields = 3 // the key, the vector and the dynamic fields
		named := schema.CheckName("field", c.name) == nil && !filter.IsReserved(c.name)
		if f := c.field(); named && f.Type != 0 && c != vector && c.name != s.Key.Name && len(s.Attrs)+otherFields < schema.MaxFields {
			s.Attrs = append(s.Attrs, f)
		}
	}
	return s, err
}

func chooseVector(columns []*survey, name string) (*survey, error) {
	var candidates []string
	for _, c := range columns {
		if c.dim > 0 && (c.name == name || name == "" && c.fractions) {
			candidates = append(candidates, c.name)
		}
	}
	switch {
	case len(candidates) == 1:
		return columns[slices.IndexFunc(columns, func(c *survey) bool { return c.name == candidates[0] })], nil
	case name != "":
		return nil, fmt.Errorf("there is no column %q whose values are lists of numbers, all of one length", name)
	case len(candidates) == 0:
		return nil, errors.New("no column has lists of floats that are all of one length; name the vector's with --vector")
	}
	return nil, fmt.Errorf("any of the columns %q could be the vector; name one with --vector", candidates)
}

func chooseKey(c *survey, name string, choices Choices) (schema.Field, error) {
	switch {
	case choices.AutoID && c == nil:
		return schema.Field{Name: name, Type: schema.Int64}, nil
	case choices.AutoID:
		return schema.Field{}, fmt.Errorf("the file has a column %q; leave out --auto-id, or give the new keys another name with --key", name)
	case c == nil:
		return schema.Field{}, fmt.Errorf("there is no column %q; name the key's column with --key, or add --auto-id", name)
	}
	key := c.field()
	key.Nullable = false
	if c.whole && (key.Type == schema.Float || key.Type == schema.Double) {
		key.Type = schema.Int64
	}
	if key.Type != schema.Int64 && key.Type != schema.String {
		return key, fmt.Errorf("column %q cannot be the key, since it holds neither only integers nor only text", name)
	}
	return key, nil
}

// survey is what one column's values have been so far.
type survey struct {
	name             string
	values, elements kinds
	cells            bool // The values are Text.
	// dim is the length of the values if each could be a vector, and otherwise -1.
	dim int
	// fractions says that the lists are not plainly of integers, as a list of tags may be.
	fractions bool
	vector    []float32
	// grouped is a cell such as 1.200. The column also has a pointless one such as 35, or an ungrouped one such as 1.5 or 1200.
	grouped              Text
	pointless, ungrouped bool
	// whole says that the column is the key's, and that an integer field would take each value.
	whole bool
	// odd is the first of the oddCells, which are neither plain numbers nor truth values, and oddRow is where it is.
	odd                          Text
	oddRow, oddCells, plainCells int
}

// kinds is a set of the types of values.
type kinds uint32

const (
	// untyped is a value that no type of field holds exactly.
	untyped kinds = 1
	// wideInteger is an Int64 that a Double could not hold.
	wideInteger kinds = 1 << 31
)

func kindOf(t schema.Type) kinds { return 1 << t }

// common returns the type that holds all of the kinds exactly, or 0.
func (k kinds) common() schema.Type {
	for t := schema.Bool; t <= schema.Geometry; t++ {
		if k&^wideInteger == kindOf(t) {
			return t
		}
	}
	if k != 0 && k&^(kindOf(schema.Int64)|kindOf(schema.Float)|kindOf(schema.Double)) == 0 {
		return schema.Double
	}
	return 0
}

func (c *survey) field() schema.Field {
	f := schema.Field{Name: c.name, Type: c.values.common(), Nullable: true}
	if f.Type == 0 && c.cells {
		f.Type = schema.String
	}
	if f.Type == schema.Array {
		f.Element, f.MaxCapacity = c.elements.common(), schema.MaxCapacity
		if !f.Element.CanBeElement() {
			f = schema.Field{Name: c.name, Type: schema.JSON, Nullable: true}
		}
	}
	if f.Type == schema.String || f.Element == schema.String {
		f.MaxLength = schema.MaxString
	}
	return f
}

func (c *survey) add(value any, row int) {
	if c.whole {
		_, err := new(builder).convert(value, &schema.Field{Type: schema.Int64})
		c.whole = err == nil
	}
	if cell, ok := value.(Text); ok {
		c.addCell(cell)
	}
	if c.dim >= 0 && c.addVector(value) && c.dim >= longList && c.elements&kindOf(schema.Double) != 0 {
		return
	}
	if text, ok := value.(JSON); ok {
		value = parseJSON(text)
	}
	list, isList := asList(value)
	if !isList {
		kind := scalarKind(value)
		c.values |= kind
		if cell, ok := value.(Text); ok {
			c.countCell(cell, kind, row)
		}
		return
	}
	c.values |= kindOf(schema.Array)
	if len(list) > schema.MaxCapacity {
		c.elements |= untyped
	}
	for _, element := range list {
		if text, ok := element.(JSON); ok {
			element = parseJSON(text)
		}
		c.elements |= scalarKind(element)
	}
	if c.elements&kindOf(schema.Float) != 0 {
		c.elements |= kindOf(schema.Double)
	}
	c.fractions = c.fractions || c.elements&kindOf(schema.Double) != 0
}

var groupedInteger = regexp.MustCompile(`^-?(0|[1-9]\d{0,2}(\.\d{3})*)$`)

func (c *survey) addCell(cell Text) {
	c.cells = true
	switch {
	case c.ungrouped || !groupedInteger.MatchString(string(cell)):
		c.ungrouped = true
	case strings.Contains(string(cell), "."):
		c.grouped = cell
	default:
		c.pointless = true
	}
}

func (c *survey) countCell(cell Text, kind kinds, row int) {
	if kind != untyped && kind != kindOf(schema.String) {
		c.plainCells++
		return
	}
	if c.oddCells == 0 {
		c.odd, c.oddRow = cell, row
	}
	c.oddCells++
}

// addVector reports whether the column could still be the vector.
func (c *survey) addVector(value any) bool {
	var err error
	c.vector, err = appendVector(c.vector[:0], value, schema.Float32Vector)
	if err != nil || len(c.vector) == 0 || c.dim > 0 && len(c.vector) != c.dim {
		c.dim = -1
		return false
	}
	c.dim = len(c.vector)
	c.fractions = c.fractions || slices.ContainsFunc(c.vector, func(x float32) bool { return x != float32(int64(x)) })
	return true
}

func scalarKind(value any) kinds {
	switch x := value.(type) {
	case bool:
		return kindOf(schema.Bool)
	case int64:
		if x > 1<<53 || x < -1<<53 {
			return kindOf(schema.Int64) | wideInteger
		}
		return kindOf(schema.Int64)
	case float32:
		return kindOf(schema.Float)
	case float64:
		return kindOf(schema.Double)
	case number:
		return numberKind(string(x))
	case Decimal:
		const exactDigits = 15 // in a Double
		if strings.Contains(string(x), ".") && len(strings.Trim(strings.Replace(string(x), ".", "", 1), "-0")) > exactDigits {
			return untyped
		}
		return numberKind(string(x))
	case Text:
		return cellKind(string(x))
	case string, Binary:
		return kindOf(schema.String)
	case Time:
		if x.Kind == TimeOfDay {
			return kindOf(schema.String)
		}
		return kindOf(schema.Timestamp)
	case Record, JSON, Document:
		return kindOf(schema.JSON)
	}
	return untyped
}

func numberKind(digits string) kinds {
	if strings.ContainsAny(digits, ".eE") {
		return kindOf(schema.Double)
	}
	n, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return untyped
	}
	return scalarKind(n)
}

// plainNumber matches numbers as programs write them. Text such as 007, +44 or 12E3 is more likely a code.
var plainNumber = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?([eE][-+]\d+)?$`)

func cellKind(text string) kinds {
	switch text {
	case "true", "True", "TRUE", "false", "False", "FALSE":
		return kindOf(schema.Bool)
	}
	if plainNumber.MatchString(text) {
		return numberKind(text)
	}
	return kindOf(schema.String)
}
