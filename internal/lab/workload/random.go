package workload

import (
	"math"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// Each use of randomness has a purpose, so that row 7 and query 7 share nothing.
const (
	forLayers uint64 = iota + 1
	forCategory
	forCentre
	forRow
	forQuery
	forTopic
	forFields
	forSearch
	forCopy
	forProduct
	forProductSchedule
)

// random is a SplitMix64 generator. Every row starts several, so unlike
// math/rand's they must be free to seed and must stay on the stack.
type random uint64

func newRandom(seed, purpose, n uint64) random {
	return random(codec.Mix(codec.Mix(codec.Mix(seed)+purpose) + n))
}

func (r *random) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	return codec.Mix(uint64(*r))
}

// uniform returns a number in [0, 1).
func (r *random) uniform() float64 { return float64(r.next()>>11) / (1 << 53) }

// addNormal adds independent normal noise of the given deviation to v.
func (r *random) addNormal(v []float32, deviation float32) {
	var bits uint64
	for i := range v {
		if i%4 == 0 {
			bits = r.next()
		}
		v[i] += deviation * normalQuantiles[bits%quantiles]
		bits >>= 16
	}
}

// quantiles keeps the table of normal draws within the first-level cache. Its
// tails end at 3.7 deviations.
const quantiles = 4096

var normalQuantiles = func() (table [quantiles]float32) {
	for i := range table {
		table[i] = float32(math.Sqrt2 * math.Erfinv((2*float64(i)+1)/quantiles-1))
	}
	return table
}()

// Zipf turns u, uniform in [0, 1), into a rank in [0, n) whose probability is
// close to proportional to 1/(rank+1).
func Zipf(u float64, n int) int {
	return min(int(math.Pow(float64(n+1), u)), n) - 1
}
