package reader

import (
	"math"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// quickCells is the most cells in a round that a node is expected to search within a hedge's delay.
	// A round that several nodes share may have up to quickRoundCells, which a gateway's worker takes a few milliseconds over.
	quickCells, quickRoundCells = 4096, 16_384
	// A search that has enough rows sweeps if its next round would have sweepCellsPerRegion cells for
	// each region, and under one cell in sweepOpenShare of its last lay in a region still incomplete.
	sweepCellsPerRegion, sweepOpenShare = 2, 4
	// unindexedTimeout is how long a node may take over a later round of a filter that few rows
	// pass. If the field has no index yet, the node must test every row of the cells.
	unindexedTimeout = 5 * time.Second
	// evidenceHits is how many of the rows found are enough to describe them all.
	evidenceHits = 32
	// From preciseTarget up, the 1% or so of recall that quantisation loses is too much, and
	// the query nodes rank by raw vectors.
	preciseTarget = 0.98
)

// sealedAnswer is what the sealed side said to one ask.
type sealedAnswer struct {
	results []read.Result
	// cells are those that the growing side should search. Nil means all.
	cells []schema.Tag
	// nprobe is how many cells were probed, and reprobed says that a larger first round might
	// have saved a second. Both are for the calibrator.
	nprobe   int
	reprobed bool
	// complete has the regions that were searched whole, as in prober.
	complete []bool
}

// prober runs an approximate search of the sealed side. Each round probes the nearest cells
// that no earlier round did, and package recall then says whether another is needed.
//
// Under a filter, a query node may search a whole region in place of the cells named, because
// so few of its rows pass that this is cheaper. Later rounds leave such regions out.
type prober struct {
	*search
	asking read.Request
	buffer *probeBuffer

	hits      []read.Hit   // the best so far, in order; no more than were asked for
	distances []float32    // to the centroids routed to so far, rising
	cells     []schema.Tag // of those centroids
	lastRing  []ivf.Probe

	// searched has an entry for each of cells, which says whether a node has been asked for it. Most
	// searches end after one round, so it is made only for a second, and then catches up with asked.
	searched cellStates
	asked    []fanout.Assignment

	complete      []bool // the regions that have been searched whole, by position in the table
	completeCells int    // how many cells they have
	swept         bool   // every region has been offered to its node for that

	visited map[view.RegionID]bool // see noteVisits

	round   round // the latest
	widened bool  // the first round was not enough
	more    int   // how many cells to add to the next route
	before  int   // how many cells had been routed to before the latest route
	needed  int   // how many cells recall has needed
}

// round is one question to the query nodes. Its parts are those of a ring of cells that no earlier round asked for.
type round struct {
	kind     roundKind
	ring     []ivf.Probe // nil if the parts are whole regions
	parts    []fanout.Part
	mayPrune bool // nodes that hold only a few unlikely cells can be left out
}

type roundKind uint8

const (
	nearestCells  roundKind = iota
	cheapRegions            // see sweep
	repeatedCells           // see probeCopies
	longRows                // see probeLongRows; no round follows it
	allRegions              // no round follows it
)

// first plans the first round, given the nearest cells.
func (p *prober) first(ring []ivf.Probe, buffer *probeBuffer) {
	p.asking.LongRows = p.asking.Metric == vector.IP
	p.buffer, p.distances, p.cells = buffer, nil, nil
	buffer.first.adopt(p, len(ring))
	parts := append(buffer.first.group(p.view, ring), p.view.strays...)
	p.round = round{ring: ring, parts: parts, mayPrune: !inBurst(len(ring), p.nprobe)}
}

// next plans another round. It returns false if the stopping rule is satisfied, or no cell is left.
func (p *prober) next() bool {
	switch p.round.kind {
	case longRows, allRegions:
		return false
	case repeatedCells:
		return p.probeLongRows()
	case cheapRegions:
		p.widen()
		return true
	}
	p.needed = len(p.distances)
	growth := p.growth()
	if growth == 1 {
		return p.probeCopies() || p.probeLongRows()
	}
	p.more = int(float64(len(p.distances))*(growth-1)) + recall.MinNProbe
	if p.shouldSweep(p.more) {
		p.sweep(p.more)
	} else {
		p.widen()
	}
	return true
}

