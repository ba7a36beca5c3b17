package indexer

import (
	"context"

	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
)

// borrowAbove is how many times its own size a region's deltas must weigh before
// its rows are borrowed. Replaying reads every key that the whole collection has
// changed, so it costs each region in proportion to the number of regions. The
// ratio is passed at some tens of millions of rows. Below that the files are
// preferred, as a check on the query nodes.
const borrowAbove = 256

// Lender fetches a page of rows from a query node.
type Lender func(context.Context, transport.Addr, protocol.AskPage) (protocol.Page, error)

// holding returns what a region holds in a view: by asking an owner, who has
// applied the deltas already, if that is much cheaper and one can tell.
func (w *Worker) holding(ctx context.Context, v *view.View, r view.Region, dim int) (*segment.Holding, error) {
	deltaBytes := 0
	for _, d := range v.DeltasAfter(r.Base) {
		deltaBytes += d.Bytes
	}
	if w.Lender != nil && deltaBytes > borrowAbove*(r.Bytes+4*dim*r.Added) {
		for _, owner := range r.Owners {
			if h, err := w.borrow(ctx, owner, v, r, dim); err == nil {
				return h, nil
			}
		}
	}
	holdings, err := segment.Replay(ctx, w.store, []view.Region{r}, v.Deltas)
	if err != nil {
		return nil, err
	}
	return holdings[0], nil
}

// borrow leaves every row in cell zero, since compaction draws the cells again.
func (w *Worker) borrow(ctx context.Context, owner transport.Addr, v *view.View, r view.Region, dim int) (*segment.Holding, error) {
	rows := newBlock(r.Rows+r.Added, dim)
	for ask := (protocol.AskPage{Collection: v.Collection, Stamp: v.Stamp, Region: r.ID}); ; {
		page, err := w.Lender(ctx, owner, ask)
		if err != nil {
			return nil, err
		}
		for i := range page.Rows.Len() {
			rows.Add(page.Rows.Row(i), 0)
		}
		if ask.Cursor = page.Next; ask.Cursor == 0 {
			break
		}
	}
	base, err := segment.OpenBase(ctx, w.store, r.File)
	if err != nil {
		return nil, err
	}
	return &segment.Holding{Region: segment.Region{Centres: base.Centres, Block: rows}, Dropped: max(0, r.Rows+r.Added-rows.Len())}, nil
}
