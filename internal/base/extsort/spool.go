package extsort

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
)

// spoolBytes is the most that a spool keeps in memory.
const spoolBytes = 1 << 20

// spool is an append-only sequence of bytes. Its beginning is in a temporary file, and its end in memory.
type spool struct {
	file    *os.File // or nil
	written int64
	tail    []byte
}

func (s *spool) size() int64 { return s.written + int64(len(s.tail)) }

// appendRecord appends a record's length and its bytes.
func (s *spool) appendRecord(record []byte) error {
	s.tail = append(binary.AppendUvarint(s.tail, uint64(len(record))), record...)
	if len(s.tail) < spoolBytes {
		return nil
	}
	if err := s.flush(); err != nil {
		return fmt.Errorf("cannot write a temporary file; set TMPDIR to a folder with more room: %w", err)
	}
	return nil
}

func (s *spool) flush() error {
	if s.file == nil {
		file, err := os.CreateTemp("", "tidewater-sort-")
		if err != nil {
			return err
		}
		s.file = file
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	if _, err := s.file.WriteAt(s.tail, s.written); err != nil {
		return err
	}
	s.written, s.tail = s.size(), s.tail[:0]
	return nil
}

// ReadAt implements io.ReaderAt.
func (s *spool) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < s.written {
		n, err = s.file.ReadAt(p[:min(int64(len(p)), s.written-offset)], offset)
		if err != nil || n == len(p) {
			return n, err
		}
	}
	more, err := bytes.NewReader(s.tail).ReadAt(p[n:], offset+int64(n)-s.written)
	return n + more, err
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // Its contents are no longer wanted.
	}
	*s = spool{}
}