// widen plans a round of more cells. Each route includes the cells of the last, less those of the regions completed since.
func (p *prober) widen() {
	table, n := p.view.Atlas.Table, p.openCells()+p.more
	p.widened = true
	// Routing finds nothing new if the distances to the remaining cells tie or overflow.
	if 2*n >= table.Cells()-p.completeCells || len(p.distances) == p.before {
		p.round = round{kind: allRegions, parts: p.remainingRegions()}
		p.needed += p.view.cellsIn(p.round.parts)
		return
	}
	p.before = len(p.distances)
	buffer := p.buffer.laterRound()
	ring := table.RouteWide(p.asking.Vector, n, p.complete, buffer.probes[:0])
	buffer.adopt(p, len(ring))
	p.round = round{ring: ring, parts: p.withoutSearched(buffer.group(p.view, ring)), mayPrune: true}
}

// probeCopies plans a further round if the search has found copies of a vector that fills many cells, because any of
// those may have the copies with the lowest keys. It reports whether it did. The calibrator is not told of these cells.
func (p *prober) probeCopies() bool {
	if !read.HasCopies(p.hits) {
		return false
	}
	repeats := p.view.Atlas.Table.AppendRepeats(nil, p.lastRing)
	if len(repeats) == 0 {
		return false
	}
	p.round = round{kind: repeatedCells, ring: repeats, parts: p.withoutSearched(p.view.partsFor(repeats))}
	return len(p.round.parts) > 0
}

// outcome returns what all the rounds have found.
func (p *prober) outcome() sealedAnswer {
	cells := p.cells
	if p.swept || p.round.kind == allRegions || len(cells) == 0 {
		// The search has reached regions far beyond its cells, so the growing side must not
		// be limited by them.
		cells = nil
	}
	p.buffer.outcome[0].Hits = p.hits
	return sealedAnswer{p.buffer.outcome[:], cells, p.needed, p.widened && !p.swept, p.complete}
}

// roundClass says how long the round that has been planned may take, given the search's class.
func (p *prober) roundClass(class fanout.Class) fanout.Class {
	if !p.view.isQuick(p.round.parts) {
		class = fanout.Scan
	}
	if len(p.distances) > 0 && p.asking.Filter != nil && len(p.hits) < p.asking.Limit {
		class.Timeout = max(class.Timeout, unindexedTimeout)
	}
	return class
}

// absorb takes the results of a round, and what the nodes were asked for in it.
func (p *prober) absorb(results []read.Result, asked []fanout.Assignment) {
	p.noteVisits(asked)
	p.asked = append(asked, p.asked...) // which usually copies nothing
	if p.round.ring != nil {
		p.noteRing(p.round.ring)
	}
	for _, result := range results {
		for _, id := range result.Complete {
			p.noteComplete(view.RegionID(id))
		}
	}
	p.merge(results)
}

// noteRing records the cells of a route that lie beyond those of the earlier ones, or that
// those overlooked.
func (p *prober) noteRing(ring []ivf.Probe) {
	p.lastRing, p.cells = ring, slices.Grow(p.cells, len(ring))
	earlier := len(p.distances)
	for _, probe := range ring {
		cell := p.view.Atlas.Tag(probe)
		if p.searched.used > 0 && !p.searched.raise(cell, routedCell) {
			continue
		}
		p.cells, p.distances = append(p.cells, cell), append(p.distances, probe.Distance)
	}
	if p.searched.used > 0 {
		mergeRising(p.distances, earlier)
	}
}

// mergeRising sorts some distances. It is quick if both those before an index and the rest are rising already.
func mergeRising(all []float32, from int) {
	if !slices.IsSorted(all[:from]) || !slices.IsSorted(all[from:]) {
		slices.Sort(all)
		return
	}
	later := append(all[len(all):], all[from:]...)
	for to := len(all) - 1; len(later) > 0; to-- {
		if last := len(later) - 1; from == 0 || later[last] >= all[from-1] {
			all[to], later = later[last], later[:last]
		} else {
			from--
			all[to] = all[from]
		}
	}
}

