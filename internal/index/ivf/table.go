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
	Region   int     // position of the region in the Table
	Cell     uint32  // position of the centroid in the region
	Distance float32 // roughly, from the query to the centroid; smaller is nearer
}

// Table finds the cells near a vector. It picks the nearest regions by the middles of
// their centroids, scans the signs of the centroids in those, and reranks the best.
// It is immutable and safe for concurrent use.
type Table struct {
	metric   vector.Metric
	regions  []*RegionCentroids
	cells    int
	width    int // of a rotated vector
	rotation *vector.Rotation
	length   float32 // of a typical centroid, for IP

	repeated map[string][]tiedCells // by each centroid that a region repeats, or nil; see copies.go

	ages          []age    // by position, or nil; see SetLineages
	byHorizon     []uint32 // the positions, in order of their horizons
	oldestHorizon uint32

	// above finds the nearest regions if they are many. Otherwise it is nil, and the rest is set.
	above       *level
	origin      []float32
	middles     int8Blocks // the origin of each region
	int4Middles int4Blocks // the same, if they are many
	squares     []float32  // of the length of each region's origin, in whole lanes, for IP
}

// NewTable assembles a table from its regions.
func NewTable(metric vector.Metric, regions []*RegionCentroids) *Table {
	return (&Table{metric: metric}).Update(regions, nil)
}

// Update returns a table of other regions, sharing with t whatever it can. For each of regions,
// previous gives its position in t, or -1 if t lacks it. Apart from a few nanoseconds for each
// region, a large table takes time in proportion to the regions that have come or gone.
func (t *Table) Update(regions []*RegionCentroids, previous []int32) *Table {
	next := &Table{metric: t.metric, regions: slices.Clone(regions)}
	for r, p := range regions {
		next.cells += p.cells
		next.listRepeated(r)
	}
	if next.cells == 0 {
		return next
	}
	next.width = len(regions[0].origin)
	next.rotation, next.length = vector.RotationOf(next.width), typicalLength(regions)
	switch {
	case len(regions) <= 4*groupSize || len(regions)*next.width <= maxFlatBytes:
		next.encodeRegions()
	case t.above == nil:
		next.above = newLevel(regions)
	default:
		next.above = t.above.update(len(t.regions), regions, previous)
	}
	return next
}

// typicalLength returns the median length of a sample of the centroids. There must be one.
func typicalLength(regions []*RegionCentroids) float32 {
	const sample = 1024
	var squares []float32
	for r := 0; r < len(regions); r++ {
		if p := regions[r]; p.cells > 0 {
			squares = append(squares, p.squares[p.cells/2])
			r += len(regions) / sample
		}
	}
	slices.Sort(squares)
	return float32(math.Sqrt(float64(squares[len(squares)/2])))
}

// encodeRegions prepares a table to score every one of its regions.
func (t *Table) encodeRegions() {
	t.origin, t.squares = make([]float32, t.width), make([]float32, kernel.WholeLanes(len(t.regions)))
	filled := slices.DeleteFunc(slices.Clone(t.regions), func(p *RegionCentroids) bool { return p.cells == 0 })
	vector.Middle(t.origin, len(filled), func(i int) []float32 { return filled[i].origin })
	t.middles.reset(t.width, len(t.regions))
	if len(t.middles.data) > int4From {
		t.int4Middles.reset(t.width, len(t.regions))
	}
	var scratch offset
	for r, p := range t.regions {
		if p.cells == 0 {
			continue
		}
		t.squares[r] = kernel.Dot(p.origin, p.origin)
		if t.middles.set(r, p.origin, t.origin, &scratch); t.int4Middles.data != nil {
			t.int4Middles.set(r, &scratch)
		}
	}
}

// Cells returns the number of cells in all regions.
func (t *Table) Cells() int { return t.cells }

// wholeNProbe returns an nprobe as a number of the table's cells, at least one.
func (t *Table) wholeNProbe(nprobe float64) int { return max(1, int(min(nprobe, float64(t.cells)))) }

// regionsHolding returns how many regions of the mean size have so many cells.
func (t *Table) regionsHolding(cells int) int { return cells*len(t.regions)/t.cells + 1 }

// assignRegions returns in how many regions a new row's cell is sought.
func (t *Table) assignRegions() int {
	breadth := min(max(t.cells/cellsPerAssignBreadth, assignBreadth), largeAssignBreadth)
	return min(t.regionsHolding(breadth), maxAssignRegions)
}

// Route appends to buf the cells that query should search, nearest first.
// NProbe is about how many on average: an easy query gets as few as a quarter
// of that and a hard one up to MaxRouteFactor times, or more inside a burst of near-duplicates,
// or where centroids have moved since the rows were placed.
// At Cells or more it means every one. The cell that Nearest gives for the same
// vector always comes first, so a caller that drops some of the last keeps it.
func (t *Table) Route(query []float32, nprobe float64, buf []Probe) []Probe {
	if t.cells == 0 {
		return buf
	}
	d := t.beginSearch(query)
	defer d.end()
	nearestCells, start := d.nearestCells(), len(buf)
	buf = d.appendProbes(buf, d.gather(t.wholeNProbe(nprobe)))
	buf = d.withFormerCells(buf, start, &nearestCells[0], nil)
	for _, nearestCell := range nearestCells {
		if !includes(buf[start:], nearestCell) {
			if len(buf) > start {
				nearestCell.Distance = buf[len(buf)-1].Distance
			}
			buf = append(buf, nearestCell)
		}
	}
	promote(buf[start:], nearestCells[0])
	return buf
}

// linearBreadth is the number of cells up to which the centroids that RouteWide scans grow in
// proportion. Beyond it, the regions that hold the nearest cells grow as about the square root.
// In a large table it is one in linearShare of the cells, or a second round would open fewer regions than the first.
const linearBreadth, linearShare = 256, 256

// RouteWide appends to buf about the n cells nearest to query, nearest first. It is for a
// search that has found the cells of Route too few. It leaves out the regions whose positions
// are set in skip, which may be nil. The table must have a cell.
func (t *Table) RouteWide(query []float32, n int, skip []bool, buf []Probe) []Probe {
	d := t.beginSearch(query)
	defer d.end()
	if t.metric == vector.IP {
		d.turnToProducts()
	}
	d.scoreRegions(skip)
	linear := min(n, max(linearBreadth, t.cells/linearShare))
	breadth := assignBreadth + 2*n + int(routeBreadth*math.Sqrt(float64(linear)*float64(n)))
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
	return slices.IndexFunc(probes, func(p Probe) bool { return sameCell(p, cell) })
}

// Nearest returns the cell nearest to a vector, or the first of those whose centroid
// is that very vector. The table must have a cell.
func (t *Table) Nearest(vec []float32) Probe { return t.Assign(vec, 0) }

// Assign returns the cell for a new row. That is the nearest one, and a hash of the row's key
// chooses among those whose centroid is the row's very vector. The table must have a cell.
func (t *Table) Assign(vec []float32, keyHash uint64) Probe {
	d := t.beginSearch(vec)
	defer d.end()
	if d.copyOf != nil {
		return chooseCell(d.copyOf, keyHash)
	}
	return d.nearestCell()
}

// NearestRegions appends to buf the positions of about the n regions whose centroids are nearest
// to vec, nearest first. The table must have a cell.
func (t *Table) NearestRegions(vec []float32, n int, buf []uint32) []uint32 {
	d := t.beginSearch(vec)
	defer d.end()
	d.scoreRegions(nil)
	return append(buf, d.nearestRegions(n)...)
}
