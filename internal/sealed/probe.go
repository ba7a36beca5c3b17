package sealed

import (
	"math"

	"github.com/parcelbright/tidewater/internal/router"
	"github.com/parcelbright/tidewater/internal/vector"
)

// tables finds a region's cells near a query, under each metric.
type tables [vector.Cosine + 1]*router.Table

func newTables(dim int, centres []float32) (t tables) {
	pieces := []*router.Piece{router.NewPiece(dim, centres)}
	for metric := range t {
		t[metric] = router.NewTable(vector.Metric(metric), pieces)
	}
	return t
}

// probing is the memory in which a Reader chooses cells.
type probing struct {
	probes []router.Probe
	cells  []uint32
}

// width says how widely to search, where 1 suits ten unfiltered neighbours at a
// recall of 0.95.
func (r *Reader) width(recall float32) float64 {
	if recall <= 0 {
		recall = 0.95
	}
	miss := max(1-float64(recall), 1e-4)
	rank := float64(max(r.q.Limit, 10)) / 10 / r.selectivity() // of the last hit, among all rows
	return math.Pow(0.05/miss, 0.5) * math.Pow(rank, 0.4)
}

// selectivity estimates the share of rows that pass the filter. When no row of the
// sample does, it is so small that the search takes in every cell.
func (r *Reader) selectivity() float64 {
	if r.q.Filter == nil {
		return 1
	}
	const sample = 256
	rows := 0
	for _, s := range r.scanned {
		rows += int(s.columns.rows)
	}
	tried, passed, next := 0, 0, 0
	for _, s := range r.scanned {
		for ; next < int(s.columns.rows); next += rows/sample + 1 {
			if tried++; r.passes(s, uint32(next)) {
				passed++
			}
		}
		next -= int(s.columns.rows)
	}
	if passed == 0 {
		return 1e-12
	}
	return float64(passed) / float64(tried)
}

// effort returns how many of a region's cells to search.
func effort(cells int, width float64) float64 {
	return math.Ceil(width * 4 * math.Pow(float64(cells), 0.36))
}

// probe starts a search of the nearest cells of each region. It returns how many
// those are, and whether they are all that there are.
func (r *Reader) probe(width float64) (n int, all bool) {
	r.searcher.Reset(r.q.Vector, r.q.Metric, r.q.Limit)
	p := &r.probing
	p.cells, all = p.cells[:0], true
	for _, s := range r.scanned {
		table, start := s.region.tables[r.q.Metric], len(p.cells)
		if table.Cells() > 0 {
			p.probes = table.Route(r.q.Vector, effort(table.Cells(), width), p.probes[:0])
			for _, probe := range p.probes {
				p.cells = append(p.cells, probe.Cell)
			}
		}
		cells := p.cells[start:]
		r.searcher.Scan(s.region.cells, cells, s.accept)
		s.region.probes.Add(uint64(len(cells)))
		all = all && len(cells) == table.Cells()
	}
	return len(p.cells), all
}
