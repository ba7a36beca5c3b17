package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

func (s isa) sumOfProducts(name string, ofDifferences bool) {
	s.function(name, "func(a, b []float32) float32")
	a, b, n, i := base("a"), base("b"), length("a"), counter()
	sums := []vec{s.zero(), s.zero(), s.zero(), s.zero()}
	accumulate := func(x, y Op, sum vec) {
		if ofDifferences {
			VSUBPS(y, x, x)
			y = x
		}
		VFMADD231PS(y, x, sum)
	}
	loop("unrolled", i, n, len(sums)*s.lanes, func() {
		for u, sum := range sums {
			accumulate(s.load(at(a, i, 4).Offset(u*s.bytes())), at(b, i, 4).Offset(u*s.bytes()), sum)
		}
	})
	loop("whole", i, n, s.lanes, func() { accumulate(s.load(at(a, i, 4)), at(b, i, 4), sums[0]) })
	loop("tail", i, n, 1, func() {
		x, y := s.vec(), s.vec()
		VMOVSS(at(a, i, 4), x.AsX()) // clears the other lanes
		VMOVSS(at(b, i, 4), y.AsX())
		accumulate(x, y, sums[1])
	})
	VADDPS(sums[1], sums[0], sums[0])
	VADDPS(sums[3], sums[2], sums[2])
	VADDPS(sums[2], sums[0], sums[0])
	finish(s.reduce(VADDPS, sums[0]))
}

func (s isa) addScaled() {
	s.function("addScaled", "func(dst, a, b []float32, scale float32)")
	dst, a, b, n, i := base("dst"), base("a"), base("b"), length("a"), counter()
	scale := s.scalar("scale")
	loop("whole", i, n, s.lanes, func() {
		x := s.load(at(a, i, 4))
		VFMADD231PS(at(b, i, 4), scale, x)
		VMOVUPS(x, at(dst, i, 4))
	})
	loop("tail", i, n, 1, func() {
		x := XMM()
		VMOVSS(at(a, i, 4), x)
		VFMADD231SS(at(b, i, 4), scale.AsX(), x)
		VMOVSS(x, at(dst, i, 4))
	})
	finish()
}

func (s isa) measure() {
	s.function("measure", "func(v []float32) (squares, largest float32)")
	v, n, i := base("v"), length("v"), counter()
	squares, largest, magnitude := s.zero(), s.zero(), s.splat(1<<31-1)
	loop("whole", i, n, s.lanes, func() {
		x := s.vec()
		VANDPS(at(v, i, 4), magnitude, x)
		VFMADD231PS(x, x, squares)
		VMAXPS(largest, x, largest)
	})
	finish(s.reduce(VADDPS, squares), s.reduce(VMAXPS, largest))
}

func (s isa) minimum() {
	const infinity = 0x7f800000
	s.function("minimum", "func(v []float32) float32")
	v, n, i := base("v"), length("v"), counter()
	least := s.splat(infinity)
	loop("whole", i, n, s.lanes, func() {
		VMINPS(least, s.load(at(v, i, 4)), least) // in this order a NaN is passed over
	})
	finish(s.reduce(VMINPS, least))
}

func (s isa) countBelow() {
	s.function("countBelow", "func(v []float32, limit float32) int")
	v, n, i, count := base("v"), length("v"), counter(), counter()
	limit := s.scalar("limit")
	loop("whole", i, n, s.lanes, func() {
		bits := s.lessMask(s.load(at(v, i, 4)), limit)
		POPCNTL(bits, bits)
		ADDL(bits, count.As32())
	})
	finish(count)
}

// below has no branch that depends on the data: each register's chosen
// positions are packed together and stored, even if there are none.
func (s isa) below() {
	s.function("below", "func(dst []uint32, v []float32, limit float32) int")
	dst, v, n, i, count := base("dst"), base("v"), length("v"), counter(), counter()
	limit, stride := s.scalar("limit"), s.splat(uint32(s.lanes))
	positions := s.vec()
	VPMOVZXBD(table("positions"+s.name, s.lanes, func(i int) byte { return byte(i) }), positions)
	loop("whole", i, n, s.lanes, func() {
		bits := s.lessMask(s.load(at(v, i, 4)), limit)
		VMOVUPS(s.compress(positions, bits), at(dst, count, 4))
		VPADDD(stride, positions, positions)
		POPCNTL(bits, bits)
		ADDL(bits, count.As32())
	})
	finish(count)
}

// compress gathers at the front of the result the lanes of v whose bit is set.
func (s isa) compress(v vec, bits Op) vec {
	packed := s.vec()
	if s == avx512 {
		k := K()
		KMOVW(bits, k)
		VPCOMPRESSD_Z(v, k, packed)
		return packed
	}
	chosen, t := GP64(), GP64()
	MOVL(bits, chosen.As32())
	MOVQ(U64(0x0101010101010101), t)
	PDEPQ(t, chosen, chosen)
	IMUL3Q(U32(0xff), chosen, chosen) // a whole byte for each bit
	MOVQ(U64(0x0706050403020100), t)
	PEXTQ(chosen, t, t)
	VMOVQ(t, packed.AsX())
	VPMOVZXBD(packed.AsX(), packed)
	VPERMD(v, packed, packed)
	return packed
}

func mix() {
	s := avx2
	s.function("mix", "func(dst, src, weights []float32)")
	dst, half, i := base("dst"), length("src"), counter()
	SHRQ(U8(1), half)
	src, weights, upperSrc, upperWeights := base("src"), base("weights"), GP64(), GP64()
	LEAQ(at(src, half, 4), upperSrc)
	LEAQ(at(weights, half, 4), upperWeights)

	// Stage j of the transform negates the lanes whose number has bit j set.
	var stages [3]vec
	for j := range stages {
		stages[j] = s.load(table("hadamardSigns"+string(rune('0'+j)), 32, func(i int) byte {
			return [4]byte{0, 0, 0x80, 0x3f | byte(i/4>>j&1)<<7}[i%4] // ±1.0
		}))
	}
	transform := func(v, weights Mem) vec {
		x, partner := s.load(v), YMM()
		VMULPS(weights, x, x)
		VPERMILPS(U8(0b10110001), x, partner)
		VFMADD213PS(partner, stages[0], x)
		VPERMILPS(U8(0b01001110), x, partner)
		VFMADD213PS(partner, stages[1], x)
		VPERM2F128(U8(1), x, x, partner)
		VFMADD213PS(partner, stages[2], x)
		return x
	}
	loop("pair", i, half, 8, func() {
		a := transform(at(src, i, 4), at(weights, i, 4))
		b := transform(at(upperSrc, i, 4), at(upperWeights, i, 4))
		sum := YMM()
		VADDPS(b, a, sum)
		VSUBPS(b, a, a)
		VMOVUPS(sum, at(dst, i, 8))
		VMOVUPS(a, at(dst, i, 8).Offset(32))
	})
	finish()
}

func prefetch() {
	TEXT("prefetch", NOSPLIT, "func(p *byte, n int)")
	Pragma("noescape")
	p, end := Load(Param("p"), GP64()), Load(Param("n"), GP64())
	ADDQ(p, end)
	ANDQ(I8(-64), p)
	Label("line")
	PREFETCHT0(Mem{Base: p})
	ADDQ(U8(64), p)
	CMPQ(p, end)
	JB(LabelRef("line"))
	RET()
}
