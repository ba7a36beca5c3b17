package rabitq

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Under IP a row that is much longer than the rest beats the query's neighbours from far away, in a cell
// whose centroid gives no sign of it. So an index lists its longest rows, and a search that probes any
// of its cells scores those too.

const (
	// A search scores up to maxLongRows of a region's, which costs about as much as a few cells do to scan.
	maxLongRows = 128
	// The list has up to maxListedRows, so that dead rows, and those that a filter rejects, do not crowd out the rest.
	maxListedRows = 1024
	// A row is long if its squared length is over longFactor times the mean.
	longFactor = 1.3
)

// longRow is a row's number, its position and its squared length.
type longRow struct {
	row, cell, place uint32
	square           float32
}

// longRows is kept only under IP.
type longRows struct {
	longest atomic.Pointer[[]longRow] // longest first; replaced, never modified
	limit   atomic.Uint32             // the bits of the squared length above which a row is long

	// These belong to the writer. They leave out the first maxLongRows of longest, so that one huge row does not hide the others.
	rows int
	sum  float64 // of the squared lengths
}

func (l *longRows) list() []longRow {
	if held := l.longest.Load(); held != nil {
		return *held
	}
	return nil
}

func (l *longRows) isLong(row longRow) bool { return row.square > math.Float32frombits(l.limit.Load()) }

// noteLength is told of each row once searches can see it.
func (x *Index) noteLength(cell, place int, r *record) {
	if x.metric != vector.IP {
		return
	}
	product := r.step * kernel.CodeDot(x.centroid(cell), x.integers(r, &x.expanded))
	x.long.add(longRow{r.row, uint32(cell), uint32(place), x.cells[cell].square + 2*product + r.norm*r.norm})
}

// add puts a row before any of the same length, which may be its own dead versions.
func (l *longRows) add(row longRow) {
	list := l.list()
	if len(list) >= maxLongRows {
		last := list[maxLongRows-1].square
		l.rows, l.sum = l.rows+1, l.sum+float64(min(row.square, last))
		if l.rows&(l.rows-1) == 0 || l.rows%maxLongRows == 0 {
			l.limit.Store(math.Float32bits(float32(longFactor * l.sum / float64(l.rows))))
		}
		if !(row.square > last) && !l.isLong(row) {
			return
		}
	}
	at, _ := slices.BinarySearchFunc(list, row, func(a, b longRow) int { return cmp.Compare(b.square, a.square) })
	if at == maxListedRows {
		return
	}
	kept := min(len(list), maxListedRows-1)
	for kept >= maxLongRows && kept > at && !l.isLong(list[kept-1]) {
		kept--
	}
	l.longest.Store(new(slices.Concat(list[:at], []longRow{row}, list[at:kept])))
}

// PickLongRows adds to the search a source's long rows, except for those in the cells that it probes anyway.
// If wanted is not nil, it must approve each.
func (s *Searcher) PickLongRows(source int, probed []uint32, wanted func(row uint32) bool) {
	x, picked := s.sources[source].index, 0
	if len(probed) == len(x.cells) {
		return
	}
	for _, row := range x.long.list() {
		if picked == maxLongRows || !x.long.isLong(row) {
			break
		}
		if !slices.Contains(probed, row.cell) && (wanted == nil || wanted(row.row)) {
			s.PickRow(source, int(row.cell), int(row.place))
			picked++
		}
	}
}
