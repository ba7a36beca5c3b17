package fieldsearch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/analysis"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/postings"
)

// testPart has rows of a text and a sparse vector, numbered from visible.Base.
type testPart struct {
	attrs   [][]byte
	visible postings.RowSet
	indexes map[postings.Field]postings.Index
}

var testSchema = &schema.Schema{Attrs: []schema.Field{
	{Name: "text", Type: schema.String, Analyzer: analysis.Standard, Match: true}, {Name: "sparse", Type: schema.Sparse},
}}

func (p *testPart) Visible() postings.RowSet                 { return p.visible }
func (p *testPart) Postings(f postings.Field) postings.Index { return p.indexes[f] }

func (p *testPart) Key(row int) schema.Key { return schema.Key{Int: int64(codec.Mix(uint64(row)))} }

func (p *testPart) Row(row int) schema.Row {
	return schema.Row{Key: p.Key(row), Attrs: p.attrs[row-p.visible.Base]}
}

// draw returns a text of some words whose frequencies follow Zipf's law, and a sparse vector with an index for each.
func draw(random *rand.Rand, words int) (text, sparse schema.Value) {
	text.Type = schema.String
	var elements []schema.SparseElement
	for range words {
		word := uint32(math.Pow(3000, random.Float64()))
		text.Bytes = fmt.Appendf(text.Bytes, "w%d ", word)
		if !slices.ContainsFunc(elements, func(e schema.SparseElement) bool { return e.Index == word }) {
			elements = append(elements, schema.SparseElement{Index: word, Weight: float32(random.IntN(50)) / 7})
		}
	}
	return text, schema.SparseValue(elements)
}

// newParts returns the same rows twice: with postings for all but a few at each end, and with none.
func newParts(random *rand.Rand, rows, runRows int) (indexed, plain *testPart) {
	plain = &testPart{visible: postings.RowSet{Base: 37, Words: make([]uint64, (rows+63)/64)}}
	for i := range rows {
		text, sparse := draw(random, random.IntN(12))
		plain.attrs = append(plain.attrs, schema.AppendAttrs(nil, []schema.Value{text, sparse}))
		if random.IntN(5) > 0 {
			plain.visible.Words[i/64] |= 1 << (i % 64)
		}
	}
	indexed = &testPart{plain.attrs, plain.visible, map[postings.Field]postings.Index{}}
	for _, f := range postings.FieldsOf(testSchema) {
		reader, _ := f.Reader()
		index := postings.Index{}.From(100)
		for index.End < rows {
			index = index.Extend(reader, min(rows, index.End+1+random.IntN(300)), runRows, func(row int) []byte { return plain.Row(row).Attrs })
		}
		indexed.indexes[f] = index
	}
	return indexed, plain
}

func answer(t testing.TB, q read.Request, parts ...Part) (read.Result, int64) {
	var partial read.Partial
	partial.Reset(q.Collector)
	meter := &filter.Meter{Pause: func() error { return nil }}
	search, err := New(&q, &partial, meter)
	if err == nil {
		err = search.Run(parts...)
	}
	if err != nil {
		t.Fatal(err)
	}
	return partial.Result(), meter.Work()
}

func TestPostingsChangeNoAnswer(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, runRows := range []int{500, postings.MaxRunRows} {
		indexed, plain := newParts(random, 4000, runRows)
		var indexedWork, plainWork int64
		compare := func(q read.Request) read.Result {
			got, some := answer(t, q, indexed)
			want, all := answer(t, q, plain)
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("%+v: got %v, want %v", q.Field, got, want)
			}
			indexedWork, plainWork = indexedWork+some, plainWork+all
			return got
		}
		analyzer, _ := analysis.Parse(analysis.Standard)
		for range 100 {
			text, sparse := draw(random, 1+random.IntN(8))
			bm25 := &read.FieldQuery{Scoring: read.BM25, Text: read.TextQuery{Analyzer: analysis.Standard, K1: float64(random.IntN(4)), B: float64(random.IntN(5)) / 4}}
			bm25.Text.Terms, bm25.Text.Weights, _ = analyzer.QueryTerms(text.Bytes)
			counts := compare(read.CountTerms(bm25)).Terms
			for _, f := range []*read.FieldQuery{bm25.Weigh(counts), {Attr: 1, Scoring: read.SparseProduct, Value: sparse}} {
				compare(read.Request{Source: read.Source{From: read.ByField, Field: f}, Collector: read.Collector{Limit: 1 + random.IntN(30)}})
			}
		}
		if 10*indexedWork > plainWork {
			t.Errorf("postings cut the work only from %d to %d", plainWork, indexedWork)
		}
	}
}

func TestNarrowKeepsEveryRowThatPasses(t *testing.T) {
	indexed, _ := newParts(rand.New(rand.NewPCG(3, 4)), 4000, 500)
	for _, source := range []string{
		`text_match(text, "w40 w41")`, `text_match(text, "")`, `text_match(text, "w20 w21 w22", minimum_should_match = 2)`, `phrase_match(text, "w3 w4", 1)`,
		`text_match(text, "w30") and not text_match(text, "w1")`, `text_match(text, "w50") or text_match(text, "w5") and text_match(text, "w6")`,
	} {
		which, err := filter.Parse(source, testSchema, nil)
		if err != nil {
			t.Fatal(err)
		}
		which = filter.Decode(codec.NewReader(codec.Marshal(which)))
		kept, count := postings.RowSet{Base: indexed.visible.Base, Words: Narrow(indexed, which.TextPlan(), nil)}, 0
		for row := range indexed.visible.Between(0, indexed.visible.End()) {
			if kept.Has(row) {
				count++
			} else if which.Match(schema.Key{}, indexed.Row(row).Attrs) {
				t.Fatalf("%s: row %d was ruled out", source, row)
			}
		}
		if count > 600 {
			t.Errorf("%s: %d rows are left", source, count)
		}
	}
}

// BenchmarkKeywords searches twenty regions of 50,000 titles for one to three words.
func BenchmarkKeywords(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var parts []Part
	for range 20 {
		indexed, _ := newParts(random, 50_000, postings.MaxRunRows)
		clear(indexed.visible.Words[:1]) // These rows have no postings.
		clear(indexed.visible.Words[780:])
		parts = append(parts, indexed)
	}
	var queries []read.Request
	for range 2000 {
		text, _ := draw(random, 1+random.IntN(3))
		f := &read.FieldQuery{Scoring: read.BM25, Text: read.TextQuery{Analyzer: analysis.Standard, K1: 1.2, B: 0.75}}
		if err := f.Text.SetText(text.Bytes); err != nil {
			b.Fatal(err)
		}
		counts, _ := answer(b, read.CountTerms(f), parts...)
		queries = append(queries, read.Request{Source: read.Source{From: read.ByField, Field: f.Weigh(counts.Terms)}, Collector: read.Collector{Limit: 13}})
	}
	for i := 0; b.Loop(); i++ {
		answer(b, queries[i%len(queries)], parts...)
	}
}
