package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// number is a JSON number, or a Text that is to be read as a number.
type number string

// errNoFit means that a value is of the wrong kind for its field.
var errNoFit = errors.New("no fit")

// convert returns a value as a field holds it. The result has yet to be checked against the field's limits.
func (b *builder) convert(value any, f *schema.Field) (schema.Value, error) {
	v, err := b.convertTyped(b.unquoted(typed(value, f), f.Type), f)
	if errors.Is(err, errNoFit) {
		return v, fmt.Errorf("%s does not fit a field of type %v", describe(value), f.Type)
	}
	return v, err
}

// typed reads JSON and Text as a field calls for, and returns other values as they are.
func typed(value any, f *schema.Field) any {
	isList := f.Type == schema.Dense || f.Type == schema.Binary // appendDense reads the text of those itself.
	switch x := value.(type) {
	case JSON:
		if f.Type != schema.JSON && !isList || x[0] == 'n' {
			return parseJSON(x)
		}
	case Document:
		if isList {
			return typed(x.value(), f)
		}
		if f.Type != schema.JSON && f.Type != schema.String { // which keep its text
			return parseJSON(x.value())
		}
	case Text:
		return parseText(string(x), f)
	}
	return value
}

// unquoted reads a string as a number or a truth value if the field takes no text. Many programs write 64-bit integers so.
func (b *builder) unquoted(value any, t schema.Type) any {
	switch t {
	case schema.Int8, schema.Int16, schema.Int32, schema.Int64, schema.Float, schema.Double:
		return unquotedNumber(value)
	case schema.Timestamp:
		if b.TimeUnit != 0 {
			return unquotedNumber(value)
		}
	case schema.Bool:
		if text, ok := value.(string); ok && cellKind(text) == kindOf(schema.Bool) {
			return strings.EqualFold(text, "true")
		}
	}
	return value
}

// unquotedNumber returns any value but the text of a number as it is. Unmarked binary may be a number's own bytes, so it is not read.
func unquotedNumber(value any) any {
	text, ok := value.(string)
	if ok && numberPattern.MatchString(strings.TrimSpace(text)) {
		return number(strings.TrimSpace(text))
	}
	return value
}

func parseText(text string, f *schema.Field) any {
	trimmed := strings.TrimSpace(text)
	switch {
	case f.Type == schema.String && (text != "" || !f.Nullable):
		return text
	case trimmed == "":
		return nil
	case f.Type == schema.Bool:
		if truth, err := strconv.ParseBool(trimmed); err == nil {
			return truth
		}
	case f.Type != schema.JSON && numberPattern.MatchString(trimmed):
		return number(trimmed)
	}
	return trimmed
}

var numberPattern = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)

func (b *builder) convertTyped(value any, f *schema.Field) (schema.Value, error) {
	if value == nil {
		return schema.Value{}, nil
	}
	switch f.Type {
	case schema.Bool:
		if truth, ok := value.(bool); ok {
			return schema.BoolValue(truth), nil
		}
	case schema.Int8, schema.Int16, schema.Int32, schema.Int64:
		n, err := b.toInteger(value)
		return schema.Value{Type: schema.Int64, Int: n}, err
	case schema.Float:
		x, err := toFloat(value)
		return schema.Value{Type: f.Type, Float: float64(float32(x))}, err
	case schema.Double:
		x, err := toFloat(value)
		return schema.Value{Type: f.Type, Float: x}, err
	case schema.String:
		return toString(value)
	case schema.JSON:
		return toJSON(value)
	case schema.Array:
		return b.toArray(value, f)
	case schema.Timestamp:
		return b.toTimestamp(value)
	case schema.Geometry:
		return toGeometry(value)
	case schema.Dense, schema.Binary, schema.Sparse:
		return toVectorAttr(value, f)
	}
	return schema.Value{}, errNoFit
}

// toInteger accepts whole floats, which is how pandas saves a column of integers that has nulls.
func (b *builder) toInteger(value any) (int64, error) {
	switch x := value.(type) {
	case int64:
		return x, nil
	case float32:
		return wholeFloat(float64(x), 1<<24)
	case float64:
		return wholeFloat(x, 1<<53)
	case Decimal:
		return wholeDigits(string(x))
	case number:
		n, err := wholeDigits(string(x))
		if _, zeros, hasPoint := strings.Cut(string(x), "."); err == nil && len(zeros) == 3 {
			return 0, fmt.Errorf("the point in %s may separate thousands; write the integer without it", x)
		} else if err == nil && hasPoint {
			return wholeFloat(float64(n), 1<<53)
		}
		return n, err
	case Time:
		return b.TimeUnit.count(x.At)
	}
	return 0, errNoFit
}

