package filter

import (
	"math/rand/v2"
	"slices"
)

const (
	// columnSample is the most ranks that make a Column's bounds, beside the landmarks and
	// the two extremes. About 0.05% of the rows then lie between two bounds.
	columnSample = mostBounds - rungs - len(landmarks) - 2
	// fineBits divide the ranks between two bounds evenly. Without them a search spent
	// a quarter to a half of its time in Match, on the rows at the ends of a range.
	fineBits = 4
)

// landmarks are bounds in every Column, so that an open-ended range has one doubtful end.
var landmarks = [...]Rank{rankNull, rankMissing, leastNumber, mostNumber, mostRank}

// Column is the scalar index of one operand in one region. It has a mark for each
// row, cell by cell, and for any range of marks a count of rows in each cell.
// Code 2i+1 is the rank bounds[i], and code 2i any rank between that and the one
// before. So a common value is known exactly, and no new value needs a new code.
// A mark is a row's code in two bytes, with fineBits more.
//
// A Column is read without a lock. It grows by a Fork, which no reader has yet.
type Column struct {
	ladder
	cells  [][]uint16
	counts counts
}

// NewColumn returns an empty column for ranks like these, and for cells that will
// have about these sizes.
func NewColumn(ranks []Rank, sizes []int) *Column {
	c := &Column{ladder: newLadder(boundsOf(ranks))}
	c.counts = newCounts(c.codes()<<fineBits, len(sizes))
	room, total := func(size int) int { return (size + size/32 + 32) &^ 31 }, 0
	for _, size := range sizes {
		total += room(size)
	}
	all := make([]uint16, total)
	for _, size := range sizes {
		c.cells, all = append(c.cells, all[:0:room(size)]), all[room(size):]
	}
	return c
}

// boundsOf samples ranks. A common value is repeated, which gives it a group to itself.
// The least and the greatest number are always bounds, since fine bits that reached
// to infinity would tell nothing.
func boundsOf(ranks []Rank) []Rank {
	least, most := mostNumber, leastNumber
	for _, rank := range ranks {
		if leastNumber <= rank && rank <= mostNumber {
			least, most = min(least, rank), max(most, rank)
		}
	}
	n := min(len(ranks)/4, columnSample)
	bounds := make([]Rank, n, n+len(landmarks)+2)
	random := rand.NewPCG(0, 0) // since a fixed stride could keep in step with the values
	for i := range bounds {
		bounds[i] = ranks[i*len(ranks)/n+int(random.Uint64()%uint64(len(ranks)/n))]
	}
	bounds = append(append(bounds, landmarks[:]...), least, most)
	slices.Sort(bounds)
	return bounds
}

// Fork returns a column that can be added to while c is read. Only the latest
// fork may be added to or forked.
func (c *Column) Fork() *Column {
	fork := *c
	fork.cells, fork.counts = slices.Clone(c.cells), c.counts.fork()
	return &fork
}

// Rows returns how many rows a cell has.
func (c *Column) Rows(cell int) int { return len(c.cells[cell]) }

// Add appends a row to a cell. A column is smallest if rows are added cell by cell.
func (c *Column) Add(cell int, rank Rank) {
	mark := uint16(c.mark(rank))
	c.cells[cell] = append(c.cells[cell], mark)
	c.counts.add(mark, cell)
}

func (c *Column) codes() int { return 2*len(c.bounds) + 1 }

func (c *Column) code(rank Rank) int {
	i := c.below(rank)
	if c.bounds[i] == rank {
		return 2*i + 1
	}
	return 2 * i
}

// mark never falls as the rank rises.
func (c *Column) mark(rank Rank) Rank {
	code := c.code(rank)
	mark := Rank(code) << fineBits
	if i := code / 2; code%2 == 0 {
		mark |= (rank - c.bounds[i-1]) / ((c.bounds[i]-c.bounds[i-1])>>fineBits + 1)
	}
	return mark
}

// appendMarks appends the marks that may belong to some ranks.
func (c *Column) appendMarks(marks, ranks spans) spans {
	for _, s := range ranks {
		marks = append(marks, span{c.mark(s.low), c.mark(s.high)})
	}
	return marks
}

// certain leaves of such marks those that must belong to the ranks.
func certain(marks spans) spans {
	exact := func(mark Rank) bool { return mark>>fineBits%2 == 1 }
	kept := marks[:0]
	for _, s := range marks {
		if !exact(s.low) {
			s.low++
		}
		if !exact(s.high) {
			s.high--
		}
		if s.low <= s.high {
			kept = append(kept, s)
		}
	}
	return kept
}
