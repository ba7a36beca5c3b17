package filter

import (
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// fewSpans is how many passes of a kernel over a cell cost less than one without it.
const fewSpans = 12

// Sifter applies a Sieve to the columns of one region. The zero value is ready for
// Reset. It is for one goroutine, and reuses its memory.
type Sifter struct {
	sieve   *Sieve
	columns []*Column      // by test; nil where there is none
	rules   [maxTests]rule // by test; made when a cell needs them
	// These are stacks, of the results of the meshes being worked out.
	verdicts []uint32
	sets     []uint64
}

// Reset gives f a sieve and a column for each of its tests. A test whose column is
// nil decides nothing.
func (f *Sifter) Reset(s *Sieve, columns []*Column) {
	f.sieve, f.columns = s, append(f.columns[:0], columns...)
	for i := range columns {
		f.rules[i].made = false
	}
}

// Forget lets go of the columns.
func (f *Sifter) Forget() { clear(f.columns) }

func (f *Sifter) column(m *mesh) *Column {
	if m.test == nil {
		return nil
	}
	return f.columns[m.test.place]
}

// AppendCells appends those of a region's n cells in which a row may pass.
func (f *Sifter) AppendCells(dst []uint32, n int) []uint32 {
	f.sets = f.sets[:0]
	f.pushCells(&f.sieve.root, (n+63)/64)
	for i, word := range f.sets {
		for ; word != 0 && 64*i+bits.TrailingZeros64(word) < n; word &= word - 1 {
			dst = append(dst, uint32(64*i+bits.TrailingZeros64(word)))
		}
	}
	return dst
}

func (f *Sifter) pushCells(m *mesh, words int) {
	top := len(f.sets)
	if len(m.args) > 0 {
		f.pushCells(&m.args[0], words)
		for i := 1; i < len(m.args); i++ {
			f.pushCells(&m.args[i], words)
			f.sets = fold(m.op, f.sets, top)
		}
		return
	}
	f.sets = slices.Grow(f.sets, words)[:top+words]
	c := f.column(m)
	if c == nil {
		fill(f.sets[top:], ^uint64(0))
		return
	}
	clear(f.sets[top:])
	for _, s := range m.test.may {
		c.include(f.sets[top:], c.code(s.low), c.code(s.high))
	}
}

// Prefetch starts to load what Sift will need for a cell.
func (f *Sifter) Prefetch(cell int) {
	for _, c := range f.columns {
		if c != nil && c.Rows(cell) > 0 {
			kernel.Prefetch(c.cells[cell])
		}
	}
}

// Sift appends the places of the rows that pass, among the first rows of a cell
// and as far as the columns reach. It asks match about those that it cannot decide.
func (f *Sifter) Sift(dst []uint32, cell, rows int, match func(place int) bool) []uint32 {
	for _, c := range f.columns {
		if c != nil {
			rows = min(rows, c.Rows(cell))
		}
	}
	words := (rows + 31) / 32
	f.verdicts = f.verdicts[:0]
	f.pushVerdicts(&f.sieve.root, cell, rows)
	for i, may := range f.verdicts[:words] {
		if left := rows - 32*i; left < 32 {
			may &= 1<<left - 1
		}
		for doubts := may &^ f.verdicts[words+i]; doubts != 0; doubts &= doubts - 1 {
			if bit := bits.TrailingZeros32(doubts); !match(32*i + bit) {
				may &^= 1 << bit
			}
		}
		for ; may != 0; may &= may - 1 {
			dst = append(dst, uint32(32*i+bits.TrailingZeros32(may)))
		}
	}
	return dst
}

// pushVerdicts pushes the set of the rows that may pass, and then of those that must.
func (f *Sifter) pushVerdicts(m *mesh, cell, rows int) {
	top, words := len(f.verdicts), (rows+31)/32
	if len(m.args) > 0 {
		f.pushVerdicts(&m.args[0], cell, rows)
		for i := 1; i < len(m.args); i++ {
			f.pushVerdicts(&m.args[i], cell, rows)
			f.verdicts = fold(m.op, f.verdicts, top)
		}
		return
	}
	f.verdicts = slices.Grow(f.verdicts, 2*words)[:top+2*words]
	clear(f.verdicts[top:])
	may, sure := f.verdicts[top:top+words], f.verdicts[top+words:]
	if c := f.column(m); c != nil {
		f.rule(m.test, c).judge(may, sure, c.cells[cell][:rows])
	} else {
		fill(may, ^uint32(0))
	}
}

// fold combines the two sets that lie on a stack from top on.
func fold[W uint32 | uint64](op op, stack []W, top int) []W {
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

// rule is a test in the terms of one column.
type rule struct {
	made      bool
	may, sure spans  // of marks
	codes     []bool // that may pass; only if there are more than fewSpans
}

func (f *Sifter) rule(t *Test, c *Column) *rule {
	r := &f.rules[t.place]
	if r.made {
		return r
	}
	r.made, r.may, r.sure = true, c.appendMarks(r.may[:0], t.may, false), c.appendMarks(r.sure[:0], t.sure, true)
	if len(r.may) > fewSpans {
		r.codes = slices.Grow(r.codes[:0], c.codes())[:c.codes()]
		clear(r.codes)
		for _, s := range r.may {
			fill(r.codes[s.low>>fineBits:s.high>>fineBits+1], true)
		}
	}
	return r
}

func (r *rule) judge(may, sure []uint32, marks []uint16) {
	if len(r.may) <= fewSpans {
		for _, s := range r.may {
			kernel.Within(may, marks, uint16(s.low), uint16(s.high))
		}
		for _, s := range r.sure {
			kernel.Within(sure, marks, uint16(s.low), uint16(s.high))
		}
		return
	}
	for i, mark := range marks {
		if r.codes[mark>>fineBits] && r.may.has(Rank(mark)) {
			if may[i/32] |= 1 << (i % 32); r.sure.has(Rank(mark)) {
				sure[i/32] |= 1 << (i % 32)
			}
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
