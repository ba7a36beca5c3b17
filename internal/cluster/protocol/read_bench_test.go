package protocol

import (
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// BenchmarkDecodeReadSealed takes many messages in turn, so that the processor cannot learn their branches.
func BenchmarkDecodeReadSealed(b *testing.B) {
	bodies := make([][]byte, 512)
	for i := range bodies {
		m := ReadSealed{Regions: make([]RegionCells, 16)}
		for r := range m.Regions {
			for range 1 + rand.N(24) {
				m.Regions[r].Cells = append(m.Regions[r].Cells, rand.Uint32N(256))
			}
		}
		bodies[i] = codec.Marshal(&m)
	}
	var m ReadSealed
	for i := 0; b.Loop(); i++ {
		if err := codec.Unmarshal(bodies[i%len(bodies)], &m); err != nil {
			b.Fatal(err)
		}
	}
}
