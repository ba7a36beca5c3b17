package reader

import (
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestCellStatesAgreeWithAMap(t *testing.T) {
	rng, states, want := rand.New(rand.NewPCG(1, 1)), cellStates{slots: make([]cellSlot, 4)}, map[schema.Tag]cellState{}
	for range 20_000 {
		cell, state := schema.Tag{Region: rng.Uint32N(40), Cell: rng.Uint32N(200)}, routedCell+cellState(rng.IntN(2))
		if got := states.raise(cell, state); got != want[cell] {
			t.Fatalf("%v was in state %d, not %d", cell, got, want[cell])
		}
		want[cell] = max(want[cell], state)
	}
}
