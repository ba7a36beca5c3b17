// Package codec is the binary encoding of messages, log entries and files.
//
// Invariant: a Reader never panics, and no count that it returns exceeds what
// its remaining input could hold, so damaged input cannot exhaust memory.
package codec

import (
	"encoding/binary"
	"math"
	"unsafe"
)

// Writer appends values to Buf. The zero value is ready to use.
type Writer struct{ Buf []byte }

// Encoder is a value that can write itself.
type Encoder interface{ Encode(*Writer) }

// Marshal returns v's encoding.
func Marshal(v Encoder) []byte {
	var w Writer
	v.Encode(&w)
	return w.Buf
}

// Scratch encodes one value after another in the same memory, unless a value has
// made it large. The zero value is ready to use.
type Scratch struct{ w Writer }

// maxScratch is the most memory that a Scratch keeps past the value that needed it.
const maxScratch = 8 << 20

// Marshal returns v's encoding, which is valid until the next call.
func (s *Scratch) Marshal(v Encoder) []byte {
	s.w.Buf = s.w.Buf[:0]
	v.Encode(&s.w)
	data := s.w.Buf
	if cap(data) > maxScratch {
		s.w.Buf = nil
	}
	return data
}

// Byte writes one byte.
func (w *Writer) Byte(v byte) { w.Buf = append(w.Buf, v) }

// Bool writes one byte, 0 or 1.
func (w *Writer) Bool(v bool) {
	if v {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

// Uint writes a number that is usually small.
func (w *Writer) Uint(v uint64) { w.Buf = binary.AppendUvarint(w.Buf, v) }

// Int writes a signed number that is usually near zero.
func (w *Writer) Int(v int64) { w.Buf = binary.AppendVarint(w.Buf, v) }

// Count writes the number of elements that follow.
func (w *Writer) Count(n int) { w.Uint(uint64(n)) }

// Uint32 writes four bytes.
func (w *Writer) Uint32(v uint32) { w.Buf = binary.LittleEndian.AppendUint32(w.Buf, v) }

// Uint64 writes eight bytes.
func (w *Writer) Uint64(v uint64) { w.Buf = binary.LittleEndian.AppendUint64(w.Buf, v) }

// Float32 writes four bytes.
func (w *Writer) Float32(v float32) { w.Uint32(math.Float32bits(v)) }

// Float64 writes eight bytes.
func (w *Writer) Float64(v float64) { w.Uint64(math.Float64bits(v)) }

// Raw writes v with no length. The goroutine can be preempted however long v is: see Append.
func (w *Writer) Raw(v []byte) { w.Buf = Append(Grow(w.Buf, len(v)), v) }

// Bytes writes a length and then v.
func (w *Writer) Bytes(v []byte) {
	w.Count(len(v))
	w.Raw(v)
}

// Text writes a length and then v.
func (w *Writer) Text(v string) {
	w.Count(len(v))
	if v != "" {
		w.Raw(unsafe.Slice(unsafe.StringData(v), len(v)))
	}
}

// Floats writes a count and then v.
func (w *Writer) Floats(v []float32) {
	w.Count(len(v))
	w.Raw(FloatBytes(v))
}

// FloatBytes returns v's memory as bytes, without copying. That is also its
// encoding, because Tidewater runs only on little-endian machines.
func FloatBytes(v []float32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(v))), 4*len(v))
}
