package filter

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Rank is a value of any type, in eight bytes that compare as integers. Numbers
// keep their order, and strings only their identity. It means nothing to another process.
type Rank uint64

const (
	rankNull Rank = iota
	rankMissing
	rankCompound // an Array, a Geometry, or a JSON array or object
	rankFalse
	rankTrue
	rankUndecided                     // of arithmetic that needs math/big; the row may pass any test, and is left to Match
	leastNumber                       // NaN, which compare puts first
	mostNumber    Rank = 0xfff0 << 48 // +Inf; the strings follow
	mostRank      Rank = math.MaxUint64
)

var stringSeed = maphash.MakeSeed()

func rankOf(v schema.Value) Rank {
	switch v.Type.Family() {
	case schema.Double:
		x := asFloat(v) // which also turns -0 into 0
		if x != x {
			return leastNumber
		}
		bits := math.Float64bits(x)
		return Rank(bits ^ (uint64(int64(bits)>>63) | 1<<63))
	case schema.String:
		return mostNumber + 1 + Rank(maphash.Bytes(stringSeed, v.Bytes))%(mostRank-mostNumber)
	case schema.Bool:
		return rankFalse + Rank(v.Int&1)
	case schema.JSON:
		if v.Bytes == nil {
			return rankMissing
		}
		return rankCompound
	case schema.Array, schema.Geometry:
		return rankCompound
	}
	return rankNull
}

// sharesRank reports whether unequal values have v's rank, as large integers do.
// Two strings do once in 2^52 pairs, which can cost a search a row but never add one.
func sharesRank(v schema.Value) bool {
	return v.Type.Family() == schema.Double && math.Abs(asFloat(v)) >= 1<<53
}

// span is the ranks from low to high, both included.
type span struct{ low, high Rank }

// spans is a set of ranks, in order and without overlap.
type spans []span

func (s spans) has(r Rank) bool {
	low, high := 0, len(s)
	for low < high {
		if mid := (low + high) / 2; s[mid].high < r {
			low = mid + 1
		} else {
			high = mid
		}
	}
	return low < len(s) && s[low].low <= r
}

// skip returns how many ranks at the front of a list are not in s.
func (s spans) skip(ranks []Rank) int {
	if len(s) > 0 {
		low, width := s[0].low, s[len(s)-1].high-s[0].low
		for i, r := range ranks {
			if r-low <= width && s.has(r) {
				return i
			}
		}
	}
	return len(ranks)
}

func union(a, b spans) (joined spans) {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y span) int { return cmp.Compare(x.low, y.low) })
	for _, s := range all {
		if last := len(joined) - 1; last >= 0 && s.low <= joined[last].high {
			joined[last].high = max(joined[last].high, s.high)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

func intersection(a, b spans) (common spans) {
	for len(a) > 0 && len(b) > 0 {
		if s := (span{max(a[0].low, b[0].low), min(a[0].high, b[0].high)}); s.low <= s.high {
			common = append(common, s)
		}
		if a[0].high > b[0].high {
			a, b = b, a
		}
		a = a[1:]
	}
	return common
}

// others returns the ranks that are neither in s nor null.
func (s spans) others() (rest spans) {
	next := rankNull + 1
	for _, taken := range s {
		if taken.low > next {
			rest = append(rest, span{next, taken.low - 1})
		}
		if next = taken.high + 1; taken.high == mostRank {
			return rest
		}
	}
	return append(rest, span{next, mostRank})
}
