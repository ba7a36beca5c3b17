// Package ivf clusters vectors into cells and regions, and finds the cells
// near a vector. Its geometry is always Euclidean: that of the vectors
// themselves under L2 and IP, and of their directions under Cosine.
//
// Invariant: Route includes the cell that Nearest gives for the same vector, so a
// search for a row's own vector looks where the row went. On one Table that is
// exact. It also holds for the cell that an earlier Table gave, for as long as the
// cell exists and as far as Nearest finds the nearest cell: see Lineage. Assign differs
// from Nearest only among cells with the same centroid, which tie in every search.
package ivf

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Probe names a cell to search.
type Probe struct {
	Region   int     // position of the region's Piece in the Table
	Cell     uint32  // position of the centre in the Piece
	Distance float32 // roughly, from the query to the centre; smaller is nearer
}

// Table finds the cells near a vector. It picks the nearest regions by the middles of
// their centres, scans the signs of the centres in those, and reranks the best.
// It is immutable and safe for concurrent use.
type Table struct {
	metric   vector.Metric
	pieces   []*Piece
	cells    int
	width    int // of a rotated vector
	rotation *vector.Rotation
	length   float32 // of a typical centre, for IP

	repeated map[string][]tiedCells // by each centroid that a region repeats, or nil; see copies.go

	ages          []age // by position, or nil; see SetLineages
	oldestHorizon uint32

	// above finds the nearest regions if they are many. Otherwise it is nil, and the rest is set.
	above    *level
	origin   []float32
	regions  panels    // the origin of each piece
	sketched sketches  // the same, if they are many
	squares  []float32 // of the length of each piece's origin, in whole lanes, for IP
}

// NewTable assembles a table from its regions.
func NewTable(metric vector.Metric, pieces []*Piece) *Table {
	return (&Table{metric: metric}).Update(pieces, nil)
}

// Update returns a table of other regions, sharing with t whatever it can. For each of pieces,
// previous gives its position in t, or -1 if t lacks it. Apart from a few nanoseconds for each
// region, a large table takes time in proportion to the regions that have come or gone.
func (t *Table) Update(pieces []*Piece, previous []int32) *Table {
	next := &Table{metric: t.metric, pieces: slices.Clone(pieces)}
	for r, p := range pieces {
		next.cells += p.cells
		next.listRepeated(r)
	}
	if next.cells == 0 {
		return next
	}
	next.width = len(pieces[0].origin)
	next.rotation, next.length = vector.RotationOf(next.width), typicalLength(pieces)
	switch {
	case len(pieces) <= 4*groupSize || len(pieces)*next.width <= maxFlatBytes:
		next.encodeRegions()
	case t.above == nil:
		next.above = newLevel(pieces)
	default:
		next.above = t.above.update(len(t.pieces), pieces, previous)
	}
	return next
}

// typicalLength returns the median length of a sample of the centroids. There must be one.
func typicalLength(pieces []*Piece) float32 {
	const sample = 1024
	var squares []float32
	for r := 0; r < len(pieces); r++ {
		if p := pieces[r]; p.cells > 0 {
			squares = append(squares, p.squares[p.cells/2])
			r += len(pieces) / sample
		}
	}
	slices.Sort(squares)
	return float32(math.Sqrt(float64(squares[len(squares)/2])))
}

// encodeRegions prepares a table to score every one of its regions.
func (t *Table) encodeRegions() {
	t.origin, t.squares = make([]float32, t.width), make([]float32, kernel.WholeLanes(len(t.pieces)))
	filled := slices.DeleteFunc(slices.Clone(t.pieces), func(p *Piece) bool { return p.cells == 0 })
	vector.Middle(t.origin, len(filled), func(i int) []float32 { return filled[i].origin })
	t.regions.reset(t.width, len(t.pieces))
	if len(t.regions.data) > sketchedBytes {
		t.sketched.reset(t.width, len(t.pieces))
	}
	var scratch offset
	for r, p := range t.pieces {
		if p.cells == 0 {
			continue
		}
		t.squares[r] = kernel.Dot(p.origin, p.origin)
		if t.regions.set(r, p.origin, t.origin, &scratch); t.sketched.data != nil {
			t.sketched.set(r, &scratch)
		}
	}
}

// Cells returns the number of cells in all regions.
func (t *Table) Cells() int { return t.cells }

// wholeEffort returns an effort as a number of the table's cells, at least one.
func (t *Table) wholeEffort(effort float64) int { return max(1, int(min(effort, float64(t.cells)))) }

// regionsHolding returns how many regions of the mean size have so many cells.
func (t *Table) regionsHolding(cells int) int { return cells*len(t.pieces)/t.cells + 1 }

// homeRegions returns in how many regions a new row's cell is sought.
func (t *Table) homeRegions() int { return min(t.regionsHolding(homeBreadth), maxHomeRegions) }

// Route appends to buf the cells that query should search, nearest first.
// Effort is about how many on average: an easy query gets as few as a quarter
// of that and a hard one up to twice, or more inside a burst of near-duplicates,
// or where centroids have moved since the rows were placed.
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
	buf = d.withFormerCells(buf, start, &homes[0], nil)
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
	}
	d.scoreRegions(skip)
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
	return d.withFormerCells(d.appendProbes(buf, kernel.Cutoff(d.scores, n, n/32)), len(buf), nil, skip)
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

// Nearest returns the cell nearest to a vector, or the first of those whose centroid
// is that very vector. The table must have a cell.
func (t *Table) Nearest(vec []float32) Probe { return t.Assign(vec, 0) }

// Assign returns the cell for a new row. That is the nearest one, and a hash of the row's key
// chooses among those whose centroid is the row's very vector. The table must have a cell.
func (t *Table) Assign(vec []float32, keyHash uint64) Probe {
	d := t.beginDescent(vec)
	defer d.end()
	if d.copyOf != nil {
		return chooseCell(d.copyOf, keyHash)
	}
	return d.home()
}

// NearestRegions appends to buf the positions of about the n regions whose centroids are nearest
// to vec, nearest first. The table must have a cell.
func (t *Table) NearestRegions(vec []float32, n int, buf []uint32) []uint32 {
	d := t.beginDescent(vec)
	defer d.end()
	d.scoreRegions(nil)
	return append(buf, d.nearestRegions(n)...)
}
