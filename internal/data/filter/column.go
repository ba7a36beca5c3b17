package filter

import (
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

const (
	// columnSample is the most ranks that make a Column's bounds, beside the landmarks and
	// the two extremes. About 0.05% of the rows then lie between two bounds.
	columnSample = mostBounds - rungs - len(landmarks) - 2
	// fineBits divide the ranks between two bounds evenly. Without them a search spent
	// a quarter to a half of its time in Match, on the rows at the ends of a range.
	fineBits = 4
	// The rows whose marks differ only in their low listBits make a list: about one row in 256.
	listBits = 8
)

// landmarks are bounds in every Column, so that an open-ended range has one doubtful end.
var landmarks = [...]Rank{rankNull, rankMissing, leastNumber, mostNumber, mostRank}

// Column has a mark for each row of a region, for one operand. The marks are in groups, which
// are either the region's cells or the lists of some operand, in the order of the rows there.
//
// Code 2i+1 is the rank bounds[i], and code 2i any rank between that and the one
// before. So a common value is known exactly, and no new value needs a new code.
// A mark is a row's code in two bytes, with fineBits more.
//
// A Column is read without a lock. It grows by a Fork, which no reader has yet.
type Column struct {
	ladder
	groups [][]uint16
}

// NewColumn returns an empty column for ranks like these, and for groups that will
// have about these sizes.
func NewColumn(ranks []Rank, sizes []int) *Column {
	return (&Column{ladder: newLadder(boundsOf(ranks))}).Regroup(sizes)
}

// Regroup returns an empty column with the bounds of c, for groups that will have about these sizes.
func (c *Column) Regroup(sizes []int) *Column {
	room, total := func(size int) int { return (size + size/32 + 32) &^ 31 }, 0
	for _, size := range sizes {
		total += room(size)
	}
	all, groups := make([]uint16, total), make([][]uint16, len(sizes))
	for i, size := range sizes {
		groups[i], all = all[:0:room(size)], all[room(size):]
	}
	return &Column{c.ladder, groups}
}

// SameBounds reports whether a mark means the same in both columns, because they descend from one.
func (c *Column) SameBounds(other *Column) bool { return &c.bounds[0] == &other.bounds[0] }

// boundsOf samples ranks. A common value is repeated, which gives it a list nearly to itself.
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
func (c *Column) Fork() *Column { return &Column{c.ladder, slices.Clone(c.groups)} }

// Rows returns how many rows a group has.
func (c *Column) Rows(group int) int { return len(c.groups[group]) }

// At returns the mark of a group's nth row.
func (c *Column) At(group, n int) uint16 { return c.groups[group][n] }

// Add appends a row to a group.
func (c *Column) Add(group int, mark uint16) {
	marks := c.groups[group]
	if n := len(marks); n == cap(marks) { // append would leave up to half of it unused
		marks = append(make([]uint16, 0, (n+n/4+32)&^31), marks...)
	}
	c.groups[group] = append(marks, mark)
}

// PrefetchBounds starts to load the bounds that give the marks of a test's two ends. Call it for
// each level below BoundLevels in turn. The column may be nil.
func (c *Column) PrefetchBounds(t *Test, level int) {
	if c != nil && len(t.may) > 0 {
		c.prefetch(t.may[0].low, level)
		c.prefetch(t.may[len(t.may)-1].high, level)
	}
}

// PrefetchGroup starts to load what PrefetchMarks will need. The column may be nil.
func (c *Column) PrefetchGroup(group int) {
	if c != nil {
		kernel.Prefetch(c.groups[group:][:1])
	}
}

// PrefetchMarks starts to load the marks of a group. The column may be nil.
func (c *Column) PrefetchMarks(group int) {
	if c != nil && c.Rows(group) > 0 {
		kernel.Prefetch(c.groups[group])
	}
}

// Bytes returns about how much memory the marks take.
func (c *Column) Bytes() int64 {
	n := len(c.groups) * int(unsafe.Sizeof(c.groups[0]))
	for _, marks := range c.groups {
		n += 2 * cap(marks)
	}
	return int64(n)
}

// BoundBytes returns the memory of the bounds, which columns share.
func (c *Column) BoundBytes() int64 { return int64(8 * (len(c.bounds) + len(c.middle))) }

// Marks returns a number that every mark is below.
func (c *Column) Marks() int { return 2 * len(c.bounds) << fineBits }

// Lists returns how many lists the marks fall into.
func (c *Column) Lists() int { return c.Marks() >> listBits }

// ListOf returns the list of the rows that have a mark.
func ListOf(mark uint16) int { return int(mark >> listBits) }

func (c *Column) codes() int { return 2*len(c.bounds) + 1 }

func (c *Column) code(rank Rank) int {
	i := c.below(rank)
	if c.bounds[i] == rank {
		return 2*i + 1
	}
	return 2 * i
}

// Mark returns the mark of a rank. It never falls as the rank rises.
func (c *Column) Mark(rank Rank) uint16 {
	code := c.code(rank)
	mark := Rank(code) << fineBits
	if i := code / 2; code%2 == 0 {
		mark |= (rank - c.bounds[i-1]) / ((c.bounds[i]-c.bounds[i-1])>>fineBits + 1)
	}
	return uint16(mark)
}

// appendMarks appends the marks that may belong to some ranks.
func (c *Column) appendMarks(marks, ranks spans) spans {
	for _, s := range ranks {
		low := Rank(c.Mark(s.low))
		high := low
		if s.high != s.low {
			high = Rank(c.Mark(s.high))
		}
		marks = append(marks, span{low, high})
	}
	return marks
}
