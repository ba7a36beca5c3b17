package filter

import (
	"math/bits"
	"slices"
	"sync/atomic"
)

const (
	// ColumnSample is the most ranks that make a Column's bounds. About 0.05% of the
	// rows then lie between two bounds.
	ColumnSample = 1<<(15-fineBits) - 1 - len(landmarks)
	// fineBits divide the ranks between two bounds evenly. Without them a search spent
	// a quarter to a half of its time in Match, on the rows at the ends of a range.
	fineBits = 4
	// codesPerGroup makes the widest range a matter of some 200 sets of cells.
	codesPerGroup = 64
)

// landmarks are bounds in every Column, so that an open-ended range has one doubtful end.
var landmarks = [...]Rank{rankNull, rankMissing, leastNumber, mostNumber, mostRank}

// Column is the scalar index of one operand in one region. It has a code for each
// row, cell by cell, and for each code the set of cells where it occurs.
// Code 2i+1 is the rank bounds[i], and code 2i any rank between that and the one
// before. So a common value is known exactly, and no new value needs a new code.
// A row keeps its code in two bytes, as a mark, with fineBits more.
//
// A Column is read without a lock. It grows by a Fork, which no reader has yet.
type Column struct {
	bounds []Rank
	cells  [][]uint16
	// sets has words for each code, and then for each group of codes. Forks share it.
	sets  []atomic.Uint64
	words int
}

// NewColumn returns an empty column for ranks like those in sample, and for
// cells that will have about these sizes.
func NewColumn(sample []Rank, sizes []int) *Column {
	sample = slices.Concat(sample, landmarks[:])
	slices.Sort(sample)
	c := &Column{bounds: slices.Clone(slices.Compact(sample)), words: (len(sizes) + 63) / 64}
	c.sets = make([]atomic.Uint64, (c.codes()+c.codes()/codesPerGroup+1)*c.words)
	room, total := func(size int) int { return size + size/16 + 8 }, 0
	for _, size := range sizes {
		total += room(size)
	}
	all := make([]uint16, total)
	for _, size := range sizes {
		c.cells, all = append(c.cells, all[:0:room(size)]), all[room(size):]
	}
	return c
}

// Fork returns a column that can be added to while c is read. Only the latest
// fork may be added to or forked.
func (c *Column) Fork() *Column {
	fork := *c
	fork.cells = slices.Clone(c.cells)
	return &fork
}

// Rows returns how many rows a cell has.
func (c *Column) Rows(cell int) int { return len(c.cells[cell]) }

// Add appends a row to a cell.
func (c *Column) Add(cell int, rank Rank) {
	mark := c.mark(rank)
	code := int(mark >> fineBits)
	c.cells[cell] = append(c.cells[cell], uint16(mark))
	for _, set := range [...]int{code, c.codes() + code/codesPerGroup} {
		if word, bit := &c.sets[set*c.words+cell/64], uint64(1)<<(cell%64); word.Load()&bit == 0 {
			word.Or(bit)
		}
	}
}

func (c *Column) codes() int { return 2*len(c.bounds) + 1 }

// code searches without branches, which it could not predict.
func (c *Column) code(rank Rank) int {
	i := 0
	for n := len(c.bounds); n > 0; n /= 2 {
		_, less := bits.Sub64(uint64(c.bounds[i+(n-1)/2]), uint64(rank), 0)
		i += (n + 1) / 2 & -int(less)
	}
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

// appendMarks appends the marks that may belong to some ranks, or those that must.
func (c *Column) appendMarks(marks, ranks spans, must bool) spans {
	exact := func(mark Rank) bool { return mark>>fineBits%2 == 1 }
	for _, s := range ranks {
		low, end := c.mark(s.low), c.mark(s.high)+1
		if must && !exact(low) {
			low++
		}
		if must && !exact(end-1) {
			end--
		}
		if low < end {
			marks = append(marks, span{low, end - 1})
		}
	}
	return marks
}

// include adds to set the cells that have any code from low to high.
func (c *Column) include(set []uint64, low, high int) {
	for code := low; code <= high; {
		from, step := code, 1
		if code%codesPerGroup == 0 && (code+codesPerGroup-1 <= high || high == c.codes()-1) {
			from, step = c.codes()+code/codesPerGroup, codesPerGroup
		}
		for i := range set {
			set[i] |= c.sets[from*c.words+i].Load()
		}
		code += step
	}
}
