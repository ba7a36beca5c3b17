package schema

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"iter"
	"math"
	"slices"
	"strconv"

	jsonv2 "github.com/go-json-experiment/json"
)

// A Sparse value lists its elements by rising index. Each is a uint32 and a float32, little-endian, as Milvus's clients send it.
const sparseElementBytes = 8

// MaxSparseElements is the most elements in a sparse vector. It is twice the vocabulary of the usual learned models.
const MaxSparseElements = 1 << 16

// SparseElement is one element of a sparse vector.
type SparseElement struct {
	Index  uint32
	Weight float32
}

// SparseValue returns a sparse vector, which has yet to be checked. It sorts the elements in place.
func SparseValue(elements []SparseElement) Value {
	slices.SortFunc(elements, func(a, b SparseElement) int { return cmp.Compare(a.Index, b.Index) })
	packed := make([]byte, 0, sparseElementBytes*len(elements))
	for _, e := range elements {
		packed = binary.LittleEndian.AppendUint32(packed, e.Index)
		packed = binary.LittleEndian.AppendUint32(packed, math.Float32bits(e.Weight))
	}
	return Value{Type: Sparse, Bytes: packed}
}

// UnsortedSparse is SparseValue for elements that are packed already, in any order.
func UnsortedSparse(packed []byte) Value {
	v := Value{Type: Sparse, Bytes: packed}
	if checkSparseLength(v) != nil {
		return v
	}
	return SparseValue(slices.Collect(v.SparseElements()))
}

// SparseElements yields the elements of a sparse vector. A null has none.
func (v Value) SparseElements() iter.Seq[SparseElement] {
	return func(yield func(SparseElement) bool) {
		for b := v.Bytes; len(b) >= sparseElementBytes; b = b[sparseElementBytes:] {
			if !yield(SparseElement{binary.LittleEndian.Uint32(b), math.Float32frombits(binary.LittleEndian.Uint32(b[4:]))}) {
				return
			}
		}
	}
}

// SparseLen returns how many elements a sparse vector has.
func (v Value) SparseLen() int { return len(v.Bytes) / sparseElementBytes }

func checkSparseLength(v Value) error {
	if len(v.Bytes)%sparseElementBytes != 0 {
		return invalid("the sparse vector has %d bytes, which is not a multiple of %d", len(v.Bytes), sparseElementBytes)
	}
	if v.SparseLen() > MaxSparseElements {
		return invalid("the sparse vector has %d elements, over the limit of %d", v.SparseLen(), MaxSparseElements)
	}
	return nil
}

func checkSparse(_ *Field, v Value) error {
	if err := checkSparseLength(v); err != nil {
		return err
	}
	last, squares := int64(-1), 0.0
	for e := range v.SparseElements() {
		switch {
		case int64(e.Index) <= last:
			return invalid("the sparse vector has index %d twice, or out of order", e.Index)
		case e.Index == math.MaxUint32:
			return invalid("a sparse vector's indices must be under %d", e.Index)
		case !(e.Weight >= 0):
			return invalid("the sparse vector has %v at index %d; its values must not be negative or NaN", e.Weight, e.Index)
		}
		last, squares = int64(e.Index), squares+float64(e.Weight)*float64(e.Weight)
	}
	if squares > MaxNorm*MaxNorm {
		return invalid("the sparse vector's norm is over %g, so its scores would overflow", MaxNorm)
	}
	return nil
}

// ParseSparse reads JSON such as {"7": 0.5}, or {"indices": [7], "values": [0.5]}. The result has yet to be checked.
func ParseSparse(text []byte) (Value, error) {
	if len(text) > 64*MaxSparseElements {
		return Value{}, invalid("the sparse vector's text is too long for the limit of %d elements", MaxSparseElements)
	}
	var lists struct {
		Indices []*uint32  `json:"indices"`
		Values  []*float32 `json:"values"`
	}
	var byIndex map[uint32]*float32
	err := jsonv2.Unmarshal(text, &byIndex) // It refuses an index that is given twice.
	if err != nil {
		byIndex, err = nil, jsonv2.Unmarshal(text, &lists, jsonv2.RejectUnknownMembers(true))
	}
	for index, weight := range byIndex {
		lists.Indices, lists.Values = append(lists.Indices, &index), append(lists.Values, weight)
	}
	if err != nil || len(lists.Indices) != len(lists.Values) || slices.Contains(lists.Indices, nil) || slices.Contains(lists.Values, nil) {
		return Value{}, invalid(`%.60q is not a sparse vector, such as {"7": 0.5} or {"indices": [7], "values": [0.5]}`, text)
	}
	elements := make([]SparseElement, len(lists.Indices))
	for i := range elements {
		elements[i] = SparseElement{*lists.Indices[i], *lists.Values[i]}
	}
	return SparseValue(elements), nil
}

// FormatSparse spells a sparse vector in the first form that ParseSparse reads.
func FormatSparse(v Value) json.RawMessage {
	const usualElementText = len(`"12345":0.123456789,`)
	text := append(make([]byte, 0, 2+usualElementText*v.SparseLen()), '{')
	for e := range v.SparseElements() {
		if len(text) > 1 {
			text = append(text, ',')
		}
		text = strconv.AppendUint(append(text, '"'), uint64(e.Index), 10)
		text = strconv.AppendFloat(append(text, `":`...), float64(e.Weight), 'g', -1, 32)
	}
	return append(text, '}')
}
