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

func (s isa) expand() {
	s.function("expand", "func(code []int8, planes []byte)")
	code := base("code")
	s.eachWord(length("code"), func(i reg.Register, magnitudes vec, negate func(vec)) {
		negate(magnitudes)
		VMOVDQU(magnitudes, at(code, i, 1))
	})
	finish()
}

// planesDot gives the signs to the query, since a product of bytes needs one side unsigned.
func (s isa) planesDot() {
	s.function("planesDot", "func(query []int8, planes []byte) float32")
	query, sum, ones := base("query"), avx2.zero(), avx2.splat(0x00010001)
	s.eachWord(length("query"), func(i reg.Register, magnitudes vec, negate func(vec)) {
		q := avx2.load(at(query, i, 1))
		negate(q)
		addByteProducts(magnitudes, q, ones, sum)
	})
	finishIntegerSum(sum)
}

// int8Dot moves the signs of a to b, for the same reason.
func int8Dot() {
	s := avx2
	s.function("int8Dot", "func(a, b []int8) float32")
	a, b, n, i, sum, ones := base("a"), base("b"), length("a"), counter(), s.zero(), s.splat(0x00010001)
	loop("whole", i, n, 32, func() {
		x, y := s.load(at(a, i, 1)), s.load(at(b, i, 1))
		VPSIGNB(x, y, y)
		VPABSB(x, x)
		addByteProducts(x, y, ones, sum)
	})
	finishIntegerSum(sum)
}

// addByteProducts does not use VPDPBUSD, whose latency would bound a loop that has one sum.
func addByteProducts(unsigned, signed, ones, sum vec) {
	VPMADDUBSW(signed, unsigned, signed)
	VPMADDWD(ones, signed, signed)
	VPADDD(signed, sum, sum)
}

func finishIntegerSum(sum vec) {
	total := avx2.reduce(VPADDD, sum)
	VCVTDQ2PS(total, total)
	finish(total)
}

// eachWord emits a loop over the parameter "planes", 32 coordinates at a time. It hands use their
// odd magnitudes as bytes, and an emitter of code that negates the bytes whose signs are set.
func (s isa) eachWord(n reg.Register, use func(i reg.Register, magnitudes vec, negate func(vec))) {
	i, words, signs := counter(), base("planes"), GP64()
	join, negate := s.expander()
	MOVQ(n, signs)
	SHRQ(U8(2), signs)
	ADDQ(words, signs)
	loop("word", i, n, 32, func() {
		use(i, join(Mem{Base: words}, Mem{Base: words, Disp: 4}), func(x vec) { negate(x, Mem{Base: signs}) })
		ADDQ(U8(8), words)
		ADDQ(U8(4), signs)
	})
}

// expander returns the two emitters that eachWord needs.
func (s isa) expander() (join func(high, low Op) vec, negate func(x vec, signs Op)) {
	ones, twos, fours := avx2.splat(0x01010101), avx2.splat(0x02020202), avx2.splat(0x04040404)
	if s == avx512 {
		zero := avx2.zero()
		mask := func(word Op) reg.OpmaskVirtual {
			k := K()
			KMOVD(word, k)
			return k
		}
		join = func(high, low Op) vec {
			x := YMM()
			VMOVDQA(ones, x)
			VPADDB(fours, x, mask(high), x)
			VPADDB(twos, x, mask(low), x)
			return x
		}
		return join, func(x vec, signs Op) { VPSUBB(x, zero, mask(signs), x) }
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
	join = func(high, low Op) vec {
		x, y := masks(high), masks(low)
		VPAND(fours, x, x)
		VPAND(twos, y, y)
		VPOR(y, x, x)
		VPOR(ones, x, x)
		return x
	}
	return join, func(x vec, signs Op) {
		negative := masks(signs)
		VPOR(ones, negative, negative)
		VPSIGNB(negative, x, x)
	}
}
