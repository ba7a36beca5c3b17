package sealed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
	"github.com/parcelbright/tidewater/internal/role/query/image"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// This file loads a region from the files that an earlier process left. The object store lists the
// region's live rows, each with a hash of all its contents. The image only supplies the codes of those that it has.
// So it may be of any age, have rows of views that were never published, or end anywhere.

// ErrNoImage means that a region must be loaded from the store or from another owner.
var ErrNoImage = errors.New("the node has no image of the region")

// imageBuffers spares each region the cost of fresh pages.
var imageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Restore is Load from an image that Host.FindImages found. It reads from the store only the rows that the
// image lacks, and also returns how many it did not lack. After an error, Load can still succeed.
func (s *Shelf) Restore(ctx context.Context, spec *view.Region, metric vector.Metric, checkpoints ...view.Checkpoint) (_ *Region, rows int, err error) {
	if _, found := s.host.images.unclaimed(spec.File); !found {
		return nil, 0, ErrNoImage
	}
	stored, err := s.opener.OpenStored(ctx, s.host.store, []view.Region{*spec}, checkpoints)
	if err != nil {
		return nil, 0, err
	}
	entries, err := segment.ReadEntries(ctx, stored)
	if err != nil {
		return nil, 0, err
	}
	work := restoration{shelf: s, stored: stored[0], entries: make([]segment.Entry, entries[0].Len())}
	if err := entries[0].Visit(func(position int, e *segment.Entry) { work.entries[position] = *e }); err != nil {
		return nil, 0, err
	}
	path, claimed := s.host.images.claim(spec.File) // Only now, so that an outage of the store costs no image.
	if !claimed {
		return nil, 0, ErrNoImage
	}
	work.path = path
	r, err := work.run(ctx, spec, encoding(spec.Normalized, metric))
	if err != nil {
		return nil, 0, errors.Join(err, removeFiles(path))
	}
	return r, work.live.count(), nil
}

// restoration is the loading of one region from its image.
type restoration struct {
	shelf   *Shelf
	path    string
	stored  *segment.Stored
	entries []segment.Entry // by position

	image *image.Image
	index *rabitq.Index
	live  bitmap // the rows of the image that the region has
	skip  []bool // the positions that are dead, or are in live
}

func (w *restoration) run(ctx context.Context, spec *view.Region, metric vector.Metric) (*Region, error) {
	buffer := imageBuffers.Get().(*bytes.Buffer)
	defer imageBuffers.Put(buffer)
	if err := w.read(buffer, spec); err != nil {
		return nil, err
	}
	if w.image.Metric != metric {
		return nil, fmt.Errorf("%w: it is for another metric", image.ErrUnusable)
	}
	if err := w.match(); err != nil {
		return nil, err
	}
	r, err := w.build(ctx, spec, w.stored.Through, func(add addRows) error {
		return w.stored.Stream(ctx, w.skip, func(b *segment.Block, origins []segment.Origin) error {
			return add(newRows{Block: b, origins: origins})
		})
	})
	if err != nil {
		return nil, err
	}
	return r.checked(w.stored)
}

// build makes a region, as of a time, of the image's live rows and of those that the image lacks.
func (w *restoration) build(ctx context.Context, spec *view.Region, at hlc.Timestamp, lacking func(addRows) error) (*Region, error) {
	writer, err := w.image.Resume(w.path + imageSuffix)
	if err != nil {
		return nil, err
	}
	originals, err := reopenOriginals(w.path+originalsSuffix, w.shelf.schema.Dim, w.image.Blocks)
	if err != nil {
		return nil, err
	}
	r, err := w.shelf.newRegion(spec, w.index, originals, writer)
	if err != nil {
		return nil, err
	}
	err = r.fill(at, func() error {
		a := appender{pacer: w.shelf.host.newPacer()}
		if err := w.addRows(ctx, r, &a.pacer); err != nil {
			return err
		}
		return lacking(func(rows newRows) error { return a.append(ctx, r, rows) })
	})
	if err != nil {
		return nil, err
	}
	for row := range originals.reopenedRows() {
		if !w.live.has(row) {
			r.settled.hide(row)
			r.shed++
		}
	}
	return r, nil
}

