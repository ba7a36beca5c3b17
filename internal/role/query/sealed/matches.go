package sealed

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

// Postings number rows as the columns do, and a dense search finds them by cell. So once such a search has been
// filtered by text, each region also keeps the place of each row's codes, and the search visits only the rows that match.

// codePositions has the positions of a region's first rows in one index. It is only appended to.
type codePositions struct {
	index *rabitq.Index
	byRow []rabitq.Position
}

// extendPositions locates the rows that have been added, or all of them if the codes have been repacked. It
// returns how many those were. Only the region's writer may call it.
func (r *Region) extendPositions() int {
	if !r.shelf.demand.positions.Load() {
		return 0
	}
	indexes, current := r.fieldIndexes(), r.codes.Load().Index
	if indexes.positions.index != current {
		indexes.positions = codePositions{index: current}
	}
	known := uint32(len(indexes.positions.byRow))
	if known < r.columns.rows {
		indexes.positions.byRow = append(indexes.positions.byRow, current.Locate(known, r.columns.rows)...)
		r.fields.Store(&indexes)
	}
	return int(r.columns.rows - known)
}

// pickCost is the cost of ranking one picked row, in the units of cellCost.
const pickCost = 40

// pickMatches adds to the search the rows that narrowByText has left, in some cells of a source or, if that is no
// dearer, in all of them. It reports false, and adds none, if so many are left that a scan of the cells is as good.
func (r *Reader) pickMatches(s *source, cells []uint32) bool {
	if !r.shelf.demand.positions.Load() && !r.shelf.demand.positions.Swap(true) && r.shelf.IndexWanted != nil {
		r.shelf.IndexWanted()
	}
	matches, positions := s.visible.count(), s.region.fieldIndexes().positions
	located := positions.index == s.codes.Index && len(positions.byRow) >= int(s.columns.rows)
	whole := matches*pickCost <= cheapLists+(len(cells)+int(s.ifCheap))*cellCost
	if matches > 0 && !located || !whole && (len(cells) == 0 || matches*siftedShare > s.count) {
		return false
	}
	if whole {
		r.complete = append(r.complete, uint32(s.id))
	}
	if matches == 0 {
		return true
	}

	source, wanted := r.addToSearch(s), make(bitmap, s.codes.Cells()/64+1)
	for _, cell := range cells {
		wanted.add(cell)
	}
	picked := r.filtering.picked[:0]
	for row := range s.visible.all() {
		if at := positions.byRow[row]; whole || wanted.has(uint32(at.Cell)) {
			picked = append(picked, uint64(at.Cell)<<32|uint64(at.Place))
		}
	}
	r.filtering.picked = picked
	r.meter.SpendOnRows(matches + pickCost*len(picked))
	slices.Sort(picked)
	r.pickPlaces(source, picked)
	if r.q.LongRows && !whole && len(s.cells) > 0 {
		r.searcher.PickLongRows(source, s.cells, s.matches)
	}
	return true
}

// pickPlaces picks some rows of a source. Each is its cell times 2³² plus its place, and they are in order.
func (r *Reader) pickPlaces(source int, picked []uint64) {
	var set []uint32
	for len(picked) > 0 {
		cell, n := int(picked[0]>>32), 0
		set = append(set[:0], make([]uint32, (r.scanned[source].codes.Rows(cell)+31)/32)...)
		for ; n < len(picked) && int(picked[n]>>32) == cell; n++ {
			place := uint32(picked[n])
			set[place/32] |= 1 << (place % 32)
		}
		r.searcher.Pick(source, cell, set, n)
		picked = picked[n:]
	}
}
