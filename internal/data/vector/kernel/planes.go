package kernel

import (
	"encoding/binary"
	"math"
)

// A three-bit code has a sign and two bits of magnitude for each coordinate of a vector. It is
// packed as bit planes:
//
//	width/32 × 2 × uint32   the high and the low bit of each of 32 magnitudes
//	width/32 × uint32       the signs
const (
	magnitudePlanes = 2
	maxMagnitude    = 1<<magnitudePlanes - 1
)

// PlaneBytes returns the size of the planes of a vector.
func PlaneBytes(width int) int { return (magnitudePlanes + 1) * width / 8 }

// SetPlanes stores the whole part of each |v[i]|*scale, or the most that two bits hold, and its sign.
func SetPlanes(dst []byte, v []float32, scale float32) {
	magnitudes, signs := splitPlanes(dst, len(v))
	if isa >= avx2 {
		setMagnitudesAVX2(magnitudes, v, scale)
		signsAVX2(signs, v, 1)
		return
	}
	clear(dst)
	for i, x := range v {
		x = float32(math.Abs(float64(x))) * scale
		if !(x < maxMagnitude) {
			x = maxMagnitude
		}
		for p := range magnitudePlanes {
			magnitudes[4*(i/32*magnitudePlanes+p)+i%32/8] |= byte(x) >> (magnitudePlanes - 1 - p) & 1 << (i % 8)
		}
	}
	for i, x := range v {
		signs[i/8] |= byte(math.Float32bits(x)>>31) << (i % 8)
	}
}

func splitPlanes(planes []byte, width int) (magnitudes, signs []byte) {
	return planes[:magnitudePlanes*width/8], planes[magnitudePlanes*width/8 : PlaneBytes(width)]
}

// Expand joins each magnitude m to its sign, as ±(2m+1).
func Expand(code []int8, planes []byte) {
	magnitudes, signs := splitPlanes(planes, len(code))
	switch isa {
	case avx512:
		expandAVX512(code, planes)
	case avx2:
		expandAVX2(code, planes)
	default:
		for i := range code {
			code[i] = expandOne(magnitudes, signs, i)
		}
	}
}

// PlanesDot returns the inner product of a query from Encode with what Expand would give.
func PlanesDot(query []int8, planes []byte) float32 {
	magnitudes, signs := splitPlanes(planes, len(query))
	switch isa {
	case avx512:
		return planesDotAVX512(query, planes)
	case avx2:
		return planesDotAVX2(query, planes)
	case neon:
		return planesDotNEON(query, planes)
	}
	var sum int32
	for i, x := range query {
		sum += int32(x) * int32(expandOne(magnitudes, signs, i))
	}
	return float32(sum)
}

func expandOne(magnitudes, signs []byte, i int) int8 {
	var m int8
	for p := range magnitudePlanes {
		m = 2*m + int8(binary.LittleEndian.Uint32(magnitudes[4*(i/32*magnitudePlanes+p):])>>(i%32)&1)
	}
	return (2*m + 1) * (1 - 2*int8(signs[i/8]>>(i%8)&1))
}
