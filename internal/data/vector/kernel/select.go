package kernel

import (
	"cmp"
	"math"
	"math/bits"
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
	case neon:
		return minimumNEON(v)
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
	case neon:
		return countBelowNEON(v, limit)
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
	case neon:
		return belowNEON(dst, v, limit)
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
	// A stretch at the front can usually show that there are enough.
	if front := v[:min(len(v), WholeLanes(2*(n+slack)))]; CountBelow(front, inf) <= n+slack && CountBelow(v, inf) <= n+slack {
		return inf
	}
	// The search is over bit patterns, so that scale does not matter: it
	// gallops up from the least value, and then closes in.
	low, high := ordinal(Min(v)), ordinal(inf)
	under, over := 0, 0 // the counts at low and, once it is known, at high
	for stride := uint32(1 << 23); high-low > 1; {
		mid := low + min(stride, (high-low)/2)
		if over > 0 && len(v) >= longPass {
			mid = low + 1 + uint32(float64(high-low-2)*share(under, n+slack/2, over))
		}
		switch count := CountBelow(v, fromOrdinal(mid)); {
		case count < n:
			low, under, stride = mid, count, min(2*stride, 1<<30)
		case count > n+slack:
			high, over = mid, count
		default:
			return fromOrdinal(mid)
		}
	}
	return fromOrdinal(high)
}

// longPass is the length at which a pass costs more than a good guess does.
const longPass = 2048

// share guesses how far from one limit to another a count is reached. Counts of distances
// rise about as a fourth power. It avoids the ends, so that a bad guess still gains ground.
func share(under, count, over int) float64 {
	root := func(n int) float64 { return math.Sqrt(math.Sqrt(float64(n))) }
	return min(max((root(count)-root(under))/(root(over)-root(under)), 1.0/8), 7.0/8)
}

// Order returns, in the memory of dst, the positions of the first n values of
// whole lanes from least to greatest. Any further values must be +Inf.
func Order(dst []uint32, v []float32, n int) []uint32 {
	// Up to about here, counting the values below each one beats anything else.
	const few = 160
	const vacant = math.MaxUint32
	if n > few || isa == plain {
		return orderByDigits(dst, v[:n])
	}
	dst = slices.Grow(dst[:0], n)[:n]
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

// orderByDigits is a radix sort on the highest 16 bits in which the values can differ,
// and so seldom has a comparison to make, each of which is a branch that cannot be predicted.
func orderByDigits(dst []uint32, v []float32) []uint32 {
	n := len(v)
	dst = slices.Grow(dst[:0], 3*n)
	order, partly, keys := dst[:n], dst[n:2*n], dst[2*n:3*n]
	least, most := uint32(math.MaxUint32), uint32(0)
	for i, x := range v {
		keys[i] = ordinal(x + 0) // which makes -0 the same as 0
		least, most = min(least, keys[i]), max(most, keys[i])
	}
	shift := uint(max(0, bits.Len32(most-least)-16))
	var lows, highs [256]uint32
	for i, key := range keys {
		keys[i] = (key - least) >> shift
		lows[uint8(keys[i])]++
		highs[uint8(keys[i]>>8)]++
	}
	var low, high uint32
	for digit := range lows {
		lows[digit], low = low, low+lows[digit]
		highs[digit], high = high, high+highs[digit]
	}
	for i, key := range keys {
		partly[lows[uint8(key)]] = uint32(i)
		lows[uint8(key)]++
	}
	for _, i := range partly {
		order[highs[uint8(keys[i]>>8)]] = i
		highs[uint8(keys[i]>>8)]++
	}
	for start, end := 0, 1; start < n; start, end = end, end+1 {
		for end < n && keys[order[end]] == keys[order[start]] {
			end++
		}
		if end-start > 1 {
			slices.SortStableFunc(order[start:end], func(a, b uint32) int { return cmp.Compare(v[a], v[b]) })
		}
	}
	return order
}

// ordinal maps floats to integers of the same order.
func ordinal(x float32) uint32 {
	b := math.Float32bits(x)
	return b ^ (uint32(int32(b)>>31) | 1<<31)
}

func fromOrdinal(n uint32) float32 {
	return math.Float32frombits(n ^ (uint32(int32(^n)>>31) | 1<<31))
}

// SortKey packs a value and its position into an integer that sorts by value.
// The position is the key's low 32 bits.
func SortKey(x float32, position uint32) uint64 { return uint64(ordinal(x))<<32 | uint64(position) }
