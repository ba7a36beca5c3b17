package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func (s isa) quantize() {
	s.function("quantize", "func(dst []int8, v []float32, scale float32) (sum, squares float32)")
	dst, v, n, i := base("dst"), base("v"), length("v"), counter()
	scale, sum, squares := s.scalar("scale"), s.zero(), s.zero()
	loop("whole", i, n, s.lanes, func() {
		x, rounded := s.vec(), s.vec()
		VMULPS(at(v, i, 4), scale, x)
		VCVTPS2DQ(x, x)
		VCVTDQ2PS(x, rounded)
		VADDPS(rounded, sum, sum)
		VFMADD231PS(rounded, rounded, squares)
		s.storeBytes(x, at(dst, i, 1))
	})
	finish(s.reduce(VADDPS, sum), s.reduce(VADDPS, squares))
}

// storeBytes stores the 32-bit integers of x as bytes, with saturation.
func (s isa) storeBytes(x vec, to Mem) {
	if s == avx512 {
		VPMOVSDB(x, to)
		return
	}
	narrow := XMM()
	VEXTRACTI128(U8(1), x, narrow)
	VPACKSSDW(narrow, x.AsX(), narrow)
	VPACKSSWB(narrow, narrow, narrow)
	VMOVQ(narrow, to)
}

// encodeSum computes a + scale*b twice, to measure it and then to round it, which is
// cheaper than storing it.
func (s isa) encodeSum() {
	s.function("encodeSum", "func(dst []int8, a, b []float32, scale, peak, smallest float32) (largest, sum, exact float32)")
	dst, a, b, n := base("dst"), base("a"), base("b"), length("a")
	scale, largest, magnitude := s.scalar("scale"), s.scalar("smallest"), s.splat(allButSign)
	each := func(label string, use func(x vec, half int, to Mem)) {
		i := counter()
		loop(label, i, n, 2*s.lanes, func() {
			for half := range 2 {
				x := s.load(at(a, i, 4).Offset(half * s.bytes()))
				VFMADD231PS(at(b, i, 4).Offset(half*s.bytes()), scale, x)
				use(x, half, at(dst, i, 1).Offset(half*s.lanes))
			}
		})
	}
	squares := []vec{s.zero(), s.zero()}
	each("measure", func(x vec, half int, _ Mem) {
		VFMADD231PS(x, x, squares[half])
		VANDPS(magnitude, x, x)
		VMAXPS(largest, x, largest)
	})
	VADDPS(squares[1], squares[0], squares[0])
	greatest, stretch, sum := s.reduce(VMAXPS, largest), s.scalar("peak"), s.zero()
	VDIVSS(greatest, stretch.AsX(), stretch.AsX())
	VBROADCASTSS(stretch.AsX(), stretch)
	each("round", func(x vec, _ int, to Mem) {
		VMULPS(stretch, x, x)
		VCVTPS2DQ(x, x)
		VPADDD(x, sum, sum)
		s.storeBytes(x, to)
	})
	total := s.reduce(VPADDD, sum)
	VCVTDQ2PS(total, total)
	finish(greatest, total, s.reduce(VADDPS, squares[0]))
}

// sumOverCode runs term over the parameter "code", a register at a time, and
// returns the total of what it adds to sum.
func (s isa) sumOverCode(term func(code, sum vec, floats func(reg.Register) Mem)) {
	code, n, i := base("code"), length("code"), counter()
	sums := []vec{s.zero(), s.zero()}
	loop("pair", i, n, len(sums)*s.lanes, func() {
		for u, sum := range sums {
			x := s.vec()
			VPMOVSXBD(at(code, i, 1).Offset(u*s.lanes), x)
			VCVTDQ2PS(x, x)
			term(x, sum, func(array reg.Register) Mem { return at(array, i, 4).Offset(u * s.bytes()) })
		}
	})
	VADDPS(sums[1], sums[0], sums[0])
	finish(s.reduce(VADDPS, sums[0]))
}

func (s isa) codeDot() {
	s.function("codeDot", "func(v []float32, code []int8) float32")
	v := base("v")
	s.sumOverCode(func(code, sum vec, floats func(reg.Register) Mem) { VFMADD231PS(floats(v), code, sum) })
}

func (s isa) codeL2() {
	s.function("codeL2", "func(v, centroid []float32, code []int8, step float32) float32")
	v, centroid, step := base("v"), base("centroid"), s.scalar("step")
	s.sumOverCode(func(code, sum vec, floats func(reg.Register) Mem) {
		x := s.load(floats(v))
		VSUBPS(floats(centroid), x, x)
		VFNMADD231PS(code, step, x)
		VFMADD231PS(x, x, sum)
	})
}

func (s isa) addCode() {
	s.function("addCode", "func(v []float32, code []int8, step float32)")
	v, code, n, i, step := base("v"), base("code"), length("code"), counter(), s.scalar("step")
	loop("whole", i, n, s.lanes, func() {
		x := s.vec()
		VPMOVSXBD(at(code, i, 1), x)
		VCVTDQ2PS(x, x)
		VFMADD213PS(at(v, i, 4), step, x)
		VMOVUPS(x, at(v, i, 4))
	})
	finish()
}

