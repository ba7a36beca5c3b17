package filter

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

const (
	// A group is the marks that differ only in their low groupBits: some 200 rows.
	groupBits = 8
	// A range is covered by bands of groupsPerBand groups where it can be.
	groupsPerBand = 16
	// A range of wideGroups is rounded out to whole ones, whose tables cost less than postings.
	wideGroups = 5
	// One of wideBands is rounded out to whole bands.
	wideBands = 4
	// MaxCells is the most cells that a Column can have.
	MaxCells = 1 << 16
	// mostCount stands for that many rows or more.
	mostCount = 255
)

// counts says how many rows of each cell have a range of marks. A count is a byte, and
// a word holds those of eight cells.
type counts struct {
	// postings lists each group's rows, for the ends of a narrow range. A posting is some
	// rows with one mark and one cell, in two items: the mark's low byte above how many
	// rows, which a kernel can test, and the cell.
	postings [][]uint16
	shared   []int // how many of them an earlier fork can see
	// tables has words for each group, and then for each band. Forks share it, so an
	// earlier one counts some rows that it does not have.
	tables []atomic.Uint64
	words  int
}

func newCounts(marks, cells int) counts {
	groups, words := marks>>groupBits+1, (cells+7)/8
	return counts{make([][]uint16, groups), make([]int, groups), make([]atomic.Uint64, (groups+groups/groupsPerBand+1)*words), words}
}

func (c counts) fork() counts {
	c.postings, c.shared = slices.Clone(c.postings), make([]int, len(c.postings))
	for group, list := range c.postings {
		c.shared[group] = len(list)
	}
	return c
}

func (c *counts) add(mark uint16, cell int) {
	group := int(mark >> groupBits)
	for _, table := range [...]int{group, len(c.postings) + group/groupsPerBand} {
		word, shift := &c.tables[table*c.words+cell/8], cell%8*8
		if old := word.Load(); uint8(old>>shift) < mostCount {
			word.Store(old + 1<<shift)
		}
	}
	list := c.postings[group]
	n := len(list)
	if n > c.shared[group] && list[n-2]>>8 == mark&0xff && int(list[n-1]) == cell {
		if list[n-2]&0xff < mostCount {
			list[n-2]++
		}
		return
	}
	if n == cap(list) { // append would leave up to half of it unused
		list = append(make([]uint16, 0, (n+n/4+64)&^31), list...)
	}
	c.postings[group] = append(list, mark<<8|1, uint16(cell))
}

// prefetch starts to load the postings that addRange will need.
func (c *counts) prefetch(low, high int) {
	if first, last := low>>groupBits, high>>groupBits; last-first < wideGroups {
		for _, list := range [...][]uint16{c.postings[first], c.postings[last]} {
			if len(list) > 0 {
				kernel.Prefetch(list)
			}
			if first == last {
				break
			}
		}
	}
}

// addRange adds to sums the rows that have any mark from low to high, and perhaps some more.
func (c *counts) addRange(sums []uint64, low, high int) {
	switch first, last := low>>groupBits, high>>groupBits; {
	case first == last:
		c.addPostings(sums, first, low, high)
	case last-first < wideGroups:
		c.addPostings(sums, first, low, 0xff)
		c.addTables(sums, first+1, last)
		c.addPostings(sums, last, 0, high)
	case last-first < wideBands*groupsPerBand:
		c.addTables(sums, first, last+1)
	default:
		c.addTables(sums, first/groupsPerBand*groupsPerBand, min((last/groupsPerBand+1)*groupsPerBand, len(c.postings)))
	}
}

func (c *counts) addTables(sums []uint64, group, end int) {
	for group < end {
		table, step := group, 1
		if group%groupsPerBand == 0 && (group+groupsPerBand <= end || end == len(c.postings)) {
			table, step = len(c.postings)+group/groupsPerBand, groupsPerBand
		}
		words := c.tables[table*c.words:][:len(sums)]
		for i := range words {
			sums[i] = addBytes(sums[i], words[i].Load())
		}
		group += step
	}
}

// addPostings goes by the low bytes of low and high.
func (c *counts) addPostings(sums []uint64, group, low, high int) {
	const evenBits = 0x55555555
	for list := c.postings[group]; len(list) > 0; {
		var within [16]uint32
		n := min(len(list), 32*len(within))
		kernel.Within(within[:], list[:n], uint16(low)<<8, uint16(high)<<8|0xff)
		for i, word := range within[:(n+31)/32] {
			for word &= evenBits & (1<<(n-32*i) - 1); word != 0; word &= word - 1 {
				at := 32*i + bits.TrailingZeros32(word)
				rows, cell := list[at]&0xff, list[at+1]
				sums[cell/8] = addBytes(sums[cell/8], uint64(rows)<<(cell%8*8))
			}
		}
		list = list[n:]
	}
}

// addBytes adds eight pairs of bytes, and stops each sum at mostCount.
func addBytes(a, b uint64) uint64 {
	const tops = 0x8080808080808080
	low := a&^tops + b&^tops
	carries := (a&b | (a|b)&low) & tops
	return low | (a|b)&tops | carries>>7*mostCount
}
