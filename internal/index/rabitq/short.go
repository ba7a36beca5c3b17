package rabitq

import (
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// A row with the residual r from the centroid c has the signs of r as its short code, or the first half of them
// if it is wide. The random rotation makes that suit any rows and any queries, which codes on principal axes
// did not; see journal/search/principal-axes.md. The code decodes to d, which is scaled so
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
	// A search allows for so many standard errors. The ordinary figure loses about 0.15% of the neighbours.
	// See journal/search/fewer-reranks.md.
	plainSigmas, thoroughSigmas = 1.9, 3.5
	// guessSigmas is for a guessed ceiling. Where the kth row lies right at the guess, it loses under 1% of the neighbours.
	guessSigmas = 1.2
	// signCosine is the cosine of the angle between a Gaussian vector and its signs.
	signCosine = 0.7979
	// leastCaptured bounds the scale of a residual of which the code captures nothing. The error allowed
	// for then exceeds the residual itself, so such a row is always reranked.
	leastCaptured = 1.0 / 256
)

// shortCode describes the short codes of one width.
type shortCode struct {
	bits int // a multiple of 32
	// weight is what a sign decodes to, for a residual of unit length, before the code is scaled.
	weight float32
	// variance is that of the error in the product of a unit vector with such a code.
	variance float32
}

func newShortCode(width int) shortCode {
	bits := width
	if width >= wideFrom {
		bits = width / 2 &^ 31
	}
	captured := signCosine * signCosine * float32(bits) / float32(width)
	return shortCode{bits, signCosine / sqrt(float32(width)), captured * (1 - captured) / float32(width)}
}

// setShortCode derives a row's short code from its record, and stores it in a lane of a block.
func (x *Index) setShortCode(cell int, r *record, block []byte, lane int) {
	clear(x.residual)
	coded := x.residual[:x.short.bits]
	if r.step == noDirection {
		// Such a row is at a right angle to every query, whatever its code says, so it must be reranked.
		kernel.SetBlock(block, lane, coded, -rightAngle, 0)
		return
	}
	kernel.AddCode(x.residual, x.integers(r, &x.expanded), r.step)
	// An extended code is a little longer than its residual, and scaling to the latter would bias the estimate.
	length := sqrt(kernel.Dot(x.residual, x.residual))
	captured := x.short.weight * kernel.SignDot(coded, coded) / length
	if !(captured > leastCaptured && length > 0) {
		captured = leastCaptured
	}
	scale := kernel.RoundScale(length / captured)
	var shift float32 // c·d
	if !x.cells[cell].local {
		shift = scale * x.short.weight * kernel.SignDot(coded, x.centroid(cell))
	}
	bias := r.norm*r.norm + 2*shift
	if x.metric == vector.IP {
		bias = kernel.Dot(x.residual, x.centroid(cell)) - shift
	}
	kernel.SetBlock(block, lane, coded, bias, scale)
}

// lookupTable holds a vector's product with every four bits of a short code.
type lookupTable struct {
	entries []byte
	unit    float32 // what one step of an entry is worth
	noise   float32 // the standard error that rounding adds to a product
}

func (t *lookupTable) build(code shortCode, v []float32) {
	t.entries = vector.Resize(t.entries, kernel.TableBytes(code.bits))
	t.unit = code.weight * kernel.BuildFloatTables(t.entries, v[:code.bits])
	t.noise = 2 * t.unit * sqrt(float32(code.bits/4)/12) // Each entry is rounded to two units.
}

// tableFor returns the table for a probe's cell, which is valid until the next call.
func (s *Searcher) tableFor(p *probe, along float32) *lookupTable {
	sc, query := &s.scanner, s.queryIn(p.source)
	if p.local {
		kernel.AddScaled(s.scratch, query, p.centroid, -along)
		sc.local.build(s.short, s.scratch)
		return &sc.local
	}
	if sc.sharedFor != &query[0] {
		sc.sharedFor = &query[0]
		sc.shared.build(s.short, query)
	}
	return &sc.shared
}

// aim prepares the scanner for a probe's cell, whose distance has been measured.
func (s *Searcher) aim(p *probe) {
	sc := &s.scanner
	// The estimate is base + biasWeight*bias - weight*q·d, and square is that of q less along*c.
	along, weight, square := float32(1), float32(2), p.distance
	sc.estimate.Base, sc.estimate.BiasWeight = p.distance-thoroughSigmas*p.distanceError, 1-1.0/256 // less the rounding of the bias
	if s.metric == vector.IP {
		along, weight = -p.distance/max(p.cell.square, 1e-30), 1
		square = max(0, s.length*s.length+along*p.distance) + roundoff*s.length*s.length
		sc.estimate.BiasWeight = -along
	}
	sigmas := float32(plainSigmas)
	if sc.thorough {
		sigmas = thoroughSigmas
	}
	sc.table = s.tableFor(p, along)
	noise := tableMargin * sc.table.noise
	sc.estimate.Slope = -weight * sc.table.unit
	sc.estimate.Intercept = -weight * sigmas * sqrt(s.short.variance*square+noise*noise)
	sc.spare = 0
	if s.guessed && !sc.thorough {
		sc.spare = -sc.estimate.Intercept * (1 - guessSigmas/plainSigmas)
	}
}
