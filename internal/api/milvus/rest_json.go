package milvus

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// The types here keep numbers as text until their field's type is known, so that
// no key passes through a float. They are bounded, because a short JSON value can
// take many times its size once decoded.

// maxObject has room for a row with every field at its longest.
const maxObject = 8 << 20

// maxVectorText has room for the widest vector, with every digit of a float64 and indentation.
const maxVectorText = 1 << 20

// decodedJSONBytes estimates the memory that a request takes beyond its text. The decoder
// copies the text a few times, and each value with a name or in quotes becomes a struct.
// The numbers of a vector, which are the bulk of most requests, take less than their text.
func decodedJSONBytes(text []byte) int64 {
	return int64(3*len(text) + 64*bytes.Count(text, []byte(":")) + 16*bytes.Count(text, []byte(`"`)))
}

// countMembers returns how many members the objects in a JSON text have, at any depth.
func countMembers(text []byte) (n int) {
	quoted := false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case c == ':' && !quoted:
			n++
		}
	}
	return n
}

type object map[string]json.RawMessage

func (o *object) UnmarshalJSON(text []byte) error {
	if len(text) > maxObject {
		return fmt.Errorf("an object is over %d bytes", maxObject)
	}
	if len(*o) > maxFields || len(text) > 4*maxFields && countMembers(text) > maxFields {
		return fmt.Errorf("an object has over %d members", maxFields)
	}
	return json.Unmarshal(text, (*map[string]json.RawMessage)(o))
}

// pairs returns the members as parameters, renaming those that REST spells in its own way.
func (o object) pairs() []*commonpb.KeyValuePair {
	return convert(slices.Sorted(maps.Keys(o)), func(key string) *commonpb.KeyValuePair {
		if key == "metricType" {
			return &commonpb.KeyValuePair{Key: "metric_type", Value: textOf(o[key])}
		}
		return &commonpb.KeyValuePair{Key: key, Value: textOf(o[key])}
	})
}

// compact returns the object's text. Unlike Marshal, it spends no six bytes on a "<".
func (o object) compact() json.RawMessage {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	encoder.Encode(o) // its members were just parsed
	return bytes.TrimSpace(text.Bytes())
}

// textOf returns a string's contents, "" for null, and any other value as it is written.
func textOf(value json.RawMessage) (text string) {
	if json.Unmarshal(value, &text) != nil {
		return string(value)
	}
	return text
}

type list[T any] []T

func (l *list[T]) UnmarshalJSON(text []byte) error {
	*l = nil
	decoder := json.NewDecoder(bytes.NewReader(text))
	if open, _ := decoder.Token(); open != json.Delim('[') && open != nil { // text is known to be JSON
		return fmt.Errorf("%.40s is not an array", text)
	}
	for decoder.More() {
		if len(*l) == maxBatch {
			return fmt.Errorf("an array has over %d entries", maxBatch)
		}
		*l = append(*l, *new(T))
		if err := decoder.Decode(&(*l)[len(*l)-1]); err != nil {
			return err
		}
	}
	return nil
}

// oneOrMany takes a lone value as a list of one.
type oneOrMany struct {
	list[json.RawMessage]
	given bool // even as an empty list
}

func (l *oneOrMany) UnmarshalJSON(text []byte) error {
	l.given = true
	if text[0] == '[' {
		return l.list.UnmarshalJSON(text)
	}
	l.list = list[json.RawMessage]{bytes.Clone(text)}
	return nil
}

func isNull(value json.RawMessage) bool { return value == nil || string(value) == "null" }

func isNumber(value json.RawMessage) bool {
	return value[0] == '-' || value[0] >= '0' && value[0] <= '9'
}

func parseVector[T float32 | float64](text json.RawMessage) (floats []T, err error) {
	// The decoder would take a null for 0.
	if len(text) > maxVectorText || bytes.Contains(text, []byte("null")) || json.Unmarshal(text, &floats) != nil {
		return nil, invalid("%.40q is not a vector of 32-bit floats", text)
	}
	return floats, nil
}

// parseRowVector reads a row's vector. One of a narrow type may also be its bytes, in base64.
func parseRowVector(text json.RawMessage, p schema.Precision) ([]float32, error) {
	if p == schema.Float32Vector {
		return parseVector[float32](text)
	}
	if packed, ok := parseBytes(text); ok && len(packed)%p.Size() == 0 {
		floats := make([]float32, len(packed)/p.Size())
		p.Unpack(floats, packed)
		return floats, nil
	}
	doubles, err := parseVector[float64](text)
	if err != nil {
		return nil, err
	}
	floats := convert(doubles, p.Narrow)
	return floats, p.Round(floats)
}

func parseBytes(text json.RawMessage) (packed []byte, ok bool) {
	ok = text[0] == '"' && len(text) <= maxVectorText && json.Unmarshal(text, &packed) == nil
	return packed, ok
}

// spellVector gives 16-bit floats in base64, as Milvus does.
func spellVector(floats []float32, p schema.Precision) any {
	if p.Size() == 2 {
		return p.Pack(nil, floats)
	}
	return floats
}

func parseArray(text json.RawMessage, f schema.Field) (schema.Value, error) {
	var items list[json.RawMessage]
	if err := items.UnmarshalJSON(text); err != nil {
		return schema.Value{}, invalid("field %.80q has type Array: %v", f.Name, err)
	}
	elements := make([]schema.Value, len(items))
	for i, item := range items {
		var err error
		if elements[i], err = parseValue(item, f.ElementField()); err != nil {
			return schema.Value{}, invalid("element %d: %v", i, err)
		}
	}
	return schema.ArrayValue(elements), nil
}

