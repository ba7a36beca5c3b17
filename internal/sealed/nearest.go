package sealed

import (
	"context"

	"github.com/parcelbright/tidewater/internal/protocol"
)

// quickCells is how many cells a quick Reader will search: some milliseconds' worth.
const quickCells = 4096

// nearest searches the cells near the query, and more of them until it has enough.
func (r *Reader) nearest(ctx context.Context, m *protocol.ReadSealed) error {
	r.scanned = r.scanned[:0]
	for _, s := range r.sources[:r.asked] {
		if s.region.metric == r.q.Metric {
			r.scanned = append(r.scanned, s)
		} else if err := r.scan(ctx, s); err != nil { // its codes were made for another metric
			return err
		}
	}
	if r.original == nil {
		r.original = r.readOriginal
	}
	for width := r.width(m.Recall); ; width *= 8 {
		cells, all := r.probe(width)
		if !r.Patient && cells > quickCells {
			return ErrSlow
		}
		hits, err := r.searcher.Finish(r.original)
		if err != nil {
			return err
		}
		if len(hits) == r.q.Limit || all {
			for _, hit := range hits {
				r.offer(r.scanned[hit.Source], hit.Row, hit.Distance)
			}
			return nil
		}
	}
}

func (r *Reader) readOriginal(source int, row uint32, dst []float32) error {
	vec, err := r.vector(r.scanned[source], row)
	copy(dst, vec)
	return err
}
