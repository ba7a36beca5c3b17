package filter

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// A verdict is a byte for a row, such that "and" and "or" are those of the bits.
const (
	mayPass  = 0b01
	mustPass = 0b11
	everyLow = 0x0101010101010101
)

// Sifter applies a Sieve to the columns of one region. The zero value is ready for
// Reset. It is for one goroutine, and reuses its memory.
type Sifter struct {
	sieve   *Sieve
	columns []*Column      // by test; nil where there is none
	rules   [maxTests]rule // by test; with an empty table until a cell needs it
	// These are stacks, of the results of the meshes being worked out.
	verdicts []byte
	sets     []uint64
}

// Reset gives f a sieve and a column for each of its tests. A test whose column is
// nil decides nothing.
func (f *Sifter) Reset(s *Sieve, columns []*Column) {
	f.sieve, f.columns = s, append(f.columns[:0], columns...)
	for i := range columns {
		f.rules[i].table = f.rules[i].table[:0]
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
			for w, word := range f.sets[top+words:] {
				f.sets[top+w] = m.combine(f.sets[top+w], word)
			}
			f.sets = f.sets[:top+words]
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

func (m *mesh) combine(a, b uint64) uint64 {
	if m.op == opAnd {
		return a & b
	}
	return a | b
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
	f.verdicts = f.verdicts[:0]
	f.pushVerdicts(&f.sieve.root, cell, rows)
	for first := 0; first < rows; first += 8 {
		word := binary.LittleEndian.Uint64(f.verdicts[first:])
		for left := word & everyLow; left != 0; left &= left - 1 {
			bit := bits.TrailingZeros64(left)
			if place := first + bit/8; word>>bit&mustPass == mustPass || match(place) {
				dst = append(dst, uint32(place))
			}
		}
	}
	return dst
}

// pushVerdicts pads the verdicts to whole words.
func (f *Sifter) pushVerdicts(m *mesh, cell, rows int) {
	top, size := len(f.verdicts), (rows+7)/8*8
	if len(m.args) > 0 {
		f.pushVerdicts(&m.args[0], cell, rows)
		for i := 1; i < len(m.args); i++ {
			f.pushVerdicts(&m.args[i], cell, rows)
			for at := top; at < top+size; at += 8 {
				a, b := f.verdicts[at:], f.verdicts[at+size:]
				binary.LittleEndian.PutUint64(a, m.combine(binary.LittleEndian.Uint64(a), binary.LittleEndian.Uint64(b)))
			}
			f.verdicts = f.verdicts[:top+size]
		}
		return
	}
	f.verdicts = slices.Grow(f.verdicts, size)[:top+size]
	clear(f.verdicts[top+rows:])
	if c := f.column(m); c != nil {
		f.rule(m.test, c).judge(f.verdicts[top:], c.cells[cell][:rows])
	} else {
		fill(f.verdicts[top:top+rows], mayPass)
	}
}

// rule is a test in the terms of one column.
type rule struct {
	table     []byte // the verdict on each code
	may, sure spans  // of marks
}

func (f *Sifter) rule(t *Test, c *Column) *rule {
	r := &f.rules[t.place]
	if len(r.table) > 0 {
		return r
	}
	r.may, r.sure = c.appendMarks(r.may[:0], t.may, false), c.appendMarks(r.sure[:0], t.sure, true)
	r.table = slices.Grow(r.table, c.codes())[:c.codes()]
	clear(r.table)
	for _, s := range r.may {
		fill(r.table[s.low>>fineBits:s.high>>fineBits+1], mayPass)
	}
	for _, s := range r.sure {
		// An even code at either end may have marks outside the span too.
		if low, end := s.low>>fineBits|1, (s.high>>fineBits+1)&^1; low < end {
			fill(r.table[low:end], mustPass)
		}
	}
	return r
}

// judge gives its verdicts on some marks, in whole words.
func (r *rule) judge(verdicts []byte, marks []uint16) {
	table := r.table
	for at := 0; at < len(marks); at += 8 {
		var word uint64
		if m := marks[at:]; len(m) >= 8 {
			word = uint64(table[m[0]>>fineBits]) | uint64(table[m[1]>>fineBits])<<8 |
				uint64(table[m[2]>>fineBits])<<16 | uint64(table[m[3]>>fineBits])<<24 |
				uint64(table[m[4]>>fineBits])<<32 | uint64(table[m[5]>>fineBits])<<40 |
				uint64(table[m[6]>>fineBits])<<48 | uint64(table[m[7]>>fineBits])<<56
		} else {
			for i, mark := range m {
				word |= uint64(table[mark>>fineBits]) << (8 * i)
			}
		}
		for doubts := word &^ (word >> 1) & everyLow; doubts != 0; doubts &= doubts - 1 {
			bit := bits.TrailingZeros64(doubts)
			if mark := Rank(marks[at+bit/8]); !r.may.has(mark) {
				word &^= mustPass << bit
			} else if r.sure.has(mark) {
				word |= mustPass << bit
			}
		}
		binary.LittleEndian.PutUint64(verdicts[at:], word)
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
