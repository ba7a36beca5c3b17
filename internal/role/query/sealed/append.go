package sealed

import (
	"context"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
	"github.com/parcelbright/tidewater/internal/role/query/image"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// appender adds rows to regions, where no version shows them yet.
type appender struct {
	pacer
	buf   []float32
	block image.Block
	sweep sweep
}

// floatsPerWrite keeps one write to the local disk well inside a slice of work.
const floatsPerWrite = 1 << 16

// newRows is some rows on their way into a region.
type newRows struct {
	*segment.Block
	origins []segment.Origin
	// encoded has each row's rabitq.EncodedRow, if the rows were lent without their vectors.
	encoded []float32
}

func (b newRows) encodedRow(i int) rabitq.EncodedRow {
	length := len(b.encoded) / b.Len()
	return b.encoded[i*length:][:length]
}

// append adds all of b, or none of it. The caller must then add their keys to the key index.
func (a *appender) append(ctx context.Context, r *Region, b newRows) error {
	dim, first, codes := r.originals.dim, r.columns.rows, r.codes.Load()
	switch {
	case ctx.Err() != nil || b.Len() == 0:
		return ctx.Err()
	case int(first)+b.Len() > maxRows:
		return fmt.Errorf("region %s has outgrown %d rows", r.file, maxRows)
	case r.shelf.host.FieldsOnly:
		a.appendFields(r, b.Block)
		return nil
	case b.encoded == nil && b.Dim() != dim || int(slices.Max(b.Cells)) >= codes.Cells():
		return &segment.DamageError{File: r.file, Cause: fmt.Errorf("%d rows for it do not fit its cells", b.Len())}
	}
	if err := a.writeRecords(r, b); err != nil {
		return err
	}
	a.block.Reset(r.originals.salt, !r.originals.hasVector(first))
	for i, key := range b.Keys {
		row := first + uint32(i)
		if b.encoded == nil {
			vec := b.Vectors[i*dim:][:dim]
			r.columns.append(key, b.Attrs[i], vector.FingerprintOf(vec))
			codes.Add(int(b.Cells[i]), row, vec)
		} else {
			refinement, _ := codes.Split(b.encodedRow(i))
			r.columns.append(key, b.Attrs[i], refinement.Fingerprint())
			codes.AddEncoded(int(b.Cells[i]), row, b.encodedRow(i))
		}
		a.block.Add(image.Row{
			Key: key, Attrs: b.Attrs[i], Fingerprint: r.columns.fingerprint(row), Origin: b.origins[i],
			Cell: b.Cells[i], Codes: codes.LastCodes(int(b.Cells[i])),
		})
		r.uniform.note(&r.columns, b.Cells[i])
		a.step()
	}
	r.uniform.publish(&r.columns)
	r.image.WriteBack = r.shelf.host.searched()
	r.image.Append(&a.block)
	return nil
}

// writeRecords writes b's rows to the region's local file: their vectors if b has them and the
// collection's vector cache has room for them, and otherwise their refinements.
func (a *appender) writeRecords(r *Region, b newRows) error {
	o, first, codes, host := r.originals, r.columns.rows, r.codes.Load(), r.shelf.host
	vectorBytes := r.shelf.recordBytes(int64(b.Len()))
	if o.hasVector(first) && (b.encoded != nil || !r.shelf.hasRoom(vectorBytes)) {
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
			switch {
			case b.encoded != nil:
				refinement, _ := codes.Split(b.encodedRow(i))
				copy(record, refinement)
			case whole:
				copy(record, b.Vectors[i*o.dim:][:o.dim])
			default:
				codes.Refine(record[:o.refinementLen], int(b.Cells[i]), b.Vectors[i*o.dim:][:o.dim])
			}
			o.seal(first+uint32(i), record, b.origins[i])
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
		r.shelf.addCached(vectorBytes)
	}
	return nil
}
