package filter

import (
	"encoding/binary"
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
	counts   []byte

	sums []uint64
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

// PrefetchCounts starts to load what Counts will need.
func (f *Sifter) PrefetchCounts() {
	for i, c := range f.columns {
		if c == nil {
			continue
		}
		if r := f.rule(f.sieve.Tests[i], c); len(r.may) > 0 {
			c.counts.prefetch(int(r.may[0].low), int(r.may[0].high))
		}
	}
}

// Counts returns, for each of a region's n cells, about how many rows may pass, up to
// 255. A count is zero only if none does. They are valid until the next call.
func (f *Sifter) Counts(n int) []byte {
	f.counts = f.counts[:0]
	f.pushCounts(&f.sieve.root, (n+7)/8)
	return f.counts[:n]
}

func (f *Sifter) pushCounts(m *mesh, words int) {
	top := len(f.counts)
	if len(m.args) > 0 {
		f.pushCounts(&m.args[0], words)
		for i := 1; i < len(m.args); i++ {
			f.pushCounts(&m.args[i], words)
			f.counts = foldCounts(m.op, f.counts, top)
		}
		return
	}
	f.sums = slices.Grow(f.sums[:0], words)[:words]
	if c := f.column(m); c == nil {
		fill(f.sums, ^uint64(0))
	} else {
		clear(f.sums)
		for _, s := range f.rule(m.test, c).may {
			c.counts.addRange(f.sums, int(s.low), int(s.high))
		}
	}
	for _, word := range f.sums {
		f.counts = binary.LittleEndian.AppendUint64(f.counts, word)
	}
}

// foldCounts is fold for counts. Those of an and are as if its tests were independent.
func foldCounts(op op, stack []byte, top int) []byte {
	end := (top + len(stack)) / 2
	for i, b := range stack[end:] {
		if a := uint(stack[top+i]); op == opAnd {
			stack[top+i] = byte((a*uint(b) + mostCount - 1) / mostCount)
		} else {
			stack[top+i] = byte(min(a+uint(b), mostCount))
		}
	}
	return stack[:end]
}

// PrefetchCell starts to load what PrefetchMarks will need.
func (f *Sifter) PrefetchCell(cell int) {
	for _, c := range f.columns {
		if c != nil {
			kernel.Prefetch(c.cells[cell:][:1])
		}
	}
}

// PrefetchMarks starts to load what Sift will need for a cell.
func (f *Sifter) PrefetchMarks(cell int) {
	for _, c := range f.columns {
		if c != nil && c.Rows(cell) > 0 {
			kernel.Prefetch(c.cells[cell])
		}
	}
}

// Sift returns the set of the places of the rows that pass, among the first rows of a
// cell and as far as the columns reach, and how many those are. It asks match about
// those that it cannot decide. The set is valid until the next call.
func (f *Sifter) Sift(cell, rows int, match func(place int) bool) (places []uint32, passing int) {
	for _, c := range f.columns {
		if c != nil {
			rows = min(rows, c.Rows(cell))
		}
	}
	words := (rows + 31) / 32
	f.verdicts = f.verdicts[:0]
	f.pushVerdicts(&f.sieve.root, cell, rows)
	places, sure := f.verdicts[:words], f.verdicts[words:]
	if rows%32 != 0 {
		places[rows/32] &= 1<<(rows%32) - 1
	}
	for i := range places {
		for doubts := places[i] &^ sure[i]; doubts != 0; doubts &= doubts - 1 {
			if bit := bits.TrailingZeros32(doubts); !match(32*i + bit) {
				places[i] &^= 1 << bit
			}
		}
		passing += bits.OnesCount32(places[i])
	}
	return places, passing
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
	if r.made, r.may = true, c.appendMarks(r.may[:0], t.may); slices.Equal(t.may, t.sure) {
		r.sure = certain(append(r.sure[:0], r.may...))
	} else {
		r.sure = certain(c.appendMarks(r.sure[:0], t.sure))
	}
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
