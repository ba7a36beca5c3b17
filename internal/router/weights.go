package router

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// weights is what a Walk has been told of the rows that matter in each cell. A cell
// with more of them is as likely to hold a neighbour as a nearer one with fewer, so
// scores are raised by slope × ln(1/rows). The slope comes from how fast they rise with
// the logarithm of their rank, which suits any metric and any scale.
type weights struct {
	counts  [][]byte  // by region; zero once a cell is taken
	left    int       // cells with a count
	unasked []float32 // each region's score, or infinity once Unasked has given it
	pending int       // regions that it has yet to give
	slope   float32
	weighed int   // of the descent's bounds
	tally   Tally // of the cells taken
}

// Tally says how many cells have each count.
type Tally [256]int32

// slopeShare is how much of the slope of the bounds is used. Their errors steepen it, and
// all of it lost a twentieth of the recall for rare categories other than the query's.
const slopeShare = 0.5

// scarcity is ln(256/count).
var scarcity = func() (table [256]float32) {
	for count := range table {
		table[count] = float32(math.Log(256 / float64(count)))
	}
	return table
}()

// weighted reports whether the walk goes by counts, as it does from the first call of Unasked.
func (w *Walk) weighted() bool { return w.counts != nil }

// Over reports whether every cell that has a count in any region has been taken.
func (w *Walk) Over() bool { return w.weighted() && w.left == 0 && w.pending == 0 }

// Unasked returns the nearest regions that it has not returned before, enough to have
// about so many cells. The caller must Weigh them next.
func (w *Walk) Unasked(cells int) (regions []uint32) {
	d, t := w.d, w.d.table
	if !w.weighted() {
		w.beginWeights()
	}
	n := t.regionsHolding(min(cells, t.cells))
	regions = slices.Clone(d.below(w.unasked, kernel.Cutoff(w.unasked, n, n/8)))
	for _, r := range regions {
		w.unasked[r] = infinity
	}
	w.pending -= len(regions)
	return regions
}

// beginWeights forgets every cell that has been scored, and scores the regions again.
func (w *Walk) beginWeights() {
	d, t := w.d, w.d.table
	if t.metric == vector.IP && !d.byProduct {
		d.turnToProducts()
	} else {
		d.scoreRegions()
	}
	d.scarcities = d.scarcities[:0]
	w.counts, w.unasked, w.pending = make([][]byte, len(t.pieces)), slices.Clone(d.regions), len(t.pieces)
	for r, score := range w.unasked[:len(t.pieces)] {
		if !(score < infinity) { // it has no cells, or its score overflowed
			w.unasked[r] = math.MaxFloat32
		}
	}
}

// Weigh takes over a count for each cell of some regions, and admits to the walk those
// whose count is not zero. It adds them to a tally. A region may have no counts.
func (w *Walk) Weigh(regions []uint32, countsOf func(region uint32) []byte, admitted *Tally) {
	d, t := w.d, w.d.table
	var scanned []uint32
	for _, r := range regions {
		if counts := countsOf(r); len(counts) == t.pieces[r].cells && len(counts) > 0 {
			w.counts[r], scanned = counts, append(scanned, r)
		}
	}
	for _, p := range w.taken {
		if counts := w.counts[p.Region]; counts != nil {
			counts[p.Cell] = 0
		}
	}
	d.scan(scanned)
	at := len(d.scarcities)
	d.scarcities = slices.Grow(d.scarcities, len(d.bounds)-at)[:len(d.bounds)]
	for _, r := range scanned {
		counts, empty := w.counts[r], admitted[0]
		out := d.scarcities[at:][:len(counts)]
		for cell, count := range counts {
			out[cell] = scarcity[count]
			admitted[count]++
		}
		w.left += len(counts) - int(admitted[0]-empty)
		at += len(kernel.PadLanes(out))
	}
}

// Promised returns the counts of the cells taken since the walk was weighted.
func (w *Walk) Promised() *Tally { return &w.tally }

// nextWeighted takes about n cells, or all that are left if those are not many more.
// It takes none only if there are none.
func (w *Walk) nextWeighted(n int) {
	d, left := w.d, w.left
	if left > n+n/2 {
		w.score(n)
		w.take(kernel.Cutoff(d.scores, n, n/32))
	}
	if w.left == left {
		w.takeRest()
	}
}

// score sees to it that there are scored cells enough from which to choose n. Those
// left over from a large ring will do for a small one.
func (w *Walk) score(n int) {
	d, scored := w.d, len(w.d.found)
	if w.weighed == len(d.bounds) && kernel.CountBelow(d.scores, infinity) >= 2*n {
		return
	}
	w.weighBounds(n)
	d.rerank(kernel.Cutoff(d.bounds, 2*n, n/2))
	for i := scored; i < len(d.found); i++ {
		d.scores[i] += w.slope * scarcity[w.counts[d.found[i].Region][d.found[i].Cell]]
	}
}

// weighBounds brings in the bounds that have been scanned since it was last called.
func (w *Walk) weighBounds(n int) {
	bounds, scarcities := w.d.bounds[w.weighed:], w.d.scarcities[w.weighed:]
	if w.slope == 0 {
		const least = 1e-30 // which only rules out the cells whose scarcity is infinite
		kernel.AddScaled(bounds, bounds, scarcities, least)
		n = max(1, min(n, w.left/8))
		near, far := kernel.Cutoff(bounds, n, n/2), kernel.Cutoff(bounds, 4*n, 2*n)
		ranks := float64(kernel.CountBelow(bounds, far)) / float64(kernel.CountBelow(bounds, near))
		if w.slope = slopeShare * (far - near) / float32(math.Log(ranks)); !(w.slope > least && w.slope < infinity) {
			w.slope = least
		}
	}
	kernel.AddScaled(bounds, bounds, scarcities, w.slope)
	w.weighed = len(w.d.bounds)
}

func (w *Walk) takeCounted(p Probe) {
	if count := &w.counts[p.Region][p.Cell]; *count != 0 {
		w.tally[*count]++
		w.taken, w.left, *count = append(w.taken, p), w.left-1, 0
	}
}

func (w *Walk) takeRest() {
	for r, counts := range w.counts {
		for cell, count := range counts {
			if count != 0 {
				w.takeCounted(Probe{Region: r, Cell: uint32(cell), Distance: infinity})
			}
		}
	}
}
