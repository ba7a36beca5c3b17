package node

import (
	"slices"
	"testing"
)

func TestWhenTheHeapIsCollected(t *testing.T) {
	const gigabyte = 1 << 30
	for _, c := range []struct {
		name string
		heap heapReading
		live uint64
		busy bool // the runtime collects every second by itself
		want []int
	}{
		{"garbage after a burst", heapReading{resident: 2 * gigabyte, goal: 2 * gigabyte}, 1 << 20, false, []int{3}},
		{"a large idle heap", heapReading{resident: gigabyte, goal: 2 * gigabyte}, gigabyte, false, []int{3, 9, 21, 45}},
		{"steady work", heapReading{resident: 2 * gigabyte, goal: 2 * gigabyte}, gigabyte, true, nil},
		{"light work after a burst", heapReading{resident: gigabyte, goal: 1 << 24}, 1 << 23, true, []int{3}},
	} {
		k, h := heapKeeper{lull: firstLull}, c.heap
		var seconds []int
		for second := 1; second <= 60; second++ {
			if c.busy {
				h.cycles++
			}
			if before := h; k.due(h) {
				h, seconds = heapReading{cycles: h.cycles + 1, resident: c.live, goal: 2 * c.live}, append(seconds, second)
				k.collected(before, h)
			}
		}
		if !slices.Equal(seconds, c.want) {
			t.Errorf("%s: collected at %v s, want %v", c.name, seconds, c.want)
		}
	}
}

func TestABusyHeapIsNotCollectedUntilTheWorkEnds(t *testing.T) {
	k, h := heapKeeper{lull: firstLull}, heapReading{resident: 1 << 28, goal: 1 << 29}
	for second := 1; second <= 13; second++ {
		if second <= 10 {
			h.total += 2 * busyBytes
		}
		if got, want := k.due(h), second == 13; got != want {
			t.Errorf("after %d s, due = %v", second, got)
		}
	}
}

func TestRoomForGarbageGrowsWithTheCodes(t *testing.T) {
	const megabyte = 1 << 20
	for _, c := range []struct {
		live, codes uint64
		want        int
	}{{100, 0, leastHeadroom}, {100, 400, leastHeadroom}, {100, 4000, 200}, {1, 400, 100}} {
		if got := (heapReading{live: c.live * megabyte}).headroomBeside(c.codes*megabyte, queryRoom); got != c.want {
			t.Errorf("a heap of %d MB beside %d MB of codes may grow by %d%%, want %d%%", c.live, c.codes, got, c.want)
		}
	}
}
