// Package fieldsearch answers a read.FieldQuery from one part of the rows: a region, or a shard's growing rows.
// Both sides use it, so a row has the same score before and after it is sealed.
//
// Invariant: every answer is exact. Postings only save work, and the rows that they do not cover are read one by one.
package fieldsearch

import (
	"iter"
	"sync"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/postings"
)

// Part is some numbered rows.
type Part interface {
	// Visible returns the rows that the read may see.
	Visible() postings.RowSet
	// Row returns a visible row. Its vector may be left out.
	Row(row int) schema.Row
	// Key returns only its key, which is cheaper.
	Key(row int) schema.Key
	// Postings returns a field's index, which may cover any of the rows, or none.
	Postings(postings.Field) postings.Index
}

// These are the costs, as a filter.Meter counts them, of finding a row's attribute and of analysing a byte of it.
const rowWork, termByteWork = 32, 16

// Search is one request's work on any number of parts. It is for one goroutine.
type Search struct {
	request *read.Request
	partial *read.Partial
	meter   *filter.Meter
	parts   []Part // those in hand

	// These are set if the query has postings.
	field   postings.Field
	reader  postings.TermReader
	query   postings.Query
	placeOf map[postings.Term]int // in query.Terms; made for the first row that is read
	found   []termWeight          // scratch

	floats []float32 // scratch
}

// New prepares to answer a request that has a Field. Its rows, or its counts, go to partial. The meter may be nil.
func New(q *read.Request, partial *read.Partial, meter *filter.Meter) (_ *Search, err error) {
	s, f := &Search{request: q, partial: partial, meter: meter}, q.Field
	switch f.Scoring {
	case read.DenseMetric:
		s.floats = make([]float32, len(q.Vector))
	case read.SparseProduct:
		for e := range f.Value.SparseElements() {
			s.query.Terms, s.query.Weights = append(s.query.Terms, postings.Dimension(e.Index)), append(s.query.Weights, float64(e.Weight))
		}
	case read.BM25:
		s.query = postings.Query{Weights: f.Text.Weights, BM25: true, K1: f.Text.K1, B: f.Text.B, AverageLength: f.Text.AverageLength}
		for _, word := range f.Text.Terms {
			s.query.Terms = append(s.query.Terms, postings.Word(word))
		}
	}
	s.field = postings.Field{Attr: f.Attr, Analyzer: f.Text.Analyzer}
	s.reader, err = s.field.Reader()
	return s, err
}

var searchers = sync.Pool{New: func() any { return new(postings.Searcher) }}

// Run answers the request from some more parts. It is quicker to give it many at once. It returns the meter's error.
func (s *Search) Run(parts ...Part) error {
	indexed := make([]postings.Part, len(parts))
	for i, part := range parts {
		if s.request.Field.HasPostings() {
			indexed[i].Index = part.Postings(s.field)
		}
		indexed[i].Visible = part.Visible()
	}
	s.parts = parts
	if !s.request.Ranked() {
		s.count(indexed)
		return s.meter.Err()
	}
	if s.request.Field.HasPostings() {
		searcher := searchers.Get().(*postings.Searcher)
		searcher.Search(indexed, &s.query, (*collector)(s))
		searchers.Put(searcher) // not deferred, since a panic would leave its sums dirty
	}
	for i, part := range parts {
		s.Score(part, unindexed(indexed[i]))
	}
	return s.meter.Err()
}

// Score offers some visible rows of a part, each of which it reads. It ends early if the meter stops the read.
func (s *Search) Score(part Part, rows iter.Seq[int]) {
	for row := range rows {
		if !s.meter.SpendOnRows(rowWork) {
			return
		}
		found := part.Row(row)
		if distance, scored := s.distance(found.Attrs); scored {
			s.offer(part, row, found.Key, distance)
		}
	}
}

// unindexed yields the visible rows that an index does not cover.
func unindexed(p postings.Part) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, span := range [...][2]int{{p.Visible.Base, p.First}, {p.End, p.Visible.End()}} {
			for row := range p.Visible.Between(span[0], span[1]) {
				if !yield(row) {
					return
				}
			}
		}
	}
}

func (s *Search) offer(part Part, row int, key schema.Key, distance float32) {
	q := s.request
	if !s.partial.Admits(distance) || !q.Floor.Admits(distance) || !s.partial.Keeps(distance, key) {
		return
	}
	var found schema.Row
	if q.Filter != nil || q.WantAttrs || q.WantVector {
		found = part.Row(row)
	}
	if !s.meter.Match(q.Filter, key, found.Attrs) {
		return
	}
	hit := read.FieldHit(key, distance)
	if q.WantAttrs {
		hit.Attrs = found.Attrs
	}
	if q.WantVector {
		hit.Vector = found.Vector
	}
	s.partial.Offer(hit)
}

// count adds the read.TermCounts of the parts in hand.
func (s *Search) count(indexed []postings.Part) {
	counts := make(read.TermCounts, read.CountOfFirstTerm+len(s.query.Terms))
	having := counts[read.CountOfFirstTerm:]
	postings.CountRows(indexed, s.query.Terms, having, s.meter.SpendOnRows)
	for i, p := range indexed {
		if !s.request.Field.TermsOnly {
			texts, tokens := p.Totals(p.Visible)
			counts[read.CountOfTexts] += texts
			counts[read.CountOfTokens] += tokens
		}
		for row := range unindexed(p) {
			if !s.meter.SpendOnRows(rowWork) {
				return
			}
			found, length := s.termsOf(s.parts[i].Row(row).Attrs)
			counts[read.CountOfTexts] += int64(min(length, 1))
			counts[read.CountOfTokens] += int64(length)
			for _, f := range found {
				having[f.term]++
			}
		}
	}
	s.partial.AddTerms(counts)
}

// collector implements postings.Collector.
type collector Search

func (c *collector) Threshold() (threshold float32) {
	if c.request.MaxDistance.Set {
		threshold = max(0, -c.request.MaxDistance.Distance)
	}
	if last, full := c.partial.Last(); full {
		return max(threshold, -last.Distance)
	}
	return threshold
}

func (c *collector) Collect(position int, rows []postings.Scored) {
	part := c.parts[position]
	var keys [postings.MaxCollected]schema.Key
	for i, row := range rows {
		keys[i] = part.Key(row.Row)
	}
	for i, row := range rows {
		(*Search)(c).offer(part, row.Row, keys[i], -row.Score)
	}
}

func (c *collector) Spend(work int) bool { return c.meter.SpendOnRows(work) }