func (p *prober) noteComplete(id view.RegionID) {
	position, cells := p.view.Atlas.Locate(id)
	if cells == 0 {
		return
	}
	if p.complete == nil {
		p.complete = make([]bool, len(p.view.routed))
	}
	if !p.complete[position] {
		p.complete[position] = true
		p.completeCells += cells
	}
}

func (p *prober) isComplete(position int) bool { return p.complete != nil && p.complete[position] }

// merge adds a round's rows to the best so far, as if one node had given them all.
func (p *prober) merge(results []read.Result) {
	if len(p.hits) == 0 && len(results) == 1 {
		p.hits = results[0].Hits
	} else {
		p.hits = p.bestOf(results)
	}
	if limit := p.asking.Limit; len(p.hits) >= limit {
		p.hits = p.hits[:limit]
		p.asking.MaxDistance = read.Bound{Set: true, Distance: p.hits[limit-1].Reach()}
	}
}

// bestOf returns the best of the hits so far and those of a round.
func (p *prober) bestOf(results []read.Result) []read.Hit {
	// A region that is searched whole gives again the rows of its cells that were probed
	// before. Within one round a repeat is a bug, and is left for the final merge to count.
	earlier := make(map[schema.Key]bool, len(p.hits))
	for _, hit := range p.hits {
		earlier[hit.Key] = true
	}
	lists, total := append(make([][]read.Hit, 0, 16), p.hits), len(p.hits)
	for _, result := range results {
		lists, total = append(lists, result.Hits), total+len(result.Hits)
	}
	read.ScoreCopiesAlike(lists...)
	var hits []read.Hit
	if most := min(total, p.asking.Limit); len(p.hits) == 0 && most <= keptHits {
		p.buffer.best = slices.Grow(p.buffer.best[:0], most)[:most]
		hits = p.buffer.best[:0]
	} else {
		hits = make([]read.Hit, 0, most)
	}
	for len(hits) < p.asking.Limit {
		hit, from := read.TakeBest(lists)
		if from < 0 {
			break
		}
		if from == 0 || !earlier[hit.Key] {
			hits = append(hits, hit)
		}
	}
	return hits
}

// growth returns 1 if the search may stop, and otherwise by how much to multiply its cells.
func (p *prober) growth() float64 {
	if len(p.hits) < p.asking.Limit {
		// Twice the cells that would give enough rows at the rate seen so far.
		return min(2*float64(p.asking.Limit)/float64(len(p.hits)), recall.MaxGrowth)
	}
	if p.completeCells == p.view.Atlas.Table.Cells() {
		return recall.MaxGrowth // which finds nothing left to ask for, and ends the search as exhaustive
	}
	progress := p.progress()
	return p.calibration.Growth(&progress)
}

// progress describes the search for the stopping rule.
func (p *prober) progress() recall.Progress {
	n := len(p.distances)
	progress := recall.Progress{
		Probed:   n,
		Novel:    p.novel(),
		Farthest: float64(p.distances[n-1]),
		Slope:    float64(p.distances[n-1]-p.distances[n/4]) / math.Log(4),
		Kth:      float64(p.hits[len(p.hits)-1].Distance),
	}
	nearest := p.distances[:min(n, recall.MinNProbe)]
	for _, distance := range nearest {
		progress.Nearest += float64(distance) / float64(len(nearest))
	}
	// The product of evidenceHits ranks fits in a float64, and saves a logarithm for each.
	hits, ranks, residuals := 0.0, 1.0, 0.0
	for i := 0; i < len(p.hits); i += (len(p.hits)-1)/evidenceHits + 1 {
		if p.hits[i].Residual == 0 {
			continue
		}
		nearer, _ := slices.BinarySearch(p.distances, p.hits[i].CentroidDistance)
		hits++
		ranks *= float64(min(nearer+1, n))
		residuals += float64(p.hits[i].Residual)
	}
	if hits == 0 { // They all came from regions without usable codes, and say nothing about the cells.
		progress.HitRank, progress.Spread = float64(n), math.Inf(1)
		return progress
	}
	progress.HitRank = math.Pow(ranks, 1/hits)
	progress.Spread = residuals / hits * gradient(&p.asking, progress.Farthest)
	return progress
}

