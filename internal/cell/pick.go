package cell

import (
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

const (
	// sparseShare is the share of a cell below which the fine codes of the rows picked
	// cost less than the short codes of all.
	sparseShare = 12
	// sparseBatch is how many picked rows wait for their records at once.
	sparseBatch = 48
)

// Rows returns how many rows a cell has. Their places, from 0, are in the order added.
func (x *Index) Rows(cell int) int { return int(x.cells[cell].rows.Load()) }

// Row returns the row at a place in a cell.
func (x *Index) Row(cell, place int) uint32 {
	return x.recordIn(*x.cells[cell].runs.Load(), place).row
}

func (l layout) recordIn(runs []run, n int) *record { return l.record(runAt(runs, n), n) }

// runAt returns the run that holds row n of a cell.
func runAt(runs []run, n int) run {
	i := 0
	for i+1 < len(runs) && runs[i+1].first <= n {
		i++
	}
	return runs[i]
}

// AppendDistances appends a finite figure for each of some cells of a source, the
// lower the nearer. Sources count the calls to Scan, which need name no cells.
func (s *Searcher) AppendDistances(dst []float32, source int, cells []uint32) []float32 {
	s.rotateQuery()
	x := s.sources[source].index
	for i, c := range cells {
		if next := i + 4; next < len(cells) {
			kernel.Prefetch(x.centre(int(cells[next])))
		}
		distance := s.centreDistance(&probe{source: source, centre: x.centre(int(c))})
		if distance-distance != 0 {
			distance = overflow
		}
		dst = append(dst, distance)
	}
	return dst
}

// Pick adds to the search the rows at some rising places in a cell of a source. It
// only saves work: accept must still refuse the cell's other rows.
func (s *Searcher) Pick(source, cell int, places []uint32) {
	x, first := s.sources[source].index, len(s.picked)
	s.picked = append(s.picked, places...)
	s.probes = append(s.probes, probe{source: source, cell: &x.cells[cell], centre: x.centre(cell), picked: s.picked[first:]})
}

// Insist makes the search as careful as one that probes every cell.
func (s *Searcher) Insist() { s.insisted = true }

// Flush does the scanning that has been put off, and returns the distance of the
// nearest row that it added to those in the running, or infinity.
func (s *Searcher) Flush() float32 {
	s.lately = infinity
	if s.best.k > 0 {
		for _, src := range s.sources {
			src.index.mustBeOpen()
		}
		s.rotateQuery()
		s.scanProbes()
	}
	s.picked = s.picked[:0]
	return s.lately
}

func (p *probe) sparse() bool { return p.picked != nil && len(p.picked)*sparseShare < p.rows }

// queuePicked sends the rows of a sparse probe straight to their fine codes.
func (s *Searcher) queuePicked(p *probe) {
	if len(s.scanner.waiting) >= sparseBatch {
		s.rerankWaiting()
	}
	p.noise = s.noise(p)
	for _, place := range p.picked {
		s.queue(p, int(place), -infinity)
	}
}

func (s *Searcher) noise(p *probe) float32 {
	if s.metric == vector.IP {
		return roundoff * sqrt(kernel.Dot(p.centre, p.centre))
	}
	return roundoff * s.sources[p.source].length / sqrt(float32(s.width))
}

// keepPicked rules out the rows not picked, in a batch that begins at first.
func (p *probe) keepPicked(bounds []float32, first int) {
	var kept [batchRows]float32
	n := 0
	for ; n < len(p.picked) && int(p.picked[n]) < first+len(bounds); n++ {
		kept[n] = bounds[int(p.picked[n])-first]
	}
	for i := range bounds {
		bounds[i] = infinity
	}
	for i, place := range p.picked[:n] {
		bounds[int(place)-first] = kept[i]
	}
	p.picked = p.picked[n:]
}
