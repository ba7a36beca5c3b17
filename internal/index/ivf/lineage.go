package ivf

import (
	"cmp"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// A row is put in its nearest cell, and stays there until its own region is compacted. Meanwhile
// other regions are compacted, and may gain any number of centroids that are nearer to it. That is
// what happens when a new category arrives. A search that probed only the nearest cells would then
// lose the row. So each region records two things, from which a search works out where else to look.
//
//   - Its horizon. Each of its rows is in its nearest cell among the region's own and those of the
//     regions up to the horizon. Rows that are added later meet this too, however old their tags,
//     since a tag that names the region was made from a table that had all of those.
//   - How far each of its centroids has moved, over the compactions that led to it.
//
// Take a row in a region R, and any centroid c at a distance d from the row. If c has moved by m since
// R's horizon, then some centroid lay within d+m when the row was placed, and so the row's cell does too.
// A search probes R's nearest cell whenever it lies within that bound, and R's next nearest as
// far as the same margin that it allows in the ordinary way.
//
// This depends on nothing but the regions of one view, so it holds whatever the order of compactions,
// and for growing rows as for sealed ones. See journal/bugs/bug-041-new-market.md.

// Lineage relates a region's centroids to those of earlier regions. The zero value is safe for any
// region: it says that the rows were compared with no other region's centroids.
type Lineage struct {
	// Horizon is the highest region ID of the view from which the region was compacted.
	Horizon uint32
	// Sibling is the region's position among the outputs of that compaction, whose IDs are consecutive.
	// The ID of the first is the generation of them all.
	Sibling uint32
	// Moves has an entry for each cell, or is empty.
	Moves []Moves
}

// Moves are the latest steps by which a centroid came to be where it is, newest first. When there
// are more, two steps are counted as one at the later time, which can only widen a search.
type Moves [4]Move

// Move is one step. Those that are not in use have no length.
type Move struct {
	Generation uint32  // of the compaction that made it; 0 in the first step means the region's own
	Length     float32 // Euclidean, and infinite if there was no centroid before
}

// Encode implements codec.Encoder.
func (l *Lineage) Encode(w *codec.Writer) {
	w.Uint32(l.Horizon)
	w.Uint32(l.Sibling)
	w.Count(len(l.Moves))
	for _, moves := range l.Moves {
		for _, m := range moves {
			w.Uint32(m.Generation)
			w.Float32(m.Length)
		}
	}
}

// Decode implements codec.Decoder.
func (l *Lineage) Decode(r *codec.Reader) {
	*l = Lineage{Horizon: r.Uint32(), Sibling: r.Uint32()}
	for range r.Count(8 * len(Moves{})) {
		var moves Moves
		for i := range moves {
			moves[i] = Move{r.Uint32(), r.Float32()}
		}
		l.Moves = append(l.Moves, moves)
	}
}

// SetLineages gives a new table the ID and the lineage of each of its regions. It must come before
// any other use. Without it, a table assumes that every row is in its nearest cell.
func (t *Table) SetLineages(of func(position int) (id uint32, lineage *Lineage)) {
	t.ages, t.oldestHorizon = make([]age, len(t.regions)), math.MaxUint32
	for r := range t.ages {
		id, lineage := of(r)
		t.ages[r] = age{id - lineage.Sibling, lineage.Horizon, lineage}
		t.oldestHorizon = min(t.oldestHorizon, lineage.Horizon)
	}
}

// age is what a table keeps of a region's lineage.
type age struct {
	generation, horizon uint32
	lineage             *Lineage
}

// knows reports whether the region's rows were compared with the centroids of a generation.
func (a *age) knows(generation uint32) bool {
	return generation <= a.horizon || generation == a.generation
}

// appendMoves appends the steps of a cell's centroid that some region may not know of, newest first.
func (t *Table) appendMoves(buf []Move, cell Probe) []Move {
	if t.ages == nil || len(t.ages[cell.Region].lineage.Moves) == 0 {
		return buf
	}
	age := &t.ages[cell.Region]
	for _, m := range age.lineage.Moves[cell.Cell] {
		m.Generation = cmp.Or(m.Generation, age.generation)
		if m.Length > 0 && m.Generation > t.oldestHorizon {
			buf = append(buf, m)
		}
	}
	return buf
}

// Trace returns the moves of new centroids, which lie end to end. Each is taken to have come from
// the nearest centroid in t, and carries on that one's steps.
func (t *Table) Trace(centroids []float32, dim int) []Moves {
	traced := make([]Moves, len(centroids)/dim)
	for c := range traced {
		steps := []Move{{Length: infinity}}
		if t.cells > 0 {
			d := t.beginSearch(nil)
			d.enter(centroids[c*dim:][:dim])
			from := d.nearestCell()
			if square := d.squareTo(from); square < infinity {
				steps[0].Length = root(square)
			}
			d.end()
			steps = t.appendMoves(steps, from)
		}
		if len(steps) > len(traced[c]) {
			shortest := 1
			for i := 2; i < len(steps); i++ {
				if steps[i].Length < steps[shortest].Length {
					shortest = i
				}
			}
			steps[shortest-1].Length += steps[shortest].Length
			steps = slices.Delete(steps, shortest, shortest+1)
		}
		copy(traced[c][:], steps)
	}
	return traced
}

func root(square float32) float32 { return float32(math.Sqrt(float64(square))) }

// squareTo returns the squared distance from the query to a cell's centroid.
func (d *searchState) squareTo(cell Probe) float32 {
	return d.table.regions[cell.Region].squareTo(d.query, cell.Cell)
}

const (
	// boundSlack allows for the rounding of centroids, as a share of a squared distance.
	boundSlack = 0.05
	// maxFormerRegions bounds the work for each step. It is the outputs of dozens of overlapping compactions.
	maxFormerRegions = 4 * maxAssignRegions
)

// nearestOf is a region, and the squared distance to its nearest centroid.
type nearestOf struct {
	*age
	square float32
}

// withFormerCells adds to a route, which begins at buf[start], the cells in which rows near the query
// may have been placed before the route's cells existed. They get the distances that they would have if
// the nearest cell of their time were the route's first. A route grows to twice its length at most.
// The nearest cell is nil if it is not known.
func (d *searchState) withFormerCells(buf []Probe, start int, nearestCell *Probe, skip []bool) []Probe {
	t, route := d.table, buf[start:]
	if len(route) == 0 || len(route) >= t.cells || t.ages == nil {
		return buf
	}
	first, unit := route[0], float32(1) // of a probe's distance, in squared Euclidean distance
	if d.byProduct {
		unit = 2 * d.scale
	} else if t.metric == vector.Cosine {
		unit = 2
	}
	margin := unit * (route[len(route)-1].Distance - first.Distance)
	d.former = d.former[:0]
	if d.byProduct {
		// The best products are those of the rows around the first centroid, wherever the query is.
		d.byProduct = false
		if nearestCell != nil {
			kernel.AddScaled(d.query, d.query, d.query, 1/d.scale-1)
			d.findFormerCells(*nearestCell, margin, skip)
		}
		t.regions[first.Region].centroid(d.query, int(first.Cell))
	}
	d.findFormerCells(first, margin, skip)
	if len(d.former) == 0 {
		return buf
	}
	for i := range d.former {
		d.former[i].Distance = first.Distance + d.former[i].Distance/unit
	}
	return append(buf[:start], d.merger.merge(route, d.former, len(route)+maxAssignRegions)...)
}

// findFormerCells appends to d.former. The caller probes every cell whose squared distance exceeds
// that of the near cell by less than margin, so there is nothing to do unless that cell has moved further.
func (d *searchState) findFormerCells(near Probe, margin float32, skip []bool) {
	t := d.table
	moves := t.appendMoves(make([]Move, 0, len(Moves{})), near)
	if len(moves) == 0 {
		return
	}
	for i := 1; i < len(moves); i++ {
		moves[i].Length += moves[i-1].Length
	}
	square, generation := d.squareTo(near), t.ages[near.Region].generation
	d.nearests = d.nearests[:0]
	// Each turn takes the regions for which one step is the earliest that they do not know of.
	known := uint32(0)
	for _, m := range slices.Backward(moves) {
		if bound := root(square) + m.Length; !(bound*bound > square+margin) {
			return
		}
		d.passed = vector.Resize(d.passed, len(t.ages))
		some := false
		for r := range t.ages {
			age := &t.ages[r]
			d.passed[r] = age.horizon < known || age.horizon >= m.Generation || age.generation == generation || r < len(skip) && skip[r]
			some = some || !d.passed[r]
		}
		if some {
			d.searchFormerRegions(square, m.Length, margin)
		}
		known = m.Generation
	}
}

// searchFormerRegions looks in the regions that are not set in d.passed, for a query that lies at a
// squared distance from a centroid which has moved by so much since their horizons.
func (d *searchState) searchFormerRegions(square, moved, margin float32) {
	t := d.table
	// The bound always holds. But a step is nearly always about at right angles to the way to the
	// query, so margins are measured from no farther than likely.
	bound := (1 + boundSlack) * (root(square) + moved) * (root(square) + moved)
	likely := square + moved*moved
	// Cells that were far from the query's neighbours lie far apart, and so need a wider margin.
	widening := func(nearest float32) float32 {
		if ratio := min(nearest, likely) / max(square, margin); ratio > 1 && ratio < infinity {
			return root(ratio)
		}
		return 1
	}

	// A row's region was among the nearest few when the row was placed. Those that have themselves
	// gained centroids near the query have come nearer since, and are not counted.
	d.scoreRegions(d.passed)
	d.least = vector.Resize(d.least, len(t.ages))
	for wanted, opened := t.assignRegions(), 0; wanted > 0 && opened < maxFormerRegions; {
		block := len(d.firsts)
		d.open(wanted)
		if len(d.firsts) == block {
			break
		}
		for block < len(d.firsts) {
			r := d.firsts[block].region
			first, lanes := block*kernel.Lanes, len(t.regions[r].squares)
			least := d.rerankRegion(first, lanes, min(bound, kernel.Cutoff(d.bounds[first:][:lanes], assignReranks, assignReranks/4)))
			least = min(least, d.rerankRegion(first, lanes, max(min(least, bound), min(least, likely)+margin*widening(least))))
			d.least[r], d.nearests = least, append(d.nearests, nearestOf{&t.ages[r], least})
			if least > square+moved*moved/4 || moved*moved < margin {
				wanted--
			}
			block, opened = block+lanes/kernel.Lanes, opened+1
		}
	}

	// A row is no farther from its centroid than from any that it was compared with.
	var region *age
	var nearest float32
	for i, cell := range d.found {
		if age := &t.ages[cell.Region]; age != region {
			region, nearest = age, d.least[cell.Region]
			for _, other := range d.nearests {
				if other.square < nearest && region.knows(other.generation) {
					nearest = other.square
				}
			}
		}
		score := d.scores[i]
		excess := (score - min(nearest, likely)) / widening(nearest)
		if excess <= margin || score == nearest && score <= bound {
			cell.Distance = min(excess, margin)
			d.former = append(d.former, cell)
		}
	}
}

// rerankRegion reranks the cells of one region whose bounds are below limit, and returns their least score.
func (d *searchState) rerankRegion(first, lanes int, limit float32) float32 {
	positions, start := d.below(d.bounds[first:][:lanes], limit), len(d.found)
	for i := range positions {
		positions[i] += uint32(first)
	}
	least := infinity
	if d.score(positions) {
		for _, score := range d.scores[start:len(d.found)] {
			least = min(least, score)
		}
	}
	return least
}
