package segment

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// Region is a region's cells and the rows in them.
type Region struct {
	Centres []float32 // one for each cell, end to end
	Lineage ivf.Lineage
	Block
}

// blockBytes is the size of a base file's parts: large enough that their
// directory is trivial, small enough to stay in a core's cache while loaded.
const blockBytes = 1 << 20

// entriesLabel marks the part of a base file that lists its rows' entries. Files from before cluster version 33 have none.
const entriesLabel = 1

// WriteBase stores a region's base file: its centres and their lineage, its rows' entries, and then its rows by cell.
func WriteBase(ctx context.Context, store blob.Store, name string, region *Region) error {
	size := region.encodedSize()
	perBlock := max(1, blockBytes*region.Len()/max(size, 1))
	byCell := region.byCell()
	blocks := slices.Collect(slices.Chunk(byCell, perBlock))
	b := newBuilder(baseFile, 2+len(blocks), 4*len(region.Centres)+32*len(region.Lineage.Moves)+region.entriesSize()+size)
	b.add(0, func(w *codec.Writer) {
		w.Floats(region.Centres)
		region.Lineage.Encode(w)
	})
	b.add(entriesLabel, func(w *codec.Writer) { region.encodeEntries(w, byCell) })
	for _, order := range blocks {
		b.add(0, func(w *codec.Writer) { region.encode(w, order) })
	}
	return b.put(ctx, store, name)
}

// Base is a base file, of which only the centres have been read.
type Base struct {
	Centres []float32
	Lineage ivf.Lineage // the zero value in a file that was written before there were any
	file    *file
}

// OpenBase reads a base file's centres, and none of its rows.
func OpenBase(ctx context.Context, store blob.Store, name string) (*Base, error) {
	f, err := open(ctx, store, name, baseFile)
	if err != nil {
		return nil, err
	}
	base := &Base{file: f}
	err = f.read(ctx, f.parts[:1], func(_ part, r *codec.Reader) error {
		base.Centres = r.Floats()
		if r.Len() > 0 {
			base.Lineage.Decode(r)
		}
		return f.finish(r)
	})
	if err != nil {
		return nil, err
	}
	return base, nil
}

// Blocks passes the rows to visit, which owns them, a block at a time and in
// order of cell. It stops at the first error.
func (b *Base) Blocks(ctx context.Context, visit func(*Block) error) error {
	return b.file.read(ctx, b.file.parts[1:], b.decoder(func(block *Block, _ Origin) error { return visit(block) }))
}

// Stream is Blocks for a visit that keeps nothing of them. It reuses their memory, and
// gives the origin of each block's first row.
func (b *Base) Stream(ctx context.Context, visit func(*Block, Origin) error) error {
	return b.file.stream(ctx, b.file.parts[1:], b.decoder(visit))
}

func (b *Base) entriesPart() (p part, found bool) {
	if parts := b.file.parts; len(parts) > 1 && parts[1].label == entriesLabel {
		return parts[1], true
	}
	return part{}, false
}

func (b *Base) decoder(visit func(*Block, Origin) error) func(part, *codec.Reader) error {
	return func(p part, r *codec.Reader) error {
		if p.label == entriesLabel {
			return nil // It is read only so that damage to it is found before the file is published.
		}
		block := decodeBlock(r)
		if err := b.file.finish(r); err != nil {
			return err
		}
		return visit(block, inBase|Origin(block.Precision)<<offsetBits|Origin(p.offset+rowsHeader))
	}
}