// codesL2 is codeL2 for a list of kernel.Coded, which is three pointers.
func (s isa) codesL2() {
	s.function("codesL2", "func(out, v []float32, list, ahead *byte)")
	out, rows, row, v, n := base("out"), length("out"), counter(), base("v"), length("v")
	list, ahead := Load(Param("list"), GP64()), Load(Param("ahead"), GP64())
	field := func(of reg.Register, i int) reg.Register {
		r := GP64()
		MOVQ(Mem{Base: of, Disp: 8 * i}, r)
		return r
	}
	loop("row", row, rows, 1, func() {
		centroid, code, step := field(list, 0), field(list, 1), s.broadcast(Mem{Base: field(list, 2)})
		next, i, sums := field(ahead, 1), counter(), []vec{s.zero(), s.zero()}
		PREFETCHT1(Mem{Base: field(ahead, 2)})
		loop("some", i, n, 32, func() {
			PREFETCHT1(at(next, i, 1))
			for u := range 32 / s.lanes {
				c, x := s.vec(), s.load(at(v, i, 4).Offset(u*s.bytes()))
				VPMOVSXBD(at(code, i, 1).Offset(u*s.lanes), c)
				VCVTDQ2PS(c, c)
				VSUBPS(at(centroid, i, 4).Offset(u*s.bytes()), x, x)
				VFNMADD231PS(c, step, x)
				VFMADD231PS(x, x, sums[u%2])
			}
		})
		VADDPS(sums[1], sums[0], sums[0])
		VMOVSS(s.reduce(VADDPS, sums[0]), at(out, row, 4))
		ADDQ(U8(24), list)
		ADDQ(U8(24), ahead)
	})
	finish()
}

// scoreInt8Blocks emits the routine for codes of so many bits, 8 or 4.
func (s isa) scoreInt8Blocks(name string, bits int) {
	s.function(name, "func(out []float32, blocks []byte, query []int8, start int32, base, squareWeight, dotWeight float32)")
	out, rows, row := base("out"), length("out"), counter()
	block, query, width := base("blocks"), base("query"), length("query")
	start := s.scalar("start")
	offset, squareWeight, dotWeight := s.scalar("base"), s.scalar("squareWeight"), s.scalar("dotWeight")
	var ones, nibbles vec
	if s == avx2 {
		ones = s.splat(0x00010001)
	}
	if bits == 4 {
		nibbles = s.splat(0x0f0f0f0f)
	}
	// column loads a register of the uth four coordinates of the sixteen at block.
	column := func(u, half int) vec {
		x := s.load(Mem{Base: block, Disp: 64*(u*bits/8) + 32*half})
		if bits == 4 && u%2 == 0 {
			VANDPS(nibbles, x, x)
		}
		return x
	}
	loop("block", row, rows, 16, func() {
		header, i := GP64(), counter()
		MOVQ(block, header)
		ADDQ(U32(128), block)
		// Four chains hide the latency. Under AVX2 the last two are for the block's second half.
		sums := []vec{s.zero(), s.zero(), s.zero(), s.zero()}
		loop("columns", i, width, 16, func() {
			for u := range 4 {
				q := s.broadcast(at(query, i, 1).Offset(4 * u))
				if s == avx512 {
					VPDPBUSD(q, column(u, 0), sums[u])
					continue
				}
				for half := range 2 {
					x, sum := column(u, half), sums[2*half+u%2]
					VPMADDUBSW(q, x, x)
					VPMADDWD(ones, x, x)
					VPADDD(x, sum, sum)
				}
			}
			if bits == 4 { // int4 blocks are too many for the nearest caches
				PREFETCHT0(Mem{Base: block, Disp: 2048})
				PREFETCHT0(Mem{Base: block, Disp: 2048 + 64})
			}
			ADDQ(U32(32*bits), block)
		})
		for _, even := range []int{0, 2} {
			if bits == 4 {
				VPSLLD(U8(4), sums[even], sums[even])
			}
			VPADDD(sums[even+1], sums[even], sums[even])
		}
		if sums = []vec{sums[0], sums[2]}; s == avx512 {
			VPADDD(sums[1], sums[0], sums[0])
			sums = sums[:1]
		}
		for half, x := range sums {
			VPADDD(start, x, x)
			VCVTDQ2PS(x, x)
			VMULPS(Mem{Base: header, Disp: 32 * half}, x, x)
			VFMADD213PS(offset, dotWeight, x)
			VFMADD231PS(Mem{Base: header, Disp: 64 + 32*half}, squareWeight, x)
			VMOVUPS(x, at(out, row, 4).Offset(32*half))
		}
	})
	finish()
}

func (s isa) codeDots() {
	s.function("codeDots", "func(out, v []float32, codes []int8, stride int)")
	out, rows, v, n, code := base("out"), length("out"), base("v"), length("v"), base("codes")
	stride, row := Load(Param("stride"), GP64()), counter()
	loop("rows", row, rows, 1, func() {
		sums, i := make([]vec, 32/s.lanes), counter()
		for j := range sums {
			sums[j] = s.zero()
		}
		loop("elements", i, n, 32, func() {
			for j, sum := range sums {
				x := s.vec()
				VPMOVSXBD(at(code, i, 1).Offset(j*s.lanes), x)
				VCVTDQ2PS(x, x)
				VFMADD231PS(at(v, i, 4).Offset(j*s.bytes()), x, sum)
			}
		})
		for _, sum := range sums[1:] {
			VADDPS(sum, sums[0], sums[0])
		}
		VMOVSS(s.reduce(VADDPS, sums[0]), at(out, row, 4))
		ADDQ(stride, code)
	})
	finish()
}
