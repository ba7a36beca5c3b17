package shard

import (
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

func TestTimesByHashAgreesWithAMap(t *testing.T) {
	for _, room := range []int{0, generationSize} {
		random := rand.New(rand.NewPCG(1, uint64(room)))
		table, model := newTimesByHash(room), map[uint64]deleteTimes{}
		for now := hlc.Timestamp(1); !table.holds(generationSize); now++ {
			x := tombstone{random.Uint64N(2*generationSize) << 32, deleteTimes{now, now / 2}}
			table.put(x)
			model[x.hash] = x.deleteTimes
			if random.IntN(indexBatch) == 0 {
				if got, _ := table.get(x.hash); got != x.deleteTimes {
					t.Fatalf("%v was just put, and the table has %v", x, got)
				}
			}
		}
		if len(model) != generationSize {
			t.Errorf("the table is full with %d hashes", len(model))
		}
		for i := range uint64(2 * generationSize) {
			want, present := model[i<<32]
			if got, found := table.get(i << 32); got != want || found != present {
				t.Fatalf("hash %d has %v, want %v", i, got, want)
			}
		}
	}
}
