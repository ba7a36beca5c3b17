package sealed

import (
	"math"

	"github.com/parcelbright/tidewater/internal/router"
	"github.com/parcelbright/tidewater/internal/vector"
)

func newTable(metric vector.Metric, dim int, centres []float32) *router.Table {
	return router.NewTable(metric, []*router.Piece{router.NewPiece(dim, centres)})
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
		recall = 0.96 // Under churn at 10M rows, aiming at 0.95 gave no more than that.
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

// effort returns how many of a region's cells to search, when the collection has
// that many rows. The more there are, the nearer a region's share of the answer lies.
// It is fitted to a recall of 0.96 on the synthetic workload, at 1M and 10M rows in
// regions of 10 to 4,000 cells: see journal/query-node.md.
func effort(cells, rows int, width float64) float64 {
	return math.Round(1 + width*1.22*math.Pow(float64(max(rows, 1))/1e6, -0.235)*math.Sqrt(float64(cells)))
}

// probe starts a search of the nearest cells of each region. It returns how many
// those are, and whether they are all that there are.
func (r *Reader) probe(width float64) (n int, all bool) {
	r.searcher.Reset(r.q.Vector, r.q.Metric, r.q.Limit)
	p := &r.probing
	p.cells, all = p.cells[:0], true
	for _, s := range r.scanned {
		table, start := s.region.table, len(p.cells)
		if table.Cells() > 0 {
			p.probes = table.Route(r.q.Vector, effort(table.Cells(), r.viewRows, width), p.probes[:0])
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
