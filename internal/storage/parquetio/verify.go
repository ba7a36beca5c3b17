package parquetio

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// maxPageBytes limits a page, compressed or not, and so the memory that a damaged size can claim. Most writers
// make pages of 1 MiB. DuckDB's are the largest, at 100 MiB.
const maxPageBytes = 256 << 20

// A page can hold any number of equal values in a few bytes, and each takes memory once it is read.
const (
	// maxPageValues is more than DuckDB's largest pages have, at a byte for each value.
	maxPageValues = 1 << 27
	// maxRowValues bounds one row of one column. It is twice what any field can take.
	maxRowValues = 2 * schema.MaxSparseElements
	// maxRowBytes bounds all a row's columns. A list can repeat one long string of a dictionary, and each becomes a copy.
	maxRowBytes = 64 << 20
)

// MaxRows bounds the rows of a file, and of a bulk import. Their counts are acted on before the pages bear them out.
const MaxRows = 1 << 35

// reportPanic, when deferred, turns a panic of the library over a damaged file into an error.
func reportPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("the file is damaged: %v", cause)
	}
}

// span is the bytes of a file that one column chunk occupies.
type span struct{ start, length int64 }

func spanOf(chunk *format.ColumnMetaData) span {
	return span{cmp.Or(chunk.DictionaryPageOffset, chunk.DataPageOffset), chunk.TotalCompressedSize}
}

// verifyFooter checks that the footer agrees with itself. No checksum covers it, and the library
// reads a column that it cannot find as nulls.
func verifyFooter(file *parquet.File) error {
	var rows int64
	var spans []span
	paths, types := file.Schema().Columns(), storedTypes(file)
	for i, group := range file.Metadata().RowGroups {
		if group.NumRows < 0 || len(group.Columns) != len(paths) || len(types) != len(paths) {
			return fmt.Errorf("row group %d has %d rows and %d of the %d columns", i, group.NumRows, len(group.Columns), len(paths))
		}
		if group.NumRows > MaxRows-rows {
			return fmt.Errorf("it counts more than %d rows, which is the limit", int64(MaxRows))
		}
		rows += group.NumRows
		for j, path := range paths {
			chunk := &group.Columns[j].MetaData
			if !slices.Equal(chunk.PathInSchema, path) || chunk.Type != types[j] {
				return fmt.Errorf("row group %d does not have the schema's column %q", i, strings.Join(path, "."))
			}
			if group.NumRows > 0 {
				spans = append(spans, spanOf(chunk))
			}
		}
	}
	if rows != file.NumRows() {
		return fmt.Errorf("it counts %d rows, and the row groups have %d", file.NumRows(), rows)
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	end := int64(len("PAR1"))
	for _, s := range spans {
		if s.start < end || s.length <= 0 || s.length > file.Size()-s.start {
			return errors.New("its columns overlap, or lie outside the file")
		}
		end = s.start + s.length
	}
	return nil
}

// storedTypes returns the physical type that the schema gives each column.
func storedTypes(file *parquet.File) (types []format.Type) {
	for _, element := range file.Metadata().Schema {
		if element.Type.Valid && element.NumChildren.V == 0 {
			types = append(types, element.Type.V)
		}
	}
	return types
}

// verifyPages checks every page against its checksum, its header and the footer. The library checks
// only the checksums of data pages, and decodes other damage to wrong values or to nulls.
func verifyPages(file *parquet.File, split Split) (err error) {
	defer reportPanic(&err)
	for i, group := range file.RowGroups() {
		if group.NumRows() == 0 || !split.has(i) {
			continue
		}
		for j, column := range group.ColumnChunks() {
			chunk := &file.Metadata().RowGroups[i].Columns[j].MetaData
			leaf, _ := file.Schema().Lookup(chunk.PathInSchema...)
			v := chunkVerifier{chunk: chunk, leaf: leaf, decoded: column.Pages()}
			err := errors.Join(v.verify(file, group.NumRows()), v.decoded.Close())
			if err != nil {
				return fmt.Errorf("column %q of row group %d cannot be read: %w", chunk.PathInSchema[0], i, err)
			}
		}
	}
	return nil
}

// chunkVerifier walks a column chunk's stored pages in step with the library, which shows only decoded ones.
type chunkVerifier struct {
	chunk   *format.ColumnMetaData
	leaf    parquet.LeafColumn
	decoded parquet.Pages

	values, rows int64 // in the pages so far
	rowValues    int   // in the last of those rows
}

func (v *chunkVerifier) verify(file io.ReaderAt, wantRows int64) error {
	s := spanOf(v.chunk)
	section := io.NewSectionReader(file, s.start, s.length)
	stored := bufio.NewReader(section)
	headers := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(stored))
	left := func() int64 {
		read, _ := section.Seek(0, io.SeekCurrent)
		return s.length - read + int64(stored.Buffered())
	}
	var page []byte
	foundData := false // whether a page begins where the footer says that the data does
	for left() > 0 {
		offset := s.start + s.length - left()
		foundData = foundData || v.values == 0 && offset == v.chunk.DataPageOffset
		if err := checkThriftLimits(io.NewSectionReader(file, offset, min(left(), maxHeaderBytes))); err != nil {
			return fmt.Errorf("%w: %v", errDamagedPage, err)
		}
		var header format.PageHeader
		if err := headers.Decode(&header); err != nil {
			return fmt.Errorf("%w: %v", errDamagedPage, err)
		}
		size := int(header.CompressedPageSize)
		if size < 0 || int64(size) > left() || header.Type == format.DictionaryPage && offset != s.start {
			return errDamagedPage
		}
		if largest := max(size, int(header.UncompressedPageSize)); largest > maxPageBytes {
			return fmt.Errorf("a page claims %d bytes, and the limit is %d; if the file is not damaged, write it with smaller pages", largest, maxPageBytes)
		}
		if most := max(header.DataPageHeader.V.NumValues, header.DataPageHeaderV2.V.NumValues, header.DictionaryPageHeader.V.NumValues); most > maxPageValues {
			return fmt.Errorf("a page claims %d values, and the limit is %d; if the file is not damaged, write it with smaller pages", most, maxPageValues)
		}
		page = slices.Grow(page[:0], size)[:size]
		if _, err := io.ReadFull(stored, page); err != nil {
			return err
		}
		if header.CRC != 0 && uint32(header.CRC) != crc32.ChecksumIEEE(page) {
			return fmt.Errorf("%w: its checksum is wrong", errDamagedPage)
		}
		if header.Type == format.DictionaryPage {
			continue
		}
		if err := v.verifyData(&header, page); err != nil {
			return err
		}
	}
	if !foundData || v.rows != wantRows || v.values != v.chunk.NumValues {
		return fmt.Errorf("the file is damaged: the footer does not match the pages, which have %d of its %d rows", v.rows, wantRows)
	}
	return nil
}

