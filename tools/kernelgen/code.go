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
		if s == avx512 {
			VPMOVSDB(x, at(dst, i, 1))
			return
		}
		narrow := XMM()
		VEXTRACTI128(U8(1), x, narrow)
		VPACKSSDW(narrow, x.AsX(), narrow)
		VPACKSSWB(narrow, narrow, narrow)
		VMOVQ(narrow, at(dst, i, 1))
	})
	finish(s.reduce(VADDPS, sum), s.reduce(VADDPS, squares))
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
	s.function("codeL2", "func(v, centre []float32, code []int8, step float32) float32")
	v, centre, step := base("v"), base("centre"), s.scalar("step")
	s.sumOverCode(func(code, sum vec, floats func(reg.Register) Mem) {
		x := s.load(floats(v))
		VSUBPS(floats(centre), x, x)
		VFNMADD231PS(code, step, x)
		VFMADD231PS(x, x, sum)
	})
}

func (s isa) scorePanels() {
	s.function("scorePanels", "func(out []float32, panels []byte, query []int8, start int32, base, squareWeight, dotWeight float32)")
	out, rows, row := base("out"), length("out"), counter()
	panel, query, width := base("panels"), base("query"), length("query")
	start := s.scalar("start")
	offset, squareWeight, dotWeight := s.scalar("base"), s.scalar("squareWeight"), s.scalar("dotWeight")
	var ones vec
	if s == avx2 {
		ones = s.splat(0x00010001)
	}
	loop("panel", row, rows, 16, func() {
		header, i := GP64(), counter()
		MOVQ(panel, header)
		ADDQ(U32(128), panel)
		// AVX-512 keeps four chains to hide VPDPBUSD's latency; AVX2 has one
		// for each half of the panel.
		sums := make([]vec, s.lanes/4)
		for u := range sums {
			sums[u] = s.zero()
		}
		loop("columns", i, width, 16, func() {
			for u := range 4 {
				q := s.broadcast(at(query, i, 1).Offset(4 * u))
				if s == avx512 {
					VPDPBUSD(q, s.load(Mem{Base: panel, Disp: 64 * u}), sums[u])
					continue
				}
				for half, sum := range sums {
					x := s.load(Mem{Base: panel, Disp: 64*u + 32*half})
					VPMADDUBSW(q, x, x)
					VPMADDWD(ones, x, x)
					VPADDD(x, sum, sum)
				}
			}
			ADDQ(U32(256), panel)
		})
		if s == avx512 {
			VPADDD(sums[1], sums[0], sums[0])
			VPADDD(sums[3], sums[2], sums[2])
			VPADDD(sums[2], sums[0], sums[0])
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
