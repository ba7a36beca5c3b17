package schema

import "github.com/parcelbright/tidewater/internal/base/codec"

// Row is one row. Its slices usually point into a Rows.
type Row struct {
	Key    Key
	Vector []float32
	Attrs  []byte // the values of Schema.Attrs, encoded; nil if there are none
}

// Rows is a batch of rows in columns. The zero value is empty and ready to use.
type Rows struct {
	Keys    []Key
	Vectors []float32 // one after another
	Attrs   [][]byte  // as long as Keys
}

// Len returns the number of rows.
func (b *Rows) Len() int { return len(b.Keys) }

// Dim returns the dimension of the vectors, or 0 if there are no rows.
func (b *Rows) Dim() int { return len(b.Vectors) / max(b.Len(), 1) }

// Row returns row i, without copying.
func (b *Rows) Row(i int) Row {
	dim := b.Dim()
	return Row{b.Keys[i], b.Vectors[i*dim : (i+1)*dim : (i+1)*dim], b.Attrs[i]}
}

// Append adds a row. It copies the vector and shares the attributes.
func (b *Rows) Append(row Row) {
	b.Keys = append(b.Keys, row.Key)
	b.Vectors = append(b.Vectors, row.Vector...)
	b.Attrs = append(b.Attrs, row.Attrs)
}

// keyBytes is about the most that an integer key takes when encoded.
const keyBytes = 10

// Size returns roughly how many bytes the row takes when encoded.
func (r Row) Size() int { return 4*len(r.Vector) + keyBytes + len(r.Key.Str) + len(r.Attrs) }

// Size returns roughly how many bytes the rows take when encoded.
func (b *Rows) Size() int {
	size := 4*len(b.Vectors) + keyBytes*b.Len()
	for i, key := range b.Keys {
		size += len(key.Str) + len(b.Attrs[i])
	}
	return size
}

// Encode implements codec.Encoder.
func (b *Rows) Encode(w *codec.Writer) {
	EncodeKeys(w, b.Keys)
	w.Floats(b.Vectors)
	for _, attrs := range b.Attrs {
		w.Bytes(attrs)
	}
}

// Decode implements codec.Decoder.
func (b *Rows) Decode(r *codec.Reader) { new(WriteDecoder).decodeRows(r, b) }
