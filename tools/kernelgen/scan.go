package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func signs() {
	avx2.function("signs", "func(column []byte, v []float32, stride int)")
	column, v, n, i := base("column"), base("v"), length("v"), counter()
	stride := Load(Param("stride"), GP64())
	loop("eight", i, n, 8, func() {
		bits := GP32()
		VMOVMSKPS(avx2.load(at(v, i, 4)), bits)
		MOVB(bits.As8(), Mem{Base: column})
		ADDQ(stride, column)
	})
	finish()
}

func signDot() {
	s := avx2
	s.function("signDot", "func(signs, v []float32) float32")
	signs, v, n, i := base("signs"), base("v"), length("signs"), counter()
	signBit, sums := s.splat(1<<31), []vec{s.zero(), s.zero()}
	loop("whole", i, n, len(sums)*s.lanes, func() {
		for u, sum := range sums {
			x := s.vec()
			VANDPS(at(signs, i, 4).Offset(u*s.bytes()), signBit, x)
			VXORPS(at(v, i, 4).Offset(u*s.bytes()), x, x)
			VADDPS(x, sum, sum)
		}
	})
	VADDPS(sums[1], sums[0], sums[0])
	finish(s.reduce(VADDPS, sums[0]))
}

// buildTables makes each table as the sum of four shuffles, of which shuffle j
// puts a coordinate in the entries whose number has bit j set.
func buildTables() {
	s := avx2
	s.function("buildTables", "func(tables []byte, query []int8)")
	tables, query, n, i := base("tables"), base("query"), length("query"), counter()
	bias := s.splat(0x40404040)
	var picks [8]vec
	for j := range picks {
		picks[j] = s.load(table(fmt.Sprint("pick", j), 32, func(entry int) byte {
			if entry>>(j%4)&1 == 0 {
				return 0x80 // shuffles in a zero
			}
			return byte(entry/16*8 + j)
		}))
	}
	loop("group", i, n, 32, func() {
		for half := range 2 {
			q := YMM()
			VBROADCASTI128(at(query, i, 1).Offset(16*half), q)
			for nibble := range 2 {
				sum := bias
				for _, pick := range picks[4*nibble:][:4] {
					x := YMM()
					VPSHUFB(pick, q, x)
					VPADDB(sum, x, x)
					sum = x
				}
				VMOVDQU(sum, at(tables, i, 4).Offset(64*nibble+32*half))
			}
		}
	})
	finish()
}

func (s isa) scanBlocks() {
	s.function("scanBlocks", "func(out []float32, blocks, ahead []*byte, tables []byte, base, biasWeight, slope, intercept float32)")
	out := base("out")
	s.scoreBlocks(func(scores vec) {
		VMOVUPS(scores, Mem{Base: out})
		ADDQ(U8(s.bytes()), out)
	})
	finish()
}

// selectBlocks stores a whole register for each register of scores, with those that
// pass packed at its front, so it has no branch that depends on the data.
func (s isa) selectBlocks() {
	const largest = 0x7f7fffff
	s.function("selectBlocks", "func(out []float32, rows []uint32, blocks, ahead []*byte, tables []byte, base, biasWeight, slope, intercept, limit float32, first uint32) int")
	out, rows, count, setLanes := base("out"), base("rows"), counter(), s.setLanes()
	first, limit := s.scalar("first"), s.scalar("limit")
	constant := func(name string, bits uint32) Mem { // AVX2 has no registers to spare
		return table(name+s.name, s.bytes(), func(i int) byte { return byte(bits >> (i % 4 * 8)) })
	}
	ceiling, stride := constant("largest", largest), constant("stride", uint32(s.lanes))
	s.scoreBlocks(func(scores vec) {
		VMINPS(ceiling, scores, scores) // in this order a NaN is replaced
		mask := s.lessMask(scores, limit)
		lanes := setLanes(mask)
		VPERMPS(scores, lanes, scores)
		VMOVUPS(scores, at(out, count, 4))
		VPADDD(first, lanes, lanes)
		VMOVUPS(lanes, at(rows, count, 4))
		VPADDD(stride, first, first)
		POPCNTL(mask, mask)
		ADDL(mask, count.As32())
	})
	finish(count)
}