// read parses the image, as far as the file of vectors has its rows too, and makes an empty index for it.
func (w *restoration) read(buffer *bytes.Buffer, spec *view.Region) error {
	file, err := os.Open(w.path + imageSuffix)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer.Reset()
	if _, err := buffer.ReadFrom(file); err != nil {
		return err
	}
	w.image, err = image.Parse(buffer.Bytes())
	if err != nil {
		return err
	}
	dim := w.shelf.schema.Dim
	if w.image.File != spec.File || w.image.Dim != dim {
		return fmt.Errorf("%w: it is for %+v", image.ErrUnusable, w.image.Header)
	}
	info, err := os.Stat(w.path + originalsSuffix)
	if err != nil {
		return err
	}
	w.image.Blocks = recordedBlocks(w.image.Blocks, dim, info.Size())
	w.index, err = rabitq.NewFromExport(w.image.Metric, dim, w.image.Centroids)
	return err
}

// match finds a row of the image for as many live positions as it can. It drops the blocks after
// the last such row, which hold the rows of later deltas. Those are applied from the store as usual.
func (w *restoration) match() error {
	w.skip = make([]bool, len(w.entries))
	copy(w.skip, w.stored.Dead())

	// This is a hash table with linear probing, of the live positions counted from 1.
	slots, seed := make([]int32, 2<<bits.Len(uint(len(w.entries)))), rand.Uint64()
	mask := uint64(len(slots) - 1)
	home := func(hash uint64) uint64 { return codec.Mix(hash^seed) & mask }
	for position := range w.entries {
		if w.skip[position] {
			continue
		}
		at := home(w.entries[position].Hash)
		for slots[at] != 0 {
			at = (at + 1) & mask
		}
		slots[at] = int32(position) + 1
	}

	// If several rows fit a position, the last is taken. The others were of views that were never published.
	rowAt, rows := make([]uint32, len(w.entries)), uint32(0) // counted from 1
	visit := func(row *image.Row) {
		rows++
		if int(row.Cell) >= w.index.Cells() || len(row.Codes) != w.index.CodesBytes() {
			return
		}
		entry := segment.Entry{Key: row.Key, Hash: segment.RowHash(row.Key, row.Attrs, row.Fingerprint)}
		for at := home(entry.Hash); slots[at] != 0; at = (at + 1) & mask {
			position := int(slots[at] - 1)
			if w.entries[position] == entry && w.stored.LeadsTo(row.Origin, position) {
				rowAt[position] = rows
				return
			}
		}
	}
	for i := range w.image.Blocks {
		if err := w.image.Blocks[i].Visit(visit); err != nil {
			return err
		}
	}

	w.live = bitmap(nil).copyFor(rows)
	last := uint32(0)
	for position, row := range rowAt {
		if row != 0 {
			w.live.add(row - 1)
			w.skip[position], last = true, max(last, row)
		}
	}
	for i, block := range slices.Backward(w.image.Blocks) {
		rows -= uint32(block.Rows)
		if rows < last {
			break
		}
		w.image.Blocks = w.image.Blocks[:i]
	}
	return nil
}

// addRows gives an empty region the image's rows. Each keeps its number, which locates its record in the
// file of vectors. So those that are not live are added too, but without their codes and attributes.
func (w *restoration) addRows(ctx context.Context, r *Region, pacer *pacer) error {
	visit := func(row *image.Row) {
		number := r.columns.rows
		if w.live.has(number) {
			r.columns.append(row.Key, row.Attrs, row.Fingerprint)
			w.index.AddCodes(int(row.Cell), number, row.Codes)
			r.uniform.note(&r.columns, row.Cell)
		} else {
			r.columns.append(row.Key, nil, row.Fingerprint)
		}
		pacer.step()
	}
	for i := range w.image.Blocks {
		if err := errors.Join(ctx.Err(), w.image.Blocks[i].Visit(visit)); err != nil {
			return err
		}
	}
	r.uniform.publish(&r.columns)
	return nil
}
