package ivf

import (
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// neighbourhoodCells is more than a query probes, since a cell's rows lie about as far
// from its centroid as a query's neighbours do. See journal/performance/steady-state.md.
const neighbourhoodCells = 256

// neighbourhoodBreadth is how many centroids are scanned to find those cells.
const neighbourhoodBreadth = 35 * neighbourhoodCells

// neighbourhoodShare is the share of the squared distance to a neighbourhood's edge within which it serves a
// row. A row farther out, such as the first of a new category, is looked up in the whole table.
const neighbourhoodShare = 0.75

// Neighbourhood is the cells of a table around one point. For the rows of a cell centred
// there it does the work of Table.Nearest, in a fraction of the time. The zero value
// is ready for Reset.
type Neighbourhood struct {
	table     *Table
	point     []float32 // rotated
	cells     []Probe
	centroids int8Blocks // theirs, as offsets from point
	edge      float32    // the squared distance within which no other cell lies

	from                       offset
	rotated, scratch, distance []float32
	chosen                     []uint32
}

// Reset finds the cells around point, in a table that must have a cell.
func (v *Neighbourhood) Reset(t *Table, point []float32) {
	d := t.beginSearch(point)
	defer d.end()
	d.nearestCell()
	d.open(t.regionsHolding(neighbourhoodBreadth))
	d.hideRepeats()
	d.rerank(kernel.Cutoff(d.bounds, 2*neighbourhoodCells, neighbourhoodCells/8))
	v.table, v.point, v.cells = t, append(v.point[:0], d.query...), v.cells[:0]
	v.edge = kernel.Cutoff(d.scores, neighbourhoodCells-kernel.Lanes, kernel.Lanes)
	for _, i := range d.below(d.scores, v.edge) {
		v.cells = append(v.cells, d.found[i])
	}
	width, lanes := len(v.point), kernel.WholeLanes(len(v.cells))
	v.rotated, v.scratch = vector.Resize(v.rotated, width), vector.Resize(v.scratch, width)
	v.distance, v.chosen = vector.Resize(v.distance, lanes), vector.Resize(v.chosen, lanes)
	v.centroids.reset(width, len(v.cells))
	for i, cell := range v.cells {
		t.regions[cell.Region].centroid(v.scratch, int(cell.Cell))
		v.centroids.set(i, v.scratch, v.point, &v.from)
	}
}

// Distance returns the squared distance from a placed vector to the nearest cell of the table. It may return that
// to another nearby cell, but only if both lie on the same side of the distance to the neighbourhood's point.
func (v *Neighbourhood) Distance(placed []float32) float32 {
	if len(v.cells) == 0 { // all were too far for a float32
		return infinity
	}
	clear(v.rotated)
	copy(v.rotated, placed)
	v.table.rotation.Apply(v.rotated, v.scratch)
	v.from.encode(v.rotated, v.point, kernel.QueryPeak)
	v.centroids.distances(v.distance, &v.from)
	cell := v.cells[argMin(v.distance, v.chosen)]
	nearest := v.table.regions[cell.Region].squareTo(v.rotated, cell.Cell)
	if v.from.Exact <= neighbourhoodShare*v.edge || nearest < neighbourhoodShare*v.from.Exact {
		return nearest
	}
	d := v.table.beginSearch(nil)
	defer d.end()
	copy(d.query, v.rotated)
	d.scoreRegions(nil)
	d.open(v.table.assignRegions())
	d.hideRepeats()
	if kernel.CountBelow(d.bounds, v.from.Exact) > assignReranks {
		d.rerank(kernel.Cutoff(d.bounds, assignReranks, assignReranks/4))
	}
	d.rerank(min(v.from.Exact, kernel.Min(d.scores)))
	d.restoreRepeats()
	return min(nearest, kernel.Min(d.scores))
}
