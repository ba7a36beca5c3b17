// Package postings is an inverted index of one attribute, text or a sparse vector, over consecutively numbered rows.
// A region has one for each such field, and so does a shard's mirror. It is held only in memory, and is made from the rows.
//
// Invariant: an Index is immutable, and lists every row from First up to End, whether or not any view shows it.
// Readers bring their own set of visible rows.
package postings

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/analysis"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Field says what is indexed.
type Field struct {
	Attr int
	// Analyzer has the analyzer_params of a text, which must be valid. It is empty for a sparse vector.
	Analyzer string
}

// FieldsOf returns the fields of a schema that searches and filters can use postings for.
func FieldsOf(s *schema.Schema) (fields []Field) {
	for i, f := range s.Attrs {
		scored := slices.ContainsFunc(s.Attrs, func(output schema.Field) bool { return output.BM25Of == f.Name })
		if scored || f.Match || f.Type == schema.Sparse && !f.Computed() {
			fields = append(fields, Field{i, f.Analyzer})
		}
	}
	return fields
}

// Term stands for a word, or for an index of a sparse vector. Terms are spread evenly, and mean nothing to another process.
type Term uint64

var seed = maphash.MakeSeed()

// Word returns the term of a word. Its hash is seeded, so nobody can choose two words that collide.
func Word(word string) Term { return Term(maphash.String(seed, word)) }

// Dimension returns the term of a sparse vector's index.
func Dimension(index uint32) Term { return Term(codec.Mix(uint64(index))) }

// TermReader reads the terms of one field from rows.
type TermReader struct {
	attr     int
	analyzer *analysis.Analyzer // nil for a sparse vector
}

// Reader returns a TermReader for f.
func (f Field) Reader() (TermReader, error) {
	if f.Analyzer == "" {
		return TermReader{attr: f.Attr}, nil
	}
	analyzer, err := analysis.Parse(f.Analyzer)
	return TermReader{f.Attr, analyzer}, err
}

// Read visits each token of a row's text with a weight of 1, or each element of its sparse vector. It returns the bytes read.
func (r TermReader) Read(attrs []byte, visit func(t Term, weight float32)) int {
	v := schema.Attr(attrs, r.attr)
	if r.analyzer != nil {
		for token := range r.analyzer.Tokens(v.Bytes) {
			visit(Word(token.Term), 1)
		}
	} else {
		for e := range v.SparseElements() {
			visit(Dimension(e.Index), e.Weight)
		}
	}
	return len(v.Bytes)
}

// Index is a few runs of rows, each with its own postings. New rows make a new run, and runs of
// like size are merged, as in a log-structured merge tree. The zero value has no rows.
type Index struct {
	First, End int
	runs       []*run
}

const (
	// MaxRunRows lets a run number its rows in 16 bits.
	MaxRunRows = 1 << 16
	// maxRunPostings keeps a merge to some milliseconds.
	maxRunPostings = 1 << 21
	// mergeRatio is how many times larger than the next a run must be to stay apart from it. A search pays for every
	// run, so it is high. While more rows are waiting, loadingMergeRatio spares the copying of runs that will soon be merged anyway.
	mergeRatio, loadingMergeRatio = 16, 2
)

// ExtendWork is about how many nanoseconds a call of Extend takes if it leaves some rows.
const ExtendWork = 1 << 21

// Extend returns an index that has some more of the rows before end: at least one, and about ExtendWork's worth.
// It merges no runs beyond runRows.
func (x Index) Extend(reader TermReader, end, runRows int, attrs func(row int) []byte) Index {
	last, kept := buildRun(reader, x.End, min(end, x.End+runRows), attrs), x.runs
	ratio := mergeRatio
	if last.end() < end {
		ratio = loadingMergeRatio
	}
	for len(kept) > 0 {
		before := kept[len(kept)-1]
		if before.size() > ratio*last.size() || last.end()-before.first > runRows || len(before.rows)+len(last.rows) > maxRunPostings {
			break
		}
		last, kept = mergeRuns(before, last), kept[:len(kept)-1]
	}
	last.summarise()
	return Index{First: x.First, End: last.end(), runs: slices.Concat(kept, []*run{last})}
}

// From returns an index without the runs that end before a row. If none is left, it begins at that row.
func (x Index) From(row int) Index {
	if row >= x.End {
		return Index{First: row, End: row}
	}
	if n := slices.IndexFunc(x.runs, func(r *run) bool { return r.end() > row }); n > 0 {
		x.First, x.runs = x.runs[n].first, slices.Clone(x.runs[n:])
	}
	return x
}

// Bytes returns the memory that x holds.
func (x Index) Bytes() (n int64) {
	for _, r := range x.runs {
		n += int64(16*cap(r.entries) + 6*len(r.rows) + 4*cap(r.lengths) + 8*len(r.blocks) + 4*len(r.buckets))
	}
	return n
}

// RowSet is a bitmap of rows, in which the lowest bit of Words[0] is row Base.
type RowSet struct {
	Base  int
	Words []uint64
}

// Has reports whether a row, which may lie outside the bitmap, is in the set.
func (s RowSet) Has(row int) bool {
	bit := uint(row - s.Base)
	return bit/64 < uint(len(s.Words)) && s.Words[bit/64]>>(bit%64)&1 != 0
}

// End returns a row that is after all those in the set.
func (s RowSet) End() int { return s.Base + 64*len(s.Words) }

// wordsIn yields the position of each word that has bits for some rows from first up to end, and those bits.
func (s RowSet) wordsIn(first, end int) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		low, high := max(first, s.Base)-s.Base, min(end, s.End())-s.Base
		for bit := low; bit < high; bit = bit&^63 + 64 {
			mask := ^uint64(0) << (bit % 64)
			if rest := high - bit&^63; rest < 64 {
				mask &= 1<<rest - 1
			}
			if !yield(bit/64, mask) {
				return
			}
		}
	}
}

// Between yields the set's rows from first up to end.
func (s RowSet) Between(first, end int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, mask := range s.wordsIn(first, end) {
			for word := s.Words[i] & mask; word != 0; word &= word - 1 {
				if !yield(s.Base + 64*i + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
