package segment

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
)

// Block is some rows of one region, each with its cell. Writers take the rows in
// any order, and readers return them sorted by cell.
type Block struct {
	schema.Rows
	Cells []uint32 // as long as Keys
}

// Add appends a row. It copies the vector and shares the attributes.
func (b *Block) Add(row schema.Row, cell uint32) {
	b.Append(row)
	b.Cells = append(b.Cells, cell)
}

// Retain drops, in place, the rows that keep rejects.
func (b *Block) Retain(keep func(i int) bool) {
	n, dim := 0, b.Dim()
	for i := range b.Len() {
		if keep(i) {
			b.Keys[n], b.Attrs[n], b.Cells[n] = b.Keys[i], b.Attrs[i], b.Cells[i]
			copy(b.Vectors[n*dim:], b.Vectors[i*dim:][:dim])
			n++
		}
	}
	b.Keys, b.Attrs, b.Cells, b.Vectors = b.Keys[:n], b.Attrs[:n], b.Cells[:n], b.Vectors[:n*dim]
}

// encodedSize returns a little more than the bytes that b takes in a file.
func (b *Block) encodedSize() int { return b.Size() + 8*b.Len() }

// byCell returns the positions of b's rows in the order in which they are stored.
func (b *Block) byCell() []int32 {
	order := make([]int32, b.Len())
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(i, j int32) int { return cmp.Or(cmp.Compare(b.Cells[i], b.Cells[j]), cmp.Compare(i, j)) })
	return order
}

func (b *Block) encode(w *codec.Writer, order []int32) {
	encodeRows(w, len(order), b.Dim(), func(i int) schema.Row { return b.Row(int(order[i])) })
	for _, i := range order {
		w.Uint(uint64(b.Cells[i]))
	}
}

func decodeBlock(r *codec.Reader) *Block {
	b := &Block{Rows: decodeRows(r)}
	b.Cells = make([]uint32, b.Len())
	for i := range b.Cells {
		b.Cells[i] = uint32(r.Uint())
	}
	return b
}

// encodeRows puts the vectors first, where they are aligned.
func encodeRows(w *codec.Writer, n, dim int, row func(int) schema.Row) {
	w.Uint32(uint32(n))
	w.Uint32(uint32(dim))
	for i := range n {
		w.Buf = append(w.Buf, codec.FloatBytes(row(i).Vector)...)
	}
	for i := range n {
		r := row(i)
		r.Key.Encode(w)
		w.Bytes(r.Attrs)
	}
}

func decodeRows(r *codec.Reader) schema.Rows {
	n, dim := int(r.Uint32()), int(r.Uint32())
	if n == 0 {
		return schema.Rows{}
	}
	if dim == 0 || dim > schema.MaxDim || n > r.Len()/(4*dim) {
		r.Fail("the rows exceed their part")
		return schema.Rows{}
	}
	rows := schema.Rows{Vectors: floats(r.Take(4 * n * dim)), Keys: make([]schema.Key, n), Attrs: make([][]byte, n)}
	for i := range n {
		rows.Keys[i].Decode(r)
		rows.Attrs[i] = r.Bytes()
	}
	return rows
}

// floats returns b as numbers, copying only if b is not aligned for them.
func floats(b []byte) []float32 {
	if p := unsafe.Pointer(unsafe.SliceData(b)); uintptr(p)%4 == 0 {
		return unsafe.Slice((*float32)(p), len(b)/4)
	}
	v := make([]float32, len(b)/4)
	copy(codec.FloatBytes(v), b)
	return v
}

// Changed says when a key was last written or deleted, within some interval.
type Changed struct {
	Key  schema.Key
	Time hlc.Timestamp
}

// changedSize is about the most that an integer key and its time take.
const changedSize = 16

// encodeChanged stores each time as a step from the one before, which is usually
// zero: a write changes several keys at once.
func encodeChanged(w *codec.Writer, changed []Changed) {
	w.Count(len(changed))
	var last hlc.Timestamp
	for _, c := range changed {
		c.Key.Encode(w)
		w.Int(int64(c.Time - last))
		last = c.Time
	}
}

func decodeChanged(r *codec.Reader) []Changed {
	changed := make([]Changed, r.Count(3))
	var last hlc.Timestamp
	for i := range changed {
		changed[i].Key.Decode(r)
		last += hlc.Timestamp(r.Int())
		changed[i].Time = last
	}
	return changed
}
