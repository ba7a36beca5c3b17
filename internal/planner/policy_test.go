package planner

import "testing"

func TestOnlyVeryWideVectorsShrinkRegions(t *testing.T) {
	for dim, want := range map[int]int{1: 64_000, 128: 64_000, 768: 64_000, 4096: 12_800} {
		if got := DefaultPolicy.regionRowsOf(dim); got != want {
			t.Errorf("%d dimensions: regions of %d rows, want %d", dim, got, want)
		}
	}
}
