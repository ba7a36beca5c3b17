package parquetio

import (
	"errors"
	"sync"
)

// Split is some consecutive row groups of a file, which can be read without the others.
type Split struct {
	From, To int // row groups, of which To is the first that is left out
	Rows     int64
}

// Splits divides the file into splits of at least some number of rows, apart from the last.
func (f *File) Splits(rows int64) (splits []Split) {
	for i, group := range f.file.RowGroups() {
		if len(splits) == 0 || splits[len(splits)-1].Rows >= rows {
			splits = append(splits, Split{From: i})
		}
		last := &splits[len(splits)-1]
		last.To, last.Rows = i+1, last.Rows+group.NumRows()
	}
	return splits
}

// Limit confines f to one of its splits. Errors still number the rows from the start of the file.
func (f *File) Limit(split Split) error {
	rows := int64(0)
	for i, group := range f.file.RowGroups() {
		if split.has(i) {
			rows += group.NumRows()
		}
	}
	if rows != split.Rows {
		return errors.New("the file has changed since its footer was first read")
	}
	f.limit(split)
	return nil
}

func (f *File) limit(split Split) {
	f.split, f.Rows = split, split.Rows
	f.verify = sync.OnceValue(func() error { return verifyPages(f.file, split) })
}

func (s Split) has(group int) bool { return s.From <= group && group < s.To }
