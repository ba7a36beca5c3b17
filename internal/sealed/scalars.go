package sealed

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/filter"
)

const (
	// maxScalars bounds the operands indexed in one region, at about 6 bytes a row each.
	maxScalars = 12
	// scalarIdle is the seconds without use after which one is dropped, when another next changes.
	scalarIdle = 600
	// A quick Reader codes about 5 ms worth of rows: one new region, or all the deltas.
	quickCoded = 1 << 16
)

// scalars are the scalar indexes of one set of codes, whose places they share. The
// searches that need one make it and bring it up to date, so a field that no
// filter reads costs nothing.
type scalars struct {
	mu   sync.Mutex // is held to replace list, and to fork what is in it
	list atomic.Pointer[[]*scalar]
}

// scalar is the index of one operand, for every row below a number.
type scalar struct {
	*filter.Column
	operand string
	rows    uint32
	sampled uint32       // rows when the bounds were chosen
	used    atomic.Int64 // as seconds gives it
}

func (s *scalars) all() []*scalar {
	if list := s.list.Load(); list != nil {
		return *list
	}
	return nil
}

func (s *scalars) find(operand string) *scalar {
	for _, x := range s.all() {
		if x.operand == operand {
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
		if x = r.extend(s, test, now); x == nil {
			return nil, nil
		}
		if r.Patient {
			r.pacer.pause() // not under the lock, for which quick Readers wait
		}
	}
	if x.used.Load() != now {
		x.used.Store(now)
	}
	return x.Column, nil
}

func (r *Reader) extend(s *source, test *filter.Test, now int64) *scalar {
	scalars := &s.codes.scalars
	scalars.mu.Lock()
	defer scalars.mu.Unlock()
	old := scalars.find(test.Operand)
	if old != nil && old.rows >= s.columns.rows {
		r.sifting.coded += quickCoded / 8 // for having waited on another's work
		return old
	}
	others := slices.DeleteFunc(slices.Clone(scalars.all()), func(x *scalar) bool {
		return x == old || now-x.used.Load() > scalarIdle
	})
	if len(others) >= maxScalars || s.codes.Cells() > filter.MaxCells {
		return nil
	}
	x := &scalar{operand: test.Operand, rows: s.columns.rows, sampled: s.columns.rows}
	// New rows may all lie beyond the bounds, as times do, so these are renewed.
	if old != nil && x.rows <= old.sampled+old.sampled/4 {
		x.Column, x.sampled = old.Fork(), old.sampled
		r.sifting.coded += s.code(x.Column, func(row uint32) filter.Rank { return test.Rank(s.columns.row(row)) })
	} else {
		x.Column = s.newColumn(test)
		r.sifting.coded += int(x.rows)
	}
	x.used.Store(now)
	others = append(others, x)
	scalars.list.Store(&others)
	return x
}

// newColumn ranks the rows in their own order, which is that of their attributes in memory.
func (s *source) newColumn(test *filter.Test) *filter.Column {
	ranks, sizes := make([]filter.Rank, s.columns.rows), make([]int, s.codes.Cells())
	for row := range ranks {
		ranks[row] = test.Rank(s.columns.row(uint32(row)))
	}
	for cell := range sizes {
		sizes[cell] = s.codes.Rows(cell)
	}
	c := filter.NewColumn(ranks, sizes)
	s.code(c, func(row uint32) filter.Rank { return ranks[row] })
	return c
}

// code adds the source's rows that c lacks, and returns how many. Within a cell
// the rows rise with their places.
func (s *source) code(c *filter.Column, rank func(row uint32) filter.Rank) (added int) {
	for cell := range s.codes.Cells() {
		for place, end := c.Rows(cell), s.codes.Rows(cell); place < end; place++ {
			row := s.codes.Row(cell, place)
			if row >= s.columns.rows {
				break
			}
			c.Add(cell, rank(row))
			added++
		}
	}
	return added
}
