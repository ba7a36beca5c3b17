package ivf

import (
	"slices"
	"sort"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// The copies of one vector, such as a placeholder, fill many cells that all have that vector as their
// centroid. A table keeps a map from each such repeated centroid to its cells, for two reasons.
//
//   - Further copies are spread over all of those cells. If they went to the first, one region would take
//     a whole backfill, and would gain rows faster than it could be compacted.
//   - A copy is placed without scoring the cells that tie, which would make each row cost more than
//     the last. A row with another vector scores only one of them in each region.

// repeatedCentroid is a centroid that several of a region's cells have.
type repeatedCentroid struct {
	bits  string // see bitsOf; it is padded to the region's width, and not rotated
	cells []uint32
}

// tiedCells is the cells of one region that have some repeated centroid.
type tiedCells struct {
	region int
	cells  []uint32
	end    int // how many cells have that centroid, in this region and those before it
}

// cellRange is the cells from one up to, but not including, another.
type cellRange struct{ from, to int }

// bitsOf returns a map key that shares v's memory.
func bitsOf(v []float32) string {
	return unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(v))), 4*len(v))
}

// findRepeats notes which of the region's centroids are the same as an earlier one.
func (p *RegionCentroids) findRepeats(centroids matrix) {
	firsts := make(map[string]int, p.cells)
	positions := map[int]int{} // in p.repeated, by first cell
	for c := range p.cells {
		first, seen := firsts[bitsOf(centroids.row(c))]
		if !seen {
			firsts[bitsOf(centroids.row(c))] = c
			continue
		}
		if n := len(p.repeats); n > 0 && p.repeats[n-1].to == c {
			p.repeats[n-1].to++
		} else {
			p.repeats = append(p.repeats, cellRange{c, c + 1})
		}
		at, listed := positions[first]
		if !listed {
			at = len(p.repeated)
			positions[first] = at
			padded := make([]float32, len(p.origin))
			copy(padded, centroids.row(c))
			p.repeated = append(p.repeated, repeatedCentroid{bitsOf(padded), []uint32{uint32(first)}})
		}
		p.repeated[at].cells = append(p.repeated[at].cells, uint32(c))
	}
}

// listRepeated adds a region's repeated centroids to t.repeated.
func (t *Table) listRepeated(region int) {
	for _, centroid := range t.regions[region].repeated {
		if t.repeated == nil {
			t.repeated = map[string][]tiedCells{}
		}
		tied := t.repeated[centroid.bits]
		t.repeated[centroid.bits] = append(tied, tiedCells{region, centroid.cells, countCells(tied) + len(centroid.cells)})
	}
}

func countCells(tied []tiedCells) int {
	if len(tied) == 0 {
		return 0
	}
	return tied[len(tied)-1].end
}

// AppendRepeats appends to buf every cell whose centroid is repeated, and is that of one of the probes.
// A route includes such cells only from the regions that it opens.
func (t *Table) AppendRepeats(buf, probes []Probe) []Probe {
	var done []string
	for _, probe := range probes {
		for _, centroid := range t.regions[probe.Region].repeated {
			if _, has := slices.BinarySearch(centroid.cells, probe.Cell); !has || slices.Contains(done, centroid.bits) {
				continue
			}
			done = append(done, centroid.bits)
			for _, tied := range t.repeated[centroid.bits] {
				for _, cell := range tied.cells {
					buf = append(buf, Probe{tied.region, cell, probe.Distance})
				}
			}
		}
	}
	return buf
}

// chooseCell returns the cell that a hash falls on, of some that tie.
func chooseCell(tied []tiedCells, hash uint64) Probe {
	n := int(hash % uint64(countCells(tied)))
	in := tied[sort.Search(len(tied), func(i int) bool { return tied[i].end > n })]
	return Probe{Region: in.region, Cell: in.cells[n-(in.end-len(in.cells))]}
}

// eachRepeat visits the stretches of d.bounds whose cells repeat an earlier centroid of their region.
func (d *searchState) eachRepeat(visit func(bounds []float32)) {
	if d.table.repeated == nil {
		return
	}
	for block := 0; block < len(d.firsts); {
		p := d.table.regions[d.firsts[block].region]
		for _, cells := range p.repeats {
			visit(d.bounds[block*kernel.Lanes:][cells.from:cells.to])
		}
		block += len(p.squares) / kernel.Lanes
	}
}

// hideRepeats keeps those cells from being reranked, until restoreRepeats is called.
func (d *searchState) hideRepeats() {
	d.hidden = d.hidden[:0]
	d.eachRepeat(func(bounds []float32) {
		d.hidden = append(d.hidden, bounds...)
		for i := range bounds {
			bounds[i] = infinity
		}
	})
}

// restoreRepeats undoes hideRepeats. No region may have been opened in between.
func (d *searchState) restoreRepeats() {
	hidden := d.hidden
	d.eachRepeat(func(bounds []float32) { hidden = hidden[copy(bounds, hidden):] })
}
