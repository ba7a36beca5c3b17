package rabitq

import (
	"math"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// A row with the residual r from the centroid c has a short code that decodes to d. That is scaled so
// that d·r = r·r, which makes the estimate exact for a query that equals the row. A block holds the
// code, its scale, and a bias that takes in every term without the query q:
//
//	|q-c-r|² ≈ |q-c|² + (|r|² + 2 c·d) - 2 q·d
//	-q·(c+r) ≈ -q·c - a (c·r - c·d) - q·d        where a c is the part of q along c.
//
// So the only product that a scan needs is q·d, and one table of q serves every cell. The code's error
// still shrinks with |q-c|, but the table's own rounding does not. A cell whose rows lie very close
// together is therefore local: its biases leave out c·d, and a scan builds a table of q-c for it alone.

const (
	// A cell is local if its first residual is shorter than this share of its centroid. At about
	// a tenth, the table's rounding would be as large as the code's error.
	localShare = 1.0 / 8
	// tableMargin widens the allowance for that rounding, since it also affects a query that equals a row.
	tableMargin = 1.5
	// thoroughSigmas is how many standard errors a thorough search allows for.
	thoroughSigmas = 3.5
	// A row is a misfit if the axes capture less than misfitShare of what they usually do. The errors of such
	// rows are not those that were measured, so a cell is scanned thoroughly if over one row in misfitsIn is one.
	misfitShare, misfitsIn = 0.6, 16
	// If the axes capture less than widenBelow of that from a cell's worst row, its bounds widen in inverse
	// proportion. So a cell that the axes cannot describe at all has every row reranked.
	widenBelow = 0.4
)

// setShortCode derives a row's short code from its record, and stores it in a lane of a block.
func (x *Index) setShortCode(cell int, r *record, block []byte, lane int) {
	if r.step == noDirection {
		// Such a row is at a right angle to every query, whatever its code says, so it must be reranked.
		x.coder.signs = vector.Resize(x.coder.signs, x.axes.bits)
		kernel.SetBlock(block, lane, x.coder.signs, -rightAngle, 0)
		return
	}
	clear(x.residual)
	kernel.AddCode(x.residual, x.integers(r, &x.expanded), r.step)
	// An extended code is a little longer than its residual, and scaling to the latter would bias the estimate.
	length := sqrt(kernel.Dot(x.residual, x.residual))
	captured := x.coder.encode(x.axes, x.residual, length)
	if length > 0 {
		x.cells[cell].noteFit(captured / x.axes.captured)
	}
	scale := kernel.RoundScale(length / captured)
	var shift float32 // c·d
	if !x.cells[cell].local {
		if x.projectedCell != cell {
			x.projectedCell = cell
			x.projected.set(x.axes, x.centroid(cell), 1)
		}
		shift = scale * kernel.Dot(x.coder.decoded, x.projected.coordinates)
	}
	bias := r.norm*r.norm + 2*shift
	if x.metric == vector.IP {
		bias = kernel.Dot(x.residual, x.centroid(cell)) - shift
	}
	kernel.SetBlock(block, lane, x.coder.signs, bias, scale)
}

// noteFit is told how much the axes capture of a new row, as a share of what they usually do.
func (c *cell) noteFit(share float32) {
	if share >= misfitShare {
		return
	}
	c.misfits.Add(1)
	c.widening.Store(max(c.widening.Load(), math.Float32bits(widenBelow/share))) // Positive floats sort as their bits do.
}

// lookupTable holds a vector's product with every four bits of a short code.
type lookupTable struct {
	entries []byte
	unit    float32 // what one step of an entry is worth
	noise   float32 // the standard error that rounding adds to a product

	projection projection
	weights    []float32
}

func (t *lookupTable) build(a *axes, v []float32) {
	step := t.projection.set(a, v, 1)
	t.weights = t.weights[:0]
	for _, plane := range a.planes {
		for i, weight := range plane {
			t.weights = append(t.weights, weight*t.projection.coordinates[i])
		}
	}
	t.entries = vector.Resize(t.entries, kernel.TableBytes(a.bits))
	t.unit = kernel.BuildFloatTables(t.entries, t.weights)
	// Each entry is rounded to two units. The vector and the centroids were rounded to about the same step.
	t.noise = hypot(2*t.unit*sqrt(float32(a.bits/4)/12), step/2)
}

// sharedTable is the table of the query in the coordinates of some indexes.
type sharedTable struct {
	lookupTable
	axes  *axes
	query *float32
}

// tableFor returns the table for a probe's cell, which is valid until the next call.
func (s *Searcher) tableFor(p *probe, along float32) *lookupTable {
	sc, src := &s.scanner, &s.sources[p.source]
	a := src.index.axes
	if p.cell.local {
		kernel.AddScaled(s.scratch, src.query, p.centroid, -along)
		sc.local.build(a, s.scratch)
		return &sc.local
	}
	// While indexes move to new axes a search meets two, so the last two tables are kept.
	for i := range sc.shared {
		if t := &sc.shared[i]; t.axes == a && t.query == &src.query[0] {
			sc.lastShared = i
			return &t.lookupTable
		}
	}
	sc.lastShared = 1 - sc.lastShared
	t := &sc.shared[sc.lastShared]
	t.axes, t.query = a, &src.query[0]
	t.build(a, src.query)
	return &t.lookupTable
}

// aim prepares the scanner for a probe's cell, whose distance has been measured.
func (s *Searcher) aim(p *probe) {
	sc, a := &s.scanner, s.sources[p.source].index.axes
	// The estimate is base + biasWeight*bias - weight*q·d, and square is that of q less along*c.
	along, weight, square := float32(1), float32(2), p.distance
	sc.estimate.Base, sc.estimate.BiasWeight = p.distance-thoroughSigmas*p.distanceError, 1-1.0/256 // less the rounding of the bias
	if s.metric == vector.IP {
		along, weight = -p.distance/max(p.cell.square, 1e-30), 1
		square = max(0, s.length*s.length+along*p.distance) + roundoff*s.length*s.length
		sc.estimate.BiasWeight = -along
	}
	sigmas := a.sigmas
	if sc.thorough || misfitsIn*int(p.cell.misfits.Load()) > p.rows {
		sigmas = thoroughSigmas
	}
	sigmas *= max(1, math.Float32frombits(p.cell.widening.Load()))
	sc.table = s.tableFor(p, along)
	noise := tableMargin * sc.table.noise
	sc.estimate.Slope = -weight * sc.table.unit
	sc.estimate.Intercept = -weight * sigmas * sqrt(a.deviation*a.deviation*square+noise*noise)
}
