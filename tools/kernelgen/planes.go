package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// eachPlane runs body once for each plane, with dst or src then moved on by a word.
func eachPlane(planes, words reg.Register, body func()) {
	loop("plane", counter(), planes, 1, func() {
		body()
		ADDQ(U8(4), words)
	})
}

func setPlanes() {
	s := avx2
	s.function("setPlanes", "func(dst []byte, v []float32, planes int, scale, top float32)")
	dst, v, n, i, planes := base("dst"), base("v"), length("v"), counter(), Load(Param("planes"), GP64())
	scale, top, magnitude := s.scalar("scale"), s.scalar("top"), s.splat(allButSign)
	spare, shift := GP64(), XMM()
	MOVQ(U32(32), spare)
	SUBQ(planes, spare)
	VMOVQ(spare, shift)
	loop("word", i, n, 32, func() {
		levels := []vec{s.vec(), s.vec(), s.vec(), s.vec()}
		for u, x := range levels {
			VANDPS(at(v, i, 4).Offset(u*s.bytes()), magnitude, x)
			VMULPS(scale, x, x)
			VMINPS(top, x, x) // top, if x is not a number
			VCVTTPS2DQ(x, x)
			VPSLLD(shift, x, x)
		}
		eachPlane(planes, dst, func() {
			for u, x := range levels {
				bits := GP32()
				VMOVMSKPS(x, bits)
				MOVB(bits.As8(), Mem{Base: dst, Disp: u})
				VPADDD(x, x, x)
			}
		})
	})
	finish()
}

func expand() {
	s := avx2
	spreadTable := table("spreadBytes", 32, func(i int) byte { return byte(i / 8) })
	bitTable := table("bitOfByte", 32, func(i int) byte { return 1 << (i % 8) })
	s.function("expand", "func(code []int8, src, column []byte, planes int)")
	code, n, i := base("code"), length("code"), counter()
	src, column, planes := base("src"), base("column"), Load(Param("planes"), GP64())
	spread, bit, ones := s.load(spreadTable), s.load(bitTable), s.splat(0x01010101)
	// masks turns the bits of a word into bytes of 0 or -1.
	masks := func(word Op) vec {
		x := s.broadcast(word)
		VPSHUFB(spread, x, x)
		VPAND(bit, x, x)
		VPCMPEQB(bit, x, x)
		return x
	}
	loop("word", i, n, 32, func() {
		level, signs := s.zero(), XMM()
		eachPlane(planes, src, func() {
			VPADDB(level, level, level)
			VPSUBB(masks(Mem{Base: src}), level, level)
		})
		VPADDB(level, level, level)
		VPADDB(ones, level, level)
		VPXOR(signs, signs, signs)
		for u := range 4 {
			VPINSRB(U8(u), at(column, i, 2).Offset(16*u), signs, signs)
		}
		negative := masks(signs)
		VPXOR(negative, level, level)
		VPSUBB(negative, level, level)
		VMOVDQU(level, at(code, i, 1))
	})
	finish()
}
