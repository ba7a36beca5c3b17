package ivf

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// This file finds a query's former cells: those in which rows near it may have been placed
// before the centroids that are now nearest existed. See Lineage.

const (
	// boundSlack allows for the rounding of centroids, as a share of a squared distance.
	boundSlack = 0.05
	// maxFormerRegions bounds the work for each step. It is the outputs of dozens of overlapping compactions.
	maxFormerRegions = 4 * maxAssignRegions
	// The first nearWitnesses cells of a route are all witnesses.
	nearWitnesses = 8
	// A route serves an older region as it is if it surely has the region's cell for the query, and if the
	// nearest centroid of the region's time lay within servedShare of its margin. From 0.15 to 0.5 do about
	// equally well. See journal/search/cost-of-lineages.md.
	servedShare = 0.3
	// A route that scanned fewer centroids than servingBreadth may have overlooked a region, so it serves none.
	servingBreadth = 2 * assignBreadth
)

// witness is a centroid near the query. Where it was at some horizon shows how near the nearest one then was.
type witness struct {
	square     float32 // from the query
	generation uint32  // of its region
	moves      *Moves  // nil if they are not known
}

// outlook has squared distances from the query that concern one region.
type outlook struct {
	// The nearest centroid that the region's rows were compared with surely lay within bound. A step is
	// nearly always about at right angles to the way to the query, which puts that centroid at likely.
	bound, likely float32
	least         float32 // to the region's nearest centroid, once it is opened
}

func (d *searchState) addWitness(cell Probe, square float32) {
	age := &d.table.ages[cell.Region]
	w := witness{square: square, generation: age.generation}
	if len(age.lineage.Moves) > 0 {
		w.moves = &age.lineage.Moves[cell.Cell]
		kernel.PrefetchValue(w.moves)
	}
	d.witnesses = append(d.witnesses, w)
}

// addWitnesses takes the first few cells of a route, and the first of each other generation.
// A distance times unit is a squared Euclidean one.
func (d *searchState) addWitnesses(route []Probe, unit float32) {
	var seen [256]int32 // a cache of regions, plus one, whose generations have a witness
	for i, cell := range route {
		slot := &seen[uint8(cell.Region)]
		if i >= nearWitnesses && int(*slot) == cell.Region+1 {
			continue
		}
		*slot = int32(cell.Region + 1)
		generation := d.table.ages[cell.Region].generation
		if i < nearWitnesses || !slices.ContainsFunc(d.witnesses, func(w witness) bool { return w.generation == generation }) {
			d.addWitness(cell, unit*cell.Distance)
		}
	}
}

// outlookFor returns what the witnesses show about a region.
func (d *searchState) outlookFor(region *age) outlook {
	o := outlook{infinity, infinity, infinity}
	for _, w := range d.witnesses {
		var length, squares float32
		if !region.knows(w.generation) {
			if w.moves == nil || w.square >= o.bound {
				continue
			}
			for _, m := range w.moves {
				if cmp.Or(m.Generation, w.generation) > region.horizon {
					length, squares = length+m.Length, squares+m.Length*m.Length
				}
			}
		}
		reach := root(w.square) + length
		o.bound, o.likely = min(o.bound, reach*reach), min(o.likely, w.square+squares)
	}
	return o
}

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
	d.former, d.serves = d.former[:0], len(d.bounds) >= min(servingBreadth, t.cells)
	witnesses := route[1:]
	if d.byProduct {
		witnesses = nil // Their scores are not distances.
		// The best products are those of the rows around the first centroid, wherever the query is.
		d.byProduct = false
		if nearestCell != nil {
			kernel.AddScaled(d.query, d.query, d.query, 1/d.scale-1)
			d.findFormerCells(*nearestCell, nil, unit, margin, skip)
		}
		t.regions[first.Region].centroid(d.query, int(first.Cell))
	}
	d.findFormerCells(first, witnesses, unit, margin, skip)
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
func (d *searchState) findFormerCells(near Probe, witnesses []Probe, unit, margin float32, skip []bool) {
	t := d.table
	moves := t.appendMoves(make([]Move, 0, len(Moves{})), near)
	if len(moves) == 0 {
		return
	}
	for i := 1; i < len(moves); i++ {
		moves[i].Length += moves[i-1].Length
	}
	square, generation := d.squareTo(near), t.ages[near.Region].generation
	d.nearests, d.witnesses = d.nearests[:0], d.witnesses[:0]
	// Each turn takes the regions for which one step is the earliest that they do not know of.
	known := uint32(0)
	for _, m := range slices.Backward(moves) {
		if bound := root(square) + m.Length; !(bound*bound > square+(1-marginalShare)*margin) {
			return
		}
		d.among = d.among[:0]
		for _, r := range t.withHorizons(known, m.Generation) {
			if t.ages[r].generation != generation && !(int(r) < len(skip) && skip[r]) {
				d.among = append(d.among, r)
			}
		}
		if len(d.among) > 0 {
			if len(d.witnesses) == 0 {
				d.addWitness(near, square)
				d.addWitnesses(witnesses, unit)
				d.keepRegionScores()
			}
			d.searchFormerRegions(square, m.Length, margin)
		}
		known = m.Generation
	}
}

