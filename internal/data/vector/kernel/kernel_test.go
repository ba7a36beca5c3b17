package kernel

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func normals(r *rand.Rand, n int) []float32 {
	v := make([]float32, n)
	for i := range v {
		v[i] = float32(r.NormFloat64())
	}
	return v
}

// eachSet runs f under every instruction set that this processor has.
func eachSet(f func(name string)) {
	defer func() { isa = detect() }()
	for isa = plain; isa <= detect(); isa++ {
		if isa != neon || detect() == neon {
			f([]string{"plain", "neon", "avx2", "avx512"}[isa])
		}
	}
}

// agree checks that every instruction set computes what a formula says, for
// each width. The case returns both, as lists of numbers.
func agree(t *testing.T, widths []int, run func(r *rand.Rand, n int) (got, want []float32)) {
	t.Helper()
	eachSet(func(name string) {
		for _, n := range widths {
			got, want := run(rand.New(rand.NewPCG(1, uint64(n))), n)
			near := func(a, b float32) bool { return math.Abs(float64(a-b)) <= 1e-3*(1+math.Abs(float64(b))) }
			if !slices.EqualFunc(got, want, near) {
				t.Errorf("%s, width %d:\n got %v\nwant %v", name, n, got, want)
			}
		}
	})
}

var (
	anyWidths  = []int{0, 1, 7, 8, 15, 17, 33, 64, 100, 128, 767, 4096}
	laneWidths = []int{16, 48, 128, 4096}
	codeWidths = []int{32, 96, 128, 768, 4096}
)

func TestFloatArithmetic(t *testing.T) {
	agree(t, anyWidths, func(r *rand.Rand, n int) (got, want []float32) {
		a, b, sum := normals(r, n), normals(r, n), make([]float32, n+1)
		var dot, l2 float32
		for i := range a {
			dot, l2, want = dot+a[i]*b[i], l2+(a[i]-b[i])*(a[i]-b[i]), append(want, a[i]+3*b[i])
		}
		AddScaled(sum, a, b, 3)
		return append(sum, Dot(a, b), SquaredL2(a, b)), append(want, 0, dot, l2)
	})
}

func TestMixMatchesPlainAndKeepsLength(t *testing.T) {
	agree(t, laneWidths, func(r *rand.Rand, n int) (got, want []float32) {
		v, weights := normals(r, n), normals(r, n)
		for i, w := range weights {
			weights[i] = float32(math.Copysign(0.25, float64(w)))
		}
		got, want = make([]float32, n), make([]float32, n)
		Mix(got, v, weights)
		defer func(was instructionSet) { isa = was }(isa)
		isa = plain
		Mix(want, v, weights)
		return append(got, Dot(got, got)), append(want, Dot(v, v))
	})
}

func TestSelection(t *testing.T) {
	agree(t, laneWidths, func(r *rand.Rand, n int) (got, want []float32) {
		v, positions := normals(r, n), make([]uint32, n)
		v[3] = v[4]
		least := slices.Min(v)
		v[3] = float32(math.NaN())
		for i, x := range v {
			if x < 0.3 {
				want = append(want, float32(i))
			}
		}
		for _, i := range positions[:Below(positions, v, 0.3)] {
			got = append(got, float32(i))
		}
		got = append(got, float32(CountBelow(v, 0.3)), Min(v), float32(CountBelow(v, Cutoff(v, n/3, 0))))
		return got, append(want, float32(len(want)), least, float32(n/3))
	})
}

func TestBelowFindsALoneValueAnywhere(t *testing.T) {
	eachSet(func(name string) {
		positions := make([]uint32, 11*Lanes)
		for at := range positions {
			v := slices.Repeat([]float32{1}, len(positions))
			v[at] = -1
			if n := Below(positions, v, 0); n != 1 || int(positions[0]) != at || CountBelow(v, 0) != 1 {
				t.Errorf("%s: for a value at %d, listed %v and counted %d", name, at, positions[:n], CountBelow(v, 0))
			}
		}
	})
}

func TestOrderIsAStableSort(t *testing.T) {
	agree(t, anyWidths, func(r *rand.Rand, n int) (got, want []float32) {
		v := make([]float32, n)
		for i := range v {
			v[i], want = float32(r.IntN(n)-9), append(want, float32(i))
		}
		for _, i := range Order(nil, PadLanes(v), n) {
			got = append(got, float32(i))
		}
		slices.SortStableFunc(want, func(a, b float32) int { return int(v[int(a)] - v[int(b)]) })
		return got, want
	})
}

