package dataset

import (
	"bufio"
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
	return f.with(func(opened *os.File) (err error) {
		t := &text{file: io.NewSectionReader(opened, 0, f.size)}
		var bytes io.Reader = bufio.NewReaderSize(t.file, 1<<16)
		if f.gzipped() {
			bytes, err = gzip.NewReader(bytes)
			if err != nil {
				return err
			}
		}
		t.decoded = transform.NewReader(bytes, unicode.BOMOverride(charset.NewDecoder()))
		return use(t)
	})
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
