package dataset

import (
	"archive/zip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/data/record"
)

// columns is NumPy arrays of one length, read side by side. Each is a column with the name of its file.
type columns struct {
	names, paths []string
	arrays       []*array
	opened       []io.Closer
	read         int
	whole        record.Record
}

func hasArchive(files []file) bool {
	return slices.ContainsFunc(files, func(f file) bool { return f.format == formatNPZ })
}

// openColumns returns columns that must be closed, even with an error.
func openColumns(files []file) (*columns, error) {
	c := &columns{}
	for _, f := range files {
		opened, err := os.Open(f.path)
		if err != nil {
			return c, err
		}
		c.opened = append(c.opened, opened)
		if f.format == formatNPZ {
			err = c.addArchive(f, opened)
		} else {
			err = c.add(f.path, opened)
		}
		if err != nil {
			return c, err
		}
	}
	return c, nil
}

func (c *columns) addArchive(f file, opened *os.File) error {
	archive, err := zip.NewReader(opened, f.size)
	if err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	if len(archive.File) == 0 {
		return fmt.Errorf("%s holds no arrays", f.path)
	}
	for _, member := range archive.File {
		body, err := member.Open()
		if err != nil {
			return fmt.Errorf("%s: %w", f.path, err)
		}
		c.opened = append(c.opened, body)
		if err := c.add(filepath.Join(f.path, member.Name), body); err != nil {
			return err
		}
	}
	return nil
}

func (c *columns) add(path string, body io.Reader) error {
	name := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	a, err := openArray(body)
	switch i := slices.Index(c.names, name); {
	case err != nil:
		return fmt.Errorf("%s: %w", path, err)
	case i >= 0:
		return fmt.Errorf("%s and %s are both the column %q; import each set of arrays by itself", c.paths[i], path, name)
	case len(c.arrays) > 0 && a.rows != c.rows():
		return fmt.Errorf("%s has %d rows, but %s has %d", path, a.rows, c.paths[0], c.rows())
	}
	c.names, c.paths, c.arrays = append(c.names, name), append(c.paths, path), append(c.arrays, a)
	return nil
}

func (c *columns) rows() int { return c.arrays[0].rows }

func (c *columns) close() {
	for _, opened := range c.opened {
		opened.Close()
	}
}

// alone passes to visit records that have only these columns.
func (c *columns) alone(visit visitor) error {
	return c.beside(func(visit visitor) error {
		for row := 1; row <= c.rows(); row++ {
			if err := visit(record.Record{}, float64(row)/float64(c.rows())); err != nil {
				return fmt.Errorf("row %d of the arrays: %w", row, err)
			}
		}
		return nil
	}, visit)
}

// beside adds the next row of each array to each of the tables' records.
func (c *columns) beside(tables func(visitor) error, visit visitor) error {
	err := tables(func(r record.Record, share float64) error {
		if c.read == c.rows() {
			return fmt.Errorf("%s has only %d rows", c.paths[0], c.rows())
		}
		c.read++
		c.whole.Exported = r.Exported
		c.whole.Names, c.whole.Values = append(append(c.whole.Names[:0], r.Names...), c.names...), append(c.whole.Values[:0], r.Values...)
		for i, a := range c.arrays {
			value, err := a.next()
			if err != nil {
				return fmt.Errorf("%s: %w", c.paths[i], err)
			}
			c.whole.Values = append(c.whole.Values, value)
		}
		return visit(c.whole, share)
	})
	if err != nil {
		return err
	}
	if c.read < c.rows() {
		return fmt.Errorf("%s has %d rows, but the other files have %d", c.paths[0], c.rows(), c.read)
	}
	for i, a := range c.arrays {
		if err := a.end(); err != nil {
			return fmt.Errorf("%s: %w", c.paths[i], err)
		}
	}
	return nil
}
