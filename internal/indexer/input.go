package indexer

import (
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/panics"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
)

// Lender fetches a page of rows from a query node.
type Lender func(context.Context, transport.Addr, protocol.AskPage) (protocol.Page, error)

// holding returns what a region holds in a job's view: by asking its owners, who have
// applied the deltas already, if that is much cheaper or a file is damaged.
func (w *Worker) holding(ctx context.Context, job protocol.CompactJob, r view.Region) (*segment.Holding, error) {
	v, dim := job.View, job.Dim
	if w.Lender != nil && !job.Disputed && len(r.Owners) >= 2 && v.WorthBorrowing(&r, dim) {
		if h := w.borrow(ctx, r.Owners[:2], v, r, dim); h != nil {
			return h, nil
		}
	}
	holdings, err := segment.Replay(ctx, w.store, []view.Region{r}, v.Deltas)
	if errors.Is(err, segment.ErrDamaged) && w.Lender != nil {
		for owner := range slices.Chunk(r.Owners, 1) { // One may have the only copy left.
			if h := w.borrow(ctx, owner, v, r, dim); h != nil {
				return h, nil
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return holdings[0], nil
}

// borrow returns nil unless the owners give the very same rows: one node's mistake,
// which loading again would cure, must not become a base file. It leaves every row
// in cell zero, since compaction draws the cells again.
func (w *Worker) borrow(ctx context.Context, owners []transport.Addr, v *view.View, r view.Region, dim int) *segment.Holding {
	rows, ask := newBlock(r.Rows+r.Added, dim), protocol.AskPage{Collection: v.Collection, Stamp: v.Stamp, Region: r.ID}
	digests := make([]uint64, len(owners))
	var group panics.Group
	for i, owner := range owners {
		group.Go(func() (err error) {
			digests[i], err = w.readPages(ctx, owner, ask, func(row schema.Row) {
				if i == 0 {
					rows.Add(row, 0)
				}
			})
			return err
		})
	}
	if group.Wait() != nil || len(slices.Compact(digests)) > 1 {
		return nil
	}
	h := &segment.Holding{Region: segment.Region{Block: rows}, Dropped: max(0, r.Rows+r.Added-rows.Len())}
	if base, err := segment.OpenBase(ctx, w.store, r.File); err == nil {
		h.Centres = base.Centres
	} else if !errors.Is(err, segment.ErrDamaged) { // Cells can be drawn from nothing.
		return nil
	}
	return h
}

// readPages passes an owner's rows to take, and returns a digest that ignores their order.
func (w *Worker) readPages(ctx context.Context, owner transport.Addr, ask protocol.AskPage, take func(schema.Row)) (digest uint64, err error) {
	var encoded codec.Writer
	for {
		page, err := w.Lender(ctx, owner, ask)
		if err != nil {
			return 0, err
		}
		for i := range page.Rows.Len() {
			row := page.Rows.Row(i)
			encoded.Buf = encoded.Buf[:0]
			row.Key.Encode(&encoded)
			encoded.Floats(row.Vector)
			encoded.Bytes(row.Attrs)
			digest += xxhash.Sum64(encoded.Buf)
			take(row)
		}
		if ask.Cursor = page.Next; ask.Cursor == 0 {
			return digest, nil
		}
	}
}
