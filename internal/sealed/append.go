package sealed

import (
	"context"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/disk"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/vector"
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
func (a *appender) append(ctx context.Context, r *Region, b *segment.Block, origins []segment.Origin) error {
	dim, first, codes := r.originals.dim, r.columns.rows, r.codes.Load()
	switch {
	case ctx.Err() != nil || b.Len() == 0:
		return ctx.Err()
	case b.Dim() != dim || int(slices.Max(b.Cells)) >= codes.Cells():
		return fmt.Errorf("%w: rows for %s do not fit its cells", segment.ErrDamaged, r.file)
	case int(first)+b.Len() > maxRows:
		return fmt.Errorf("region %s has outgrown %d rows", r.file, maxRows)
	}
	if err := a.writeRecords(r, b, origins); err != nil {
		return err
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

// writeRecords writes b's rows to the region's local file: their vectors if the collection's
// vector cache has room for them, and otherwise their refinements.
func (a *appender) writeRecords(r *Region, b *segment.Block, origins []segment.Origin) error {
	o, first, codes, host := r.originals, r.columns.rows, r.codes.Load(), r.shelf.host
	vectorBytes := 4 * int64(b.Len()*o.stride())
	if o.hasVector(first) && r.shelf.cachedBytes.Load()+vectorBytes > host.VectorCache {
		o.firstRefined.Store(first)
	}
	whole, length := o.hasVector(first), o.length(first, first+1)
	if err := disk.CheckRoom(o.file.Name(), 4*length*b.Len()); err != nil {
		return err
	}
	for start, perWrite := 0, floatsPerWrite/o.dim; start < b.Len(); start += perWrite {
		a.buf = vector.Resize(a.buf, min(perWrite, b.Len()-start)*length)
		i := start
		for record := range slices.Chunk(a.buf, length) {
			vec := b.Vectors[i*o.dim:][:o.dim]
			if whole {
				copy(record, vec)
			} else {
				codes.Refine(record[:o.refinementLen], int(b.Cells[i]), vec)
			}
			o.seal(first+uint32(i), record, origins[i])
			i++
		}
		if err := o.write(first+uint32(start), a.buf); err != nil {
			return err
		}
		// Left alone, the kernel writes every region's file at once each half minute, and
		// holds up any log on the same disk. A bulk load would rather have the page cache.
		if host.searched() {
			o.writeBack(first + uint32(i))
		}
		a.pause()
	}
	if whole {
		o.cachedBytes += vectorBytes
		r.shelf.cachedBytes.Add(vectorBytes)
	}
	return nil
}
