// Package router clusters vectors into cells and regions, and finds the cells
// near a vector. Its geometry is always Euclidean: that of the vectors
// themselves under L2 and IP, and of their directions under Cosine.
//
// Invariant: on one Table, Route includes the cell that Nearest gives for the
// same vector, so a search for a new row's own vector looks where the row went.
package router

import (
	"math"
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

// Table finds the cells near a vector. It scores every region by the middle of
// its centres, scans the signs of the centres in the nearest regions, and
// reranks the best of those. It is immutable and safe for concurrent use.
type Table struct {
	metric   vector.Metric
	pieces   []*Piece
	cells    int
	rotation *vector.Rotation

	origin   []float32
	regions  panels   // the origin of each piece
	sketched sketches // the same, if they are many
	// These serve IP.
	length  float32   // of a typical centre
	squares []float32 // of the length of each piece's origin, in whole lanes
}

// NewTable assembles a table from its regions.
func NewTable(metric vector.Metric, pieces []*Piece) *Table {
	t := &Table{metric: metric, pieces: slices.Clone(pieces)}
	for _, p := range pieces {
		t.cells += p.cells
	}
	if t.cells == 0 {
		return t
	}
	width, lanes := len(pieces[0].origin), kernel.WholeLanes(len(pieces))
	t.rotation, t.origin = vector.RotationOf(width), make([]float32, width)
	filled := slices.DeleteFunc(slices.Clone(pieces), func(p *Piece) bool { return p.cells == 0 })
	vector.Middle(t.origin, len(filled), func(i int) []float32 { return filled[i].origin })
	t.squares = make([]float32, lanes)
	var typical []float32
	for r, p := range pieces {
		if t.squares[r] = kernel.Dot(p.origin, p.origin); p.cells > 0 {
			typical = append(typical, p.squares[p.cells/2])
		}
	}
	slices.Sort(typical)
	t.length = float32(math.Sqrt(float64(typical[len(typical)/2])))
	t.regions.reset(width, len(pieces))
	if len(t.regions.data) > sketchedBytes {
		t.sketched.reset(width, len(pieces))
	}
	var scratch offset
	for r, p := range pieces {
		if p.cells == 0 {
			continue
		}
		if t.regions.set(r, p.origin, t.origin, &scratch); t.sketched.data != nil {
			t.sketched.set(r, &scratch)
		}
	}
	return t
}

// Cells returns the number of cells in all regions.
func (t *Table) Cells() int { return t.cells }

// wholeEffort returns an effort as a number of the table's cells, at least one.
func (t *Table) wholeEffort(effort float64) int { return max(1, int(min(effort, float64(t.cells)))) }

// regionsHolding returns how many regions of the mean size have so many cells.
func (t *Table) regionsHolding(cells int) int { return cells*len(t.pieces)/t.cells + 1 }

// Route appends to buf the cells that query should search, nearest first.
// Effort is about how many on average: an easy query gets as few as a quarter
// of that and a hard one up to twice, or more inside a burst of near-duplicates.
// At Cells or more it means every one. The cell that Nearest gives for the same
// vector always comes first, so a caller that drops some of the last keeps it.
func (t *Table) Route(query []float32, effort float64, buf []Probe) []Probe {
	if t.cells == 0 {
		return buf
	}
	d := t.beginDescent(query)
	defer d.end()
	homes, start := d.homes(), len(buf)
	buf = d.appendProbes(buf, d.gather(t.wholeEffort(effort)))
	for _, home := range homes {
		if !includes(buf[start:], home) {
			if len(buf) > start {
				home.Distance = buf[len(buf)-1].Distance
			}
			buf = append(buf, home)
		}
	}
	promote(buf[start:], homes[0])
	return buf
}

// linearBreadth is the number of cells up to which the centroids that RouteWide scans grow in
// proportion. Beyond it, the regions that hold the nearest cells grow as about the square root.
const linearBreadth = 256

// RouteWide appends to buf about the n cells nearest to query, nearest first. It is for a
// search that has found the cells of Route too few. It leaves out the regions whose positions
// are set in skip, which may be nil. The table must have a cell.
func (t *Table) RouteWide(query []float32, n int, skip []bool, buf []Probe) []Probe {
	d := t.beginDescent(query)
	defer d.end()
	if t.metric == vector.IP {
		d.turnToProducts()
	} else {
		d.scoreRegions()
	}
	for region, skipped := range skip {
		if skipped {
			d.regions[region] = infinity
		}
	}
	breadth := homeBreadth + 2*n + int(routeBreadth*math.Sqrt(float64(min(n, linearBreadth))*float64(n)))
	d.open(t.regionsHolding(breadth))
	if len(d.bounds) == 0 {
		return buf
	}
	d.rerank(kernel.Cutoff(d.bounds, n+n/2, n/8))
	if len(d.scores) == 0 {
		return buf
	}
	// In few dimensions the signs say little, and some of the nearest cells do not have the lowest bounds.
	d.rerank(kernel.Cutoff(d.scores, n, n/32))
	return d.appendProbes(buf, kernel.Cutoff(d.scores, n, n/32))
}

// promote moves one of the probes to the front, as if it were as near as the nearest.
func promote(probes []Probe, cell Probe) {
	cell.Distance = probes[0].Distance
	copy(probes[1:], probes[:position(probes, cell)])
	probes[0] = cell
}

func includes(probes []Probe, cell Probe) bool { return position(probes, cell) >= 0 }

func position(probes []Probe, cell Probe) int {
	return slices.IndexFunc(probes, func(p Probe) bool { return p.Region == cell.Region && p.Cell == cell.Cell })
}

// Nearest returns the cell for a new row. The table must have a cell.
func (t *Table) Nearest(vec []float32) Probe {
	d := t.beginDescent(vec)
	defer d.end()
	return d.home()
}