// parseValue reads a value for a key or an attribute. An integer may come in quotes, for
// the sake of languages whose numbers are all floats.
func parseValue(text json.RawMessage, f schema.Field) (v schema.Value, err error) {
	v.Type = f.Type.ValueType()
	if f.Type == schema.Timestamp || f.Type == schema.Geometry {
		v.Type = schema.String // See stored.
	}
	switch v.Type {
	case schema.Array:
		return parseArray(text, f)
	case schema.Dense, schema.Binary, schema.Sparse:
		return parseVectorAttr(text, f)
	case schema.Bool:
		var b bool
		err = json.Unmarshal(text, &b)
		v = schema.BoolValue(b)
	case schema.Int64:
		v.Int, err = strconv.ParseInt(strings.Trim(string(text), `"`), 10, 64)
	case schema.Float:
		v.Float, err = strconv.ParseFloat(string(text), 32)
	case schema.Double:
		v.Float, err = strconv.ParseFloat(string(text), 64)
	case schema.String:
		var s string
		err = json.Unmarshal(text, &s)
		v.Bytes = []byte(s)
	default:
		v.Bytes = text
	}
	narrow := f.Type != v.Type && v.Int != int64(int32(v.Int)) // its column would cut it short
	if err != nil || narrow || isNull(text) {
		return v, invalid("field %.80q has type %v, but was given %.40s", f.Name, f.Type, text)
	}
	return v, nil
}

// parseTemplate reads a filter's template value, whose type only its spelling tells.
func parseTemplate(text json.RawMessage) (*schemapb.TemplateValue, error) {
	var items oneOrMany
	if err := items.UnmarshalJSON(text); err != nil {
		return nil, invalid("exprParams: %v", err)
	}
	f := schema.Field{Name: "exprParams", Type: schema.Int64}
	for _, item := range items.list {
		switch { // a mixed list then fails to parse
		case item[0] == '"':
			f.Type = schema.String
		case item[0] == 't' || item[0] == 'f':
			f.Type = schema.Bool
		case bytes.ContainsAny(item, ".eE"):
			f.Type = schema.Double
		}
	}
	for _, item := range items.list {
		if f.Type == schema.Double && isNumber(item) && !filter.FitsDouble(string(item)) {
			return nil, invalid("exprParams: %.40s would be rounded, since it or its list is written as floats; "+
				"write integers with no point or exponent, in a list of their own", item)
		}
	}
	t, err := templateList(items.list, f)
	if err != nil || text[0] == '[' {
		return t, err
	}
	switch array := t.GetArrayVal(); f.Type {
	case schema.Bool:
		t.Val = &schemapb.TemplateValue_BoolVal{BoolVal: array.GetBoolData().Data[0]}
	case schema.Int64:
		t.Val = &schemapb.TemplateValue_Int64Val{Int64Val: array.GetLongData().Data[0]}
	case schema.Double:
		t.Val = &schemapb.TemplateValue_FloatVal{FloatVal: array.GetDoubleData().Data[0]}
	default:
		t.Val = &schemapb.TemplateValue_StringVal{StringVal: array.GetStringData().Data[0]}
	}
	return t, nil
}

func templateList(items []json.RawMessage, f schema.Field) (*schemapb.TemplateValue, error) {
	values := make([]schema.Value, len(items))
	for i, item := range items {
		var err error
		if values[i], err = parseValue(item, f); err != nil {
			return nil, err
		}
	}
	array := &schemapb.TemplateArrayValue{}
	switch column := columnOf(values, f.Type); f.Type {
	case schema.Bool:
		array.Data = &schemapb.TemplateArrayValue_BoolData{BoolData: column.GetBoolData()}
	case schema.Int64:
		array.Data = &schemapb.TemplateArrayValue_LongData{LongData: column.GetLongData()}
	case schema.Double:
		array.Data = &schemapb.TemplateArrayValue_DoubleData{DoubleData: column.GetDoubleData()}
	default:
		array.Data = &schemapb.TemplateArrayValue_StringData{StringData: column.GetStringData()}
	}
	return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_ArrayVal{ArrayVal: array}}, nil
}

// speller says how a reply spells its values.
type speller struct{ quoteInt64 bool }

const int64Header = "accept-type-allow-int64"

func spellerOf(ctx context.Context) speller { return spellerFor(header(ctx, int64Header)) }

func spellerFor(allowInt64 string) speller {
	// "Accept-Type-Allow-Int64: false" puts Int64 values in quotes, so that a client does not round them. It is off
	// because JSON numbers suit clients that have 64-bit integers. Send it from JavaScript. See docs/compatibility.md.
	return speller{strings.EqualFold(allowInt64, "false")}
}

func (s speller) spell(v schema.Value, t schema.Type) any {
	switch t {
	case schema.Bool:
		return v.Int != 0
	case schema.Float, schema.Double:
		return spellFloat(v.Float, t)
	case schema.String, schema.Timestamp, schema.Geometry:
		return string(v.Bytes)
	case schema.JSON:
		return json.RawMessage(v.Bytes)
	}
	if t == schema.Int64 && s.quoteInt64 {
		return strconv.FormatInt(v.Int, 10)
	}
	return v.Int
}

// spellFloat gives a whole number of up to 64 bits in full. The shortest digits that identify a float
// may be those of another integer, which a filter would not find equal to it.
func spellFloat(x float64, t schema.Type) any {
	switch size := math.Abs(x); {
	case size >= 1<<24 && size < 1<<63 && x == math.Trunc(x):
		return int64(x)
	case t == schema.Float:
		return float32(x)
	}
	return x
}

func (s speller) keys(ids *schemapb.IDs) []any {
	return append(
		convert(ids.GetIntId().GetData(), func(id int64) any { return s.spell(intValue(id), schema.Int64) }),
		convert(ids.GetStrId().GetData(), func(id string) any { return id })...)
}
