package kernel

import (
	"encoding/binary"
	"math"
	"unsafe"
)

// An int8 block holds the 8-bit codes of Lanes vectors, laid out so that one query
// is scored against all of them with no sum across a register:
//
//	16 × float32   each vector's step
//	16 × float32   each vector's squared length
//	width/4 × 64 bytes: four coordinates of each vector, plus 128
const int8Header = 2 * 4 * Lanes

// QueryPeak bounds the code of a query to ScoreInt8Blocks. Any more, and a pair of
// products could overflow the 16 bits in which AVX2 adds them.
const QueryPeak = 63

// Int8BlockBytes returns the size of an int8 block of vectors whose width is whole lanes.
func Int8BlockBytes(width int) int { return int8Header + Lanes*width }

// SetInt8Lane stores a vector in one lane of an int8 block.
func SetInt8Lane(block []byte, lane int, code []int8, step, square float32) {
	binary.NativeEndian.PutUint32(block[4*lane:], math.Float32bits(step))
	binary.NativeEndian.PutUint32(block[4*(Lanes+lane):], math.Float32bits(square))
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(code))), len(code))
	for i := 0; i < len(code); i += 4 {
		four := binary.NativeEndian.Uint32(bytes[i:])
		binary.NativeEndian.PutUint32(block[int8Header+Lanes*i+4*lane:], four^0x80808080) // adds 128 to each
	}
}

// CopyInt8Lane copies one vector from a lane of src to a lane of dst, which is exactly one block.
func CopyInt8Lane(dst []byte, to int, src []byte, from int) {
	for i := 0; i < len(dst); i += 4 * Lanes {
		*(*[4]byte)(dst[i+4*to:]) = [4]byte(src[i+4*from:])
	}
}

func floatAt(b []byte, i int) float32 {
	return math.Float32frombits(binary.NativeEndian.Uint32(b[4*i:]))
}

// ScoreInt8Blocks fills out, which is whole lanes, with each vector's
//
//	base + squareWeight*square + dotWeight*step*(code · query)
//
// given the sum of the query's coordinates.
func ScoreInt8Blocks(out []float32, blocks []byte, query []int8, querySum, base, squareWeight, dotWeight float32) {
	size, start := Int8BlockBytes(len(query)), -128*int32(querySum)
	blocks = blocks[:len(out)/Lanes*size]
	switch isa {
	case avx512:
		scoreInt8BlocksAVX512(out, blocks, query, start, base, squareWeight, dotWeight)
	case avx2:
		scoreInt8BlocksAVX2(out, blocks, query, start, base, squareWeight, dotWeight)
	case neon:
		var dots [Lanes]int32
		for first := 0; first < len(out); first += Lanes {
			block := blocks[first/Lanes*size:]
			int8DotsNEON(&dots, block[int8Header:], query)
			for lane, dot := range dots {
				out[first+lane] = float32(dot)*floatAt(block, lane)*dotWeight + base + squareWeight*floatAt(block, Lanes+lane)
			}
		}
	default:
		for row := range out {
			block, lane, dot := blocks[row/Lanes*size:], row%Lanes, start
			for i := 0; i < len(query); i += 4 {
				c, q := block[int8Header+Lanes*i+4*lane:][:4], query[i:][:4]
				dot += int32(c[0])*int32(q[0]) + int32(c[1])*int32(q[1]) + int32(c[2])*int32(q[2]) + int32(c[3])*int32(q[3])
			}
			out[row] = float32(dot)*floatAt(block, lane)*dotWeight + base + squareWeight*floatAt(block, Lanes+lane)
		}
	}
}
