package kernel

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"
)

// A block holds the sign bits of Lanes vectors, laid out so that a byte shuffle
// looks up four bits of every vector at once:
//
//	16 × uint32   each vector's bias and norm, as the high halves of two float32s
//	width/8 × 16 bytes: the signs of eight coordinates of each vector
//
// The width is a multiple of 32, and at most 4,096.
const blockHeader = 4 * Lanes

const (
	// TablePeak bounds the code of a query to BuildTables, so that an entry,
	// which is four coordinates and tableBias, fits in seven bits.
	TablePeak = 15
	tableBias = 64
)

// BlockBytes returns the size of a block.
func BlockBytes(width int) int { return blockHeader + Lanes*width/8 }

// TableBytes returns the size of a query's tables.
func TableBytes(width int) int { return 4 * width }

// SetBlock stores the signs of v in one lane of a block, and writes no byte of
// the other lanes. Bias and norm keep 8 significant bits.
func SetBlock(block []byte, lane int, v []float32, bias, norm float32) {
	// The scan reads the whole word as the bias, so round with the norm in place.
	low := (math.Float32bits(norm) + 1<<15) >> 16
	high := (max(math.Float32bits(bias)+1<<15, low) - low) >> 16
	if bias < 0 {
		high |= 1 << 15
	}
	binary.NativeEndian.PutUint32(block[4*lane:], high<<16|low)
	column := block[blockHeader+lane : BlockBytes(len(v))]
	if isa >= avx2 {
		signsAVX2(column, v, Lanes)
		return
	}
	for i := 0; i < len(v); i += 8 {
		var bits byte
		for j, x := range v[i:][:8] {
			bits |= byte(math.Float32bits(x)>>31) << j
		}
		column[2*i] = bits
	}
}

// BlockNorm returns the norm that SetBlock stored in a lane.
func BlockNorm(block *byte, lane int) float32 {
	return math.Float32frombits((*[Lanes]uint32)(unsafe.Pointer(block))[lane] << 16)
}

// RoundScale returns the norm that SetBlock would store.
func RoundScale(norm float32) float32 {
	return math.Float32frombits((math.Float32bits(norm) + 1<<15) &^ (1<<16 - 1))
}

// SignDot returns the inner product of the signs of some whole lanes with v.
func SignDot(signs, v []float32) (sum float32) {
	v = v[:len(signs)]
	if isa >= avx2 {
		return signDotAVX2(signs, v)
	}
	for i, sign := range signs {
		sum += math.Float32frombits(math.Float32bits(v[i]) ^ math.Float32bits(sign)&(1<<31))
	}
	return sum
}

// CopyLane copies one vector from a lane of one block to a lane of another.
func CopyLane(dst []byte, to int, src []byte, from int) {
	copy(dst[4*to:][:4], src[4*from:][:4])
	for at := blockHeader; at < len(src); at += Lanes {
		dst[at+to] = src[at+from]
	}
}

// BuildTables tabulates the sums of every subset of each four coordinates.
func BuildTables(tables []byte, query []int8) {
	tables = tables[:TableBytes(len(query))]
	if isa >= avx2 {
		buildTablesAVX2(tables, query)
		return
	}
	for i := 0; i < len(query); i += 4 {
		table := tables[tableOffset(i/8)+i/4%2*64:][:16]
		table[0] = tableBias
		for j, x := range query[i:][:4] {
			for subset := range 1 << j {
				table[1<<j+subset] = table[subset] + byte(x)
			}
		}
	}
}

// BuildFloatTables is BuildTables for a query whose coordinates differ too much in size to be rounded
// one by one. It rounds each entry instead, to twice the unit that it returns. The tables stand for the
// query divided by that unit, and a scan must be told that its sum is zero.
func BuildFloatTables(tables []byte, query []float32) (unit float32) {
	largest := float32(smallest)
	for q := range slices.Chunk(query, 4) {
		if sum := abs(q[0]) + abs(q[1]) + abs(q[2]) + abs(q[3]); sum > largest {
			largest = sum
		}
	}
	stretch := (tableBias - 1) / largest
	for i := 0; i < len(query); i += 4 {
		table := (*[16]byte)(tables[tableOffset(i/8)+i/4%2*64:])
		a, b, c, d := query[i]*stretch, query[i+1]*stretch, query[i+2]*stretch, query[i+3]*stretch
		for j, high := range [4]float32{-c - d, c - d, d - c, c + d} {
			high += tableBias + 0.5
			table[4*j], table[4*j+1] = byte(int32(high-a-b)), byte(int32(high+a-b))
			table[4*j+2], table[4*j+3] = byte(int32(high-a+b)), byte(int32(high+a+b))
		}
	}
	return 0.5 / stretch
}

func abs(x float32) float32 { return math.Float32frombits(math.Float32bits(x) &^ (1 << 31)) }

// tableOffset finds the table for the low nibble of a vector's nth byte. That
// for the high nibble is 64 bytes later.
func tableOffset(n int) int { return n/4*128 + n%4*16 }