func (v *chunkVerifier) verifyData(header *format.PageHeader, stored []byte) error {
	v1, v2 := &header.DataPageHeader.V, &header.DataPageHeaderV2.V
	values := int64(v1.NumValues) + int64(v2.NumValues)
	if values > v.chunk.NumValues-v.values {
		return fmt.Errorf("%w: it has more values than its column", errDamagedPage)
	}
	if v2.IsCompressed.Valid && !v2.IsCompressed.V && header.CompressedPageSize != header.UncompressedPageSize {
		return fmt.Errorf("%w: its sizes disagree", errDamagedPage)
	}
	if err := checkPrefixes(header, stored, v.chunk.Codec, v.leaf); err != nil {
		return err
	}
	page, err := v.decoded.ReadPage()
	if err != nil {
		return fmt.Errorf("%w: %v", errDamagedPage, err)
	}
	defer parquet.Release(page)
	if page.NumValues() != values || header.Type == format.DataPageV2 && page.NumNulls() != int64(v2.NumNulls) {
		return fmt.Errorf("%w: its header miscounts its values", errDamagedPage)
	}
	if levels := page.RepetitionLevels(); v.values == 0 && len(levels) > 0 && levels[0] != 0 {
		return fmt.Errorf("%w: its column begins within a list", errDamagedPage)
	}
	if err := v.checkRowLengths(page.RepetitionLevels()); err != nil {
		return err
	}
	v.values += values
	v.rows += page.NumRows()
	if v.chunk.Type == format.Int32 {
		return checkDeltas(header, stored, v.chunk.Codec, v.leaf)
	}
	return nil
}

// checkRowLengths takes the repetition levels of the next page. A row begins at each zero, and may go on in the page after.
func (v *chunkVerifier) checkRowLengths(levels []byte) error {
	for row := v.rows; len(levels) > 0; {
		if levels[0] == 0 {
			row, v.rowValues = row+1, 0
		}
		length := 1 + bytes.IndexByte(levels[1:], 0)
		if length == 0 {
			length = len(levels)
		}
		levels, v.rowValues = levels[length:], v.rowValues+length
		if v.rowValues > maxRowValues {
			return fmt.Errorf("row %d of the group has more than %d values, which no field can take", row, maxRowValues)
		}
	}
	return nil
}
