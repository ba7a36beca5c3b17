package schema

import "github.com/parcelbright/tidewater/internal/base/codec"

// WriteDecoder decodes writes that will be kept and dropped together, such as those of one log
// entry. A shard's part of a typical call has two or three rows, so allocating each list by itself
// would leave the garbage collector more objects to mark than there are rows. The writes'
// lists therefore share arrays. The zero value is ready to use.
type WriteDecoder struct {
	keys  slab[Key]
	attrs slab[[]byte]
	tags  slab[Tag]
}

// Decode reads what Write.Encode wrote.
func (d *WriteDecoder) Decode(r *codec.Reader, x *Write) {
	x.Deletes = d.decodeKeys(r)
	d.decodeRows(r, &x.Rows)
	x.Tags = d.decodeTags(r)
	if x.Tags != nil && len(x.Tags) != x.Rows.Len() {
		r.Fail("the tags do not match the rows")
	}
}

func (d *WriteDecoder) decodeKeys(r *codec.Reader) []Key {
	keys := d.keys.take(r.Count(2))
	for i := range keys {
		keys[i].Decode(r)
	}
	return keys
}

func (d *WriteDecoder) decodeRows(r *codec.Reader, b *Rows) {
	*b = Rows{Keys: d.decodeKeys(r), Vectors: r.Floats()}
	if b.Dim()*b.Len() != len(b.Vectors) {
		r.Fail("the vectors do not match the keys")
	}
	b.Attrs = d.attrs.take(b.Len())
	for i := range b.Attrs {
		b.Attrs[i] = r.Bytes()
	}
}

func (d *WriteDecoder) decodeTags(r *codec.Reader) []Tag {
	tags := d.tags.take(r.Count(2))
	for i := range tags {
		tags[i] = Tag{uint32(r.Uint()), uint32(r.Uint())}
	}
	return tags
}

// slab cuts short slices out of longer arrays.
type slab[T any] struct {
	free  []T
	taken int
}

// maxSlab bounds the elements that a slab allocates beyond those that it was asked for.
const maxSlab = 64

// take returns n zero elements, or nil if n is zero. Its first array is of exactly that length.
func (s *slab[T]) take(n int) []T {
	if n == 0 {
		return nil
	}
	if len(s.free) < n {
		s.free = make([]T, max(n, min(4*s.taken, maxSlab)))
	}
	taken := s.free[:n:n]
	s.free, s.taken = s.free[n:], s.taken+n
	return taken
}
