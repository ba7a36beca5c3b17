package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// A Tag names one extension: an optional field that follows a value's fixed fields.
// Each type of value numbers its own extensions from 1, and never uses a number again:
//
//	const (
//		tagTrace = codec.Tag(1)                  // a reader that does not know it skips it
//		tagBans  = codec.Tag(2) | codec.Required // a reader that does not know it fails
//	)
//
// An extension is encoded as its tag in one byte, its length in four, and its body.
// Extensions at the very end of the input, such as a whole message's, cost nothing when there
// are none: see TrailingExtensions. Any other list ends with a zero byte: see Extensions.
type Tag uint8

// Required marks an extension that a reader must not skip, because it changes what the rest means, or
// because the reader may store the value again and so would erase it.
// Write one only when every reader knows it: see docs/reference/formats.md.
const Required Tag = 0x80

const extensionHeader = 5

// ErrTooNew means that the input is sound, but needs a newer release to be read in full.
var ErrTooNew = errors.New("written by a newer release")

// Extension writes one extension, whose body is whatever encode writes to w.
func (w *Writer) Extension(tag Tag, encode func()) {
	if tag&^Required == 0 {
		panic("codec: extensions are numbered from 1")
	}
	w.Byte(byte(tag))
	w.Uint32(0)
	start := len(w.Buf)
	encode()
	binary.LittleEndian.PutUint32(w.Buf[start-4:], uint32(len(w.Buf)-start))
}

// EndExtensions ends a list of extensions, which may be empty.
func (w *Writer) EndExtensions() { w.Byte(0) }

// Extensions reads a list of extensions. It calls decode for each, with r limited to its body.
// Decode either reads the whole body and returns true, or returns false for a tag that it does not
// know. A nil decode knows none. An unknown tag is skipped, or fails with ErrTooNew if it is Required.
//
// The result says whether any was skipped. A caller that would store the value again must not if so.
func (r *Reader) Extensions(decode func(Tag) bool) (skipped bool) {
	if len(r.buf) > 0 && r.buf[0] == 0 {
		r.buf = r.buf[1:]
		return false
	}
	return r.someExtensions(decode)
}

func (r *Reader) someExtensions(decode func(Tag) bool) (skipped bool) {
	for tag := Tag(r.Byte()); tag != 0; tag = Tag(r.Byte()) {
		skipped = r.extension(tag, decode) || skipped
	}
	return skipped
}

// TrailingExtensions is Extensions for a list that runs to the end of the input, and so was written
// without EndExtensions. Unmarshal calls it, so every message can gain extensions without having planned to.
func (r *Reader) TrailingExtensions(decode func(Tag) bool) (skipped bool) {
	for len(r.buf) >= extensionHeader && r.buf[0] != 0 {
		skipped = r.extension(Tag(r.Byte()), decode) || skipped
	}
	return skipped
}

// extension reads what follows one tag.
func (r *Reader) extension(tag Tag, decode func(Tag) bool) (skipped bool) {
	body := r.Take(int(r.Uint32()))
	if r.err != nil {
		return false
	}
	rest := r.buf
	r.buf = body
	switch {
	case decode != nil && decode(tag):
		_ = r.Finish() // r keeps the error
	case tag&Required != 0:
		r.FailTooNew(fmt.Sprintf("it requires extension %d", tag&^Required))
	default:
		skipped = true
	}
	if r.err == nil {
		r.buf = rest
	}
	return skipped
}

// FailTooNew records that the input uses something that only a newer release knows.
func (r *Reader) FailTooNew(what string) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrTooNew, what)
	}
	r.buf = nil
}
