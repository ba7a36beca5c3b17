package extsort

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sort"
)

// blockBytes is about what one lookup reads. With 16-byte keys, the index takes 150 MB for 100 GB of records.
const blockBytes = 16 << 10

// ErrDuplicate means that two records of a table have the same key.
var ErrDuplicate = errors.New("a key occurs twice")

// Table finds records by a key, which is their first bytes. Lookups in rising order read each block once.
// It is not safe for concurrent use.
type Table struct {
	keyBytes  int
	file      spool
	firstKeys []byte  // of each block
	offsets   []int64 // of each block, and then of the end

	loaded  int // the block that the fields below hold, or -1
	block   []byte
	records [][]byte
}

// Table returns a table of the sorter's records, each of which must begin with a key of that size. It must be closed.
func (s *Sorter) Table(keyBytes int) (*Table, error) {
	t := &Table{keyBytes: keyBytes, loaded: -1}
	var last []byte
	err := s.Each(func(record []byte) error {
		key := record[:keyBytes]
		if bytes.Equal(key, last) {
			return ErrDuplicate
		}
		last = append(last[:0], key...)
		if len(t.offsets) == 0 || t.file.size()-t.offsets[len(t.offsets)-1] >= blockBytes {
			t.firstKeys = append(t.firstKeys, key...)
			t.offsets = append(t.offsets, t.file.size())
		}
		return t.file.appendRecord(record)
	})
	if err != nil {
		t.Close()
		return nil, err
	}
	t.offsets = append(t.offsets, t.file.size())
	return t, nil
}

// Find returns the record with that key, or nil. The record is valid until the next call.
func (t *Table) Find(key []byte) ([]byte, error) {
	block := sort.Search(len(t.offsets)-1, func(i int) bool {
		return bytes.Compare(t.firstKeys[i*t.keyBytes:][:t.keyBytes], key) > 0
	}) - 1
	if block < 0 {
		return nil, nil
	}
	if err := t.load(block); err != nil {
		return nil, err
	}
	i, found := slices.BinarySearchFunc(t.records, key, func(record, key []byte) int { return bytes.Compare(record[:t.keyBytes], key) })
	if !found {
		return nil, nil
	}
	return t.records[i], nil
}

// Each passes every record to visit, in order. The visitor may call Find.
func (t *Table) Each(visit func(record []byte) error) error {
	all := run{in: bufio.NewReaderSize(io.NewSectionReader(&t.file, 0, t.file.size()), readBytes)}
	for {
		err := all.advance()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(all.record)
		}
		if err != nil {
			return err
		}
	}
}

func (t *Table) load(block int) error {
	if block == t.loaded {
		return nil
	}
	size := int(t.offsets[block+1] - t.offsets[block])
	t.loaded, t.block, t.records = -1, slices.Grow(t.block[:0], size)[:size], t.records[:0]
	if _, err := t.file.ReadAt(t.block, t.offsets[block]); err != nil {
		return err
	}
	for rest := t.block; len(rest) > 0; {
		length, header := binary.Uvarint(rest)
		end := header + int(length)
		t.records = append(t.records, rest[header:end])
		rest = rest[end:]
	}
	t.loaded = block
	return nil
}

// Close frees the table's space.
func (t *Table) Close() { t.file.close() }
