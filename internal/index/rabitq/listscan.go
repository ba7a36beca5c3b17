package rabitq

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

const (
	// listBatchBlocks is how many blocks of lists are scanned before any of their rows is
	// reranked. A list is in no order of distance, so a large batch is what lets the nearest
	// rows go first and tighten the limit. The bounds of this many fit in the first-level cache.
	listBatchBlocks = 384
	// listRerankBatch is how many rows are fetched together, so that their cache misses overlap.
	listRerankBatch = 16
	// listSigmas is above plainSigmas, since more cells cannot make up for a loss in a region that is searched whole.
	listSigmas = 2.2

	allLanes = 1<<kernel.Lanes - 1
)

// listScan is the working memory of a scan of Lists.
type listScan struct {
	// These describe the blocks that have been picked and not yet scanned.
	probes []listProbe
	blocks []*byte
	picks  []blockPick // one for each block

	signs  vector.SignScanner
	bounds []float32
	passed []uint32
	cells  [listRerankBatch]probe // of the rows being reranked
}

// listProbe is the blocks of one Lists, which begin where those of the probe before it end.
type listProbe struct {
	source int
	lists  *Lists
	end    int
}

// blockPick says which entries of a block are still to be searched.
type blockPick struct {
	positions *[kernel.Lanes]uint32
	probe     int32
	lanes     uint16
}

// PickList adds to the search some of the first n entries of a list: those in a set, or all if
// the set is nil. The lists must be those of the source's index. No row may be picked twice.
func (s *Searcher) PickList(source int, l *Lists, list, n int, set []uint32) {
	w := &s.listScan
	if len(w.probes) == 0 || w.probes[len(w.probes)-1].lists != l {
		kernel.PrefetchEarly(l.centroid)
		w.probes = append(w.probes, listProbe{source: source, lists: l})
	}
	runs, probe := l.lists[list].runs(), len(w.probes)-1
	for first := 0; first < n; first += kernel.Lanes {
		if secondBegins(runs, first) {
			runs = runs[1:]
		}
		lanes := uint16(allLanes >> max(0, first+kernel.Lanes-n))
		if set != nil {
			lanes &= uint16(set[first/32] >> (first % 32))
		}
		if lanes != 0 {
			positions := (*[kernel.Lanes]uint32)(unsafe.Pointer(l.position(runs[0], first)))
			w.blocks = append(w.blocks, l.block(runs[0], first))
			w.picks = append(w.picks, blockPick{positions, int32(probe), lanes})
		}
	}
	w.probes[probe].end = len(w.blocks)
}

// scanLists searches the entries that PickList has added.
func (s *Searcher) scanLists() {
	w := &s.listScan
	total := len(w.blocks)
	if total > 0 {
		w.bounds, w.passed = vector.Resize(w.bounds, listBatchBlocks*kernel.Lanes), vector.Resize(w.passed, listBatchBlocks*kernel.Lanes)
		for range lookAhead {
			w.blocks = append(w.blocks, w.blocks[total-1])
		}
	}
	batch, next := 0, 0 // the first block of the batch, and the first that is not scanned
	for _, p := range w.probes {
		if next < p.end {
			s.aimAt(p.source, p.lists.centroid)
		}
		for next < p.end {
			end := min(p.end, batch+listBatchBlocks)
			w.signs.Scan(w.bounds[(next-batch)*kernel.Lanes:], w.blocks[next:end], w.blocks[next+lookAhead:])
			next = end
			if end == total || end == batch+listBatchBlocks {
				s.rerankBatch(w.picks[batch:end])
				batch = end
			}
		}
	}
	s.work.Scanned += total * kernel.Lanes
	w.reset()
}

// aimAt prepares to scan the signs of residuals from a centroid in a source's index.
func (s *Searcher) aimAt(source int, centroid []float32) {
	sigmas := float32(listSigmas)
	if s.scanner.thorough {
		sigmas = thoroughSigmas
	}
	if s.metric == vector.IP {
		s.listScan.signs.AimIP(s.queryIn(source), centroid, sigmas)
	} else {
		s.listScan.signs.AimL2(s.queryIn(source), centroid, sigmas)
	}
}

func (w *listScan) reset() {
	clear(w.probes)
	w.probes, w.blocks, w.picks = w.probes[:0], w.blocks[:0], w.picks[:0]
}

// rerankBatch reranks the picked rows whose bounds are within the limit. While those are many,
// it takes the likeliest first, in the hope that they will rule out the rest.
func (s *Searcher) rerankBatch(picks []blockPick) {
	w := &s.listScan
	bounds, masked := w.bounds[:len(picks)*kernel.Lanes], false
	for n := 2 * s.best.k; kernel.CountBelow(bounds, s.best.limit) > 2*n; {
		if !masked {
			hideUnpicked(bounds, picks)
			masked = true
			continue
		}
		s.rerankBelow(picks, min(kernel.Cutoff(bounds, n, n/2), s.best.limit))
		n *= 4
	}
	s.rerankBelow(picks, s.best.limit)
	if s.best.limit < infinity {
		return
	}
	// A search must find k rows if there are k, even if their bounds have overflowed.
	for i := range bounds {
		bounds[i] = -infinity
	}
	s.rerankBelow(picks, infinity)
}

func hideUnpicked(bounds []float32, picks []blockPick) {
	for i, pick := range picks {
		for unpicked := ^pick.lanes; unpicked != 0; unpicked &= unpicked - 1 {
			bounds[i*kernel.Lanes+bits.TrailingZeros16(unpicked)] = infinity
		}
	}
}

// rerankBelow reranks the picked rows whose bounds are below limit, and unpicks them.
func (s *Searcher) rerankBelow(picks []blockPick, limit float32) {
	w := &s.listScan
	bounds := w.bounds[:len(picks)*kernel.Lanes]
	passed := w.passed[:0]
	for _, i := range w.passed[:kernel.Below(w.passed, bounds, limit)] {
		pick, lane := &picks[i/kernel.Lanes], i%kernel.Lanes
		if pick.lanes>>lane&1 != 0 {
			pick.lanes &^= 1 << lane
			kernel.Prefetch(pick.positions[lane:][:1])
			passed = append(passed, i)
		}
	}
	for some := range slices.Chunk(passed, listRerankBatch) {
		s.rerankEntries(picks, some)
	}
}

// rerankEntries follows some entries to their SQ8 codes. Each step of the way is a cache
// miss, so it takes one step for all of them before it takes the next.
func (s *Searcher) rerankEntries(picks []blockPick, entries []uint32) {
	w := &s.listScan
	var places [listRerankBatch]int
	var bounds [listRerankBatch]float32
	n := 0
	for _, i := range entries {
		bounds[n], w.bounds[i] = w.bounds[i], infinity
		if bounds[n] >= s.best.limit {
			continue
		}
		pick := &picks[i/kernel.Lanes]
		from := &w.probes[pick.probe]
		cell, place := from.lists.split(pick.positions[i%kernel.Lanes])
		x := from.lists.index
		x.PrefetchCell(cell)
		p := &w.cells[n]
		p.source, p.cell, p.centroid, p.listed, places[n] = from.source, &x.cells[cell], x.centroid(cell), true, place
		n++
	}
	probes := w.cells[:n]
	for i := range probes {
		probes[i].runs = probes[i].cell.runs()
		kernel.Prefetch(probes[i].runs)
	}
	for i := range probes {
		s.queue(&probes[i], places[i], bounds[i])
		kernel.Prefetch(probes[i].centroid)
	}
	for i := range probes {
		probes[i].noise = s.noise(&probes[i])
	}
	s.rerankWaiting()
}
