package filter

import (
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// rungs is two cache lines of ranks, and mostBounds is as many as three steps can find.
const (
	rungs      = 16
	mostBounds = rungs / 2 * rungs * rungs
)

// ladder finds a rank's place among some bounds. A search looks into hundreds of
// columns, none of them in the cache, and a binary search would wait for memory
// eight times in each. This waits twice.
type ladder struct {
	top    [rungs / 2]Rank // the last of each stretch of middle
	middle []Rank          // the last of each stretch of bounds
	bounds []Rank          // rising, and ending in mostRank
}

func newLadder(bounds []Rank) (l ladder) {
	l.bounds = padRungs(bounds)
	l.middle = padRungs(lastRungs(l.bounds))
	copy(l.top[:], padRungs(lastRungs(l.middle)))
	return l
}

func padRungs(ranks []Rank) []Rank {
	return slices.Concat(ranks, slices.Repeat([]Rank{mostRank}, -len(ranks)&(rungs-1)))
}

func lastRungs(ranks []Rank) (lasts []Rank) {
	for stretch := range slices.Chunk(ranks, rungs) {
		lasts = append(lasts, stretch[rungs-1])
	}
	return lasts
}

// below returns how many bounds are less than rank.
func (l *ladder) below(rank Rank) int {
	i := countBelow(&l.top, rank)
	i = rungs*i + countBelow((*[8]Rank)(l.middle[rungs*i:]), rank) + countBelow((*[8]Rank)(l.middle[rungs*i+8:]), rank)
	return rungs*i + countBelow((*[8]Rank)(l.bounds[rungs*i:]), rank) + countBelow((*[8]Rank)(l.bounds[rungs*i+8:]), rank)
}

// BoundLevels is how many levels a ladder has.
const BoundLevels = 3

// prefetch starts to load what below will read at one level. It reads the levels above that.
func (l *ladder) prefetch(rank Rank, level int) {
	if level == 0 {
		kernel.Prefetch(l.top[:])
		return
	}
	i := rungs * countBelow(&l.top, rank)
	if level == 1 {
		kernel.Prefetch(l.middle[i:][:rungs])
		return
	}
	i += countBelow((*[8]Rank)(l.middle[i:]), rank) + countBelow((*[8]Rank)(l.middle[i+8:]), rank)
	kernel.Prefetch(l.bounds[rungs*i:][:rungs])
}

// countBelow has no branches, which it could not predict.
func countBelow(line *[8]Rank, rank Rank) int {
	less := func(i int) int {
		_, borrow := bits.Sub64(uint64(line[i]), uint64(rank), 0)
		return int(borrow)
	}
	return less(0) + less(1) + less(2) + less(3) + less(4) + less(5) + less(6) + less(7)
}
