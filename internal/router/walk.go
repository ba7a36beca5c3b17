package router

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// Walk hands out a Table's cells from the likeliest outward, a ring at a time and
// each cell once, for a search that does not know beforehand how far it must go.
// Within a ring they are in no order.
type Walk struct {
	d      *descent
	effort int
	taken  []Probe
	homes  int // the first of taken, which may be scored again
	weights
}

// Walk begins a walk for a search of about some effort, and takes the cells that Route
// would at any. The table must have a cell, and the caller must End the walk.
func (t *Table) Walk(query []float32, effort float64) *Walk {
	d, n := t.beginDescent(query), t.wholeEffort(effort)
	w := &Walk{d: d, effort: n, taken: slices.Grow(d.walked[:0], 2*n)}
	for _, home := range d.homes() {
		if !includes(w.taken, home) {
			w.taken = append(w.taken, home)
		}
	}
	w.homes = len(w.taken)
	return w
}

// Route takes the rest of the cells that the table's Route gives at an effort. It must
// be the walk's first call.
func (w *Walk) Route(effort float64) { w.take(w.d.gather(w.d.table.wholeEffort(effort))) }

// End gives back the walk's working memory, and with it the cells taken.
func (w *Walk) End() {
	w.d.walked = w.taken
	w.d.end()
}

// Taken returns the cells of all the rings so far.
func (w *Walk) Taken() []Probe { return w.taken }

// Breadth returns among how many cells the next n should be chosen. The regions that
// hold a query's nearest cells grow as about the square root of their number.
func (w *Walk) Breadth(n int) int {
	return homeBreadth + 2*n + int(float64(w.d.table.breadth)*math.Sqrt(float64(w.effort)*float64(len(w.taken)+n)))
}

// Next returns a ring of about n cells.
func (w *Walk) Next(n int) []Probe {
	d, start := w.d, len(w.taken)
	if w.weighted() {
		w.nextWeighted(n)
		return w.taken[start:]
	}
	if short := w.Breadth(n) - kernel.Lanes*len(d.blocks); short > 0 {
		d.open(d.table.regionsHolding(short))
	}
	d.rerank(kernel.Cutoff(d.bounds, n+n/2, n/8))
	w.take(kernel.Cutoff(d.scores, n, n/32))
	return w.taken[start:]
}

// take adds the scored cells that are below limit.
func (w *Walk) take(limit float32) {
	d := w.d
	for _, i := range d.below(d.scores, limit) {
		if p := d.probe(int(i)); w.weighted() {
			w.takeCounted(p)
		} else if !includes(w.taken[:w.homes], p) {
			w.taken = append(w.taken, p)
		}
		d.scores[i] = infinity
	}
}
