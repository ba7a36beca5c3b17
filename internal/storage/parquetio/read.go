package parquetio

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/parquet-go/parquet-go"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/record"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// File is a Parquet file, written by any program.
type File struct {
	// Collection is the one that the file was exported from, or nil.
	Collection *catalog.Collection
	// Snapshot is zero unless the file is an export that says when it was made.
	Snapshot Snapshot
	Rows     int64
	file     *parquet.File
	split    Split
	verify   func() error // checks every page, the first time that it is called
}

// Open reads a file's footer.
func Open(r io.ReaderAt, size int64) (_ *File, err error) {
	defer reportPanic(&err)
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
	if v, ours := file.Lookup(versionKey); !ours {
		return f, nil
	} else if v != version && v != firstVersion {
		return nil, fmt.Errorf("the file has version %s, and this program reads only up to %s", v, version)
	}
	if text, dated := file.Lookup(timeKey); dated {
		at, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("the export's time is damaged: %w", err)
		}
		f.Snapshot.Time = hlc.Timestamp(at)
		f.Snapshot.Cluster, _ = file.Lookup(clusterKey)
	}
	text, _ := file.Lookup(collectionKey)
	return f, json.Unmarshal([]byte(text), &f.Collection)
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
	a, err := newAssembler(f.file)
	if err != nil {
		return err
	}
	a.sample.Exported = f.Collection != nil
	return record.CheckColumns(a.sample, s, options)
}

// VerifyPages checks that no page is damaged.
func (f *File) VerifyPages() error { return f.verify() }

// Records is a record.Source. Verify the pages first, since the library trusts them.
func (f *File) Records(visit func(record.Record) error) error {
	a, err := newAssembler(f.file)
	if err != nil {
		return err
	}
	number := int64(0)
	for i, group := range f.file.RowGroups() {
		if !f.split.has(i) {
			number += group.NumRows()
			continue
		}
		read, err := readGroup(a, group, func(r record.Record) error {
			r.Exported = f.Collection != nil
			return visit(r)
		})
		number += read
		if err != nil {
			return fmt.Errorf("row %d: %w", number+1, err)
		}
	}
	return nil
}

// readGroup passes a row group's records to visit, and returns how many that has taken.
func readGroup(a *assembler, group parquet.RowGroup, visit func(record.Record) error) (read int64, _ error) {
	if group.NumRows() == 0 {
		return 0, nil
	}
	readers := make([]leafReader, len(a.leaves))
	for leaf, chunk := range group.ColumnChunks() {
		readers[leaf] = leafReader{pages: chunk.Pages(), isList: a.isList[leaf]}
		defer readers[leaf].close()
	}
	for ; read < group.NumRows(); read++ {
		r, err := a.assemble(readers)
		if err == nil {
			err = visit(r)
		}
		if err != nil {
			return read, err
		}
	}
	return read, nil
}
