package ivf

import (
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// A large table is in no cache, so the prefetches run this many blocks, regions' middles
// and codes ahead of the work. Half or twice as many do about as well.
const fetchAhead, regionsAhead, codesAhead = 12, 4, 24

// place is a Probe without a distance.
type place struct{ region, cell uint32 }

// scan opens some regions, and bounds the score of each of their cells.
func (d *searchState) scan(chosen []uint32) {
	if len(chosen) == 0 {
		return
	}
	regions, block := d.table.regions, len(d.blocks)
	d.touchRegions(chosen)
	ahead := d.list(chosen)
	kernel.PrefetchAll(d.blocks[block:min(block+fetchAhead, len(d.blocks))], kernel.BlockBytes(scannedSigns(len(d.query))))
	for _, r := range chosen[:min(len(chosen), regionsAhead)] {
		kernel.PrefetchEarly(regions[r].origin)
	}
	for i, r := range chosen {
		if i+regionsAhead < len(chosen) {
			kernel.PrefetchEarly(regions[chosen[i+regionsAhead]].origin)
		}
		p := regions[r]
		out := d.bounds[kernel.Lanes*block:][:len(p.squares)]
		d.aim(p).Scan(out, d.blocks[block:][:len(out)/kernel.Lanes], ahead[block:])
		if d.byProduct {
			kernel.AddScaled(out, out, p.squares, -1)
		}
		kernel.PadLanes(out[:p.cells])
		block += len(out) / kernel.Lanes
	}
}

// touchRegions prefetches the headers of some regions, and then a line from each end of
// what a scan reads, so that the misses of the TLB overlap.
func (d *searchState) touchRegions(chosen []uint32) {
	lines := d.lines[:0]
	for _, r := range chosen {
		lines = append(lines, (*byte)(unsafe.Pointer(d.table.regions[r])))
	}
	kernel.PrefetchAll(lines, int(unsafe.Offsetof(RegionCentroids{}.repeated)))
	lines = lines[:0]
	for _, r := range chosen {
		if p := d.table.regions[r]; p.cells > 0 {
			lines = append(lines, (*byte)(unsafe.Pointer(&p.origin[0])), &p.blocks[len(p.blocks)-1])
		}
	}
	kernel.PrefetchEach(lines, 0)
	d.lines = lines
}

// aim returns a scanner that is ready for a region's blocks.
func (d *searchState) aim(p *RegionCentroids) *vector.SignScanner {
	scanner, scanned := &d.sharedSigns, d.query[:scannedSigns(len(d.query))]
	switch {
	case !p.shared:
		scanner = &d.signs
		scanner.Tabulate(scanned, p.origin, 1)
	case !d.tabulated:
		scanner.Tabulate(scanned, p.origin, 0)
		d.tabulated = true
	}
	scanner.SetL2(kernel.SquaredL2(d.query, p.origin), len(d.query), routeSigmas)
	return scanner
}

// list opens regions, and makes room for their bounds. For each of the search's
// blocks it returns the one to prefetch while that is scanned.
func (d *searchState) list(chosen []uint32) (ahead []*byte) {
	regions, size, at := d.table.regions, kernel.BlockBytes(scannedSigns(len(d.query))), len(d.blocks)
	lanes := len(d.bounds)
	for _, r := range chosen {
		lanes += len(regions[r].squares)
	}
	end := lanes / kernel.Lanes
	blocks, firsts := extend(d.blocks, end+fetchAhead), extend(d.firsts, end)
	for _, r := range chosen {
		own := regions[r].blocks
		for b := range len(regions[r].squares) / kernel.Lanes {
			blocks[at], firsts[at] = &own[b*size], place{r, uint32(b * kernel.Lanes)}
			at++
		}
	}
	for ; at < len(blocks); at++ {
		blocks[at] = blocks[end-1]
	}
	d.blocks, d.firsts, d.bounds = blocks[:end], firsts, extend(d.bounds, lanes)
	return blocks[fetchAhead:]
}

// rerank scores the cells whose bound is below limit, and reports whether there were any.
func (d *searchState) rerank(limit float32) bool { return d.score(d.below(d.bounds, limit)) }

// score is rerank for the cells at some positions in d.bounds.
func (d *searchState) score(positions []uint32) bool {
	start := len(d.found)
	if len(positions) == 0 {
		return false
	}
	d.found, d.scores = extend(d.found, start+len(positions)), extend(d.scores[:start], start+len(positions))
	d.coded = vector.Resize(d.coded, len(positions)+codesAhead)
	regions, found, scores, coded := d.table.regions, d.found[start:], d.scores[start:], d.coded
	for i, position := range positions {
		first := d.firsts[position/kernel.Lanes]
		cell := first.cell + position%kernel.Lanes
		found[i], coded[i] = Probe{Region: int(first.region), Cell: cell}, regions[first.region].coded(int(cell))
		d.bounds[position] = infinity
	}
	for i := range codesAhead {
		coded[len(found)+i] = coded[len(found)-1]
	}
	d.lines = d.lines[:0]
	for _, cell := range coded[:min(len(found), codesAhead)] {
		d.lines = append(d.lines, (*byte)(unsafe.Pointer(cell.Code)))
	}
	kernel.PrefetchAll(d.lines, len(d.query))
	for i := range d.lines {
		d.lines[i] = (*byte)(unsafe.Pointer(coded[i].Step))
	}
	kernel.PrefetchEach(d.lines, 0)
	kernel.CodesL2(scores, d.query, coded, coded[codesAhead:])
	if d.byProduct {
		for i, cell := range found {
			scores[i] -= regions[cell.Region].squares[cell.Cell]
		}
	}
	d.scores = kernel.PadLanes(d.scores)
	return true
}