// keepRegionScores sets aside the score of every region, for scoreRegionsAmong.
func (d *searchState) keepRegionScores() {
	if d.table.above != nil {
		return
	}
	if d.table.metric == vector.IP { // The route's scores were not distances from this point.
		d.scoreRegions(nil)
	}
	d.keptScores = append(d.keptScores[:0], d.regions...)
}

// scoreRegionsAmong is scoreRegions for only those of d.among. In a flat table it takes no time for the others.
func (d *searchState) scoreRegionsAmong() {
	t := d.table
	if t.above != nil {
		d.passed = vector.Resize(d.passed, len(t.regions))
		for r := range d.passed {
			d.passed[r] = true
		}
		for _, r := range d.among {
			d.passed[r] = false
		}
		d.scoreRegions(d.passed)
		return
	}
	d.closeRegions()
	d.narrowed, d.regions = true, d.regions[:0]
	for _, r := range d.among {
		score := d.keptScores[r]
		if score == infinity && t.regions[r].cells > 0 { // The route had opened it.
			score = kernel.SquaredL2(d.query, t.regions[r].origin)
		}
		d.regions = append(d.regions, score)
	}
	d.regions = kernel.PadLanes(d.regions)
}

// searchFormerRegions looks in the regions of d.among, for a query that lies at a
// squared distance from a centroid which has moved by so much since their horizons.
func (d *searchState) searchFormerRegions(square, moved, margin float32) {
	t := d.table
	// Cells that were far from the query's neighbours lie far apart, and so need a wider margin.
	widening := func(nearest float32) float32 {
		if ratio := nearest / max(square, margin); ratio > 1 && ratio < infinity {
			return root(ratio)
		}
		return 1
	}
	// A row's region was among the nearest few when the row was placed. Those that have themselves
	// gained centroids near the query have come nearer since, and are not counted.
	counts := func(nearest float32) bool { return nearest > square+moved*moved/4 || moved*moved < margin }

	d.scoreRegionsAmong()
	d.outlooks = vector.Resize(d.outlooks, len(t.ages))
	for wanted, seen := t.assignRegions(), 0; wanted > 0 && seen < maxFormerRegions; {
		regions, block := d.takeRegions(wanted), len(d.firsts)
		if len(regions) == 0 {
			break
		}
		seen += len(regions)
		unserved := regions[:0]
		for _, r := range regions {
			o := d.outlookFor(&t.ages[r])
			if !(d.serves && o.bound <= square+(1-marginalShare)*margin && o.likely <= square+servedShare*margin) {
				o.bound *= 1 + boundSlack
				d.outlooks[r], unserved = o, append(unserved, r)
			} else if counts(o.likely) {
				wanted--
			}
		}
		d.scan(unserved)
		for block < len(d.firsts) {
			r := d.firsts[block].region
			o, first, lanes := &d.outlooks[r], block*kernel.Lanes, len(t.regions[r].squares)
			least := d.rerankRegion(first, lanes, min(o.bound, kernel.Cutoff(d.bounds[first:][:lanes], assignReranks, assignReranks/4)))
			from := min(least, o.likely)
			o.least = min(least, d.rerankRegion(first, lanes, max(min(least, o.bound), from+margin*widening(from))))
			d.nearests = append(d.nearests, nearestOf{&t.ages[r], o.least})
			if counts(o.least) {
				wanted--
			}
			block += lanes / kernel.Lanes
		}
	}

	// A row is no farther from its centroid than from any that it was compared with.
	var region *age
	var nearest float32
	for i, cell := range d.found {
		o := &d.outlooks[cell.Region]
		if age := &t.ages[cell.Region]; age != region {
			region, nearest = age, o.least
			for _, other := range d.nearests {
				if other.square < nearest && region.knows(other.generation) {
					nearest = other.square
				}
			}
		}
		score := d.scores[i]
		from := min(nearest, o.likely)
		excess := (score - from) / widening(from)
		if excess <= margin || score == nearest && score <= o.bound {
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
