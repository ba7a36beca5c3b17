package sealed

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Compaction gives the many copies of one vector, such as a stock photograph's, cells of their own.
// All their rows tie, so a search wants those with the lowest keys. It does not scan such cells. It
// opens them in the order of their lowest keys, and stops once no later cell can have a lower one.

// minUniformRows is the fewest copies for which that is cheaper than a scan of their cell.
const minUniformRows = 32

// uniformCell describes a cell whose rows all have one vector. It may cover rows that a read's view
// does not show, so lowest is only a lower bound.
type uniformCell struct {
	fingerprint vector.Fingerprint
	lowest      schema.Key
}

// uniformCells finds a region's uniform cells as its rows are added.
type uniformCells struct {
	published atomic.Pointer[map[uint32]uniformCell] // by cell; nil if there are none; replaced, never modified

	// These belong to the region's writer.
	cells   []cellSummary
	changed bool
}

type cellSummary struct {
	rows, lowest uint32 // lowest is the row with the lowest key; neither is kept up once the cell is mixed
	mixed        bool
}

// note is told of the row that has just been added to c.
func (u *uniformCells) note(c *columns, cell uint32) {
	s, row := &u.cells[cell], c.rows-1
	switch {
	case s.mixed:
		return
	case s.rows > 0 && c.fingerprint(row) != c.fingerprint(s.lowest):
		s.mixed = true
	case s.rows == 0 || c.key(row).Compare(c.key(s.lowest)) < 0:
		s.lowest = row
	}
	s.rows++
	u.changed = u.changed || s.rows >= minUniformRows
}

// publish must be called before any version shows the rows that have been noted.
func (u *uniformCells) publish(c *columns) {
	if !u.changed {
		return
	}
	u.changed = false
	uniform := map[uint32]uniformCell{}
	for cell, s := range u.cells {
		if !s.mixed && s.rows >= minUniformRows {
			uniform[uint32(cell)] = uniformCell{c.fingerprint(s.lowest), c.key(s.lowest)}
		}
	}
	u.published.Store(&uniform)
}

// copySearch is the working memory of a search of uniform cells.
type copySearch struct {
	cells  []asideCell
	mixed  []uint32
	lowest []copyRow
}

// asideCell is a uniform cell of one of Reader.scanned.
type asideCell struct {
	sourceCell
	uniformCell
}

type copyRow struct {
	sourceCell
	place int
	key   schema.Key
}

// setAsideUniform leaves a source's uniform cells to pickCopies, and returns the others, which are valid
// until the next call. The source must be the next one to be added to r.scanned.
func (r *Reader) setAsideUniform(s *source, cells []uint32) []uint32 {
	uniform, w := s.region.uniform.published.Load(), &r.copySearch
	if uniform == nil {
		return cells
	}
	w.mixed = w.mixed[:0]
	for _, cell := range cells {
		if u, ok := (*uniform)[cell]; ok {
			w.cells = append(w.cells, asideCell{sourceCell{uint32(len(r.scanned)), cell}, u})
		} else {
			w.mixed = append(w.mixed, cell)
		}
	}
	r.searcher.CountProbed(len(cells) - len(w.mixed))
	return w.mixed
}

// pickCopies gives the searcher the rows of the cells set aside that can be in the result.
func (r *Reader) pickCopies() error {
	cells := r.copySearch.cells
	slices.SortFunc(cells, func(a, b asideCell) int {
		return cmp.Or(cmp.Compare(a.fingerprint, b.fingerprint), a.lowest.Compare(b.lowest))
	})
	for len(cells) > 0 {
		n := 1
		for n < len(cells) && cells[n].fingerprint == cells[0].fingerprint {
			n++
		}
		rows, err := r.lowestCopies(cells[:n])
		if err != nil {
			return err
		}
		for _, row := range rows {
			r.searcher.PickRow(int(row.source), int(row.cell), row.place)
		}
		cells = cells[n:]
	}
	return nil
}

// lowestCopies returns the rows with the lowest keys, up to the read's limit, among those that are
// visible and pass the filter in some cells. The cells are in the order of their lowest keys.
func (r *Reader) lowestCopies(cells []asideCell) ([]copyRow, error) {
	w, limit, full := &r.copySearch, r.q.Limit, false
	w.lowest = w.lowest[:0]
	cut := func() {
		slices.SortFunc(w.lowest, func(a, b copyRow) int { return a.key.Compare(b.key) })
		w.lowest, full = w.lowest[:min(len(w.lowest), limit)], len(w.lowest) >= limit
	}
	tooHigh := func(key schema.Key) bool { return full && key.Compare(w.lowest[limit-1].key) > 0 }
	for _, c := range cells {
		if tooHigh(c.lowest) {
			break
		}
		s := r.scanned[c.source]
		for place := range s.codes.Rows(int(c.cell)) {
			row := s.codes.Row(int(c.cell), place)
			if !s.visible.has(row) || tooHigh(s.columns.key(row)) || !s.matches(row) {
				continue
			}
			w.lowest = append(w.lowest, copyRow{c.sourceCell, place, s.columns.key(row)})
			if len(w.lowest) == 2*limit {
				cut()
			}
		}
		if err := r.checkMatches(); err != nil {
			return nil, err
		}
	}
	cut()
	return w.lowest, nil
}

// forget lets go of the keys, which point into the regions.
func (w *copySearch) forget() {
	if len(w.cells) > 0 {
		clear(w.cells)
		clear(w.lowest[:cap(w.lowest)])
		w.cells = w.cells[:0]
	}
}

// Key implements rabitq.Rows.
func (r *searchedRows) Key(source int, row uint32) schema.Key {
	return r.scanned[source].columns.key(row)
}

// Fingerprint implements rabitq.Rows.
func (r *searchedRows) Fingerprint(source int, row uint32) vector.Fingerprint {
	return r.scanned[source].columns.fingerprint(row)
}
