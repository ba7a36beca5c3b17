package indexer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Lender fetches a page of rows from a query node.
type Lender func(context.Context, transport.Addr, protocol.AskPage) (protocol.Page, error)

// holding returns what a region holds in a job's view: by asking its owners, who have
// applied the deltas already, if the job prefers that, it is much cheaper, or a file is damaged. It also returns
// the damaged files that it did without.
//
// One node's mistake, which loading again would cure, must not become a base file. So owners
// are never believed if they differ, or have differed, even when the job must fail instead.
func (w *Worker) holding(ctx context.Context, job protocol.CompactJob, r view.Region) (h *segment.Holding, damaged []string, err error) {
	v, dim := job.View, job.Dim
	if w.Lender != nil && !job.Disputed && len(r.Owners) >= 2 && (job.PreferOwners || v.WorthBorrowing(&r, dim)) {
		h, err := w.borrowVerified(ctx, job, r)
		if err == nil {
			return h, nil, nil
		}
	}
	holdings, err := segment.Replay(ctx, w.store, []view.Region{r}, v)
	if err == nil {
		return holdings[0], nil, nil
	}
	if !errors.Is(err, segment.ErrDamaged) || w.Lender == nil {
		return nil, nil, err
	}
	if job.Disputed {
		return nil, nil, fmt.Errorf("%w, and the region cannot be mended from owners that have disagreed", err)
	}
	// One owner may have the only copy left, since the others cannot load it again.
	h, borrowErr := w.borrow(ctx, r.Owners, 1, v, r, dim)
	if borrowErr != nil {
		return nil, nil, fmt.Errorf("%w, and the region cannot be mended: %v", err, borrowErr)
	}
	return h, segment.DamagedFiles(err), nil
}

// borrowVerified returns rows on which two owners agree. If they have already reported the same
// digest, only one need lend its rows, and those are checked against it.
func (w *Worker) borrowVerified(ctx context.Context, job protocol.CompactJob, r view.Region) (h *segment.Holding, err error) {
	if job.Agreed == nil {
		return w.borrow(ctx, r.Owners[:2], 2, job.View, r, job.Dim)
	}
	for i := range 2 {
		lender := r.Owners[(int(r.ID)+i)%len(r.Owners)] // The owners share the work of lending.
		h, err = w.borrow(ctx, []transport.Addr{lender}, 1, job.View, r, job.Dim)
		if err == nil && (h.Len() != job.Agreed.Live || h.Digest() != job.Agreed.Digest) {
			return nil, fmt.Errorf("%s lent other rows than the owners reported", lender)
		}
		if err == nil {
			break
		}
	}
	return h, err
}

// borrow returns a region's rows if at least the needed number of owners lend them, and all
// that do give the very same rows. It leaves every row in cell zero, since compaction draws
// the cells again. Where an owner has only a vector's hash, the vector is read from the region's files.
func (w *Worker) borrow(ctx context.Context, owners []transport.Addr, needed int, v *view.View, r view.Region, dim int) (*segment.Holding, error) {
	ask := protocol.AskPage{Collection: v.Collection, Stamp: v.Stamp, Region: r.ID}
	var rows segment.Block
	var wants []segment.Want
	var wanted []int // the position in rows of each of wants
	files, blank := &segment.Files{Region: r.ID, Base: r.File, Deltas: [][]view.Delta{v.Deltas, view.Runs(v.Checkpoints, r.ID)}}, make([]float32, dim)
	var agreed []uint64
	var failures error
	// Only the first owner's rows are kept. If it fails, the next one takes its place.
	for ; len(owners) >= needed && agreed == nil; owners = owners[1:] {
		rows, wants, wanted = newBlock(r.Rows+r.Added, dim), nil, nil
		digests, errs := make([]uint64, len(owners)), make([]error, len(owners))
		var reads panics.Group
		for i, owner := range owners {
			reads.Go(func() error {
				digests[i], errs[i] = w.readPages(ctx, owner, ask, len(owners) > 1, func(page *protocol.Page) {
					if i > 0 {
						return
					}
					for j := range page.Rows.Len() {
						row := page.Rows.Row(j)
						if len(page.Hashes) > 0 {
							wants = append(wants, segment.Want{Files: files, Key: row.Key, Origin: segment.Origin(page.Origins[j]), Hash: page.Hashes[j]})
							wanted, row.Vector = append(wanted, rows.Len()), blank
						}
						rows.Add(row, 0)
					}
				})
				return nil
			})
		}
		if err := reads.Wait(); err != nil {
			return nil, err
		}
		failures = errors.Join(failures, errors.Join(errs...))
		for i, digest := range digests {
			if errs[0] == nil && errs[i] == nil {
				agreed = append(agreed, digest)
			}
		}
	}
	if len(agreed) < needed {
		return nil, errors.Join(errors.New("too few owners lent its rows"), failures)
	}
	if len(slices.Compact(agreed)) > 1 {
		return nil, errors.New("its owners hold different rows")
	}
	for i, position := range wanted {
		wants[i].Vector = rows.Vectors[position*dim:][:dim]
	}
	if err := w.fetcher.Fetch(ctx, wants); err != nil {
		return nil, err
	}
	h := &segment.Holding{Region: segment.Region{Block: rows}, Dropped: max(0, r.Rows+r.Added-rows.Len())}
	base, err := segment.OpenBase(ctx, w.store, r.File)
	if err == nil {
		h.Centres = base.Centres
	} else if !errors.Is(err, segment.ErrDamaged) { // Cells can be drawn from nothing.
		return nil, err
	}
	return h, nil
}

// readPages passes an owner's pages to take, and returns a digest of their rows that ignores
// their order. That is 0 unless it is to be compared.
func (w *Worker) readPages(ctx context.Context, owner transport.Addr, ask protocol.AskPage, compared bool, take func(*protocol.Page)) (digest uint64, err error) {
	var encoded codec.Writer
	for {
		page, err := w.Lender(ctx, owner, ask)
		if err != nil {
			return 0, err
		}
		for i := 0; compared && i < page.Rows.Len(); i++ {
			row := page.Rows.Row(i)
			encoded.Buf = encoded.Buf[:0]
			row.Key.Encode(&encoded)
			if len(page.Hashes) > 0 {
				page.Hashes[i].Encode(&encoded)
			} else {
				vector.Hash(row.Vector).Encode(&encoded)
			}
			encoded.Bytes(row.Attrs)
			digest += xxhash.Sum64(encoded.Buf)
		}
		take(&page)
		ask.Cursor = page.Next
		if ask.Cursor == 0 {
			return digest, nil
		}
	}
}
