package sealed

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/filter"
)

const (
	// flushCells keeps what sifting has loaded in the cache until it is scanned.
	flushCells = 256
	// siftAhead is how many cells the prefetches of marks run ahead.
	siftAhead = 3
	// A quick Reader sifts, and matches row by row, about 3 ms worth.
	quickSifts   = 1 << 12
	quickMatches = 1 << 15
)

// sifting is the working memory of a read that uses the scalar indexes.
type sifting struct {
	stops   []stop
	cells   []uint32
	indexes []*filter.Column

	matches int
	coded   int // rows added to scalar indexes
}

// stop is a cell of one of Reader.scanned.
type stop struct{ source, cell uint32 }

// filtered searches the rows that pass, in the cells that the read names.
func (r *Reader) filtered() error {
	if err := r.index(); err != nil {
		return err
	}
	r.sifting.stops = r.sifting.stops[:0]
	for _, s := range r.sources[:r.asked] {
		if err := r.plan(s); err != nil {
			return err
		}
	}
	if !r.Patient && len(r.sifting.stops) > quickSifts {
		return ErrSlow
	}
	for stops := range slices.Chunk(r.sifting.stops, flushCells) {
		if err := r.visit(stops); err != nil {
			return err
		}
	}
	return r.collect()
}

// plan adds a source's cells to the stops.
func (r *Reader) plan(s *source) (err error) {
	w := &r.sifting
	if s.ifCheap {
		return nil
	}
	if s.region.metric != r.q.Metric {
		return r.scanWhole(s)
	}
	var cells []uint32
	if len(s.cells) == 0 {
		r.searcher.Insist()
		cells, _ = r.candidates(s)
	} else if cells, err = r.cellsOf(s); err != nil {
		return err
	}
	for _, cell := range cells {
		s.codes.PrefetchCell(int(cell))
		s.sifter.PrefetchCell(int(cell))
		w.stops = append(w.stops, stop{uint32(len(r.scanned)), cell})
	}
	r.searcher.Scan(s.codes.Index, nil, s.shows)
	r.scanned = append(r.scanned, s)
	s.region.probes.Add(uint64(len(cells)))
	return nil
}

// candidates returns the cells that the scalar indexes name, valid until the next
// call, and about how many of their rows may pass.
func (r *Reader) candidates(s *source) (cells []uint32, rows int) {
	w := &r.sifting
	w.cells = w.cells[:0]
	for cell, count := range s.sifter.Counts(s.codes.Cells()) {
		if count > 0 {
			w.cells, rows = append(w.cells, uint32(cell)), rows+int(count)
		}
	}
	return w.cells, rows
}

// visit searches the rows that pass at some stops.
func (r *Reader) visit(stops []stop) error {
	w := &r.sifting
	for i := -siftAhead; i < len(stops); i++ {
		if i+siftAhead < len(stops) {
			next := stops[i+siftAhead]
			r.scanned[next.source].sifter.PrefetchMarks(int(next.cell))
		}
		if i < 0 {
			continue
		}
		source, cell := int(stops[i].source), int(stops[i].cell)
		if places, passing := r.sift(r.scanned[source], cell); passing > 0 {
			r.searcher.Pick(source, cell, places, passing)
		}
	}
	r.searcher.Flush()
	if !r.Patient && w.matches > quickMatches {
		return ErrSlow
	}
	return r.meter.Check()
}

// sift returns the set of the places in a cell whose rows pass, and how many they are.
func (r *Reader) sift(s *source, cell int) (places []uint32, passing int) {
	rows := s.codes.Rows(cell)
	places, passing = s.sifter.Sift(cell, rows, func(place int) bool {
		r.sifting.matches++
		row := s.codes.Row(cell, place)
		return s.shows(row) && r.passes(s, row)
	})
	return places, passing
}

// narrow hides the rows of a source but for those in some cells that pass.
func (r *Reader) narrow(s *source, cells []uint32) error {
	if !r.Patient {
		return ErrSlow
	}
	kept := make(bitmap, len(s.visible))
	for _, cell := range cells {
		places, _ := r.sift(s, int(cell))
		s.codes.EachRow(int(cell), places, func(row uint32) {
			if s.visible.has(row) {
				kept.add(row)
			}
		})
		r.step()
	}
	s.visible, s.private = kept, true
	return nil
}