// gradient returns how fast the distance from the query changes as a point at some distance moves.
func gradient(q *read.Request, distance float64) float64 {
	switch q.Metric {
	case vector.L2: // the square of the Euclidean distance
		return 2 * math.Sqrt(distance)
	case vector.Cosine: // half that square, between unit vectors
		return math.Sqrt(2 * distance)
	}
	return math.Sqrt(float64(vector.Dot(q.Vector, q.Vector)))
}

// novel estimates the fraction of the next cells that lie outside the complete regions. It is
// the fraction of the last ring's farther half that did, at the moment each cell was reached.
func (p *prober) novel() float64 {
	if p.complete == nil {
		return 1
	}
	reached, half, novel := make([]bool, len(p.complete)), len(p.lastRing)/2, 1
	for i, probe := range p.lastRing {
		if i >= half && !(p.complete[probe.Region] && reached[probe.Region]) {
			novel++
		}
		reached[probe.Region] = true
	}
	return float64(novel) / float64(len(p.lastRing)-half+1)
}

// openCells returns how many cells of the last route lie in regions that are not complete.
func (p *prober) openCells() int {
	if p.complete == nil {
		return len(p.lastRing)
	}
	n := 0
	for _, probe := range p.lastRing {
		if !p.complete[probe.Region] {
			n++
		}
	}
	return n
}

// shouldSweep reports whether to offer every region to its node before routing to so many more
// cells. When hardly any rows nearby pass, or the nodes have been searching most regions whole,
// routing outward would reach most regions anyway, and would cost more than asking for them.
func (p *prober) shouldSweep(more int) bool {
	regions := len(p.view.routed)
	switch {
	case p.swept || p.asking.Filter == nil:
		return false
	case len(p.hits) < p.asking.Limit:
		return more >= regions
	}
	return more >= sweepCellsPerRegion*regions && sweepOpenShare*p.openCells() < len(p.lastRing)
}

// sweep has the nodes search every region in which so few rows pass that it is cheap, compared
// with the cells that the next round would otherwise probe.
func (p *prober) sweep(cells int) {
	p.swept = true
	parts := p.remainingRegions()
	for i := range parts {
		parts[i].IfCheap = uint32(1 + cells/len(parts))
	}
	p.round = round{kind: cheapRegions, parts: parts}
}

// remainingRegions returns a part for the whole of each routed region that is not complete.
func (p *prober) remainingRegions() []fanout.Part {
	var parts []fanout.Part
	for position, whole := range p.view.routed {
		if !p.isComplete(position) {
			parts = append(parts, whole)
		}
	}
	return parts
}

// withoutSearched removes from parts the cells that a node has already been asked for. Those
// that an earlier round left out, to save a visit or to spare a busy node, stay in.
func (p *prober) withoutSearched(parts []fanout.Part) []fanout.Part {
	if p.searched.slots == nil {
		p.searched.slots = p.buffer.cellSlots(len(parts))
		for _, cell := range p.cells {
			p.searched.raise(cell, routedCell)
		}
	}
	for _, share := range p.asked {
		for _, part := range share.Parts {
			for _, cell := range part.Cells {
				p.searched.raise(schema.Tag{Region: uint32(part.ID), Cell: cell}, searchedCell)
			}
		}
	}
	p.asked = nil

	kept := parts[:0]
	for _, part := range parts {
		named := len(part.Cells)
		part.Cells = slices.DeleteFunc(part.Cells, func(cell uint32) bool {
			return p.searched.isSearched(schema.Tag{Region: uint32(part.ID), Cell: cell})
		})
		if len(part.Cells) < named {
			// Its worth included the cells that are done. Those that are new are of the last ranks.
			part.Benefit = min(part.Benefit, float32(len(part.Cells))*fanout.VisitCost/recall.MinNProbe)
		}
		if len(part.Cells) > 0 {
			kept = append(kept, part)
		}
	}
	return kept
}
