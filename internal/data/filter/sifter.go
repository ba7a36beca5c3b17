package filter

import (
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// fewSpans is how many passes of a kernel over a group cost less than one without it.
const fewSpans = 12

// Sifter applies a Sieve to the columns of one region, and so rules out rows without reading
// them. A row that it lets through must still be matched. The zero value is ready for Reset.
// It is for one goroutine, and reuses its memory.
type Sifter struct {
	sieve *Sieve
	rules [maxTests]rule // by test
	sets  []uint32       // a stack of the results of the meshes being worked out
}

// rule is a test in terms of the marks of one region.
type rule struct {
	marks spans  // that may pass
	codes []bool // the same, less their fine bits; made only for more than fewSpans
}

// Reset gives f a sieve, and a column for each of its tests. A test whose column is nil
// decides nothing. Columns that are passed to f later must have the same bounds as these.
func (f *Sifter) Reset(s *Sieve, columns []*Column) {
	f.sieve = s
	for i, c := range columns {
		if c != nil {
			r := &f.rules[i]
			r.marks, r.codes = c.appendMarks(r.marks[:0], s.Tests[i].may), r.codes[:0]
		}
	}
}

// Listed returns how many rows are in the lists that AppendLists gives for a test. Element i of
// before is the number of rows in the lists before list i, and the last is the total.
func (f *Sifter) Listed(test int, before []int32) (rows int) {
	next := 0
	for _, s := range f.rules[test].marks {
		first := max(next, ListOf(uint16(s.low)))
		next = ListOf(uint16(s.high)) + 1
		rows += int(before[next] - before[first])
	}
	return rows
}

// List is one of the lists of a test's operand, and the marks in it that may pass the test.
type List struct {
	Number int
	marks  spans
}

// AppendLists appends, in order, the lists that can have a row which passes a test. The test must
// have a column. The lists are valid until the next Reset.
func (f *Sifter) AppendLists(lists []List, test int) []List {
	marks, start := f.rules[test].marks, len(lists)
	for i, s := range marks {
		number, last := ListOf(uint16(s.low)), ListOf(uint16(s.high))
		if n := len(lists); n > start && lists[n-1].Number == number {
			lists[n-1].marks = lists[n-1].marks[:len(lists[n-1].marks)+1]
			number++
		}
		for ; number <= last; number++ {
			lists = append(lists, List{number, marks[i : i+1]})
		}
	}
	return lists
}

// Covered reports whether every mark in the list may pass.
func (l List) Covered() bool {
	return l.marks[0].low <= Rank(l.Number<<listBits) && Rank((l.Number+1)<<listBits-1) <= l.marks[0].high
}

// Sift returns the set of the rows that may pass, among the first n of a group, and its size.
// There is a column or nil for each test, and all are in the same order. The set is valid until
// the next call.
func (f *Sifter) Sift(columns []*Column, group, n int) (set []uint32, size int) {
	return f.sift(&sifting{columns: columns, group: group, rows: n, listed: -1})
}

// SiftList is Sift for a whole list of a required test, given columns in the order of its lists.
// It returns a nil set if all the rows may pass.
func (f *Sifter) SiftList(columns []*Column, test int, list List) (set []uint32, size int) {
	n := columns[test].Rows(list.Number)
	if len(columns) == 1 && list.Covered() {
		return nil, n
	}
	return f.sift(&sifting{columns: columns, group: list.Number, rows: n, listed: test, list: list})
}

// sifting is the arguments of one call.
type sifting struct {
	columns     []*Column
	group, rows int
	listed      int // the test whose list the group is, or -1 if it is a cell
	list        List
}

// decides reports whether the marks can rule any row out of a test, which may be nil.
// An array's elements have marks only in their own lists.
func (s *sifting) decides(t *Test) bool {
	switch {
	case t == nil || s.columns[t.place] == nil:
		return false
	case t.place == s.listed:
		return !s.list.Covered()
	}
	return !t.OfElements()
}

func (f *Sifter) sift(s *sifting) (set []uint32, size int) {
	f.sets = f.sets[:0]
	f.push(&f.sieve.root, s)
	if s.rows%32 != 0 {
		f.sets[s.rows/32] &= 1<<(s.rows%32) - 1
	}
	for _, word := range f.sets {
		size += bits.OnesCount32(word)
	}
	return f.sets, size
}

// push pushes the set of the rows that may pass a mesh.
func (f *Sifter) push(m *mesh, s *sifting) {
	top, words := len(f.sets), (s.rows+31)/32
	if len(m.args) > 0 {
		f.push(&m.args[0], s)
		for i := 1; i < len(m.args); i++ {
			f.push(&m.args[i], s)
			f.sets = fold(m.op, f.sets, top)
		}
		return
	}
	f.sets = slices.Grow(f.sets, words)[:top+words]
	set := f.sets[top:]
	if !s.decides(m.test) {
		fill(set, ^uint32(0))
		return
	}
	r, column := &f.rules[m.test.place], s.columns[m.test.place]
	passing, marks := r.marks, column.groups[s.group][:s.rows]
	if m.test.place == s.listed {
		passing = s.list.marks
	}
	clear(set)
	if len(passing) > fewSpans {
		r.lookUp(set, marks, column.codes())
		return
	}
	for _, span := range passing {
		kernel.Within(set, marks, uint16(span.low), uint16(span.high))
	}
}

// fold combines the two sets that lie on a stack from top on.
func fold(op op, stack []uint32, top int) []uint32 {
	end := (top + len(stack)) / 2
	for i, word := range stack[end:] {
		if op == opAnd {
			stack[top+i] &= word
		} else {
			stack[top+i] |= word
		}
	}
	return stack[:end]
}

// lookUp adds to set the marks that may pass, by a table of their column's codes.
func (r *rule) lookUp(set []uint32, marks []uint16, codes int) {
	if len(r.codes) == 0 {
		r.codes = slices.Grow(r.codes, codes)[:codes]
		clear(r.codes)
		for _, s := range r.marks {
			fill(r.codes[s.low>>fineBits:s.high>>fineBits+1], true)
		}
	}
	for i, mark := range marks {
		if r.codes[mark>>fineBits] && r.marks.has(Rank(mark)) {
			set[i/32] |= 1 << (i % 32)
		}
	}
}

func fill[T any](s []T, v T) {
	if len(s) > 0 {
		s[0] = v
	}
	for done := 1; done < len(s); done *= 2 {
		copy(s[done:], s[:done])
	}
}
