package read

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/analysis"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Scoring is a way to score one attribute of a row against a query.
type Scoring uint8

// The scorings. Under the last two a row's distance is its negated score, and a row that scores zero is left out.
const (
	DenseMetric Scoring = iota // Source.Metric, between a Dense attribute and Source.Vector
	Hamming
	Jaccard
	SparseProduct
	BM25
)

// FieldQuery scores rows by an attribute: a further vector, or text. It is immutable.
type FieldQuery struct {
	Attr      int
	Scoring   Scoring
	Precision schema.Precision // of a Dense attribute
	Value     schema.Value     // the query, if it is a Binary or a Sparse vector
	Text      TextQuery        // under BM25
	// TermsOnly lets CountTerms leave out the texts and the tokens, which cost a pass over every dead row.
	TermsOnly bool
}

// TextQuery is a BM25 query.
type TextQuery struct {
	Analyzer string
	Terms    []string // distinct
	K1, B    float64
	// Weights has how often each term occurs in the query. Weigh multiplies those by
	// the terms' inverse document frequencies, and sets AverageLength.
	Weights       []float64
	AverageLength float64
}

// SetText gives q the terms of a text.
func (q *TextQuery) SetText(text []byte) error {
	analyzer, err := analysis.Parse(q.Analyzer)
	if err != nil {
		return err
	}
	q.Terms, q.Weights, err = analyzer.QueryTerms(text)
	if err != nil {
		return failure.Invalid.Errorf("%v", err)
	}
	return nil
}

// HasPostings reports whether an inverted index answers q, which may be nil.
func (q *FieldQuery) HasPostings() bool { return q != nil && q.Scoring >= SparseProduct }

// quickTerms is more than anybody types, and than most learned sparse queries have.
const quickTerms = 64

// Quick reports whether q, which may be nil, is expected to read few rows.
func (q *FieldQuery) Quick() bool {
	return q.HasPostings() && len(q.Text.Terms)+q.Value.SparseLen() <= quickTerms
}

// TermCounts are the statistics that BM25 needs, over some rows. They are at the positions below.
type TermCounts []int64

// The positions in TermCounts.
const (
	CountOfTexts     = iota // the rows whose text has any term
	CountOfTokens           // the sum of their lengths
	CountOfFirstTerm        // the rows that have a query's first term; those of its other terms follow
)

// CountTerms returns a request for the TermCounts of a BM25 query.
func CountTerms(q *FieldQuery) Request {
	return Request{Source: Source{From: AllRows, Field: q}, Collector: Collector{Count: true}}
}

// Add takes in the counts of other rows, which may be nil.
func (c *TermCounts) Add(other TermCounts) {
	for i, n := range other {
		if i == len(*c) {
			*c = append(*c, 0)
		}
		(*c)[i] += n
	}
}

// Weigh returns a BM25 query that is ready to be scored. The inverse document frequency is Lucene's, which is always positive.
func (q FieldQuery) Weigh(counts TermCounts) *FieldQuery {
	texts := float64(counts[CountOfTexts])
	q.Text.Weights, q.Text.AverageLength = slices.Clone(q.Text.Weights), max(float64(counts[CountOfTokens])/max(texts, 1), 1)
	for i, n := range counts[CountOfFirstTerm:] {
		having := min(float64(n), texts) // The two may have been counted at different times.
		q.Text.Weights[i] *= math.Log1p((texts - having + 0.5) / (having + 0.5))
	}
	return &q
}

// FieldHit returns the hit of a row that a FieldQuery has scored. Rows at one distance count as copies of each other.
func FieldHit(key schema.Key, distance float32) Hit {
	return Hit{Row: schema.Row{Key: key}, Distance: distance, Fingerprint: vector.Fingerprint(max(1, math.Float32bits(distance)))}
}

// Encode implements codec.Encoder.
func (q *FieldQuery) Encode(w *codec.Writer) {
	w.Byte(byte(q.Attr))
	w.Byte(byte(q.Scoring))
	w.Byte(byte(q.Precision))
	q.Value.Encode(w)
	w.Bool(q.TermsOnly)
	w.Text(q.Text.Analyzer)
	w.Float64(q.Text.K1)
	w.Float64(q.Text.B)
	w.Float64(q.Text.AverageLength)
	w.Count(len(q.Text.Terms))
	for i, term := range q.Text.Terms {
		w.Text(term)
		w.Float64(q.Text.Weights[i])
	}
}

func decodeFieldQuery(r *codec.Reader) *FieldQuery {
	q := &FieldQuery{Attr: int(r.Byte()), Scoring: Scoring(r.Byte()), Precision: schema.Precision(r.Byte())}
	q.Value.Decode(r)
	q.TermsOnly = r.Bool()
	q.Text = TextQuery{Analyzer: r.Text(), K1: r.Float64(), B: r.Float64(), AverageLength: r.Float64()}
	for range r.Count(9) {
		q.Text.Terms, q.Text.Weights = append(q.Text.Terms, r.Text()), append(q.Text.Weights, r.Float64())
	}
	if q.Scoring > BM25 || !q.Precision.Known() {
		r.Fail("a field's scoring or precision is out of range")
	}
	return q
}
