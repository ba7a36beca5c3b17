package sealed

import (
	"iter"
	"math/bits"
)

// bitmap is a set of rows. Rows beyond its end are not in it.
type bitmap []uint64

func (b bitmap) has(row uint32) bool { return int(row/64) < len(b) && b[row/64]>>(row%64)&1 != 0 }

func (b bitmap) add(row uint32) { b[row/64] |= 1 << (row % 64) }

func (b bitmap) remove(row uint32) { b[row/64] &^= 1 << (row % 64) }

// removeFirst removes the rows below n.
func (b bitmap) removeFirst(n int) {
	clear(b[:min(n/64, len(b))])
	if n/64 < len(b) {
		b[n/64] &^= 1<<(n%64) - 1
	}
}

// include adds the rows of other, for which b must have room.
func (b bitmap) include(other bitmap) {
	for i, word := range other {
		b[i] |= word
	}
}

// intersect removes the rows that other, which is as long, does not have.
func (b bitmap) intersect(other bitmap) {
	for i, word := range other {
		b[i] &= word
	}
}

func (b bitmap) count() (n int) {
	for _, word := range b {
		n += bits.OnesCount64(word)
	}
	return n
}

// copyFor returns a copy of b with room for that many rows.
func (b bitmap) copyFor(rows uint32) bitmap {
	c := make(bitmap, (rows+63)/64)
	copy(c, b)
	return c
}

func (b bitmap) all() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