// wholeFloat refuses a float that is too large to have held every digit of an integer.
func wholeFloat(x, limit float64) (int64, error) {
	if x != math.Trunc(x) {
		return 0, errNoFit
	}
	if math.Abs(x) >= limit {
		return 0, fmt.Errorf("%g was saved as a float, and may have lost digits; save it as an integer", x)
	}
	return int64(x), nil
}

// wholeDigits refuses an exponent, which is how a spreadsheet saves a long ID whose last digits it has dropped.
func wholeDigits(digits string) (int64, error) {
	if strings.ContainsAny(digits, "eE") {
		return 0, fmt.Errorf("%.60s has an exponent, and may have lost digits; write the integer in full", digits)
	}
	whole, fraction, _ := strings.Cut(digits, ".")
	n, err := strconv.ParseInt(whole, 10, 64)
	if err != nil || strings.Trim(fraction, "0") != "" {
		return 0, errNoFit
	}
	return n, nil
}

func toFloat(value any) (float64, error) {
	switch x := value.(type) {
	case int64:
		return float64(x), nil
	case float32:
		return float64(x), nil
	case float64:
		return x, nil
	case Decimal:
		return toFloat(number(x))
	case number:
		if parsed, err := strconv.ParseFloat(string(x), 64); err == nil {
			return parsed, nil
		}
	}
	return 0, errNoFit
}

func toString(value any) (schema.Value, error) {
	switch x := value.(type) {
	case string:
		return schema.Value{Type: schema.String, Bytes: []byte(x)}, nil
	case Binary: // Some writers do not mark their text.
		return schema.Value{Type: schema.String, Bytes: x}, nil
	case Document:
		return toString(Binary(x))
	case Decimal:
		return toString(string(x))
	case Time:
		return toString(x.String())
	}
	return schema.Value{}, errNoFit
}

// toJSON takes a string as JSON text, since that is how a table holds JSON.
func toJSON(value any) (schema.Value, error) {
	switch x := value.(type) {
	case string:
		return schema.Value{Type: schema.JSON, Bytes: []byte(x)}, nil
	case Binary:
		return schema.Value{Type: schema.JSON, Bytes: x}, nil
	}
	text, err := appendJSON(nil, value)
	return schema.Value{Type: schema.JSON, Bytes: text}, err
}

func (b *builder) toArray(value any, f *schema.Field) (schema.Value, error) {
	if text, ok := value.(string); ok {
		text = strings.TrimSpace(text)
		if !strings.HasPrefix(text, "[") || !json.Valid([]byte(text)) || checkText([]byte(text)) != nil {
			return schema.Value{}, fmt.Errorf(`the text %.60q is not a JSON array, such as ["red", "blue"]`, text)
		}
		value = parseJSON(JSON(text))
	}
	list, ok := asList(value)
	if !ok {
		return schema.Value{}, errNoFit
	}
	each, elements := f.ElementField(), make([]schema.Value, len(list))
	for i, element := range list {
		var err error
		elements[i], err = b.convert(element, &each)
		if err != nil {
			return schema.Value{}, fmt.Errorf("element %d: %w", i, err)
		}
	}
	return schema.ArrayValue(elements), nil
}

func asList(value any) ([]any, bool) {
	switch x := value.(type) {
	case []any:
		return x, true
	case []float32:
		return boxed(x), true
	case []float64:
		return boxed(x), true
	}
	return nil, false
}

func boxed[T any](values []T) []any {
	list := make([]any, len(values))
	for i, v := range values {
		list[i] = v
	}
	return list
}

// toTimestamp reads a time without an offset in the collection's zone, as the public API does.
func (b *builder) toTimestamp(value any) (schema.Value, error) {
	switch x := value.(type) {
	case Time:
		if x.Kind == Instant && x.At.Year() >= 0 && x.At.Year() <= 9999 {
			return schema.TimestampValue(x.At), nil
		}
		return b.toTimestamp(x.String())
	case string:
		return schema.ParseTimestamp(x, b.schema.Zone())
	}
	count, err := b.toInteger(value)
	if err != nil {
		return schema.Value{}, err
	}
	if b.TimeUnit == 0 {
		return schema.Value{}, errNoTimeUnit
	}
	return b.toTimestamp(Time{b.TimeUnit.Time(count), Instant})
}

func toGeometry(value any) (schema.Value, error) {
	switch x := value.(type) {
	case string:
		return schema.ParseGeometry(x)
	case Binary:
		return schema.Value{Type: schema.Geometry, Bytes: x}, nil
	}
	return schema.Value{}, errNoFit
}
