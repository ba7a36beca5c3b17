package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"unsafe"
)

// ErrMalformed means that the input is not something a Writer produced.
var ErrMalformed = errors.New("malformed encoding")

// Reader reads what a Writer wrote. After the first error every read returns
// zero, so a decoder checks once, at its end.
type Reader struct {
	buf     []byte
	err     error
	inPlace bool // see UnmarshalInPlace
}

// Decoder is a value that can read itself.
type Decoder interface{ Decode(*Reader) }

// Unmarshal decodes all of b into v, which may keep references into b.
// Whatever v leaves unread must be extensions that are not Required.
func Unmarshal(b []byte, v Decoder) error {
	r := NewReader(b)
	v.Decode(r)
	r.TrailingExtensions(nil)
	return r.Finish()
}

// UnmarshalInPlace is Unmarshal for a b that is kept anyway and never changes. The floats in v
// then point into b instead of being copied. They may be unaligned, which amd64 and arm64 allow.
func UnmarshalInPlace(b []byte, v Decoder) error {
	r := &Reader{buf: b, inPlace: true}
	v.Decode(r)
	r.TrailingExtensions(nil)
	return r.Finish()
}

// NewReader returns a Reader of b.
func NewReader(b []byte) *Reader { return &Reader{buf: b} }

// Fail records that the input broke one of the caller's own rules.
func (r *Reader) Fail(why string) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, why)
	}
	r.buf = nil
}

// Explain adds the likely cause to the error that Finish will return, if there is one.
func (r *Reader) Explain(cause string) {
	if err := r.Finish(); err != nil {
		r.err = fmt.Errorf("%s: %w", cause, err)
	}
}

// Err returns the first error so far.
func (r *Reader) Err() error { return r.err }

// Len returns the number of bytes not yet read.
func (r *Reader) Len() int { return len(r.buf) }

// Finish returns the first error, or an error if input is left over.
func (r *Reader) Finish() error {
	if len(r.buf) > 0 {
		r.Fail("trailing bytes")
	}
	return r.err
}

// Take returns the next n bytes without copying, or nil if there are fewer.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.buf) {
		r.Fail("truncated")
		return nil
	}
	b := r.buf[:n:n]
	r.buf = r.buf[n:]
	return b
}

// Decode reads v, and returns the bytes that it was read from, without copying.
func (r *Reader) Decode(v Decoder) []byte {
	before := r.buf
	v.Decode(r)
	return before[:len(before)-len(r.buf)]
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if b := r.Take(1); b != nil {
		return b[0]
	}
	return 0
}

// Bool reads what Writer.Bool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint reads what Writer.Uint wrote.
func (r *Reader) Uint() uint64 {
	if len(r.buf) >= 8 {
		word := binary.LittleEndian.Uint64(r.buf)
		if word&0x80 == 0 {
			r.buf = r.buf[1:]
			return word & 0x7f
		}
		if ends := ^word & 0x8080808080808080; ends != 0 {
			r.buf = r.buf[bits.TrailingZeros64(ends)/8+1:]
			return joinSevens(word & (ends ^ (ends - 1)))
		}
	}
	v, n := binary.Uvarint(r.buf)
	if n <= 0 {
		r.Fail("bad integer")
		return 0
	}
	r.buf = r.buf[n:]
	return v
}

// joinSevens packs the low seven bits of each byte together.
func joinSevens(x uint64) uint64 {
	x = x&0x007f007f007f007f | x&0x7f007f007f007f00>>1
	x = x&0x00003fff00003fff | x&0x3fff00003fff0000>>2
	return x&0x000000000fffffff | x&0x0fffffff00000000>>4
}

// SkipZero reads a Uint or an Int if it is zero, and reports whether it did. It is quicker where most are.
func (r *Reader) SkipZero() bool {
	if len(r.buf) == 0 || r.buf[0] != 0 {
		return false
	}
	r.buf = r.buf[1:]
	return true
}

// AppendUints reads a count and that many Uints, and appends their low 32 bits to list.
// It has no branch between numbers of one byte and of two, which would often be mispredicted.
func (r *Reader) AppendUints(list []uint32) []uint32 {
	n := r.Count(1)
	buf, at := r.buf, 0
	for ; n > 0 && at+1 < len(buf) && buf[at]&buf[at+1] < 0x80; n-- {
		long := uint32(buf[at] >> 7)
		list = append(list, uint32(buf[at]&0x7f)|uint32(buf[at+1])<<7&-long)
		at += 1 + int(long)
	}
	r.buf = buf[at:]
	for range n {
		list = append(list, uint32(r.Uint()))
	}
	return list
}

// Int reads what Writer.Int wrote.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Count reads the number of elements that follow, each of which takes at least
// size bytes.
func (r *Reader) Count(size int) int {
	n := r.Uint()
	if n > uint64(len(r.buf)/size) {
		r.Fail("count exceeds the input")
		return 0
	}
	return int(n)
}

// Uint32 reads four bytes.
func (r *Reader) Uint32() uint32 {
	if b := r.Take(4); b != nil {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

// Uint64 reads eight bytes.
func (r *Reader) Uint64() uint64 {
	if b := r.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Float32 reads four bytes.
func (r *Reader) Float32() float32 { return math.Float32frombits(r.Uint32()) }

// Float64 reads eight bytes.
func (r *Reader) Float64() float64 { return math.Float64frombits(r.Uint64()) }

// Bytes reads what Writer.Bytes wrote, without copying. Empty reads as nil.
func (r *Reader) Bytes() []byte {
	if n := r.Count(1); n > 0 {
		return r.Take(n)
	}
	return nil
}

// Text reads what Writer.Text wrote.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Floats reads what Writer.Floats wrote, into new memory unless it is called
// by UnmarshalInPlace. Empty reads as nil.
func (r *Reader) Floats() []float32 {
	n := r.Count(4)
	if n == 0 {
		return nil
	}
	if r.inPlace {
		return unsafe.Slice((*float32)(unsafe.Pointer(unsafe.SliceData(r.Take(4*n)))), n)
	}
	v := make([]float32, n)
	Append(FloatBytes(v)[:0], r.Take(4*n))
	return v
}
