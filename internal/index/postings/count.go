package postings

import (
	"math/bits"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Totals returns how many of some rows have any term, and how many tokens those have.
func (x Index) Totals(visible RowSet) (texts, tokens int64) {
	for _, r := range x.runs {
		// Most rows are visible, so it is quicker to subtract the others, if the set has bits for them all.
		sign, flip := int64(1), uint64(0)
		if visible.Base <= r.first && r.end() <= visible.End() {
			texts, tokens = texts+r.texts, tokens+r.tokens
			sign, flip = -1, ^flip
		}
		for i, mask := range visible.wordsIn(r.first, r.end()) {
			for word := (visible.Words[i] ^ flip) & mask; word != 0; word &= word - 1 {
				length := int64(r.lengths[visible.Base+64*i+bits.TrailingZeros64(word)-r.first])
				texts, tokens = texts+sign*min(length, 1), tokens+sign*length
			}
		}
	}
	return texts, tokens
}

// CountRows adds to having[i] how many visible rows of some parts have terms[i]. It tells spend of
// its work, as a search tells its Collector, and ends early if that returns false.
func CountRows(parts []Part, terms []Term, having []int64, spend func(work int) bool) {
	for batch := range batches(parts, terms) {
		for i, t := range terms {
			for _, r := range batch {
				if start, end, _ := r.find(t); start < end {
					kernel.PrefetchValue(&r.rows[start])
				}
			}
			for _, r := range batch {
				start, end, _ := r.find(t)
				having[i] += parts[r.part].Visible.countAmong(r.first, r.rows[start:end])
				if !spend(findWork + end - start) {
					return
				}
			}
		}
	}
}

// countAmong returns how many of some rows, which are counted from first, are in the set.
func (s RowSet) countAmong(first int, rows []uint16) (n int64) {
	for _, row := range rows {
		if bit := uint(first + int(row) - s.Base); bit/64 < uint(len(s.Words)) {
			n += int64(s.Words[bit/64] >> (bit % 64) & 1) // A branch on the bit would wait for each word.
		}
	}
	return n
}

// MayHave makes set hold the rows that have a term, and all those that x does not cover. It returns how many postings it read.
func (x Index) MayHave(t Term, set RowSet) (postings int) {
	for i := range set.Words {
		set.Words[i] = ^uint64(0)
	}
	for i, mask := range set.wordsIn(x.First, x.End) {
		set.Words[i] &^= mask
	}
	for _, r := range x.runs {
		start, end, _ := r.find(t)
		for _, row := range r.rows[start:end] {
			if bit := uint(r.first + int(row) - set.Base); bit/64 < uint(len(set.Words)) {
				set.Words[bit/64] |= 1 << (bit % 64)
			}
		}
		postings += end - start
	}
	return postings
}
