package kernel

import (
	"encoding/binary"
	"math"
)

// An int4 block is an int8 block at half the size, whose codes keep four bits of their eight.
// After the same header come width/8 × 64 bytes, each of two coordinates plus 128:
// one is 16 times the low nibble, and the one four places later is the whole byte.
// That is as near as the high nibble alone would be, and needs no unpacking.

// Int4BlockBytes returns the size of an int4 block of vectors whose width is whole lanes.
func Int4BlockBytes(width int) int { return int8Header + Lanes*width/2 }

// SetInt4Lane stores a vector in one lane of an int4 block. It adjusts the squared length
// so that distances are true on average, and err least for the nearest queries.
func SetInt4Lane(block []byte, lane int, code []int8, step, square float32) {
	var excess int32
	for i := 0; i < len(code); i += 8 {
		to, from := block[int8Header+Lanes*i/2+4*lane:][:4], code[i:][:8]
		for j := range to {
			a, b := int32(from[j]), int32(from[j+4])
			low := min(a+136, 255) >> 4
			both := min(max(b+136-low, 0), 255)&^15 | low
			to[j] = byte(both)
			excess += a*(16*low-128-a) + b*(both-128-b)
		}
	}
	binary.NativeEndian.PutUint32(block[4*lane:], math.Float32bits(step))
	binary.NativeEndian.PutUint32(block[4*(Lanes+lane):], math.Float32bits(square+2*step*step*float32(excess)))
}

// ScoreInt4Blocks is ScoreInt8Blocks for int4 blocks.
func ScoreInt4Blocks(out []float32, blocks []byte, query []int8, querySum, base, squareWeight, dotWeight float32) {
	size, start := Int4BlockBytes(len(query)), -128*int32(querySum)
	blocks = blocks[:len(out)/Lanes*size]
	switch isa {
	case avx512:
		scoreInt4BlocksAVX512(out, blocks, query, start, base, squareWeight, dotWeight)
	case avx2:
		scoreInt4BlocksAVX2(out, blocks, query, start, base, squareWeight, dotWeight)
	default:
		for row := range out {
			block, lane, dot := blocks[row/Lanes*size:], row%Lanes, start
			for i := 0; i < len(query); i += 8 {
				for j, c := range block[int8Header+Lanes*i/2+4*lane:][:4] {
					dot += int32(c<<4)*int32(query[i+j]) + int32(c)*int32(query[i+j+4])
				}
			}
			out[row] = float32(dot)*floatAt(block, lane)*dotWeight + base + squareWeight*floatAt(block, Lanes+lane)
		}
	}
}
