package sealed

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

// An index of an array's elements is a scalar whose lists have an entry for each distinct mark of a
// row. Its byCell cannot hold several marks for a row, so that only keeps the bounds and counts the
// rows. A search that probes cells, because many rows pass, matches its candidates instead.

// elementSampleRows is about how many rows give the bounds of such an index.
const elementSampleRows = 1 << 13

// markedEntry is an entry of a list, and its mark.
type markedEntry struct {
	rabitq.Entry
	mark uint16
}

// sampleElements returns the ranks of the elements of some of the rows.
func (b *indexBuilder) sampleElements(test *filter.Test) (ranks []filter.Rank) {
	stride := b.columns.rows/elementSampleRows | 1
	for row := uint32(0); row < b.columns.rows; row += stride {
		_, attrs := b.columns.row(row)
		ranks = test.AppendElementRanks(ranks, attrs)
		b.pacer.step()
	}
	return ranks
}

// markNewElements is markNewRows for an index of elements.
func (b *indexBuilder) markNewElements(byCell *filter.Column, test *filter.Test) (entries []markedEntry) {
	var ranks []filter.Rank
	var marks []uint16
	for c := range b.Cells() {
		for place, end := byCell.Rows(c), b.Rows(c); place < end; place++ {
			_, attrs := b.columns.row(b.Row(c, place))
			ranks, marks = test.AppendElementRanks(ranks[:0], attrs), marks[:0]
			for _, rank := range ranks {
				marks = append(marks, byCell.Mark(rank))
			}
			slices.Sort(marks)
			for _, mark := range slices.Compact(marks) {
				entries = append(entries, newMarkedEntry(c, place, mark))
			}
			byCell.Add(c, 0)
			b.pacer.step()
		}
	}
	b.added += len(entries)
	return entries
}

func newMarkedEntry(cell, place int, mark uint16) markedEntry {
	return markedEntry{rabitq.Entry{List: uint32(filter.ListOf(mark)), Cell: uint32(cell), Place: uint32(place)}, mark}
}

// dropRepeats takes what SiftList found in a list of s's driver. It leaves out the rows that are
// in seen, and adds the others to that.
func (s *source) dropRepeats(list int, set []uint32, n int, seen bitmap) (distinct []uint32, size int) {
	distinct = make([]uint32, (s.byList[s.test].Rows(list)+31)/32)
	eachIn(set, n, func(i int) {
		// The index may have rows that are later than the read's view.
		if row := s.codes.Row(s.driver.lists.At(list, i)); s.visible.has(row) && !seen.has(row) {
			seen.add(row)
			distinct[i/32] |= 1 << (i % 32)
			size++
		}
	})
	return distinct, size
}
