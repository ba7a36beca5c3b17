package router

import (
	"math"

	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// cellsPerBunch is the mean size of a bunch. It is under the 16 that a panel
// holds so that cells can mostly join the bunch nearest them.
const cellsPerBunch = 14

// Piece is one region's share of a Table. It is immutable, and costs far more
// to make than a Table does, so keep it for as long as the centres stand.
//
// The region's cells are sorted into bunches of neighbours, one panel each, so
// that a query can pass over most of them by the middles of the bunches.
type Piece struct {
	cells  int
	origin []float32 // the mean of the centres
	radius float32   // their root mean square distance from it

	bunches panels    // the middle of each bunch
	radii   []float32 // of each bunch, in whole lanes
	centres panels    // panel b holds the cells of bunch b
	numbers []uint32  // the cell in each lane of centres
}

// NewPiece prepares a region's cell centres, which lie end to end, for
// routing. It does not keep the slice.
func NewPiece(dim int, centres []float32) *Piece {
	points := padded(centres, dim)
	p := &Piece{cells: points.len(), origin: make([]float32, points.width)}
	if p.cells == 0 {
		return p
	}
	n := (p.cells + cellsPerBunch - 1) / cellsPerBunch
	m := balance(points, nil, n, 0, kernel.Lanes)
	p.origin, p.radius = m.origin, radius(points, m.rows, m.origin)
	p.radii, p.numbers = make([]float32, kernel.WholeLanes(n)), make([]uint32, n*kernel.Lanes)
	p.bunches.reset(points.width, n)
	p.centres.reset(points.width, n*kernel.Lanes)
	for b, members := range m.members {
		p.bunches.set(b, m.centres.row(b), p.origin, &m.scratch)
		p.radii[b] = radius(points, members, m.centres.row(b))
		for lane, cell := range members {
			p.centres.set(b*kernel.Lanes+lane, points.row(int(cell)), p.origin, &m.scratch)
			p.numbers[b*kernel.Lanes+lane] = uint32(cell)
		}
	}
	return p
}

// Cells returns the number of cells in the region.
func (p *Piece) Cells() int { return p.cells }

func radius(points matrix, rows []int32, middle []float32) float32 {
	var sum float64
	for _, i := range rows {
		sum += float64(kernel.SquaredL2(points.row(int(i)), middle))
	}
	return float32(math.Sqrt(sum / float64(len(rows))))
}
