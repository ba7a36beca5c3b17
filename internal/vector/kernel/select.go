package kernel

import (
	"cmp"
	"math"
	"slices"
)

// PadLanes appends +Inf to v, which no selection picks, until it is whole lanes.
func PadLanes(v []float32) []float32 {
	for len(v)%Lanes != 0 {
		v = append(v, float32(math.Inf(1)))
	}
	return v
}

// Min returns the least value in whole lanes, or +Inf. It passes over NaNs.
func Min(v []float32) float32 {
	switch isa {
	case avx512:
		return minimumAVX512(v)
	case avx2:
		return minimumAVX2(v)
	}
	least := float32(math.Inf(1))
	for _, x := range v {
		if x < least {
			least = x
		}
	}
	return least
}

// CountBelow returns how many values in whole lanes are less than limit.
func CountBelow(v []float32, limit float32) (n int) {
	switch isa {
	case avx512:
		return countBelowAVX512(v, limit)
	case avx2:
		return countBelowAVX2(v, limit)
	}
	for _, x := range v {
		if x < limit {
			n++
		}
	}
	return n
}

// Below lists in dst, in order, the positions in whole lanes whose value is
// less than limit, and returns how many. It may write on all of dst[:len(v)].
func Below(dst []uint32, v []float32, limit float32) (n int) {
	dst = dst[:len(v)]
	switch isa {
	case avx512:
		return belowAVX512(dst, v, limit)
	case avx2:
		return belowAVX2(dst, v, limit)
	}
	for i, x := range v {
		if x < limit {
			dst[n] = uint32(i)
			n++
		}
	}
	return n
}

// Cutoff returns a limit below which lie at least n of the values in whole
// lanes and, ties allowing, at most n+slack. If there are too few finite
// values it returns +Inf. Counting passes are so cheap that a search for the
// limit beats any selection that branches on single values.
func Cutoff(v []float32, n, slack int) float32 {
	inf := float32(math.Inf(1))
	if CountBelow(v, inf) <= n+slack {
		return inf
	}
	// The search is over bit patterns, so that scale does not matter: it
	// gallops up from the least value, and then bisects.
	low, high := ordinal(Min(v)), ordinal(inf)
	for stride := uint32(1 << 23); high-low > 1; {
		mid := low + min(stride, (high-low)/2)
		switch count := CountBelow(v, fromOrdinal(mid)); {
		case count < n:
			low, stride = mid, min(2*stride, 1<<30)
		case count > n+slack:
			high = mid
		default:
			return fromOrdinal(mid)
		}
	}
	return fromOrdinal(high)
}

// Order returns, in the memory of dst, the positions of the first n values of
// whole lanes from least to greatest. Any further values must be +Inf.
func Order(dst []uint32, v []float32, n int) []uint32 {
	// Up to about here, counting the values below each one beats a sort,
	// whose every comparison is a branch that cannot be predicted.
	const few = 1024
	const vacant = math.MaxUint32
	dst = slices.Grow(dst[:0], n)[:n]
	if n > few || isa == plain {
		for i := range dst {
			dst[i] = uint32(i)
		}
		slices.SortStableFunc(dst, func(a, b uint32) int { return cmp.Compare(v[a], v[b]) })
		return dst
	}
	for i := range dst {
		dst[i] = vacant
	}
	for i, x := range v[:n] {
		rank := CountBelow(v, x)
		for dst[rank] != vacant { // a tie
			rank++
		}
		dst[rank] = uint32(i)
	}
	return dst
}

// ordinal maps floats to integers of the same order.
func ordinal(x float32) uint32 {
	bits := math.Float32bits(x)
	return bits ^ (uint32(int32(bits)>>31) | 1<<31)
}

func fromOrdinal(n uint32) float32 {
	return math.Float32frombits(n ^ (uint32(int32(^n)>>31) | 1<<31))
}

// SortKey packs a value and its position into an integer that sorts by value.
// The position is the key's low 32 bits.
func SortKey(x float32, position uint32) uint64 { return uint64(ordinal(x))<<32 | uint64(position) }
