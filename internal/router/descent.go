package router

import (
	"math"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// descent is the working memory of one vector's way down a Table.
type descent struct {
	table  *Table
	query  []float32 // placed and padded
	length float32
	whole  offset // the query from zero, which is what IP scores with

	regions, bunches, cells level
	offsets                 []offset // the query from the origin of each chosen region
	zero                    []float32
	keys                    []uint64
}

// level holds the scores of some panels.
type level struct {
	scores []float32
	panels []panelOf // where each kernel.Lanes of the scores came from
	chosen []uint32  // positions in scores
}

// panelOf names a panel within one of the chosen regions.
type panelOf struct{ chosen, panel int32 }

var descents = sync.Pool{New: func() any { return new(descent) }}

func (t *Table) beginDescent(vec []float32) *descent {
	d := descents.Get().(*descent)
	d.table, d.query = t, resize(d.query, len(t.origin))
	t.metric.Place(d.query, vec)
	return d
}

func (d *descent) end() {
	d.table = nil
	descents.Put(d)
}

// home finds the cell in which the vector belongs.
func (d *descent) home() Probe {
	d.descend(homeBeam, false)
	d.cells.chosen = resize(d.cells.chosen, len(d.cells.scores))
	return d.probe(uint32(argMin(d.cells.scores, d.cells.chosen)))
}

// descend scores the cells within a beam, by distance or by inner product.
func (d *descent) descend(b beam, byProduct bool) {
	t := d.table
	if byProduct {
		d.zero = resize(d.zero, len(d.query))
		d.whole.encode(d.query, d.zero, kernel.QueryPeak)
		d.length = float32(math.Sqrt(float64(d.whole.Exact)))
	}
	d.scoreRegions(byProduct)
	d.regions.choose(b.regions)

	d.bunches.clear()
	d.offsets = resize(d.offsets, len(d.regions.chosen))
	for i, r := range d.regions.chosen {
		p := t.pieces[r]
		if !byProduct {
			d.offsets[i].encode(d.query, p.origin, kernel.QueryPeak)
		}
		out := d.bunches.extend(i, 0, len(p.radii))
		d.score(out, &p.bunches, 0, p.origin, &d.offsets[i], byProduct)
		d.allowForSpread(out, p.radii, byProduct)
	}
	d.bunches.choose(b.bunches)

	d.cells.clear()
	for _, position := range d.bunches.chosen {
		i, bunch := d.bunches.locate(position)
		p := t.pieces[d.regions.chosen[i]]
		d.score(d.cells.extend(i, bunch, kernel.Lanes), &p.centres, bunch, p.origin, &d.offsets[i], byProduct)
	}
}

func (d *descent) scoreRegions(byProduct bool) {
	t := d.table
	d.regions.clear()
	out := d.regions.extend(0, 0, len(t.radii))
	d.offsets = resize(d.offsets, 1)
	from := &d.offsets[0]
	from.encode(d.query, t.origin, kernel.QueryPeak)
	d.score(out, &t.regions, 0, t.origin, from, byProduct)
	// Rounding moves a point by about 1% of its distance from the origin. If
	// the data lies in far-flung clumps, that can blur a whole clump's regions.
	if !byProduct && kernel.Min(out) < from.Exact/100 {
		for r, p := range t.pieces {
			if p.cells > 0 {
				out[r] = kernel.SquaredL2(d.query, p.origin)
			}
		}
	}
	d.allowForSpread(out, t.radii, byProduct)
}

func (d *descent) score(out []float32, p *panels, first int, origin []float32, from *offset, byProduct bool) {
	if byProduct {
		p.products(out, first, &d.whole, kernel.Dot(d.query, origin))
	} else {
		p.distances(out, first, from)
	}
}

// allowForSpread favours wide groups, whose best member can be far from their middle.
func (d *descent) allowForSpread(scores, radii []float32, byProduct bool) {
	if byProduct {
		kernel.AddScaled(scores, scores, radii, -0.3*d.length)
	}
}

// appendNearest appends the n best cells that descend scored, in order.
func (d *descent) appendNearest(buf []Probe, n int) []Probe {
	d.cells.choose(n)
	d.keys = d.keys[:0]
	for _, position := range d.cells.chosen {
		d.keys = append(d.keys, kernel.SortKey(d.cells.scores[position], position))
	}
	slices.Sort(d.keys)
	for _, key := range d.keys[:min(n, len(d.keys))] {
		buf = append(buf, d.probe(uint32(key)))
	}
	return buf
}

func (d *descent) probe(position uint32) Probe {
	i, lane := d.cells.locate(position)
	region, distance := int(d.regions.chosen[i]), d.cells.scores[position]
	if d.table.metric == vector.Cosine {
		distance = distance/2 - 1
	}
	return Probe{region, d.table.pieces[region].numbers[lane], distance}
}

func (l *level) clear() { l.scores, l.panels = l.scores[:0], l.panels[:0] }

// extend returns room for n more scores, of a chosen region's panels from first on.
func (l *level) extend(chosen, first, n int) []float32 {
	for panel := range n / kernel.Lanes {
		l.panels = append(l.panels, panelOf{int32(chosen), int32(first + panel)})
	}
	start := len(l.scores)
	l.scores = slices.Grow(l.scores, n)[:start+n]
	return l.scores[start:]
}

// locate returns the chosen region that a score is for, and the point's number there.
func (l *level) locate(position uint32) (chosen, point int) {
	p := l.panels[position/kernel.Lanes]
	return int(p.chosen), int(p.panel)*kernel.Lanes + int(position%kernel.Lanes)
}

// choose picks the n best scores, or a few more.
func (l *level) choose(n int) {
	l.chosen = resize(l.chosen, len(l.scores))
	l.chosen = l.chosen[:kernel.Below(l.chosen, l.scores, kernel.Cutoff(l.scores, n, n/16))]
}
