package kernel

import (
	"encoding/binary"
	"math"
)

// A sketch is a panel at half the size, whose codes keep four bits of their eight.
// After the same header come width/8 × 64 bytes, each of two coordinates plus 128:
// one is 16 times the low nibble, and the one four places later is the whole byte.
// That is as near as the high nibble alone would be, and needs no unpacking.

// SketchBytes returns the size of a sketch of vectors whose width is whole lanes.
func SketchBytes(width int) int { return panelHeader + Lanes*width/2 }

// SetSketch stores a vector in one lane of a sketch. It adjusts the squared length
// so that distances are true on average, and err least for the nearest queries.
func SetSketch(sketch []byte, lane int, code []int8, step, square float32) {
	var excess int32
	for i := 0; i < len(code); i += 8 {
		to, from := sketch[panelHeader+Lanes*i/2+4*lane:][:4], code[i:][:8]
		for j := range to {
			a, b := int32(from[j]), int32(from[j+4])
			low := min(a+136, 255) >> 4
			both := min(max(b+136-low, 0), 255)&^15 | low
			to[j] = byte(both)
			excess += a*(16*low-128-a) + b*(both-128-b)
		}
	}
	binary.NativeEndian.PutUint32(sketch[4*lane:], math.Float32bits(step))
	binary.NativeEndian.PutUint32(sketch[4*(Lanes+lane):], math.Float32bits(square+2*step*step*float32(excess)))
}

// ScoreSketches is ScorePanels for sketches.
func ScoreSketches(out []float32, sketches []byte, query []int8, querySum, base, squareWeight, dotWeight float32) {
	size, start := SketchBytes(len(query)), -128*int32(querySum)
	sketches = sketches[:len(out)/Lanes*size]
	switch isa {
	case avx512:
		scoreSketchesAVX512(out, sketches, query, start, base, squareWeight, dotWeight)
	case avx2:
		scoreSketchesAVX2(out, sketches, query, start, base, squareWeight, dotWeight)
	default:
		for row := range out {
			sketch, lane, dot := sketches[row/Lanes*size:], row%Lanes, start
			for i := 0; i < len(query); i += 8 {
				for j, c := range sketch[panelHeader+Lanes*i/2+4*lane:][:4] {
					dot += int32(c<<4)*int32(query[i+j]) + int32(c)*int32(query[i+j+4])
				}
			}
			out[row] = float32(dot)*floatAt(sketch, lane)*dotWeight + base + squareWeight*floatAt(sketch, Lanes+lane)
		}
	}
}
