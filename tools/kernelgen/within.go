package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// within takes low and width twice over, once in each half of the word.
func within() {
	s := avx2
	s.function("within", "func(set []uint32, marks []uint16, low uint32, width uint32)")
	set, marks, n, i := base("set"), base("marks"), length("marks"), counter()
	low, width := s.scalar("low"), s.scalar("width")
	loop("whole", i, n, 32, func() {
		var halves [2]vec
		for h := range halves {
			above, clamped := s.load(at(marks, i, 2).Offset(h*s.bytes())), s.vec()
			VPSUBW(low, above, above)
			VPMINUW(width, above, clamped)
			VPCMPEQW(clamped, above, above)
			halves[h] = above
		}
		VPACKSSWB(halves[1], halves[0], halves[0])
		VPERMQ(U8(0b11011000), halves[0], halves[0]) // packing interleaves the halves
		bits := GP32()
		VPMOVMSKB(halves[0], bits)
		ORL(bits, Mem{Base: set})
		ADDQ(U8(4), set)
	})
	finish()
}
