package rabitq

import (
	"math/bits"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

const (
	// sparseShare is the share of a cell below which the SQ8 codes of the rows picked
	// cost less than the short codes of all.
	sparseShare = 12
	// sparseBatch is how many picked rows wait for their records at once.
	sparseBatch = 48
)

// Rows returns how many rows a cell has. Their places, from 0, are in the order added.
func (x *Index) Rows(cell int) int { return int(x.cells[cell].rows.Load()) }

// Row returns the row at a place in a cell.
func (x *Index) Row(cell, place int) uint32 {
	return x.recordIn(x.cells[cell].runs(), place).row
}

// PrefetchCell starts to load what Rows and Pick will need for a cell.
func (x *Index) PrefetchCell(cell int) { kernel.Prefetch(x.cells[cell:][:1]) }

// Pick adds to the search the rows at a set of n places in a cell of a source. Sources
// count the calls to Scan, which need name no cells.
func (s *Searcher) Pick(source, cell int, places []uint32, n int) {
	x, first := s.sources[source].index, len(s.picked)
	kernel.Prefetch(unsafe.Slice(x.cells[cell].first.Load(), 1))
	s.picked = append(s.picked, places...)
	s.probes = append(s.probes, probe{source: source, cell: &x.cells[cell], centroid: x.centroid(cell), picked: s.picked[first:], picks: n})
}

// PickRow is Pick for the row at one place.
func (s *Searcher) PickRow(source, cell, place int) {
	x, first := s.sources[source].index, len(s.picked)
	s.picked = append(s.picked, make([]uint32, place/32+1)...)
	s.picked[first+place/32] = 1 << (place % 32)
	s.probes = append(s.probes, probe{source: source, cell: &x.cells[cell], centroid: x.centroid(cell), picked: s.picked[first:], picks: 1})
}

func (p *probe) sparse() bool { return p.picked != nil && p.picks*sparseShare < p.rows }

// includes reports whether a place in the probe's cell is to be searched.
func (p *probe) includes(place int) bool {
	return p.picked == nil || place/32 < len(p.picked) && p.picked[place/32]>>(place%32)&1 != 0
}

// queuePicked sends the rows of a sparse probe straight to their SQ8 codes.
func (s *Searcher) queuePicked(p *probe) {
	if len(s.scanner.waiting) >= sparseBatch {
		s.rerankWaiting()
	}
	for i, word := range p.picked {
		for ; word != 0; word &= word - 1 {
			s.queue(p, 32*i+bits.TrailingZeros32(word), -infinity)
		}
	}
}
