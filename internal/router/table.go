// Package router clusters vectors into cells and regions, and finds the cells
// near a vector.
package router

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/vector"
)

// Piece is one region's share of a Table. It is immutable, and costs far more
// to make than a Table does, so keep it for as long as the centres stand.
type Piece struct {
	dim     int
	centres []float32
}

// NewPiece prepares a region's cell centres, which lie end to end, for
// routing. It does not keep the slice.
func NewPiece(dim int, centres []float32) *Piece { return &Piece{dim, slices.Clone(centres)} }

// Cells returns the number of cells in the region.
func (p *Piece) Cells() int { return len(p.centres) / p.dim }

// Probe names a cell to search.
type Probe struct {
	Region   int     // position of the region's Piece in the Table
	Cell     uint32  // position of the centre in the Piece
	Distance float32 // roughly, from the query to the centre; smaller is nearer
}

// Table finds the cells near a vector. It is immutable and safe for concurrent use.
type Table struct {
	metric vector.Metric
	pieces []*Piece
	cells  int
}

// NewTable assembles a table from its regions.
func NewTable(metric vector.Metric, pieces []*Piece) *Table {
	t := &Table{metric: metric, pieces: slices.Clone(pieces)}
	for _, p := range pieces {
		t.cells += p.Cells()
	}
	return t
}

// Cells returns the number of cells in all regions.
func (t *Table) Cells() int { return t.cells }

// Route appends to buf the cells that query should search, nearest first.
// Effort is about how many; at Cells or more it means every one. The cell that
// Nearest gives for the same vector is always among them.
func (t *Table) Route(query []float32, effort float64, buf []Probe) []Probe {
	all := t.rank(query, t.metric)
	n := max(1, int(min(effort, float64(len(all)))))
	return append(buf, all[:min(n, len(all))]...)
}

// Nearest returns the cell for a new row. The table must have a cell.
func (t *Table) Nearest(vec []float32) Probe {
	if t.metric == vector.IP {
		return t.rank(vec, vector.L2)[0]
	}
	return t.rank(vec, t.metric)[0]
}

func (t *Table) rank(query []float32, metric vector.Metric) []Probe {
	all := make([]Probe, 0, t.cells)
	for r, p := range t.pieces {
		for c := range p.Cells() {
			all = append(all, Probe{r, uint32(c), metric.Distance(query, p.centres[c*p.dim:][:p.dim])})
		}
	}
	slices.SortStableFunc(all, func(a, b Probe) int { return cmp.Compare(a.Distance, b.Distance) })
	return all
}
