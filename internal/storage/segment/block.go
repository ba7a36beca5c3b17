package segment

import (
	"slices"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Block is some rows of one region, each with its cell. Writers take the rows in
// any order, and readers return them sorted by cell.
type Block struct {
	schema.Rows
	Cells []uint32 // as long as Keys
	// Precision is how the vectors were stored or, if that loses nothing, how they are to be.
	Precision schema.Precision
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
	b.truncate(n, dim)
}

// Grow makes room for n more rows of a dimension.
func (b *Block) Grow(n, dim int) {
	b.Keys, b.Attrs, b.Cells = slices.Grow(b.Keys, n), slices.Grow(b.Attrs, n), slices.Grow(b.Cells, n)
	if size := len(b.Vectors) + n*dim; size > cap(b.Vectors) {
		b.Vectors = codec.Append(make([]float32, 0, size), b.Vectors) // slices.Grow would clear new pages again.
	}
}

// Swap exchanges two rows.
func (b *Block) Swap(i, j int) {
	b.Keys[i], b.Keys[j] = b.Keys[j], b.Keys[i]
	b.Attrs[i], b.Attrs[j] = b.Attrs[j], b.Attrs[i]
	b.Cells[i], b.Cells[j] = b.Cells[j], b.Cells[i]
	var held [128]float32
	for x, y := b.Row(i).Vector, b.Row(j).Vector; len(x) > 0; {
		n := copy(held[:], x)
		copy(x, y[:n])
		copy(y, held[:n])
		x, y = x[n:], y[n:]
	}
}

// remove drops row i, and puts the last row in its place.
func (b *Block) remove(i int) {
	last, dim := b.Len()-1, b.Dim()
	b.Keys[i], b.Attrs[i], b.Cells[i] = b.Keys[last], b.Attrs[last], b.Cells[last]
	copy(b.Vectors[i*dim:], b.Vectors[last*dim:])
	b.truncate(last, dim)
}

func (b *Block) truncate(n, dim int) {
	b.Keys, b.Attrs, b.Cells, b.Vectors = b.Keys[:n], b.Attrs[:n], b.Cells[:n], b.Vectors[:n*dim]
}

// Slice returns the rows from i up to j. It shares their memory, but none beyond them.
func (b *Block) Slice(i, j int) Block {
	dim := b.Dim()
	return Block{schema.Rows{Keys: b.Keys[i:j:j], Vectors: b.Vectors[i*dim : j*dim : j*dim], Attrs: b.Attrs[i:j:j]}, b.Cells[i:j:j], b.Precision}
}

// AddCopy is Add for a row whose memory must not be kept.
func (b *Block) AddCopy(row schema.Row, cell uint32) {
	row.Attrs = slices.Clone(row.Attrs)
	b.Add(row, cell)
}

// encodedSize returns a little more than the bytes that b takes in a file.
func (b *Block) encodedSize() int { return b.Size() + 8*b.Len() }

// byCell returns the positions of b's rows in the order in which they are stored.
func (b *Block) byCell() []int32 {
	order := make([]int32, b.Len())
	if len(order) == 0 {
		return order
	}
	// This is a counting sort, in which next holds the next position of each cell.
	next := make([]int32, slices.Max(b.Cells)+2)
	for _, cell := range b.Cells {
		next[cell+1]++
	}
	for cell := 1; cell < len(next); cell++ {
		next[cell] += next[cell-1]
	}
	for i, cell := range b.Cells {
		order[next[cell]] = int32(i)
		next[cell]++
	}
	return order
}

func (b *Block) encode(w *codec.Writer, order []int32) {
	encodeRows(w, len(order), b.Dim(), b.Precision, func(i int) schema.Row { return b.Row(int(order[i])) })
	for _, i := range order {
		w.Uint(uint64(b.Cells[i]))
	}
}

func decodeBlock(r *codec.Reader) *Block {
	n, dim, precision := decodeRowsHeader(r)
	b := &Block{Rows: decodeRowsBody(r, n, dim, precision), Precision: precision}
	b.Cells = make([]uint32, b.Len())
	for i := range b.Cells {
		b.Cells[i] = uint32(r.Uint())
	}
	return b
}

// encodeRows puts the vectors first, where they are aligned.
func encodeRows(w *codec.Writer, n, dim int, precision schema.Precision, row func(int) schema.Row) {
	for i := 0; i < n && precision != schema.Float32Vector; i++ {
		if !precision.Holds(row(i).Vector) {
			precision = schema.Float32Vector
		}
	}
	w.Uint32(uint32(n))
	w.Uint32(uint32(dim) | uint32(precision)<<dimBits)
	for i := range n {
		w.Buf = precision.Pack(w.Buf, row(i).Vector)
	}
	for i := range n {
		r := row(i)
		r.Key.Encode(w)
		w.Bytes(r.Attrs)
	}
}

// dimBits is where a block's precision lies above its dimension.
const dimBits = 24

func decodeRowsHeader(r *codec.Reader) (n, dim int, precision schema.Precision) {
	count, shape := r.Uint32(), r.Uint32()
	precision = schema.Precision(shape >> dimBits)
	if !precision.Known() {
		r.Fail("the vectors are of an unknown type")
		return 0, 0, schema.Float32Vector
	}
	return int(count), int(shape & (1<<dimBits - 1)), precision
}

func decodeRows(r *codec.Reader) schema.Rows {
	n, dim, precision := decodeRowsHeader(r)
	return decodeRowsBody(r, n, dim, precision)
}

func decodeRowsBody(r *codec.Reader, n, dim int, precision schema.Precision) schema.Rows {
	if n == 0 {
		return schema.Rows{}
	}
	if dim == 0 || dim > schema.MaxDim || n > r.Len()/(precision.Size()*dim) {
		r.Fail("the rows exceed their part")
		return schema.Rows{}
	}
	rows := schema.Rows{Vectors: unpack(r.Take(precision.Size()*n*dim), precision), Keys: make([]schema.Key, n), Attrs: make([][]byte, n)}
	for i := range n {
		rows.Keys[i].Decode(r)
		rows.Attrs[i] = r.Bytes()
	}
	return rows
}

func unpack(b []byte, precision schema.Precision) []float32 {
	if precision == schema.Float32Vector {
		return floats(b)
	}
	v := make([]float32, len(b)/precision.Size())
	precision.Unpack(v, b)
	return v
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
		changed[i].decode(r, &last)
	}
	return changed
}

// visitChanged is decodeChanged for a reader that keeps few of the keys, and allocates no list of them.
func visitChanged(r *codec.Reader, visit func(*Changed)) {
	var c Changed
	var last hlc.Timestamp
	for range r.Count(3) {
		c.decode(r, &last)
		visit(&c)
	}
}

func (c *Changed) decode(r *codec.Reader, last *hlc.Timestamp) {
	c.Key.Decode(r)
	if !r.SkipZero() {
		*last += hlc.Timestamp(r.Int())
	}
	c.Time = *last
}
