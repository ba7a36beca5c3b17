package schema

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	"github.com/x448/float16"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// Precision is the type of a vector's elements. In memory every vector is a []float32, which holds
// each narrower type exactly. Its number is stored.
type Precision uint8

// The precisions.
const (
	Float32Vector Precision = iota
	Float16Vector
	BFloat16Vector
	Int8Vector
)

// Known reports whether p is one of the precisions. The other methods need that.
func (p Precision) Known() bool { return p <= Int8Vector }

// String returns the name by which Milvus clients know such a vector.
func (p Precision) String() string {
	return [...]string{"FloatVector", "Float16Vector", "BFloat16Vector", "Int8Vector"}[p]
}

// Size returns the bytes in one element.
func (p Precision) Size() int { return [...]int{4, 2, 2, 1}[p] }

// Round replaces each element with the nearest that p holds. It refuses one that is out of range,
// and a fraction in an Int8Vector. The error names neither the field nor the row.
func (p Precision) Round(v []float32) error {
	if p == Float32Vector {
		return nil
	}
	for i, x := range v {
		rounded := p.nearest(x)
		if x-x != 0 || rounded-rounded != 0 || p == Int8Vector && rounded != x {
			return invalid("element %d of the vector is %v, which the type %v cannot hold", i, x, p)
		}
		v[i] = rounded
	}
	return nil
}

// Narrow returns a float32 that Round takes to the element nearest to x. For a 16-bit type the nearest float32 would
// not do, since it may lie halfway between two elements. So an inexact result is given an odd last bit, which no such tie has.
func (p Precision) Narrow(x float64) float32 {
	nearest := float32(x)
	if p.Size() != 2 || float64(nearest) == x || nearest-nearest != 0 || math.Float32bits(nearest)&1 == 1 {
		return nearest
	}
	return math.Nextafter32(nearest, float32(math.Copysign(math.MaxFloat32, x-float64(nearest))))
}

// ParseElement is Narrow for the text of a number.
func (p Precision) ParseElement(text string) (float32, error) {
	bits := 32
	if p.Size() == 2 {
		bits = 64
	}
	x, err := strconv.ParseFloat(text, bits)
	return p.Narrow(x), err
}

// Holds reports whether Pack would keep every bit of v.
func (p Precision) Holds(v []float32) bool {
	return p == Float32Vector || !slices.ContainsFunc(v, func(x float32) bool { return math.Float32bits(p.nearest(x)) != math.Float32bits(x) })
}

func (p Precision) nearest(x float32) float32 {
	switch p {
	case Float16Vector:
		return float16.Fromfloat32(x).Float32()
	case BFloat16Vector: // the high half of a float32, with ties to even
		bits := math.Float32bits(x)
		return math.Float32frombits((bits + 0x7fff + bits>>16&1) &^ 0xffff)
	case Int8Vector:
		return float32(int8(int32(x)))
	}
	return x
}

// Pack appends elements that p holds exactly, in little-endian order.
func (p Precision) Pack(dst []byte, v []float32) []byte {
	switch p {
	case Float16Vector:
		for _, x := range v {
			dst = binary.LittleEndian.AppendUint16(dst, float16.Fromfloat32(x).Bits())
		}
	case BFloat16Vector:
		for _, x := range v {
			dst = binary.LittleEndian.AppendUint16(dst, uint16(math.Float32bits(x)>>16))
		}
	case Int8Vector:
		for _, x := range v {
			dst = append(dst, byte(int8(x)))
		}
	default:
		dst = codec.Append(dst, codec.FloatBytes(v))
	}
	return dst
}

// Unpack fills v from what Pack wrote.
func (p Precision) Unpack(v []float32, packed []byte) {
	switch p {
	case Float16Vector:
		for i := range v {
			v[i] = float16.Frombits(binary.LittleEndian.Uint16(packed[2*i:])).Float32()
		}
	case BFloat16Vector:
		for i := range v {
			v[i] = math.Float32frombits(uint32(binary.LittleEndian.Uint16(packed[2*i:])) << 16)
		}
	case Int8Vector:
		for i := range v {
			v[i] = float32(int8(packed[i]))
		}
	default:
		copy(codec.FloatBytes(v), packed)
	}
}
