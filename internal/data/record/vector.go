package record

import (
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
	return appendVector(vector, value, p)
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
