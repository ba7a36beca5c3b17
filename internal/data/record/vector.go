package record

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// appendDense appends to an empty vector the elements of a value for a field of some dimension and precision.
func appendDense(vector []float32, value any, dim int, p schema.Precision) ([]float32, error) {
	// pymilvus's bulk writer saves a 16-bit vector as a list of its bytes, in Parquet and NumPy.
	if list, _ := value.([]any); p.Size() == 2 && len(list) == 2*dim {
		if packed, ok := asBytes(list); ok {
			vector = slices.Grow(vector, dim)[:dim]
			p.Unpack(vector, packed)
			return vector, nil
		}
	}
	return appendVector(vector, withoutQuotes(value), p)
}

// withoutQuotes reads the strings in a list as numbers. Infer does not, since it would take a list of codes for a vector.
func withoutQuotes(value any) any {
	var text []byte
	switch x := value.(type) {
	case JSON:
		text = x
	case Document:
		text = x.value()
	case Text:
		text = quotingText(string(x))
	case string:
		text = quotingText(x)
	}
	list, _ := value.([]any)
	if bytes.ContainsRune(text, '"') && text[0] == '[' && json.Valid(text) {
		list = parseJSON(text).([]any)
		for i, element := range list {
			list[i] = parseJSON(element.(JSON))
		}
	}
	if !slices.ContainsFunc(list, isString) {
		return value
	}
	numbers := make([]any, len(list))
	for i, element := range list {
		numbers[i] = unquotedNumber(element)
	}
	return numbers
}

// quotingText returns nil for text without quotes, which saves copying it.
func quotingText(text string) []byte {
	if !strings.Contains(text, `"`) {
		return nil
	}
	return []byte(strings.TrimSpace(text))
}

func isString(value any) bool {
	_, ok := value.(string)
	return ok
}

func asBytes(list []any) (packed []byte, ok bool) {
	for _, element := range list {
		n, isInteger := element.(int64)
		if !isInteger || n != int64(byte(n)) {
			return nil, false
		}
		packed = append(packed, byte(n))
	}
	return packed, true
}

// appendVector appends the elements of a list of numbers, or of the text of one.
func appendVector(vector []float32, value any, p schema.Precision) ([]float32, error) {
	switch x := value.(type) {
	case []float32:
		return append(vector, x...), nil
	case []float64:
		for _, element := range x {
			vector = append(vector, p.Narrow(element))
		}
		return vector, nil
	case []any:
		for i, element := range x {
			if digits, ok := element.(number); ok { // Rounding it to a float64 first could give another float32.
				parsed, err := p.ParseElement(string(digits))
				if err == nil {
					vector = append(vector, parsed)
					continue
				}
			}
			parsed, err := toFloat(element)
			if err != nil {
				return nil, fmt.Errorf("a vector must be one list of numbers, but element %d is %s", i, describe(element))
			}
			vector = append(vector, p.Narrow(parsed))
		}
		return vector, nil
	case JSON:
		if x[0] != '[' && x[0] != '{' {
			return appendVector(vector, parseJSON(x), p)
		}
		return appendVectorText(vector, string(x), p)
	case Document:
		return appendVector(vector, x.value(), p)
	case Text:
		return appendVectorText(vector, string(x), p)
	case string:
		return appendVectorText(vector, x, p)
	}
	return nil, fmt.Errorf("a vector must be a list of numbers, and this is %s", describe(value))
}

// appendVectorText reads numbers in brackets, with commas between them as in JSON, or only spaces as NumPy prints them.
func appendVectorText(vector []float32, text string, p schema.Precision) ([]float32, error) {
	inner, opened := strings.CutPrefix(strings.TrimSpace(text), "[")
	inner, closed := strings.CutSuffix(inner, "]")
	if !opened || !closed {
		return nil, fmt.Errorf("a vector must be a list of numbers, such as [0.5, -1], and this is the text %.60q", text)
	}
	elements := strings.FieldsSeq(inner)
	if strings.Contains(inner, ",") {
		elements = strings.SplitSeq(inner, ",")
	}
	for element := range elements {
		element = strings.TrimSpace(element)
		if element == "..." {
			return nil, fmt.Errorf("the vector was shortened with %q when it was printed; save it as a list", element)
		}
		parsed, err := p.ParseElement(element)
		if err != nil {
			return nil, fmt.Errorf("element %d of the vector is %.60q, which is not a 32-bit float", len(vector), element)
		}
		vector = append(vector, parsed)
	}
	return vector, nil
}
