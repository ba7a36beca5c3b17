package filter

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestALadderAgreesWithABinarySearch(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, n := range []int{0, 1, 15, 16, 255, 256, 1000, mostBounds - 1} {
		bounds := []Rank{mostRank}
		for range n {
			bounds = append(bounds, Rank(r.IntN(2*n)))
		}
		slices.Sort(bounds)
		l := newLadder(bounds)
		for rank := mostRank; rank != Rank(2*n+1); rank++ {
			if want, _ := slices.BinarySearch(bounds, rank); l.below(rank) != want {
				t.Fatalf("%d of %d bounds are below %d, not %d", want, n+1, rank, l.below(rank))
			}
		}
	}
}
