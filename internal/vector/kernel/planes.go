package kernel

import (
	"encoding/binary"
	"math"
)

// Planes hold a few bits of the magnitude of each coordinate of a vector whose signs
// are in a block. For every 32 coordinates there is a word of each plane, the most
// significant first.

// PlaneBytes returns the size of so many planes.
func PlaneBytes(width, planes int) int { return planes * width / 8 }

// SetPlanes stores the whole part of each |v[i]|*scale, or the most that the planes hold.
func SetPlanes(dst []byte, v []float32, scale float32) {
	planes := 8 * len(dst) / len(v)
	top := float32(int(1)<<planes - 1)
	if isa != plain && planes > 0 {
		setPlanesAVX2(dst, v, planes, scale, top)
		return
	}
	clear(dst)
	for i, x := range v {
		if x = float32(math.Abs(float64(x))) * scale; !(x < top) {
			x = top
		}
		for p := range planes {
			dst[4*(i/32*planes+p)+i%32/8] |= byte(x) >> (planes - 1 - p) & 1 << (i % 8)
		}
	}
}

// Expand joins magnitudes m to the signs in a lane of a block, as ±(2m+1).
func Expand(code []int8, src, block []byte, lane int) {
	planes := 8 * len(src) / len(code)
	column := block[blockHeader+lane : BlockBytes(len(code))]
	if isa != plain {
		expandAVX2(code, src, column, planes)
		return
	}
	for i := range code {
		var m int8
		for p := range planes {
			m = 2*m + int8(binary.LittleEndian.Uint32(src[4*(i/32*planes+p):])>>(i%32)&1)
		}
		if code[i] = 2*m + 1; column[i/8*Lanes]>>(i%8)&1 != 0 {
			code[i] = -code[i]
		}
	}
}