func TestCutoffKeepsTies(t *testing.T) {
	for _, x := range []float32{-1e30, -1, 0, 1e-40, 7} {
		v := slices.Repeat([]float32{x}, 32)
		if n := CountBelow(v, Cutoff(v, 5, 2)); n != len(v) {
			t.Errorf("%d copies of %g lie below the cutoff, want all", n, x)
		}
	}
}

func TestCodes(t *testing.T) {
	agree(t, codeWidths, func(r *rand.Rand, n int) (got, want []float32) {
		v, q, centroid, code := normals(r, n), normals(r, n), normals(r, n), make([]int8, n)
		c := Encode(code, v, BytePeak)
		var sum, squares, dot, l2 float32
		for i, x := range code {
			x, gap := float32(x), q[i]-centroid[i]-c.Step*float32(x)
			sum, squares, dot, l2 = sum+x, squares+x*x, dot+x*q[i], l2+gap*gap
			if math.Abs(float64(v[i]/c.Step-x)) > 0.501 {
				t.Errorf("%g became %g steps of %g", v[i], x, c.Step)
			}
		}
		return []float32{c.Sum, c.Squares, c.Exact, CodeDot(q, code), CodeL2(q, centroid, code, c.Step)},
			[]float32{sum, squares, Dot(v, v), dot, l2}
	})
}

// extremes returns coordinates of which the first has every one at its peak,
// to show any overflow.
func extremes(r *rand.Rand, n int, peak int8, first bool) (code []int8, sum float32) {
	code = slices.Repeat([]int8{peak}, n)
	for i := range code {
		if !first {
			code[i] = int8(r.IntN(2*int(peak)+1) - int(peak))
		}
		sum += float32(code[i])
	}
	return code, sum
}

func TestScoreInt8Blocks(t *testing.T) {
	agree(t, laneWidths, func(r *rand.Rand, n int) (got, want []float32) {
		query, sum := extremes(r, n, QueryPeak, n == 4096)
		got, blocks := make([]float32, 2*Lanes), make([]byte, 2*Int8BlockBytes(n))
		for row := range got {
			code, _ := extremes(r, n, BytePeak, row == 0)
			step, square, dot := r.Float32(), r.Float32(), 0
			SetInt8Lane(blocks[row/Lanes*Int8BlockBytes(n):], row%Lanes, code, step, square)
			for i := range code {
				dot += int(code[i]) * int(query[i])
			}
			want = append(want, 5+700*square-2*step*float32(dot))
		}
		ScoreInt8Blocks(got, blocks, query, sum, 5, 700, -2)
		return got, want
	})
}

func TestScoreInt4Blocks(t *testing.T) {
	agree(t, laneWidths, func(r *rand.Rand, n int) (got, want []float32) {
		query, sum := extremes(r, n, QueryPeak, n == 4096)
		got, blocks := make([]float32, 2*Lanes), make([]byte, 2*Int4BlockBytes(n))
		for row := range got {
			// An int4 block keeps these codes exactly.
			code, _ := extremes(r, n, 7, row == 0)
			for i := range code {
				if code[i] *= 16; i%8 >= 4 {
					code[i] += code[i-4]/16 + 8
				}
			}
			step, square, dot := r.Float32(), r.Float32(), 0
			SetInt4Lane(blocks[row/Lanes*Int4BlockBytes(n):], row%Lanes, code, step, square)
			for i := range code {
				dot += int(code[i]) * int(query[i])
			}
			want = append(want, 5+700*square-2*step*float32(dot))
		}
		ScoreInt4Blocks(got, blocks, query, sum, 5, 700, -2)
		return got, want
	})
}

func TestAddCode(t *testing.T) {
	agree(t, codeWidths, func(r *rand.Rand, n int) (got, want []float32) {
		got = normals(r, n)
		code, _ := extremes(r, n, BytePeak, false)
		for i, c := range code {
			want = append(want, got[i]+float32(c)/64)
		}
		AddCode(got, code, 1.0/64)
		return got, want
	})
}

