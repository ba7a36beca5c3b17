package rabitq

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Under IP a row that is much longer than the rest beats the query's neighbours from far away, in a cell
// whose centroid gives no sign of it. So an index lists its longest rows, and a search that probes any
// of its cells scores those too.

const (
	// maxLongRows makes the list cost about as much to score as a few cells do to scan.
	maxLongRows = 128
	// A row is long if its squared length is over longFactor times the mean.
	longFactor = 1.3
)

// longRow is a row's position and its squared length.
type longRow struct {
	cell, place int
	square      float32
}

// longRows is kept only under IP.
type longRows struct {
	longest atomic.Pointer[[]longRow] // longest first; replaced, never modified
	limit   atomic.Pointer[float32]   // the squared length above which a row is long

	// These belong to the writer.
	rows int
	sum  float64 // of the squared lengths
}

// noteLength is told of each row once searches can see it.
func (x *Index) noteLength(cell, place int, r *record) {
	if x.metric != vector.IP {
		return
	}
	product := r.step * kernel.CodeDot(x.centroid(cell), x.integers(r, &x.expanded))
	row := longRow{cell, place, x.cells[cell].square + 2*product + r.norm*r.norm}
	l := &x.long
	l.rows, l.sum = l.rows+1, l.sum+float64(row.square)
	if l.rows&(l.rows-1) == 0 || l.rows%maxLongRows == 0 {
		l.limit.Store(new(float32(longFactor * l.sum / float64(l.rows))))
	}
	var list []longRow
	if held := l.longest.Load(); held != nil {
		list = *held
	}
	if len(list) == maxLongRows && !(row.square > list[maxLongRows-1].square) {
		return
	}
	at, _ := slices.BinarySearchFunc(list, row, func(a, b longRow) int { return cmp.Compare(b.square, a.square) })
	l.longest.Store(new(slices.Concat(list[:at], []longRow{row}, list[at:min(len(list), maxLongRows-1)])))
}

// PickLongRows adds to the search a source's long rows, except for those in the cells that it probes anyway.
// If wanted is not nil, it must approve each.
func (s *Searcher) PickLongRows(source int, probed []uint32, wanted func(row uint32) bool) {
	x := s.sources[source].index
	list := x.long.longest.Load()
	if list == nil || len(probed) == len(x.cells) {
		return
	}
	limit := *x.long.limit.Load()
	for _, row := range *list {
		if !(row.square > limit) {
			break
		}
		if slices.Contains(probed, uint32(row.cell)) || wanted != nil && !wanted(x.Row(row.cell, row.place)) {
			continue
		}
		s.PickRow(source, row.cell, row.place)
	}
}
