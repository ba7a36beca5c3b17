package growing

import (
	"strings"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/fieldsearch"
	"github.com/parcelbright/tidewater/internal/index/postings"
)

// This file reads growing rows by their text and their further vectors. The postings number
// rows as the history numbers its entries, and like the history are brought up to date by their readers.

// postingsRunRows is small, because a run is dropped only once all its rows have been trimmed.
const postingsRunRows = 1 << 13

// fieldIndexes has the postings of each field that has been read.
type fieldIndexes struct {
	mu      sync.Mutex // guards byField
	byField map[postings.Field]postings.Index
}

// trimPostings drops the postings of the entries that the history has dropped.
func (s *Segment) trimPostings() {
	s.keys.mu.RLock()
	dropped := int(s.keys.droppedEntries)
	s.keys.mu.RUnlock()
	s.fields.mu.Lock()
	defer s.fields.mu.Unlock()
	for f, index := range s.fields.byField {
		s.fields.byField[f] = index.From(dropped)
	}
}

// fieldPart implements fieldsearch.Part.
type fieldPart struct {
	rows    liveRows
	indexes *fieldIndexes
	meter   *filter.Meter
}

func (p *fieldPart) Visible() postings.RowSet {
	return postings.RowSet{Base: p.rows.first - p.rows.offset, Words: p.rows.words}
}

func (p *fieldPart) Key(number int) schema.Key { return p.rows.version(number - p.rows.first).key() }

// Row returns the zero value for a delete.
func (p *fieldPart) Row(number int) schema.Row {
	if v := p.rows.version(number - p.rows.first); v.row >= 0 {
		return v.change.Rows.Row(v.row)
	}
	return schema.Row{}
}

func (p *fieldPart) Postings(f postings.Field) postings.Index {
	for {
		index, complete := p.extend(f)
		if complete || !p.meter.SpendOnRows(postings.ExtendWork) {
			return index
		}
	}
}

// extend indexes a few more of the part's rows, if any are left.
func (p *fieldPart) extend(f postings.Field) (_ postings.Index, complete bool) {
	p.indexes.mu.Lock()
	defer p.indexes.mu.Unlock()
	index, end := p.indexes.byField[f], p.rows.first+len(p.rows.entries)
	if index.End >= end {
		return index, true
	}
	reader, err := f.Reader()
	if err != nil {
		return index, true // The read has failed for the same reason.
	}
	if index.End < p.rows.first {
		index = index.From(p.rows.first)
	}
	index = index.Extend(reader, end, postingsRunRows, func(row int) []byte { return p.Row(row).Attrs })
	if p.indexes.byField == nil {
		p.indexes.byField = map[postings.Field]postings.Index{}
	}
	f.Analyzer = strings.Clone(f.Analyzer) // It may point into a request.
	p.indexes.byField[f] = index
	return index, index.End == end
}

// readFields is Read for a request that has a field to search, or a filter that matches text.
// It takes a copy of the request, so that those of other reads need not be on the heap.
func (s *Segment) readFields(rows liveRows, after, through hlc.Timestamp, q read.Request) (read.Result, error) {
	r := s.newReading(through, &q)
	part := &fieldPart{rows: rows, indexes: &s.fields, meter: r.q.Meter}
	if plan := r.q.Filter.TextPlan(); plan != nil {
		part.rows.words = fieldsearch.Narrow(part, plan, r.q.Meter)
	}
	if r.q.Field == nil {
		r.scan(part.rows)
		return r.finish(after)
	}
	r.hideTakedowns(&part.rows)
	search, err := fieldsearch.New(r.q, &r.partial, r.q.Meter)
	if err == nil {
		err = search.Run(part)
	}
	if err != nil {
		return read.Result{}, err
	}
	return r.finish(after)
}
