package reader

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

func TestCellStatesAgreeWithAMap(t *testing.T) {
	rng, states, want := rand.New(rand.NewPCG(1, 1)), cellStates{slots: make([]cellSlot, 4)}, map[schema.Tag]cellState{}
	for range 20_000 {
		cell, state := schema.Tag{Region: rng.Uint32N(40), Cell: rng.Uint32N(200)}, routedCell+cellState(rng.IntN(2))
		before, known := want[cell]
		if searched, isNew := states.isSearched(cell), states.raise(cell, state); searched != (before == searchedCell) || isNew == known {
			t.Fatalf("%v was searched: %t, and new: %t; want state %d, and known: %t", cell, searched, isNew, before, known)
		}
		want[cell] = max(want[cell], state)
	}
}

func TestMergeRisingSorts(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for trial := range 1000 {
		all := make([]float32, rng.IntN(12), 12+rng.IntN(12))
		for i := range all {
			all[i] = float32(rng.IntN(8))
		}
		from, want := rng.IntN(len(all)+1), slices.Sorted(slices.Values(all))
		if trial%4 > 0 {
			slices.Sort(all[:from])
			slices.Sort(all[from:])
		}
		mergeRising(all, from)
		if !slices.Equal(all, want) {
			t.Fatalf("got %v, want %v", all, want)
		}
	}
}
