package dataset

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxRowText is over what the largest row needs. It stops a quote that is never closed from filling the memory.
const maxRowText = 32 << 20

var errRowTooLong = fmt.Errorf("a row has over %d MiB of text; a quote or a bracket may not be closed", maxRowText>>20)

// text reads a file as UTF-8. Invalid bytes pass through, to be refused where their row is known.
type text struct {
	file    *io.SectionReader
	decoded io.Reader
	inRow   int // bytes read since the last row ended
}

func (f file) withText(encodingName string, use func(*text) error) error {
	charset := encoding.Nop
	if encodingName != "" {
		named, err := htmlindex.Get(encodingName)
		if err != nil {
			return fmt.Errorf("there is no encoding %q; windows-1252 and utf-16 are examples", encodingName)
		}
		if named != unicode.UTF8 { // whose decoder would replace invalid bytes
			charset = named
		}
	}
	return f.with(func(opened *os.File) error {
		t := &text{file: io.NewSectionReader(opened, 0, f.size)}
		encoded := bufio.NewReaderSize(t.file, 1<<16)
		if f.gzipped() {
			unzipped, err := gzip.NewReader(encoded)
			if err != nil {
				return err
			}
			encoded = bufio.NewReader(unzipped)
		}
		t.decoded = decode(encoded, charset)
		return use(t)
	})
}

// decode converts to UTF-8 from the encoding that a byte order mark names, or else from charset.
func decode(encoded *bufio.Reader, charset encoding.Encoding) io.Reader {
	mark, _ := encoded.Peek(2) // The decoder meets any error again.
	decoder := unicode.BOMOverride(charset.NewDecoder())
	if charset != encoding.Nop || string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff" {
		decoder = transform.Chain(decoder, &replacementCheck{})
	}
	return transform.NewReader(encoded, decoder)
}

// replacementCheck fails at U+FFFD, which is a decoder's only sign of bytes that it cannot read.
type replacementCheck struct{ lines int }

func (c *replacementCheck) Reset() { c.lines = 0 }

func (c *replacementCheck) Transform(dst, src []byte, _ bool) (written, read int, err error) {
	valid, _, replaced := bytes.Cut(src, []byte("\ufffd"))
	n := copy(dst, valid)
	c.lines += bytes.Count(valid[:n], []byte("\n"))
	switch {
	case n < len(valid):
		err = transform.ErrShortDst
	case replaced:
		err = fmt.Errorf("line %d has bytes that are not valid in its encoding, or U+FFFD; give another --encoding, or save it as UTF-8", c.lines+1)
	}
	return n, n, err
}

func (t *text) Read(buffer []byte) (int, error) {
	if t.inRow > maxRowText {
		return 0, errRowTooLong
	}
	n, err := t.decoded.Read(buffer)
	t.inRow += n
	return n, err
}

// endRow returns the share of the file that has been read.
func (t *text) endRow() float64 {
	t.inRow = 0
	offset, _ := t.file.Seek(0, io.SeekCurrent) // This seek cannot fail.
	return float64(offset) / float64(t.file.Size())
}
