package milvus

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// columnsOf turns JSON rows into the columns that gRPC clients send.
func (c *collection) columnsOf(rows []json.RawMessage) ([]*schemapb.FieldData, error) {
	builders := make([]columnBuilder, len(c.fields))
	for i, text := range rows {
		var row object
		if err := row.UnmarshalJSON(text); err != nil {
			return nil, invalid("row %d is not a JSON object of at most %d bytes", i, maxObject)
		}
		for j := range c.fields { // the dynamic field is last, and takes what is left
			if err := builders[j].take(c, &c.fields[j], row); err != nil {
				return nil, invalid("row %d: %v", i, err)
			}
		}
		if !c.Schema.Dynamic && len(row) > 0 {
			return nil, invalid("row %d: field %.80q does not exist in collection %q", i, slices.Min(slices.Collect(maps.Keys(row))), c.Name)
		}
	}
	data := make([]*schemapb.FieldData, len(c.fields))
	for j, b := range builders {
		f := &c.fields[j]
		if data[j] = (&schemapb.FieldData{FieldName: f.Name, Type: f.dataType, ValidData: b.valid}); f == c.vector {
			data[j].Field = &schemapb.FieldData_Vectors{Vectors: packedColumn(c.Schema.Dim, b.floats, c.Schema.Precision)}
		} else if f.Type.IsVector() {
			data[j].Field = &schemapb.FieldData_Vectors{Vectors: vectorAttrColumn(b.values, &f.Field)}
		} else {
			data[j].Field = &schemapb.FieldData_Scalars{Scalars: fieldColumn(b.values, &f.Field)}
		}
	}
	return data, nil
}

type columnBuilder struct {
	valid  []bool
	values []schema.Value
	floats []float32
}

// take moves a row's value of f into the column.
func (b *columnBuilder) take(c *collection, f *field, row object) error {
	text := row[f.Name]
	if f.dynamic() {
		text = row.compact()
	}
	delete(row, f.Name)
	if b.valid = append(b.valid, !isNull(text)); isNull(text) {
		return nil
	}
	if f != c.vector {
		v, err := parseValue(text, f.Field)
		b.values = append(b.values, v)
		return err
	}
	floats, err := parseRowVector(text, c.Schema.Precision)
	if b.floats = append(b.floats, floats...); err == nil && len(floats) != c.Schema.Dim {
		return invalid("field %q has dimension %d, but was given dimension %d", f.Name, c.Schema.Dim, len(floats))
	}
	return err
}

// maxTable bounds the text of a reply's rows, which is copied as it grows.
const maxTable = read.MaxBytes / 4

// table is the rows of a reply, still in their columns.
type table struct {
	snapshot uint64 // the session_ts to show, or zero
	speller
	rows    int
	columns []*schemapb.FieldData

	// A search has these too.
	keyName string
	keys    []any
	scores  []float32
	cursor  string // of an iterator's page
}

// scoreMember is where a hit has its score, beside its fields.
const scoreMember = "distance"

var errScoreHidesField = invalid("a REST search returns each score as %q, which would hide the field of that name; "+
	"list the other output fields and read that one with entities/get, or search over gRPC", scoreMember)

// reply returns the whole text of a successful read. It spells one row at a time, since a map for each
// would take far more than the text. Rows are larger as text, so it charges the call as it goes.
func (t table) reply(ctx context.Context, topks []int64) ([]byte, error) {
	fillers, row := convert(t.columns, t.filler), record{}
	text := bytes.NewBufferString(`{"code":0,"data":[`)
	encoder := json.NewEncoder(text)
	encoder.SetEscapeHTML(false) // which would spend six bytes on a "<"
	encode := func(v any) error {
		err := encoder.Encode(v)
		if err == nil {
			text.Truncate(text.Len() - 1) // The encoder ends each value with a newline.
		}
		return err
	}
	for i, charged := 0, 0; i < t.rows; i++ {
		if err := checkStillWanted(ctx); err != nil {
			return nil, err
		}
		clear(row)
		for _, fill := range fillers {
			fill(row, i)
		}
		if t.keys != nil {
			row[t.keyName] = t.keys[i]
			if _, clashes := row[scoreMember]; clashes {
				return nil, errScoreHidesField
			}
			row[scoreMember] = t.scores[i]
		}
		if i > 0 {
			text.WriteByte(',')
		}
		if err := encode(row); err != nil {
			return nil, err
		}
		if text.Len() > maxTable {
			return nil, invalid("the result is over %d MiB as JSON; give a lower limit or fewer fields, or use gRPC", maxTable>>20)
		}
		if text.Cap() > charged {
			charged = text.Cap()
			if err := ops.From(ctx).ReserveResult(int64(charged)); err != nil {
				return nil, err
			}
		}
	}
	text.WriteByte(']')
	if len(topks) > 0 {
		text.WriteString(`,"topks":`)
		encode(topks) // It cannot fail.
	}
	if t.cursor != "" {
		text.WriteString(`,"cursor":"` + t.cursor + `"`)
	}
	if t.snapshot != 0 {
		text.WriteString(`,"session_ts":"` + spellTimestamp(t.snapshot) + `"`)
	}
	text.WriteByte('}')
	return text.Bytes(), nil
}

// filler returns a function that puts a column's value in a row.
func (t table) filler(column *schemapb.FieldData) func(row record, i int) {
	name, kind := column.FieldName, fieldTypes[column.Type]
	if column.GetVectors() != nil {
		return vectorFiller(column)
	}
	element := fieldTypes[column.GetScalars().GetArrayData().GetElementType()]
	_, value := valuesOf(column.GetScalars(), kind)
	return func(row record, i int) {
		switch {
		case column.IsDynamic:
			var members map[string]json.RawMessage
			json.Unmarshal(value(i).Bytes, &members) // checked when it was written
			for name, member := range members {
				row[name] = member
			}
		case len(column.ValidData) > 0 && !column.ValidData[i]:
			row[name] = nil
		case kind == schema.Array:
			row[name] = convert(slices.Collect(value(i).Elements()), func(v schema.Value) any { return t.spell(v, element) })
		default:
			row[name] = t.spell(value(i), kind)
		}
	}
}