func TestCodeDots(t *testing.T) {
	agree(t, codeWidths, func(r *rand.Rand, n int) (got, want []float32) {
		const gap = 16
		v, codes := normals(r, n), []int8{}
		for range 5 {
			code, _ := extremes(r, n, BytePeak, false)
			codes, want = slices.Concat(codes, code, make([]int8, gap)), append(want, CodeDot(v, code))
		}
		got = make([]float32, len(want))
		CodeDots(got, v, codes, n+gap)
		return got, want
	})
}

func TestCodesL2(t *testing.T) {
	agree(t, codeWidths, func(r *rand.Rand, n int) (got, want []float32) {
		v, list := normals(r, n), make([]Coded, 5)
		for i := range list {
			centroid, step := normals(r, n), r.Float32()/50
			code, _ := extremes(r, n, BytePeak, false)
			list[i], want = Coded{&centroid[0], &code[0], &step}, append(want, CodeL2(v, centroid, code, step))
		}
		got = make([]float32, len(list))
		CodesL2(got, v, list, list)
		return got, want
	})
}

func TestScanBlocks(t *testing.T) {
	agree(t, codeWidths, func(r *rand.Rand, n int) (got, want []float32) {
		query, sum := extremes(r, n, TablePeak, n == 4096)
		got, blocks := make([]float32, 2*Lanes), make([]byte, 2*BlockBytes(n))
		for row := range got {
			v, norm, dot := normals(r, n), float32(row+1), float32(0)
			if row == 0 {
				v = slices.Repeat([]float32{-1}, n)
			}
			SetBlock(blocks[row/Lanes*BlockBytes(n):], row%Lanes, v, float32(row-9)/64, norm)
			for i, x := range v {
				dot += float32(math.Copysign(1, float64(x))) * float32(query[i])
			}
			want = append(want, 5+float32(row-9)/32+norm*(3*dot+7))
		}
		tables, list := make([]byte, TableBytes(n)), []*byte{&blocks[0], &blocks[BlockBytes(n)]}
		BuildTables(tables, query)
		ScanBlocks(got, list, list, tables, sum, Estimate{Base: 5, BiasWeight: 2, Slope: 3, Intercept: 7})
		return got, want
	})
}

func TestSelectBlocksAgreesWithScanBlocks(t *testing.T) {
	const blocks, first = 5, 48
	agree(t, codeWidths, func(r *rand.Rand, n int) (got, want []float32) {
		query, sum := extremes(r, n, TablePeak, false)
		tables, list := make([]byte, TableBytes(n)), make([]*byte, blocks)
		BuildTables(tables, query)
		for b := range list {
			block := make([]byte, BlockBytes(n))
			for lane := range Lanes {
				SetBlock(block, lane, normals(r, n), float32(lane), 1)
			}
			list[b] = &block[0]
		}
		scores, out, rows := make([]float32, blocks*Lanes), make([]float32, blocks*Lanes), make([]uint32, blocks*Lanes)
		inf, nan := float32(math.Inf(1)), float32(math.NaN())
		for _, c := range []struct{ base, limit float32 }{{0, 0.25}, {0, inf}, {0, -inf}, {inf, inf}, {nan, inf}, {nan, 1}} {
			e := Estimate{Base: c.base, BiasWeight: 2, Slope: 3, Intercept: 7}
			ScanBlocks(scores, list, list, tables, sum, e)
			for i, score := range scores {
				if c.base != 0 {
					score = math.MaxFloat32
				}
				if score < c.limit {
					want = append(want, score, float32(first+i))
				}
			}
			for i := range SelectBlocks(out, rows, list, list, tables, sum, e, c.limit, first) {
				got = append(got, out[i], float32(rows[i]))
			}
		}
		return got, want
	})
}

func TestEncodeSum(t *testing.T) {
	agree(t, codeWidths, func(r *rand.Rand, n int) (got, want []float32) {
		a, b, v, code := normals(r, n), normals(r, n), make([]float32, n), make([]int8, n)
		for _, a := range [][]float32{a, b} { // The second sum is zero.
			AddScaled(v, a, b, -1)
			reference := Encode(code, v, TablePeak)
			clear(code)
			c, sum := EncodeSum(code, a, b, -1, TablePeak), float32(0)
			for i, x := range v {
				sum += float32(code[i])
				if math.Abs(float64(x/c.Step-float32(code[i]))) > 0.501 {
					t.Errorf("%g became %d steps of %g", x, code[i], c.Step)
				}
			}
			got, want = append(got, c.Step, c.Exact, c.Sum), append(want, reference.Step, reference.Exact, sum)
		}
		return got, want
	})
}