// Estimate is the linear function by which ScanBlocks scores a vector:
//
//	Base + BiasWeight*bias + norm*(Slope*(signs · query) + Intercept)
type Estimate struct{ Base, BiasWeight, Slope, Intercept float32 }

// ofTableSums returns the slope and intercept that apply to a sum of table entries. The
// tables add up the coordinates whose sign is negative, and a bias.
func (e Estimate) ofTableSums(querySum float32, width int) (slope, intercept float32) {
	return -2 * e.Slope, e.Intercept + e.Slope*(querySum+float32(2*tableBias*width/4))
}

// ScanBlocks scores Lanes vectors of each block into out, given the tables of a
// query and the sum of its coordinates. While it reads blocks[i] it prefetches
// ahead[i].
func ScanBlocks(out []float32, blocks, ahead []*byte, tables []byte, querySum float32, e Estimate) {
	out, ahead = out[:Lanes*len(blocks)], ahead[:len(blocks)]
	width := len(tables) / 4
	slope, intercept := e.ofTableSums(querySum, width)
	switch isa {
	case avx512:
		scanBlocksAVX512(out, blocks, ahead, tables, e.Base, e.BiasWeight, slope, intercept)
	case avx2:
		scanBlocksAVX2(out, blocks, ahead, tables, e.Base, e.BiasWeight, slope, intercept)
	case neon:
		scanBlocksNEON(out, blocks, ahead, tables, e.Base, e.BiasWeight, slope, intercept)
	default:
		for row := range out {
			block, lane, sum := unsafe.Slice(blocks[row/Lanes], BlockBytes(width)), row%Lanes, 0
			for n := range width / 8 {
				bits, table := block[blockHeader+Lanes*n+lane], tables[tableOffset(n):]
				sum += int(table[bits&15]) + int(table[64+bits>>4])
			}
			bias := floatAt(block, lane)
			norm := math.Float32frombits(math.Float32bits(bias) << 16)
			out[row] = e.Base + e.BiasWeight*bias + norm*(slope*float32(sum)+intercept)
		}
	}
}

// SelectBlocks is ScanBlocks followed by Below. It lists in out the scores that are less than
// limit, and in rows the numbers of their vectors, counting from first, and returns how many.
// A score that is NaN or +Inf counts as the largest float32, so an infinite limit selects every
// vector. It may write on as much of out and rows as there are vectors.
func SelectBlocks(out []float32, rows []uint32, blocks, ahead []*byte, tables []byte, querySum float32, e Estimate, limit float32, first uint32) (n int) {
	out, rows, ahead = out[:Lanes*len(blocks)], rows[:Lanes*len(blocks)], ahead[:len(blocks)]
	slope, intercept := e.ofTableSums(querySum, len(tables)/4)
	switch isa {
	case avx512:
		return selectBlocksAVX512(out, rows, blocks, ahead, tables, e.Base, e.BiasWeight, slope, intercept, limit, first)
	case avx2:
		return selectBlocksAVX2(out, rows, blocks, ahead, tables, e.Base, e.BiasWeight, slope, intercept, limit, first)
	}
	ScanBlocks(out, blocks, ahead, tables, querySum, e)
	if isa == neon && limit <= math.MaxFloat32 {
		n = Below(rows, out, limit)
		for i, row := range rows[:n] {
			out[i], rows[i] = out[row], first+row
		}
		return n
	}
	for i, score := range out {
		if !(score < math.MaxFloat32) {
			score = math.MaxFloat32
		}
		if score < limit {
			out[n], rows[n] = score, first+uint32(i)
			n++
		}
	}
	return n
}

// Prefetch asks for s, which is not empty, to be brought into the cache.
func Prefetch[T any](s []T) {
	prefetch((*byte)(unsafe.Pointer(&s[0])), len(s)*int(unsafe.Sizeof(s[0])))
}

// PrefetchValue is Prefetch for one value.
func PrefetchValue[T any](p *T) { prefetch((*byte)(unsafe.Pointer(p)), int(unsafe.Sizeof(*p))) }

// PrefetchEarly brings s no nearer than the second level, which can wait for more at once.
func PrefetchEarly[T any](s []T) {
	prefetchEarly((*byte)(unsafe.Pointer(&s[0])), len(s)*int(unsafe.Sizeof(s[0])))
}

// PrefetchEach is PrefetchEarly for the cache line at some offset from each pointer. Misses of the TLB
// overlap only if they come within a few hundred instructions, and a call for each line takes about twenty.
func PrefetchEach[T any](list []*T, offset int) {
	prefetchEach(unsafe.Slice((**byte)(unsafe.Pointer(unsafe.SliceData(list))), len(list)), offset)
}

// PrefetchAll is PrefetchEach for every cache line of so many bytes from each pointer.
func PrefetchAll[T any](list []*T, bytes int) {
	const line = 64
	for offset := 0; offset < bytes; offset += line {
		PrefetchEach(list, offset)
	}
	PrefetchEach(list, bytes-1)
}
