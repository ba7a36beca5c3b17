package sealed

import (
	"context"
	"fmt"

	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/view"
)

// Pager returns a page of a region's rows. The first, at cursor 0, must list the cells.
type Pager func(cursor uint64) (protocol.Page, error)

// Borrow is Load from another node's pages of a published view, which is where the region
// then is. Vectors that the lender does not have are read from the view's files.
func (s *Shelf) Borrow(ctx context.Context, spec *view.Region, v *view.View, metric vector.Metric, page Pager) (*Region, error) {
	first, err := page(0) // before the store is troubled
	if err != nil {
		return nil, err
	}
	r, err := s.load(ctx, spec, v.Frontier, metric, func(_ *segment.Base, add addRows) (err error) {
		for p, cells := first, first.Cells; p.Rows.Len() <= len(cells); {
			origins, err := s.completePage(ctx, &p, &segment.Files{Region: spec.ID, Base: spec.File, Deltas: [][]view.Delta{v.Deltas}})
			if err != nil {
				return err
			}
			if err := add(&segment.Block{Rows: p.Rows, Cells: cells[:p.Rows.Len()]}, origins); err != nil {
				return err
			}
			if cells = cells[p.Rows.Len():]; p.Next == 0 && len(cells) == 0 {
				return nil
			} else if p.Next == 0 {
				break
			}
			if p, err = page(p.Next); err != nil {
				return err
			}
		}
		return fmt.Errorf("the pages of region %d do not hold the %d rows promised", spec.ID, len(first.Cells))
	})
	if err == nil {
		r.buried = first.Dead
	}
	return r, err
}

// completePage fetches the vectors of a page that has only their hashes, and returns its rows' origins.
func (s *Shelf) completePage(ctx context.Context, p *protocol.Page, files *segment.Files) ([]segment.Origin, error) {
	if len(p.Origins) != p.Rows.Len() {
		return nil, fmt.Errorf("a page of region %d has %d rows and %d origins", files.Region, p.Rows.Len(), len(p.Origins))
	}
	origins := make([]segment.Origin, len(p.Origins))
	for i, origin := range p.Origins {
		origins[i] = segment.Origin(origin)
	}
	if len(p.Hashes) == 0 {
		return origins, nil
	}
	dim, wants := s.schema.Dim, make([]segment.Want, len(p.Hashes))
	p.Rows.Vectors = make([]float32, len(wants)*dim)
	for i, hash := range p.Hashes {
		wants[i] = segment.Want{Files: files, Key: p.Rows.Keys[i], Origin: origins[i], Hash: hash, Vector: p.Rows.Vectors[i*dim:][:dim]}
	}
	return origins, s.host.fetcher.Fetch(ctx, wants)
}

// Cells adds to a region's first page what a node needs to Borrow it.
func (s *Snapshot) Cells(id view.RegionID, page *protocol.Page) {
	p := s.byID[id]
	codes, pacer := p.region.pinCodes(), s.shelf.host.newPacer()
	defer codes.unpin()
	cells := make([]uint32, p.columns.rows)
	for cell := range codes.Cells() {
		for place := range codes.Rows(cell) {
			if row := codes.Row(cell, place); row < p.columns.rows {
				cells[row] = uint32(cell)
			}
			pacer.step()
		}
	}
	page.Cells, page.Dead = cells[:0], p.dead()
	for row := range p.live.all() {
		page.Cells = append(page.Cells, cells[row])
	}
}