// BenchmarkKernels times each routine on 128 dimensions, all in cache.
func BenchmarkKernels(b *testing.B) {
	const n = 128
	r := rand.New(rand.NewPCG(1, 1))
	u, v, out, code := normals(r, n), normals(r, n), make([]float32, 256), make([]int8, n)
	tables, int8Blocks := make([]byte, TableBytes(n)), make([]byte, 16*Int8BlockBytes(n))
	blocks := slices.Repeat([]*byte{&make([]byte, BlockBytes(n))[0]}, 16)
	many, positions := normals(r, 2048), make([]uint32, 2048)
	for _, routine := range []struct {
		name string
		run  func()
	}{
		{"SquaredL2", func() { SquaredL2(u, v) }},
		{"Mix", func() { Mix(out, u, v) }},
		{"Encode", func() { Encode(code, u, TablePeak) }},
		{"CodeL2", func() { CodeL2(u, v, code, 1) }},
		{"BuildTables", func() { BuildTables(tables, code) }},
		{"Scan256", func() { ScanBlocks(out, blocks, blocks, tables, 0, Estimate{}) }},
		{"CountBelow2048", func() { CountBelow(many, -2.6) }},
		{"Below2048", func() { Below(positions, many, -2.6) }},
		{"Score256", func() { ScoreInt8Blocks(out, int8Blocks, code, 0, 0, 1, 1) }},
	} {
		eachSet(func(name string) {
			b.Run(fmt.Sprint(routine.name, "/", name), func(b *testing.B) {
				for b.Loop() {
					routine.run()
				}
			})
		})
	}
}

func TestPlanes(t *testing.T) {
	agree(t, codeWidths, func(r *rand.Rand, n int) (got, want []float32) {
		v, stored, code := normals(r, n), make([]byte, PlaneBytes(n)), make([]int8, n)
		v[0], v[1] = 1e30, -1e30
		SetPlanes(stored, v, 3)
		Expand(code, stored)
		for i, x := range v {
			level := min(math.Floor(math.Abs(float64(3*x))), maxMagnitude)
			got, want = append(got, float32(code[i])), append(want, float32(math.Copysign(2*level+1, float64(x))))
		}
		return got, want
	})
}

func TestIntegerProducts(t *testing.T) {
	agree(t, codeWidths, func(r *rand.Rand, n int) (got, want []float32) {
		query, _ := extremes(r, n, BytePeak, n == 4096)
		other, _ := extremes(r, n, BytePeak, n == 4096)
		planes, expanded, floats := make([]byte, PlaneBytes(n)), make([]int8, n), make([]float32, n)
		SetPlanes(planes, normals(r, n), 3)
		Expand(expanded, planes)
		AddCode(floats, query, 1)
		return []float32{PlanesDot(query, planes), Int8Dot(query, other)}, []float32{CodeDot(floats, expanded), CodeDot(floats, other)}
	})
}

func TestSignDot(t *testing.T) {
	agree(t, laneWidths, func(r *rand.Rand, n int) (got, want []float32) {
		signs, v, sum := normals(r, n), normals(r, n), 0.0
		for i := range n {
			sum += math.Copysign(1, float64(signs[i])) * float64(v[i])
		}
		return []float32{SignDot(signs, v)}, []float32{float32(sum)}
	})
}

func TestFloatTablesErrByAtMostAUnitForEachEntry(t *testing.T) {
	agree(t, codeWidths, func(r *rand.Rand, n int) (got, want []float32) {
		query, tables, block, scores := normals(r, n), make([]byte, TableBytes(n)), make([]byte, BlockBytes(n)), make([]float32, Lanes)
		unit := BuildFloatTables(tables, query)
		for _, v := range [][]float32{query, normals(r, n)} {
			SetBlock(block, 0, v, 0, 1)
			ScanBlocks(scores, []*byte{&block[0]}, []*byte{&block[0]}, tables, 0, Estimate{Slope: unit})
			for i, x := range v {
				scores[0] -= float32(math.Copysign(1, float64(x))) * query[i]
			}
			got, want = append(got, max(abs(scores[0])/unit, float32(n/4))), append(want, float32(n/4))
		}
		return got, want
	})
}
