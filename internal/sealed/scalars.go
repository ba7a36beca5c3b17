package sealed

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/filter"
)

const (
	// maxScalars bounds the operands indexed in one region, at about 12 bytes a row each.
	maxScalars = 12
	// scalarIdle is the seconds without use after which one is dropped.
	scalarIdle = 600
	// A quick Reader codes about 10 ms worth of rows: one new region, or all the deltas.
	quickCoded = 1 << 16
	// keptCoded bounds the rows coded in one call of Index, which the next view must wait for.
	keptCoded = 1 << 19
	// A scalar index is extended ahead of searches for hotFor seconds after one has used it.
	hotFor = 5
	// The index of a declared field lacks at most one row in keptShare.
	keptShare = 32
)

// scalars are the scalar indexes of one set of codes, whose places they share. The
// searches that need one make it and bring it up to date, so a field that no
// filter reads costs nothing unless it is declared.
type scalars struct {
	mu   sync.Mutex // is held to replace list, and to fork what is in it
	list atomic.Pointer[[]*scalar]
}

// scalar is the index of one operand, for every row below a number.
type scalar struct {
	*filter.Column
	test    *filter.Test // of any filter with its operand
	rows    uint32
	sampled uint32       // rows when the bounds were chosen
	used    atomic.Int64 // by a search, as seconds gives it
}

func (s *scalars) all() []*scalar {
	if list := s.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (s *scalars) find(operand string) *scalar {
	for _, x := range s.all() {
		if x.test.Operand == operand {
			return x
		}
	}
	return nil
}

// index pins the codes of the read's sources, and readies their sifters.
func (r *Reader) index() error {
	w, sieve, now := &r.sifting, r.q.Filter.Sieve(), seconds()
	defer func() { clear(w.indexes) }()
	for _, s := range r.sources[:r.asked] {
		s.codes, w.indexes = s.region.pinCodes(), w.indexes[:0]
		for _, test := range sieve.Tests {
			column, err := r.column(s, test, now)
			if err != nil {
				return err
			}
			w.indexes = append(w.indexes, column)
		}
		s.sifter.Reset(sieve, w.indexes)
	}
	return nil
}

// column returns an index for a test that covers the source's rows, or nil if the
// region has no room for one.
func (r *Reader) column(s *source, test *filter.Test, now int64) (*filter.Column, error) {
	x := s.codes.scalars.find(test.Operand)
	if x == nil || x.rows < s.columns.rows {
		if !r.Patient && r.sifting.coded > quickCoded {
			return nil, ErrSlow
		}
		var coded int
		if x, coded = s.codes.extend(&s.columns, test); x == nil {
			return nil, nil
		}
		r.sifting.coded += cmp.Or(coded, quickCoded/8) // or for having waited on another's work
		if err := r.meter.Check(); err != nil {        // not under the lock, for which quick Readers wait
			return nil, err
		}
	}
	if x.used.Load() != now {
		x.used.Store(now)
	}
	return x.Column, nil
}

// extend returns an index for a test that covers some rows, or nil, and how many it coded.
func (c *codes) extend(rows *columns, test *filter.Test) (x *scalar, coded int) {
	c.scalars.mu.Lock()
	defer c.scalars.mu.Unlock()
	old := c.scalars.find(test.Operand)
	if old != nil && old.rows >= rows.rows {
		return old, 0
	}
	others := slices.DeleteFunc(slices.Clone(c.scalars.all()), func(x *scalar) bool { return x == old })
	if len(others) >= maxScalars || c.Cells() > filter.MaxCells {
		return nil, 0
	}
	x = &scalar{test: test, rows: rows.rows, sampled: rows.rows}
	// New rows may all lie beyond the bounds, as times do, so these are renewed.
	if old != nil && x.rows <= old.sampled+old.sampled/4 {
		x.Column, x.sampled = old.Fork(), old.sampled
		coded = c.code(x.Column, x.rows, func(row uint32) filter.Rank { return test.Rank(rows.row(row)) })
	} else {
		x.Column, coded = c.newColumn(rows, test)
	}
	if x.used.Store(-hotFor); old != nil {
		x.used.Store(old.used.Load())
	}
	others = append(others, x)
	c.scalars.list.Store(&others)
	return x, coded
}

// newColumn ranks the rows in their own order, which is that of their attributes in memory.
func (c *codes) newColumn(rows *columns, test *filter.Test) (column *filter.Column, coded int) {
	ranks, sizes := make([]filter.Rank, rows.rows), make([]int, c.Cells())
	for row := range ranks {
		ranks[row] = test.Rank(rows.row(uint32(row)))
	}
	for cell := range sizes {
		sizes[cell] = c.Rows(cell)
	}
	column = filter.NewColumn(ranks, sizes)
	return column, c.code(column, rows.rows, func(row uint32) filter.Rank { return ranks[row] })
}

// code adds the rows below a number that a column lacks, and returns how many. Within
// a cell the rows rise with their places.
func (c *codes) code(column *filter.Column, below uint32, rank func(row uint32) filter.Rank) (added int) {
	for cell := range c.Cells() {
		for place, end := column.Rows(cell), c.Rows(cell); place < end; place++ {
			row := c.Row(cell, place)
			if row >= below {
				break
			}
			column.Add(cell, rank(row))
			added++
		}
	}
	return added
}

// Declare names the fields whose scalar indexes Index keeps ready, so that no search
// has to wait for them. It reports whether they have changed.
func (s *Shelf) Declare(fields []string) (changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	changed, s.declared = !slices.Equal(s.declared, fields), fields
	return changed
}

// Index brings the declared fields' scalar indexes nearly up to date, and drops the
// others that have long gone unused. It must not race with Advance or Shed for the
// same regions. It reports whether a later call has more to do.
func (s *Shelf) Index(regions ...*Region) (more bool) {
	s.mu.Lock()
	tests := filter.FieldTests(s.schema, s.declared)
	s.mu.Unlock()
	pacer, now, total := s.host.newUpkeepPacer(), seconds(), 0
	for _, r := range regions {
		if total > keptCoded {
			return true
		}
		c := r.codes.Load()
		for _, test := range tests {
			if x := c.scalars.find(test.Operand); x == nil || (r.columns.rows-x.rows)*keptShare > x.rows {
				_, coded := c.extend(&r.columns, test)
				total += coded
				pacer.pause()
			}
		}
		c.scalars.dropIdle(now, tests)
	}
	return false
}

// Warm extends the scalar indexes that searches are using to the regions' newest rows.
// Left to the searches of a new view, they would all queue behind each other to do it.
// It must not race with Advance or Shed for the same regions.
func (s *Shelf) Warm(regions []*Region) {
	now := seconds()
	for _, r := range regions {
		c := r.codes.Load()
		for _, x := range c.scalars.all() {
			if now-x.used.Load() < hotFor {
				c.extend(&r.columns, x.test)
			}
		}
	}
}

func (s *scalars) dropIdle(now int64, declared []*filter.Test) {
	idle := func(x *scalar) bool {
		return now-x.used.Load() > scalarIdle &&
			!slices.ContainsFunc(declared, func(t *filter.Test) bool { return t.Operand == x.test.Operand })
	}
	if slices.ContainsFunc(s.all(), idle) {
		s.mu.Lock()
		defer s.mu.Unlock()
		kept := slices.DeleteFunc(slices.Clone(s.all()), idle)
		s.list.Store(&kept)
	}
}
