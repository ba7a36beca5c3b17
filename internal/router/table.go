// Package router clusters vectors into cells and regions, and finds the cells
// near a vector. Its geometry is always Euclidean: that of the vectors
// themselves under L2 and IP, and of their directions under Cosine.
//
// Invariant: on one Table, Route includes the cell that Nearest gives for the
// same vector, so a search for a new row's own vector looks where the row went.
package router

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// Probe names a cell to search.
type Probe struct {
	Region   int     // position of the region's Piece in the Table
	Cell     uint32  // position of the centre in the Piece
	Distance float32 // roughly, from the query to the centre; smaller is nearer
}

// Table finds the cells near a vector, by a beam search down three levels:
// regions, bunches, cells. It is immutable and safe for concurrent use.
type Table struct {
	metric vector.Metric
	pieces []*Piece
	cells  int

	origin  []float32
	regions panels    // the origin of each piece
	radii   []float32 // of each piece, in whole lanes
}

// NewTable assembles a table from its regions.
func NewTable(metric vector.Metric, pieces []*Piece) *Table {
	t := &Table{metric: metric, pieces: slices.Clone(pieces), radii: make([]float32, kernel.WholeLanes(len(pieces)))}
	if len(pieces) == 0 {
		return t
	}
	t.origin = make([]float32, len(pieces[0].origin))
	for _, p := range pieces {
		kernel.AddScaled(t.origin, t.origin, p.origin, 1/float32(len(pieces)))
	}
	t.regions.reset(len(t.origin), len(pieces))
	var scratch offset
	for r, p := range pieces {
		if p.cells > 0 {
			t.regions.set(r, p.origin, t.origin, &scratch)
			t.cells, t.radii[r] = t.cells+p.cells, p.radius
		}
	}
	return t
}

// Cells returns the number of cells in all regions.
func (t *Table) Cells() int { return t.cells }

// Route appends to buf the cells that query should search, nearest first.
// Effort is about how many; at Cells or more it means every one. The cell that
// Nearest gives for the same vector is always among them.
func (t *Table) Route(query []float32, effort float64, buf []Probe) []Probe {
	if t.cells == 0 {
		return buf
	}
	d := t.beginDescent(query)
	defer d.end()
	home, start := d.home(), len(buf)
	n := max(1, int(min(effort, float64(t.cells))))
	d.descend(t.beamFor(n), t.metric == vector.IP)
	buf = d.appendNearest(buf, n)
	if !includes(buf[start:], home) {
		home.Distance = buf[len(buf)-1].Distance
		buf = append(buf, home)
	}
	return buf
}

func includes(probes []Probe, cell Probe) bool {
	return slices.ContainsFunc(probes, func(p Probe) bool { return p.Region == cell.Region && p.Cell == cell.Cell })
}

// Nearest returns the cell for a new row. The table must have a cell.
func (t *Table) Nearest(vec []float32) Probe {
	d := t.beginDescent(vec)
	defer d.end()
	return d.home()
}

// beam is how many regions and bunches a descent opens.
type beam struct{ regions, bunches int }

// homeBeam finds the cell for a new row.
var homeBeam = beam{regions: 16, bunches: 24}

func (t *Table) beamFor(cells int) beam {
	return beam{homeBeam.regions + cells*2/5, homeBeam.bunches + cells}
}
