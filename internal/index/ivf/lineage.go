package ivf

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/parcelbright/tidewater/internal/base/codec"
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
// far as the same margin that it allows in the ordinary way. Any centroid gives such a bound, so it takes the least of several.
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
	cells := r.Count(8 * len(Moves{}))
	l.Moves = slices.Grow(l.Moves, cells)
	for range cells {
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
	order := make([]uint64, len(t.regions))
	for r := range t.ages {
		id, lineage := of(r)
		t.ages[r] = age{id - lineage.Sibling, lineage.Horizon, lineage}
		t.oldestHorizon = min(t.oldestHorizon, lineage.Horizon)
		order[r] = uint64(lineage.Horizon)<<32 | uint64(r)
	}
	slices.Sort(order)
	t.byHorizon = make([]uint32, len(order))
	for i, key := range order {
		t.byHorizon[i] = uint32(key)
	}
}

// withHorizons returns the positions of the regions whose horizons are at least from, and less than to.
func (t *Table) withHorizons(from, to uint32) []uint32 {
	first := func(horizon uint32) int {
		return sort.Search(len(t.byHorizon), func(i int) bool { return t.ages[t.byHorizon[i]].horizon >= horizon })
	}
	return t.byHorizon[first(min(from, to)):first(to)]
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