// scoreBlocks emits the loop over blocks, which hands use their scores, a register at a time.
func (s isa) scoreBlocks(use func(scores vec)) {
	blocks, ahead, n, b := base("blocks"), base("ahead"), length("blocks"), counter()
	tables, size := base("tables"), length("tables")
	SHRQ(U8(1), size) // of a block's codes
	offset, biasWeight, slope, intercept := s.scalar("base"), s.scalar("biasWeight"), s.scalar("slope"), s.scalar("intercept")
	scan := scanner{isa: s, tables: tables, size: size, nibbles: s.splat(0x0f0f0f0f)}
	sumBlock := scan.narrowSums
	if s == avx512 {
		sumBlock = scan.wideSums()
	}
	loop("block", b, n, 1, func() {
		block, next := GP64(), GP64()
		MOVQ(at(blocks, b, 8), block)
		MOVQ(at(ahead, b, 8), next)
		PREFETCHT1(Mem{Base: next})
		for half, x := range sumBlock(block, next) {
			bias, norm := s.load(Mem{Base: block, Disp: 32 * half}), s.vec()
			VPSLLD(U8(16), bias, norm)
			VCVTDQ2PS(x, x)
			VFMADD213PS(intercept, slope, x)
			VFMADD213PS(offset, biasWeight, bias)
			VFMADD213PS(bias, norm, x)
			use(x)
		}
	})
}

// scanner emits the table look-ups of scanBlocks.
type scanner struct {
	isa
	tables, size reg.Register
	nibbles      vec
}

// lookUp hands add the table entries of a block's codes, a register at a time,
// with those of each byte's two nibbles already summed.
func (s scanner) lookUp(block, next reg.Register, add func(entries vec)) {
	i := counter()
	loop("line", i, s.size, 64, func() {
		PREFETCHT1(at(next, i, 1).Offset(64))
		for part := 0; part < 64; part += s.bytes() {
			low, high := s.load(at(block, i, 1).Offset(64+part)), s.vec()
			VPSRLW(U8(4), low, high)
			for nibble, x := range []vec{low, high} {
				VANDPS(s.nibbles, x, x)
				VPSHUFB(x, s.load(at(s.tables, i, 2).Offset(64*nibble+part)), x)
			}
			VPADDB(high, low, low)
			add(low)
		}
	})
}

// wideSums brings each row's four bytes together so that VPDPBUSD can add them.
func (s scanner) wideSums() func(block, next reg.Register) []vec {
	ones := s.splat(0x01010101)
	byRow := s.load(table("byRow", 64, func(i int) byte { return byte(i%4*16 + i/4) }))
	return func(block, next reg.Register) []vec {
		sum := s.zero()
		s.lookUp(block, next, func(x vec) {
			VPERMB(x, byRow, x)
			VPDPBUSD(ones, x, sum)
		})
		return []vec{sum}
	}
}

// narrowSums adds bytes as 16-bit words, and afterwards takes out what the odd
// rows left in the even rows' sums. At 4,096 dimensions a word just suffices.
func (s scanner) narrowSums(block, next reg.Register) []vec {
	even, odd, t := s.zero(), s.zero(), YMM()
	s.lookUp(block, next, func(x vec) {
		VPADDW(x, even, even)
		VPSRLW(U8(8), x, x)
		VPADDW(x, odd, odd)
	})
	VPSLLW(U8(8), odd, t)
	VPSUBW(t, even, even)
	sums := []vec{YMM(), YMM()}
	VPUNPCKLWD(odd, even, sums[0])
	VPUNPCKHWD(odd, even, sums[1])
	for _, sum := range sums {
		VEXTRACTI128(U8(1), sum, t.AsX())
		VPMOVZXWD(t.AsX(), t)
		VPMOVZXWD(sum.AsX(), sum)
		VPADDD(t, sum, sum)
	}
	return sums
}

func prefetchEach() {
	TEXT("prefetchEach", NOSPLIT, "func(list []*byte, offset int)")
	Pragma("noescape")
	list, n, i, offset := base("list"), length("list"), counter(), Load(Param("offset"), GP64())
	loop("each", i, n, 1, func() {
		p := GP64()
		MOVQ(at(list, i, 8), p)
		PREFETCHT1(at(p, offset, 1))
	})
	RET()
}
