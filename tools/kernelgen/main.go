// Kernelgen writes the x86-64 assembly of internal/data/vector/kernel, where each
// routine is documented beside its plain Go twin. Run it with
//
//	go generate ./internal/data/vector/kernel
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func main() {
	for _, set := range []isa{avx2, avx512} {
		set.sumOfProducts("dot", false)
		set.sumOfProducts("squaredL2", true)
		set.addScaled()
		set.combine()
		set.measure()
		set.minimum()
		set.countBelow()
		set.below()
		set.quantize()
		set.encodeSum()
		set.codeDot()
		set.codeDots()
		set.codeL2()
		set.addCode()
		set.codesL2()
		set.expand()
		set.planesDot()
		set.scoreInt8Blocks("scoreInt8Blocks", 8)
		set.scoreInt8Blocks("scoreInt4Blocks", 4)
		set.scanBlocks()
		set.selectBlocks()
	}
	mix()
	signs()
	signDot()
	int8Dot()
	buildTables()
	setMagnitudes()
	within()
	prefetch("prefetch", PREFETCHT0)
	prefetch("prefetchEarly", PREFETCHT1)
	prefetchEach()
	Generate()
}

// isa is an instruction set. Most routines are written once, for either width.
type isa struct {
	name  string
	lanes int // float32 values in a register
}

var (
	avx2   = isa{"AVX2", 8}
	avx512 = isa{"AVX512", 16}
)

type vec = reg.VecVirtual

// allButSign masks a float32 to its magnitude.
const allButSign = 1<<31 - 1

// Predicates of VCMPPS.
const less, greater = 1, 14

func (s isa) bytes() int { return 4 * s.lanes }

func (s isa) function(name, signature string) {
	TEXT(name+s.name, NOSPLIT, signature)
	Pragma("noescape")
}

func (s isa) vec() vec {
	if s == avx512 {
		return ZMM()
	}
	return YMM()
}

func (s isa) zero() vec {
	v := s.vec()
	VXORPS(v, v, v)
	return v
}

func (s isa) load(m Mem) vec {
	v := s.vec()
	VMOVUPS(m, v)
	return v
}

func (s isa) broadcast(from Op) vec {
	v := s.vec()
	VBROADCASTSS(from, v)
	return v
}

// scalar broadcasts a 32-bit parameter. It avoids Load, whose SSE instruction
// would stall if a wide register were already in use.
func (s isa) scalar(name string) vec {
	param, err := Param(name).Resolve()
	if err != nil {
		panic(err)
	}
	return s.broadcast(param.Addr)
}

// splat broadcasts a 32-bit pattern.
func (s isa) splat(bits uint32) vec {
	r, x := GP32(), XMM()
	MOVL(U32(bits), r)
	VMOVD(r, x)
	return s.broadcast(x)
}

// reduce folds v's lanes with op, into the first lane of the result.
func (s isa) reduce(op func(...Op), v vec) reg.Register {
	t := YMM()
	if s == avx512 {
		VEXTRACTF64X4(U8(1), v, t)
		op(t, v.AsY(), v.AsY())
	}
	VEXTRACTF128(U8(1), v.AsY(), t.AsX())
	op(t.AsX(), v.AsX(), v.AsX())
	for _, order := range []uint8{0b01001110, 0b10110001} {
		VPERMILPS(U8(order), v.AsX(), t.AsX())
		op(t.AsX(), v.AsX(), v.AsX())
	}
	return v.AsX()
}

// lessMask returns a bit for each lane in which a < b.
func (s isa) lessMask(a, b vec) reg.GPVirtual {
	bits := GP32()
	if s == avx512 {
		k := K()
		VCMPPS(U8(less), b, a, k)
		KMOVW(k, bits)
		return bits
	}
	t := YMM()
	VCMPPS(U8(less), b, a, t)
	VMOVMSKPS(t, bits)
	return bits
}

func base(name string) reg.Register   { return Load(Param(name).Base(), GP64()) }
func length(name string) reg.Register { return Load(Param(name).Len(), GP64()) }

func counter() reg.GPVirtual {
	i := GP64()
	XORQ(i, i)
	return i
}

// at addresses element i of an array whose elements have size bytes.
func at(array, i reg.Register, size uint8) Mem { return Mem{Base: array, Index: i, Scale: size} }

// loop emits: for ; i+step <= n; i += step { body() }.
func loop(label string, i, n reg.Register, step int, body func()) {
	last := GP64()
	LEAQ(Mem{Base: n, Disp: -step}, last)
	JMP(LabelRef(label + "_test"))
	Label(label)
	body()
	ADDQ(U32(step), i)
	Label(label + "_test")
	CMPQ(i, last)
	JLE(LabelRef(label))
}

var emitted = map[string]Mem{}

// table puts bytes in read-only memory, once for each name.
func table(name string, n int, value func(i int) byte) Mem {
	if m, ok := emitted[name]; ok {
		return m
	}
	m := GLOBL(name, RODATA|NOPTR)
	emitted[name] = m
	for word := 0; word < n; word += 8 {
		var v uint64
		for i := range 8 {
			v |= uint64(value(word+i)) << (8 * i)
		}
		DATA(word, U64(v))
	}
	return m
}

// finish returns from a routine, with these results.
func finish(results ...reg.Register) {
	VZEROUPPER()
	for i, r := range results {
		Store(r, ReturnIndex(i))
	}
	RET()
}
