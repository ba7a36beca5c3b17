package directory

import (
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/schema"
)

// The rival to the table: a Bloom filter for each region, bit-sliced, so that one
// cache line tests a bit of 512 regions. It is flattered here by regions of one size.
const (
	filterBits   = 26 * benchRegionRows
	filterProbes = 18
	sliceWords   = 8
)

type filterGroup [filterBits][sliceWords]uint64

func probe(hash uint64, i int) uint64 {
	position, _ := bits.Mul64(schema.Key{Int: int64(hash) + int64(i)}.Hash(), filterBits)
	return position
}

func BenchmarkSlicedFilters(b *testing.B) {
	regions := *benchRows / benchRegionRows
	groups := make([]filterGroup, max(1, regions/(64*sliceWords)))
	start := time.Now()
	for region := range 64 * sliceWords {
		for range benchRegionRows {
			hash := rand.Uint64()
			for i := range filterProbes {
				groups[0][probe(hash, i)][region/64] |= 1 << (region % 64)
			}
		}
	}
	adding, wrong := time.Since(start), 0
	for g := 1; g < len(groups); g++ { // the same filters, moved along
		copy(groups[g][copy(groups[g][:], groups[0][g*997:]):], groups[0][:])
	}
	for b.Loop() {
		var probes [filterProbes]uint64
		for i, hash := 0, rand.Uint64(); i < filterProbes; i++ {
			probes[i] = probe(hash, i)
		}
		for g := range groups {
			maybe := groups[g][probes[0]]
			for _, p := range probes[1:] {
				for w := range maybe {
					maybe[w] &= groups[g][p][w]
				}
			}
			for _, word := range maybe {
				wrong += bits.OnesCount64(word)
			}
		}
	}
	b.ReportMetric(float64(adding)/(64*sliceWords*benchRegionRows), "ns/add")
	b.ReportMetric(float64(len(groups))*filterBits*8*sliceWords/1e6, "MB")
	b.ReportMetric(float64(wrong)/float64(b.N), "wrong/op")
}
