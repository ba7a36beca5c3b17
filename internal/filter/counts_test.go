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

func TestAddBytesSaturates(t *testing.T) {
	const every = 0x0101010101010101
	for a := range uint64(256) {
		for b := range uint64(256) {
			if got := addBytes(a*every, b*every>>8); got != min(a+b, mostCount)*every>>8|a<<56 {
				t.Fatalf("%d and %d make %016x", a, b, got)
			}
		}
	}
}

// A narrow range is counted exactly, and a wide one no less than it should be.
func TestCountsOfEveryFork(t *testing.T) {
	const marks, cells = 40_000, 21
	r := rand.New(rand.NewPCG(3, 4))
	var forks []counts
	var rows [][2]int
	c := newCounts(marks, cells)
	for range 3 {
		for range 5000 {
			row := [2]int{r.IntN(marks), r.IntN(cells)}
			for range 1 + r.IntN(1+r.IntN(200)/199*600) {
				c.add(uint16(row[0]), row[1])
				rows = append(rows, row)
			}
		}
		forks, c = append(forks, c), c.fork()
	}
	for range 300 {
		low := r.IntN(marks)
		high := min(marks-1, low+r.IntN(1<<r.IntN(17)))
		sums, want := make([]uint64, c.words), make([]int, cells)
		forks[2].addRange(sums, low, high)
		for _, row := range rows {
			if low <= row[0] && row[0] <= high {
				want[row[1]] = min(want[row[1]]+1, mostCount)
			}
		}
		for cell, want := range want {
			got := int(byte(sums[cell/8] >> (cell % 8 * 8)))
			if got < want || got > want && high-low < (wideGroups-1)<<groupBits {
				t.Fatalf("marks %d to %d count %d in cell %d, not %d", low, high, got, cell, want)
			}
		}
	}
}

// A delete by filter passes over a cell whose count is zero. Among many rows the counts
// saturate, and would hide a range that stops short.
func TestALoneRowAtEitherEndOfARangeIsCounted(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	for range 3000 {
		marks := 1 + r.IntN(1<<16)
		low := r.IntN(marks)
		high := min(marks-1, low+r.IntN(1<<r.IntN(17)))
		c, sums := newCounts(marks, 3), make([]uint64, 1)
		for cell, mark := range []int{low, low + r.IntN(high-low+1), high} {
			c.add(uint16(mark), cell)
		}
		if c.addRange(sums, low, high); sums[0] != 0x010101 {
			t.Fatalf("marks %d to %d of %d count %06x", low, high, marks, sums[0])
		}
	}
}
