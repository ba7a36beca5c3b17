package sealed

import (
	"context"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/disk"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/segment"
)

// appender adds rows to regions, where no version shows them yet.
type appender struct {
	pacer
	buf   []float32
	sweep sweep
}

// floatsPerWrite keeps one write to the local disk well inside a slice of work.
const floatsPerWrite = 1 << 16

// append adds all of b, or none of it.
func (a *appender) append(ctx context.Context, r *Region, b *segment.Block) (err error) {
	dim, first, codes := r.originals.dim, r.columns.rows, r.codes.Load()
	switch {
	case ctx.Err() != nil || b.Len() == 0:
		return ctx.Err()
	case b.Dim() != dim || int(slices.Max(b.Cells)) >= codes.Cells():
		return fmt.Errorf("%w: rows for %s do not fit its cells", segment.ErrDamaged, r.file)
	case int(first)+b.Len() > maxRows:
		return fmt.Errorf("region %s has outgrown %d rows", r.file, maxRows)
	}
	if err := disk.CheckRoom(r.originals.file.Name(), 4*len(b.Vectors)); err != nil {
		return err
	}
	next := first
	for vectors := range slices.Chunk(b.Vectors, floatsPerWrite/dim*dim) {
		if a.buf, err = r.originals.write(next, vectors, a.buf); err != nil {
			return err
		}
		// Left alone, the kernel writes every region's file at once each half minute, and
		// holds up any log on the same disk. A bulk load would rather have the page cache.
		if r.shelf.host.searched() {
			writeBehind(r.originals.file)
		}
		next += uint32(len(vectors) / dim)
		a.pause()
	}
	for i, key := range b.Keys {
		if i%keysAhead == 0 {
			r.shelf.keys.expect(min(keysAhead, b.Len()-i), func(j int) schema.Key { return b.Keys[i+j] })
		}
		row := first + uint32(i)
		r.columns.append(key, b.Attrs[i])
		codes.Add(int(b.Cells[i]), row, b.Vectors[i*dim:][:dim])
		r.shelf.keys.add(key, placeOf(r.slot, row))
		a.step()
	}
	return nil
}
