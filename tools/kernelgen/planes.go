package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func setMagnitudes() {
	const three = 0x40400000 // as a float32
	s := avx2
	s.function("setMagnitudes", "func(dst []byte, v []float32, scale float32)")
	dst, v, n, i := base("dst"), base("v"), length("v"), counter()
	scale, top, magnitude := s.scalar("scale"), s.splat(three), s.splat(allButSign)
	loop("word", i, n, 32, func() {
		for u := range 4 {
			x := s.vec()
			VANDPS(at(v, i, 4).Offset(u*s.bytes()), magnitude, x)
			VMULPS(scale, x, x)
			VMINPS(top, x, x) // top, if x is not a number
			VCVTTPS2DQ(x, x)
			VPSLLD(U8(30), x, x)
			for plane := range 2 {
				bits := GP32()
				VMOVMSKPS(x, bits)
				MOVB(bits.As8(), Mem{Base: dst, Disp: 4*plane + u})
				VPADDD(x, x, x)
			}
		}
		ADDQ(U8(8), dst)
	})
	finish()
}

// expand takes 32 coordinates at a time.
func (s isa) expand() {
	s.function("expand", "func(code []int8, planes []byte)")
	code, n, i, magnitudes := base("code"), length("code"), counter(), base("planes")
	join, signs := s.expander(), GP64()
	MOVQ(n, signs)
	SHRQ(U8(2), signs)
	ADDQ(magnitudes, signs)
	loop("word", i, n, 32, func() {
		VMOVDQU(join(Mem{Base: magnitudes}, Mem{Base: magnitudes, Disp: 4}, Mem{Base: signs}), at(code, i, 1))
		ADDQ(U8(8), magnitudes)
		ADDQ(U8(4), signs)
	})
	finish()
}

// expander returns an emitter of code that turns a word of each plane into 32 bytes.
func (s isa) expander() func(high, low, signs Op) vec {
	ones, twos, fours := avx2.splat(0x01010101), avx2.splat(0x02020202), avx2.splat(0x04040404)
	if s == avx512 {
		zero := avx2.zero()
		mask := func(word Op) reg.OpmaskVirtual {
			k := K()
			KMOVD(word, k)
			return k
		}
		return func(high, low, signs Op) vec {
			x := YMM()
			VMOVDQA(ones, x)
			VPADDB(fours, x, mask(high), x)
			VPADDB(twos, x, mask(low), x)
			VPSUBB(x, zero, mask(signs), x)
			return x
		}
	}

	spread := s.load(table("spreadBytes", 32, func(i int) byte { return byte(i / 8) }))
	bit := s.load(table("bitOfByte", 32, func(i int) byte { return 1 << (i % 8) }))
	// masks turns the bits of a word into bytes of 0 or -1.
	masks := func(word Op) vec {
		x := s.broadcast(word)
		VPSHUFB(spread, x, x)
		VPAND(bit, x, x)
		VPCMPEQB(bit, x, x)
		return x
	}
	return func(high, low, signs Op) vec {
		x, y, negative := masks(high), masks(low), masks(signs)
		VPAND(fours, x, x)
		VPAND(twos, y, y)
		VPOR(y, x, x)
		VPOR(ones, negative, y)
		VPOR(ones, x, x)
		VPSIGNB(y, x, x)
		return x
	}
}
