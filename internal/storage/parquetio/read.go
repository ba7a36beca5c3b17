package parquetio

import (
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/internal/data/record"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// File is a Parquet file, written by any program.
type File struct {
	// Collection is the one that the file was exported from. It is nil if another program has written any of the file.
	Collection *catalog.Collection
	// Snapshot is zero unless the file is an export that says when it was made.
	Snapshot Snapshot
	Rows     int64
	file     *parquet.File
	split    Split
	verify   func() error // checks every page, the first time that it is called
	// hasExportColumns is also set for a file that was made from an export. See record.Record.Exported.
	hasExportColumns bool
}

// Open reads a file's footer.
func Open(r io.ReaderAt, size int64) (_ *File, err error) {
	defer reportPanic(&err)
	if err := checkFooterLimits(r, size); err != nil {
		return nil, fmt.Errorf("not a readable Parquet file: %w", err)
	}
	file, err := parquet.OpenFile(r, size,
		parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.FileCompressionCodecs(snappyCodec{&parquet.Snappy}))
	if err != nil {
		return nil, fmt.Errorf("not a readable Parquet file: %w", err)
	}
	if err := verifyFooter(file); err != nil {
		return nil, fmt.Errorf("the file's footer is damaged: %w", err)
	}
	f := &File{file: file}
	f.limit(Split{To: len(file.RowGroups()), Rows: file.NumRows()})
	return f, f.readExport()
}

// Keys passes to visit the key of each row of an exported file.
func (f *File) Keys(visit func(schema.Key)) error {
	name := f.Collection.Schema.Key.Name
	leaf, ok := f.file.Schema().Lookup(name)
	if !ok {
		return fmt.Errorf("the file has no column %q", name)
	}
	if err := f.verify(); err != nil {
		return err
	}
	for _, group := range f.file.RowGroups()[f.split.From:f.split.To] {
		if err := readKeys(group.ColumnChunks()[leaf.ColumnIndex], visit); err != nil {
			return fmt.Errorf("column %q: %w", name, err)
		}
	}
	return nil
}

func readKeys(chunk parquet.ColumnChunk, visit func(schema.Key)) (err error) {
	defer reportPanic(&err)
	reader := parquet.NewColumnChunkValueReader(chunk)
	defer reader.Close()
	buffer := make([]parquet.Value, 1024)
	for {
		n, err := reader.ReadValues(buffer)
		for _, v := range buffer[:n] {
			if v.Kind() == parquet.ByteArray {
				visit(schema.Key{Str: string(v.ByteArray())})
			} else {
				visit(schema.Key{Int: v.Int64()})
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// Read passes the rows to visit, which owns them, in order and a batch at a time. Columns are matched
// to the fields of s by name. A file with a damaged page is refused before any row is passed on.
func (f *File) Read(s *schema.Schema, visit func(*schema.Rows) error) error {
	options := record.Options{Accepted: f.Collection != nil}
	if err := f.CheckColumns(s, options); err != nil {
		return err
	}
	if err := f.VerifyPages(); err != nil {
		return err
	}
	return record.Rows(f.Records, s, options, visit)
}

// CheckColumns says why the file's columns do not fit a schema.
func (f *File) CheckColumns(s *schema.Schema, options record.Options) error {
	sample, err := f.Sample()
	if err != nil {
		return err
	}
	return record.CheckColumns(sample, s, options)
}

// Sample returns the file's columns, in the form that record.CheckColumns takes.
func (f *File) Sample() (record.Record, error) {
	a, err := newAssembler(f.file)
	if err != nil {
		return record.Record{}, err
	}
	a.sample.Exported = f.hasExportColumns
	return a.sample, nil
}

// VerifyPages checks that no page is damaged.
func (f *File) VerifyPages() error { return f.verify() }

// Records is a record.Source. Verify the pages first, since the library trusts them.
func (f *File) Records(visit func(record.Record) error) error {
	a, err := newAssembler(f.file)
	if err != nil {
		return err
	}
	for i, group := range f.file.RowGroups() {
		if !f.split.has(i) {
			a.row += group.NumRows()
			continue
		}
		err := readGroup(a, group, func(r record.Record) error {
			r.Exported = f.hasExportColumns
			return visit(r)
		})
		if err != nil {
			return fmt.Errorf("row %d: %w", a.row+1, err)
		}
	}
	return nil
}

// readGroup passes a row group's records to visit. After an error, a.row is the row at fault.
func readGroup(a *assembler, group parquet.RowGroup, visit func(record.Record) error) error {
	if group.NumRows() == 0 {
		return nil
	}
	readers := make([]leafReader, len(a.leaves))
	for leaf, chunk := range group.ColumnChunks() {
		readers[leaf] = leafReader{pages: chunk.Pages(), isList: a.isList[leaf]}
		defer readers[leaf].close()
	}
	for end := a.row + group.NumRows(); a.row < end; a.row++ {
		r, err := a.assemble(readers)
		if err == nil {
			err = visit(r)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
