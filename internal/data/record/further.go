package record

import (
	"fmt"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// toVectorAttr converts a further vector. A sparse one is JSON text, a map, or a struct of
// indices and values, as pymilvus's bulk writer saves it. A binary one is its bytes, or a list of them.
func toVectorAttr(value any, f *schema.Field) (schema.Value, error) {
	if f.Type == schema.Sparse {
		text, err := toJSON(value)
		if err != nil {
			return schema.Value{}, err
		}
		return schema.ParseSparse(text.Bytes)
	}
	if packed, isBytes := value.(Binary); isBytes && f.Type == schema.Binary {
		return schema.Value{Type: f.Type, Bytes: packed}, nil
	}
	floats, err := appendDense(nil, value, f.Dim, f.Precision)
	if err != nil {
		return schema.Value{}, err
	}
	if f.Type == schema.Dense {
		err := f.Precision.Round(floats)
		return schema.DenseValue(floats, f.Precision), err
	}
	packed := make([]byte, len(floats))
	for i, x := range floats {
		packed[i] = byte(int32(x))
		if float32(packed[i]) != x {
			return schema.Value{}, fmt.Errorf("a binary vector is a list of bytes, but element %d is %v", i, x)
		}
	}
	return schema.Value{Type: f.Type, Bytes: packed}, nil
}
