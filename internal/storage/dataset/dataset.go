// Package dataset reads the files that people import: Parquet, JSON, CSV and NumPy, singly or in folders.
//
// Invariant: no file that could hold rows is passed over in silence, and the rows always come in the same order.
package dataset

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/record"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/parquetio"
)

// Options say how files are read. The zero value suits most.
type Options struct {
	// Format, unless empty, overrides the files' extensions.
	Format string
	// Delimiter separates the cells of a CSV file. If empty it is a comma, or a tab in a .tsv file.
	Delimiter string
	// Encoding is that of text files without a byte order mark. It is UTF-8 if empty.
	Encoding string
}

// Dataset is the rows of some tables, one table after another, with a further column from each NumPy array.
// It keeps no file open.
type Dataset struct {
	// Collection is the one that the rows were exported from, if they are in a single export.
	Collection *catalog.Collection

	options        Options
	tables, arrays []file
	exports        []Export
}

// Export is what a file says of itself if it came from a collection.
type Export struct {
	Collection *catalog.Collection
	parquetio.Snapshot
}

// Open finds the files at some paths, which may be folders. It refuses a Parquet file with a damaged page.
func Open(paths []string, options Options) (*Dataset, error) {
	files, err := findFiles(paths, options.Format)
	if err != nil {
		return nil, err
	}
	d := &Dataset{options: options}
	for _, f := range files {
		if f.format == formatNPY || f.format == formatNPZ {
			d.arrays = append(d.arrays, f)
		} else {
			d.tables = append(d.tables, f)
		}
	}
	return d, d.eachParquet(func(_ file, p *parquetio.File) error {
		if len(files) == 1 {
			d.Collection = p.Collection
		}
		if p.Collection != nil {
			d.exports = append(d.exports, Export{p.Collection, p.Snapshot})
		}
		return p.VerifyPages()
	})
}

// ExportedFrom reports whether every file is an export of one collection.
func (d *Dataset) ExportedFrom(def *catalog.Collection) bool {
	other := func(e Export) bool {
		return e.Collection.Notes[catalog.NoteCreated] != def.Notes[catalog.NoteCreated]
	}
	return len(d.exports) == len(d.tables)+len(d.arrays) && !slices.ContainsFunc(d.exports, other)
}

// OldestExport returns the file that was read first. It is zero unless every file is an export that says when.
func (d *Dataset) OldestExport() Export {
	if len(d.exports) == 0 || len(d.exports) < len(d.tables)+len(d.arrays) {
		return Export{}
	}
	return slices.MinFunc(d.exports, func(a, b Export) int { return cmp.Compare(a.Time, b.Time) })
}

func (d *Dataset) eachParquet(use func(file, *parquetio.File) error) error {
	for _, f := range d.tables {
		if f.format != formatParquet {
			continue
		}
		if err := f.withParquet(func(p *parquetio.File) error { return use(f, p) }); err != nil {
			return err
		}
	}
	return nil
}

// MayGroupWithPoints reports whether a file could be from a spreadsheet that writes 1200 as 1.200. Those
// have decimal commas, and so separate their cells with something else.
func (d *Dataset) MayGroupWithPoints() bool {
	return slices.ContainsFunc(d.tables, func(f file) bool {
		delimiter, _ := delimiterOf(f.format, d.options.Delimiter)
		return delimiter != ','
	})
}

// Keys passes to visit the key of each row of an export.
func (d *Dataset) Keys(visit func(schema.Key)) error {
	return d.tables[0].withParquet(func(p *parquetio.File) error { return p.Keys(visit) })
}

var errEnough = errors.New("no more records are wanted")

// Columns returns the names in the first record, or nil if there is none.
func (d *Dataset) Columns() (names []string, err error) {
	err = d.Records(func(r record.Record, _ float64) error {
		names = append([]string{}, r.Names...)
		return errEnough
	})
	if errors.Is(err, errEnough) {
		return names, nil
	}
	return nil, err
}

// Verify finds the faults that must stop an import before its first row: a Parquet file whose columns, with those
// of its folders and the arrays, do not fit the schema, a damaged archive, and arrays whose length differs from the tables'.
func (d *Dataset) Verify(s *schema.Schema, options record.Options) error {
	arrays, err := openColumns(d.arrays)
	arrays.close()
	if err != nil {
		return err
	}
	check := func(r record.Record, _ float64) error {
		r.Names, r.Values = slices.Concat(r.Names, arrays.names), slices.Concat(r.Values, make([]any, len(arrays.names)))
		return record.CheckColumns(r, s, options)
	}
	err = d.eachParquet(func(f file, p *parquetio.File) error {
		sample, err := p.Sample()
		if err != nil {
			return err
		}
		return f.addingPartition(check)(sample, 0)
	})
	if err != nil {
		return err
	}
	if len(d.arrays) == 0 || len(d.tables) == 0 && !hasArchive(d.arrays) {
		return nil
	}
	return d.Records(func(record.Record, float64) error { return nil })
}

// visitor is told of a record, which is valid only during the call, and of about what share of the whole has been read.
type visitor = func(r record.Record, share float64) error

// Records passes every record to visit, in order. It adds the file and the row to any error.
func (d *Dataset) Records(visit visitor) error {
	if len(d.arrays) == 0 {
		return d.tableRecords(visit)
	}
	columns, err := openColumns(d.arrays)
	defer columns.close()
	if err != nil {
		return err
	}
	if len(d.tables) == 0 {
		return columns.alone(visit)
	}
	return columns.beside(d.tableRecords, visit)
}

func (d *Dataset) tableRecords(visit visitor) error {
	var total, done float64
	for _, f := range d.tables {
		total += float64(f.size)
	}
	for _, f := range d.tables {
		err := d.readTable(f, f.addingPartition(func(r record.Record, share float64) error {
			return visit(r, (done+share*float64(f.size))/total)
		}))
		if err != nil {
			return err
		}
		done += float64(f.size)
	}
	return nil
}

func (d *Dataset) readTable(f file, visit visitor) error {
	switch f.format {
	case formatParquet:
		return f.withParquet(func(p *parquetio.File) error {
			read := 0.0
			return p.Records(func(r record.Record) error {
				read++
				return visit(r, read/float64(p.Rows))
			})
		})
	case formatJSON:
		return f.withText(d.options.Encoding, func(t *text) error { return readJSON(t, visit) })
	}
	delimiter, err := delimiterOf(f.format, d.options.Delimiter)
	if err != nil {
		return err
	}
	return f.withText(d.options.Encoding, func(t *text) error { return readCSV(t, delimiter, visit) })
}

// with opens the file for use, and adds its path to an error.
func (f file) with(use func(*os.File) error) error {
	opened, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer opened.Close()
	if err := use(opened); err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	return nil
}

func (f file) withParquet(use func(*parquetio.File) error) error {
	return f.with(func(opened *os.File) error {
		p, err := parquetio.Open(opened, f.size)
		if err != nil {
			return err
		}
		return use(p)
	})
}
