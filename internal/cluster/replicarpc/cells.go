package replicarpc

import (
	"encoding/binary"
	"math/bits"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// encodeCells gives every cell the same few bytes. A search has hundreds, and varints of mixed lengths are slow to read.
func encodeCells(w *codec.Writer, cells []schema.Tag) {
	var all schema.Tag
	for _, c := range cells {
		all.Region, all.Cell = all.Region|c.Region, all.Cell|c.Cell
	}
	cellBits := bits.Len32(all.Cell)
	size := max(1, (bits.Len32(all.Region)+cellBits+7)/8)
	w.Byte(byte(cellBits))
	w.Byte(byte(size))
	w.Count(len(cells))
	buf := w.Buf
	for _, c := range cells {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(c.Region)<<cellBits|uint64(c.Cell))[:len(buf)+size]
	}
	w.Buf = buf
}

// decodeCells reads what encodeCells wrote, into the memory of an earlier list. Empty reads as nil.
func decodeCells(r *codec.Reader, cells []schema.Tag) []schema.Tag {
	cellBits, size := r.Byte(), int(r.Byte())
	if cellBits > 32 || size < 1 || size > 8 {
		r.Fail("the size of a cell is out of range")
		return nil
	}
	cells = resized(cells, r.Count(size))
	packed := r.Take(len(cells) * size)
	for i := range cells {
		var both uint64
		for j, b := range packed[i*size:][:size] {
			both |= uint64(b) << (8 * j)
		}
		cells[i] = schema.Tag{Region: uint32(both >> cellBits), Cell: uint32(both & (1<<cellBits - 1))}
	}
	return cells
}
