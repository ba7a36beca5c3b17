package parquetio

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/parcelbright/tidewater/internal/data/record"
)

func withFooter(body, footer []byte) []byte {
	return slices.Concat(body, footer, binary.LittleEndian.AppendUint32(nil, uint32(len(footer))), []byte("PAR1"))
}

// vectorFile returns the pages and the footer of a file whose rows are vectors of some lengths.
func vectorFile(t *testing.T, lengths ...int) ([]byte, *format.FileMetaData) {
	type row struct {
		Vector []float32 `parquet:"vector,list"`
	}
	var rows []row
	for _, length := range lengths {
		rows = append(rows, row{make([]float32, length)})
	}
	var out bytes.Buffer
	if err := parquet.Write(&out, rows); err != nil {
		t.Fatal(err)
	}
	file, err := parquet.OpenFile(bytes.NewReader(out.Bytes()), int64(out.Len()))
	if err != nil {
		t.Fatal(err)
	}
	pages := spanOf(&file.Metadata().RowGroups[0].Columns[0].MetaData)
	return out.Bytes()[:pages.start+pages.length], file.Metadata()
}

func TestAFilePastALimitIsRefusedBeforeItIsDecoded(t *testing.T) {
	edited := func(edit func([]byte, *format.FileMetaData) []byte, lengths ...int) []byte {
		body, meta := vectorFile(t, lengths...)
		if edit != nil {
			body = edit(body, meta)
		}
		footer, err := thrift.Marshal(new(thrift.CompactProtocol), meta)
		if err != nil {
			t.Fatal(err)
		}
		return withFooter(body, footer)
	}
	withPages := func(pages []byte) []byte {
		return edited(func(body []byte, meta *format.FileMetaData) []byte {
			meta.RowGroups[0].Columns[0].MetaData.TotalCompressedSize = int64(len(pages))
			return slices.Concat(body[:4], pages)
		}, 2)
	}
	manyValues, err := thrift.Marshal(new(thrift.CompactProtocol), &format.PageHeader{
		DataPageHeader: thrift.Null[format.DataPageHeader]{Valid: true, V: format.DataPageHeader{NumValues: 1 << 30}},
	})
	if err != nil {
		t.Fatal(err)
	}
	structs := bytes.Repeat([]byte{0xFC}, 16_000_000) // Each byte opens a struct.
	lists := append([]byte{0xF9}, bytes.Repeat([]byte{0x19}, 16_000_000)...)
	emptyGroups := append(binary.AppendUvarint([]byte{0x49, 0xFC}, 16_000_000), make([]byte, 16_000_001)...)
	for name, c := range map[string]struct {
		file []byte
		want string
	}{
		"structs in the footer":    {withFooter([]byte("PAR1"), structs), "nested more than"},
		"lists in the footer":      {withFooter([]byte("PAR1"), lists), "nested more than"},
		"empty row groups":         {withFooter([]byte("PAR1"), emptyGroups), "row groups and column chunks"},
		"structs in a page header": {withPages(structs), "nested more than"},
		"lists in a page header":   {withPages(lists), "nested more than"},
		"a page of many values":    {withPages(manyValues), "a page claims 1073741824 values"},
		"a long list":              {edited(nil, 2, maxRowValues, maxRowValues+1), "row 3 of the group has more than"},
		"a count of 2^62 rows": {edited(func(body []byte, meta *format.FileMetaData) []byte {
			meta.NumRows, meta.RowGroups[0].NumRows = 1<<62, 1<<62
			return body
		}, 2), "rows, which is the limit"},
	} {
		f, err := Open(bytes.NewReader(c.file), int64(len(c.file)))
		if err == nil {
			err = f.VerifyPages()
		}
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: the error is %.200v, want one with %q", name, err, c.want)
		}
	}
}

func TestARowsLengthIsCountedAcrossPages(t *testing.T) {
	rest := bytes.Repeat([]byte{1}, maxRowValues/2)
	v := &chunkVerifier{}
	for i, page := range [][]byte{{0, 0}, rest, rest[1:], {0}, rest, rest} {
		if err := v.checkRowLengths(page); (err != nil) != (i == 5) {
			t.Errorf("page %d: the error is %v", i, err)
		}
	}
}

func TestAListThatRepeatsALongStringIsRefusedBeforeItIsCopied(t *testing.T) {
	type row struct {
		Tags []string `parquet:"tags,dict"`
	}
	var out bytes.Buffer
	if err := parquet.Write(&out, []row{{slices.Repeat([]string{strings.Repeat("x", 1<<20)}, 65)}}); err != nil {
		t.Fatal(err)
	}
	f, err := Open(bytes.NewReader(out.Bytes()), int64(out.Len()))
	if err == nil {
		err = f.Records(func(record.Record) error { return nil })
	}
	if err == nil || !strings.Contains(err.Error(), "row 1: it has more than") {
		t.Errorf("the error is %v", err)
	}
}
