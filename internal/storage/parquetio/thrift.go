package parquetio

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go/encoding/thrift"
)

// The library's Thrift decoder recurses and allocates as its input tells it to, and a process cannot recover from running
// out of stack or memory. So each footer and page header is first walked within these limits, which takes neither.
const (
	// maxThriftDepth is four times the depth of Parquet's own structures.
	maxThriftDepth = 32
	// maxFooterBytes is room for two million column chunks.
	maxFooterBytes = 256 << 20
	// maxHeaderBytes is Arrow's limit on a page's header.
	maxHeaderBytes = 16 << 20
	// maxLargeStructs bounds a footer's row groups, column chunks and schema elements. Each takes hundreds of bytes
	// once it is decoded, however few it has in the file. They are in lists at largeStructDepth or less.
	maxLargeStructs, largeStructDepth = 1 << 21, 3
)

// checkFooterLimits leaves it to the library to refuse a file that has no footer.
func checkFooterLimits(file io.ReaderAt, size int64) error {
	var trailer [8]byte
	end := size - int64(len(trailer))
	if n, err := file.ReadAt(trailer[:], max(end, 0)); n < len(trailer) {
		return err
	}
	length, magic := int64(binary.LittleEndian.Uint32(trailer[:])), string(trailer[4:])
	switch {
	case magic == "PARE":
		return errors.New("it is encrypted")
	case magic != "PAR1" || length > end:
		return nil
	case length > maxFooterBytes:
		return fmt.Errorf("its footer has %d bytes, and the limit is %d", length, maxFooterBytes)
	}
	if err := checkThriftLimits(io.NewSectionReader(file, end-length, length)); err != nil {
		return fmt.Errorf("its footer is damaged: %w", err)
	}
	return nil
}

// checkThriftLimits walks the struct with which some input begins.
func checkThriftLimits(input io.Reader) error {
	buffered := bufio.NewReaderSize(input, 512)
	w := thriftWalker{input: buffered, reader: new(thrift.CompactProtocol).NewReader(buffered)}
	return w.value(thrift.STRUCT, 0)
}

type thriftWalker struct {
	input        *bufio.Reader
	reader       thrift.Reader // of input, with no buffer of its own
	largeStructs int
}

// value passes over one value, which is within depth others.
func (w *thriftWalker) value(kind thrift.Type, depth int) (err error) {
	if depth > maxThriftDepth {
		return fmt.Errorf("it is nested more than %d deep", maxThriftDepth)
	}
	size := 0
	switch kind {
	case thrift.STRUCT:
		return w.fields(depth)
	case thrift.LIST, thrift.SET:
		list, err := w.reader.ReadList()
		if err != nil {
			return err
		}
		return w.elements(int(list.Size), depth, list.Type)
	case thrift.MAP:
		pairs, err := w.reader.ReadMap()
		if err != nil {
			return err
		}
		return w.elements(int(pairs.Size), depth, pairs.Key, pairs.Value)
	case thrift.TRUE, thrift.FALSE, thrift.I8:
		size = 1
	case thrift.I16, thrift.I32, thrift.I64:
		_, err = w.reader.ReadInt64()
	case thrift.DOUBLE:
		size = 8
	case thrift.UUID:
		size = 16
	case thrift.BINARY:
		size, err = w.reader.ReadLength()
	default:
		err = fmt.Errorf("it has a value of the unknown type %d", kind)
	}
	if err == nil {
		_, err = w.input.Discard(size)
	}
	return err
}

func (w *thriftWalker) fields(depth int) error {
	for {
		field, err := w.reader.ReadField()
		if err != nil || field.Type == thrift.STOP {
			return err
		}
		if field.Type == thrift.TRUE || field.Type == thrift.FALSE { // The type is the whole value.
			continue
		}
		if err := w.value(field.Type, depth+1); err != nil {
			return err
		}
	}
}

// elements passes over n elements, each of which has a value of every kind.
func (w *thriftWalker) elements(n, depth int, kinds ...thrift.Type) error {
	if kinds[0] == thrift.STRUCT && depth <= largeStructDepth {
		w.largeStructs += n
	}
	if w.largeStructs > maxLargeStructs {
		return fmt.Errorf("it lists more than %d row groups and column chunks", maxLargeStructs)
	}
	for range n {
		for _, kind := range kinds {
			if err := w.value(kind, depth+1); err != nil {
				return err
			}
		}
	}
	return nil
}
