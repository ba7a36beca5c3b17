package read

import (
	"encoding/binary"
	"math"
	"math/big"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// MaxFields is the most fields that a read may be ordered by, or its facets grouped by.
const MaxFields = 16

// Order sorts rows by some fields in turn.
type Order struct{ Fields []SortField }

// SortField is one field of an Order.
type SortField struct {
	filter.Field
	Direction
}

// Direction says which way values are sorted. The zero value is ascending, with nulls last.
type Direction struct{ Descending, NullsFirst bool }

// appendKey appends a row's sort key, whose bytes compare as the rows do.
func (o *Order) appendKey(dst []byte, key schema.Key, attrs []byte) []byte {
	for i := range o.Fields {
		f := &o.Fields[i]
		dst = f.appendValue(dst, f.Value(key, attrs))
	}
	return dst
}

// appendValue appends bytes that compare as the values do, and are no prefix of another value's.
// Values of different kinds, which only JSON has, sort as booleans, numbers, strings and the rest.
func (d Direction) appendValue(dst []byte, v schema.Value) []byte {
	switch {
	case v.Null() && d.NullsFirst:
		return append(dst, 0)
	case v.Null():
		return append(dst, 0xff)
	}
	start := len(dst)
	dst = append(dst, byte(v.Type.Family()))
	if v.Type < schema.String {
		dst, v.Bytes = appendNumber(dst, v), nil
	}
	for _, b := range v.Bytes {
		dst = append(dst, b)
		if b == 0 {
			dst = append(dst, 1)
		}
	}
	dst = append(dst, 0, 0)
	if d.Descending {
		for i := start; i < len(dst); i++ {
			dst[i] = ^dst[i]
		}
	}
	return dst
}

// appendNumber appends the nearest double, and then by how much an integer differs from that.
func appendNumber(dst []byte, v schema.Value) []byte {
	nearest, excess := v.Float+float64(v.Int), int64(0) // The sum also turns -0 into 0.
	if v.Int != 0 && nearest >= 1<<63 {
		excess = v.Int - math.MaxInt64 - 1
	} else if v.Int != 0 {
		excess = v.Int - int64(nearest)
	}
	var longExcess []byte
	if len(v.Bytes) > 0 {
		excess, longExcess = excessOf(v.Bytes, nearest)
	}
	bits := math.Float64bits(nearest) | 1<<63
	if nearest < 0 {
		bits = ^bits
	}
	dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(dst, bits), uint16(excess+1<<15))
	return append(dst, longExcess...)
}

// excessOf returns by how much a JSON integer beyond 64 bits exceeds its nearest double. If 16 bits
// cannot hold that, it returns their limit, and bytes that compare as such excesses do.
func excessOf(digits []byte, nearest float64) (excess int64, long []byte) {
	var n big.Int
	n.SetString(string(digits), 10)
	rounded, _ := big.NewFloat(nearest).Int(nil)
	n.Sub(&n, rounded)
	if n.BitLen() < 15 {
		return n.Int64(), nil
	}
	excess = int64(n.Sign()) * math.MaxInt16
	return excess, n.Add(&n, rounded.Abs(rounded)).FillBytes(make([]byte, rounded.BitLen()/8+1))
}

func (o *Order) encode(w *codec.Writer) {
	w.Count(len(o.Fields))
	for _, f := range o.Fields {
		f.Encode(w)
		w.Bool(f.Descending)
		w.Bool(f.NullsFirst)
	}
}

func decodeOrder(r *codec.Reader) *Order {
	o := &Order{}
	for range r.Count(4) {
		o.Fields = append(o.Fields, SortField{filter.DecodeField(r), Direction{r.Bool(), r.Bool()}})
	}
	return o
}
