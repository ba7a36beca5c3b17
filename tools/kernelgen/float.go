package main

import (
	"fmt"
	"math/bits"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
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
	squares, largest, magnitude := s.zero(), s.zero(), s.splat(allButSign)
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
	least := []vec{s.splat(infinity), s.splat(infinity), s.splat(infinity), s.splat(infinity)}
	take := func(register int) { // in this order a NaN is passed over
		VMINPS(least[register], s.load(at(v, i, 4).Offset(register*s.bytes())), least[register])
	}
	loop("four", i, n, 4*s.lanes, func() {
		for register := range least {
			take(register)
		}
	})
	loop("whole", i, n, s.lanes, func() { take(0) })
	for _, other := range least[1:] {
		VMINPS(other, least[0], least[0])
	}
	finish(s.reduce(VMINPS, least[0]))
}

// countBelow counts in each lane, and adds the lanes up at the end.
func (s isa) countBelow() {
	s.function("countBelow", "func(v []float32, limit float32) int")
	v, n, i, count := base("v"), length("v"), counter(), counter()
	limit, one, counts := s.scalar("limit"), s.splat(1), []vec{s.zero(), s.zero()}
	tally := func(register int) {
		x, sum := at(v, i, 4).Offset(register*s.bytes()), counts[register%2]
		if s == avx512 {
			k := K()
			VCMPPS(U8(greater), x, limit, k)
			VPADDD(one, sum, k, sum)
			return
		}
		passed := s.vec()
		VCMPPS(U8(greater), x, limit, passed)
		VPSUBD(passed, sum, sum) // a lane that passes is -1
	}
	loop("four", i, n, 4*s.lanes, func() {
		for register := range 4 {
			tally(register)
		}
	})
	loop("whole", i, n, s.lanes, func() { tally(0) })
	VPADDD(counts[1], counts[0], counts[0])
	VMOVD(s.reduce(VPADDD, counts[0]), count.As32())
	finish(count)
}

// below passes over four registers at once if none has a value to list, as is usual.
// Otherwise each register's positions are packed together and stored, even if there are none.
func (s isa) below() {
	s.function("below", "func(dst []uint32, v []float32, limit float32) int")
	dst, v, n, i, count := base("dst"), base("v"), length("v"), counter(), counter()
	limit, setLanes := s.scalar("limit"), s.setLanes()
	list := func(masks ...reg.GPVirtual) {
		x, stride := XMM(), s.splat(uint32(s.lanes))
		VMOVD(i.As32(), x)
		first := s.broadcast(x)
		for _, mask := range masks {
			positions := setLanes(mask)
			VPADDD(first, positions, positions)
			VMOVUPS(positions, at(dst, count, 4))
			VPADDD(stride, first, first)
			POPCNTL(mask, mask)
			ADDL(mask, count.As32())
		}
	}
	loop("four", i, n, 4*s.lanes, func() {
		masks, some := make([]reg.GPVirtual, 4), counter().As32()
		for register := range masks {
			masks[register] = s.lessMask(s.load(at(v, i, 4).Offset(register*s.bytes())), limit)
			ORL(masks[register], some)
		}
		JZ(LabelRef("none"))
		list(masks...)
		Label("none")
	})
	loop("whole", i, n, s.lanes, func() { list(s.lessMask(s.load(at(v, i, 4)), limit)) })
	finish(count)
}

// setLanes returns an emitter of code that lists the numbers of the bits set in a mask.
func (s isa) setLanes() func(mask reg.GPVirtual) vec {
	if s == avx512 {
		numbers := s.vec()
		VPMOVZXBD(table("laneNumbers", s.lanes, func(i int) byte { return byte(i) }), numbers)
		return func(mask reg.GPVirtual) vec {
			k, packed := K(), s.vec()
			KMOVW(mask.As32(), k)
			VPCOMPRESSD_Z(numbers, k, packed)
			return packed
		}
	}
	lists := GP64()
	LEAQ(table("setBits", 256*8, func(i int) byte {
		mask := uint8(i / 8)
		for range i % 8 {
			mask &= mask - 1
		}
		return byte(bits.TrailingZeros8(mask))
	}), lists)
	return func(mask reg.GPVirtual) vec {
		packed := s.vec()
		VPMOVZXBD(at(lists, mask.As64(), 8), packed)
		return packed
	}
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
		stages[j] = s.load(table(fmt.Sprint("hadamardSigns", j), 32, func(i int) byte {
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

func prefetch(name string, hint func(Op)) {
	TEXT(name, NOSPLIT, "func(p *byte, n int)")
	Pragma("noescape")
	p, end := Load(Param("p"), GP64()), Load(Param("n"), GP64())
	ADDQ(p, end)
	ANDQ(I8(-64), p)
	Label("line")
	hint(Mem{Base: p})
	ADDQ(U8(64), p)
	CMPQ(p, end)
	JB(LabelRef("line"))
	RET()
}
