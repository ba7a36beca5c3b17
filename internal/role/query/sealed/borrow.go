package sealed

import (
	"context"
	"errors"
	"fmt"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// This file copies a region from one node to another, without the object store. A row whose
// vector is in the lender's cache travels as that vector, and any other as its codes and refinement.

// ErrNeedsVectors means that a lender's codes are of no use to this node, which must encode the
// region itself.
var ErrNeedsVectors = errors.New("the region must be loaded from its vectors")

// Pager returns the page of a loan that starts at a cursor. The first is at zero.
type Pager func(cursor uint64) (protocol.Page, error)

// Borrow is Load from another node's pages of a published view, which is where the region then is.
func (s *Shelf) Borrow(ctx context.Context, spec *view.Region, v *view.View, metric vector.Metric, fetch Pager) (*Region, error) {
	page, err := fetch(0)
	if err != nil {
		return nil, err
	}
	header, dim := page.Header, s.schema.Dim
	if header == nil {
		return nil, fmt.Errorf("another owner's copy of region %d has no header", spec.ID)
	}
	if header.Metric != encoding(spec.Normalized, metric) {
		return nil, fmt.Errorf("%w: the lender has encoded region %d for another metric", ErrNeedsVectors, spec.ID)
	}
	index, err := rabitq.NewFromExport(header.Metric, dim, rabitq.Centroids{Rotated: header.Centroids, Origin: header.Origin, Checksum: header.Checksum})
	if err != nil {
		return nil, fmt.Errorf("copying region %d from another owner: %w", spec.ID, err)
	}
	// A collection that fits in the cache must be readable while the store is down. Its lender
	// may still lack some vectors, for instance because the collection used to be larger. A large
	// collection takes the loan as it is, and its vectors are fetched later: see ToReload.
	fitsCache := v.VectorBytes(dim) <= min(s.host.VectorCache, view.AssuredVectorBytes)
	r, err := s.load(ctx, spec, v.Frontier, index, func(add addRows) error {
		for {
			if fitsCache && len(page.Encoded) > 0 {
				return fmt.Errorf("%w: the lender has not kept those of region %d", ErrNeedsVectors, spec.ID)
			}
			rows, err := lentRows(&page, index)
			if err != nil {
				return fmt.Errorf("copying region %d from another owner: %w", spec.ID, err)
			}
			if err := add(rows); err != nil || page.Next == 0 {
				return err
			}
			pace := paceOf(ctx)
			if page.Urgent && pace != 0 {
				pace = urgentPace
			}
			if err := s.host.awaitBytes(ctx, pace, &s.host.flows.borrowed, pageBytes); err != nil {
				return err
			}
			page, err = fetch(page.Next)
			if err != nil {
				return err
			}
		}
	})
	if err == nil {
		r.buried = header.Dead
	}
	return r, err
}

// lentRows checks a page of a loan, and returns its rows.
func lentRows(page *protocol.Page, index *rabitq.Index) (newRows, error) {
	n := page.Rows.Len()
	if len(page.Origins) != n || len(page.Cells) != n || len(page.Encoded) > 0 && len(page.Encoded) != n*index.EncodedLen() {
		return newRows{}, fmt.Errorf("the parts of a page do not all have its %d rows", n)
	}
	rows := newRows{Block: &segment.Block{Rows: page.Rows, Cells: page.Cells}, origins: make([]segment.Origin, n)}
	for i, origin := range page.Origins {
		rows.origins[i] = segment.Origin(origin)
	}
	if len(page.Encoded) == 0 {
		return rows, nil
	}
	rows.encoded = page.Encoded
	for i, c := range page.Cells {
		if err := index.Verify(int(c), rows.encodedRow(i)); err != nil {
			return newRows{}, err
		}
	}
	return rows, nil
}

// loan adds to a page what a new owner needs and a compaction does not.
type loan struct {
	index     *rabitq.Index
	first     uint32            // the row at which the page starts
	positions []rabitq.Position // of the rows from first onward
	room      []float32         // for the encoded rows
}

// add gives the page a row's cell. If the row has a refinement and no vector, it adds the encoded row too.
func (l *loan) add(page *protocol.Page, row uint32, refinement rabitq.Refinement) error {
	at := l.positions[row-l.first]
	if at.Place < 0 {
		return errors.New("no cell holds it")
	}
	page.Cells = append(page.Cells, uint32(at.Cell))
	if refinement == nil {
		return nil
	}
	start := len(page.Encoded)
	page.Encoded = l.room[:start+l.index.EncodedLen()]
	return l.index.ExportRow(page.Encoded[start:], at, refinement)
}

func (p *part) loanHeader(index *rabitq.Index) (*protocol.LoanHeader, error) {
	c, err := index.ExportCentroids()
	if err != nil {
		return nil, p.region.damage(fmt.Errorf("%s: %w", p.region.file, err))
	}
	return &protocol.LoanHeader{Metric: index.Metric(), Centroids: c.Rotated, Origin: c.Origin, Checksum: c.Checksum, Dead: p.dead()}, nil
}
