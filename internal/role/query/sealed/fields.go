package sealed

import (
	"maps"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/fieldsearch"
	"github.com/parcelbright/tidewater/internal/index/postings"
)

// This file keeps a region's postings, and reads sealed rows by their text and their further vectors.

// fieldIndexes has a region's indexes of text and further vectors. It is replaced, and never modified.
type fieldIndexes struct {
	postings  map[postings.Field]postings.Index
	dense     map[denseField]denseCodes
	positions codePositions
}

// with returns a copy of a map, with one entry set.
func with[K comparable, V any](m map[K]V, key K, value V) map[K]V {
	m = maps.Collect(maps.All(m))
	m[key] = value
	return m
}

func (r *Region) fieldIndexes() fieldIndexes {
	if held := r.fields.Load(); held != nil {
		return *held
	}
	return fieldIndexes{}
}

func (x fieldIndexes) bytes() (n int64) {
	for _, index := range x.postings {
		n += index.Bytes()
	}
	for _, codes := range x.dense {
		if codes.index != nil {
			n += codes.index.Bytes()
		}
	}
	return n + int64(8*cap(x.positions.byRow))
}

func (x fieldIndexes) close() {
	for _, codes := range x.dense {
		if codes.index != nil {
			codes.index.Close()
		}
	}
}

// extendPostings adds the region's newest rows to the postings of each field that has them. Only the region's writer may call it.
func (r *Region) extendPostings(pacer *pacer) {
	attrs := func(row int) []byte {
		_, attrs := r.columns.row(uint32(row))
		pacer.step()
		return attrs
	}
	for _, f := range *r.shelf.postingFields.Load() {
		index, end := r.fieldIndexes().postings[f], int(r.columns.rows)
		reader, err := f.Reader()
		if index.End == end || err != nil { // A read reports the error.
			continue
		}
		for index.End < end {
			index = index.Extend(reader, end, postings.MaxRunRows, attrs)
			r.shelf.steps.Add(1)
		}
		next := r.fieldIndexes()
		next.postings = with(next.postings, f, index)
		r.fields.Store(&next)
	}
}

// fieldPart implements fieldsearch.Part.
type fieldPart source

func (p *fieldPart) Visible() postings.RowSet { return postings.RowSet{Words: p.visible} }

func (p *fieldPart) Key(row int) schema.Key { return p.columns.key(uint32(row)) }

func (p *fieldPart) Row(row int) schema.Row {
	key, attrs := p.columns.row(uint32(row))
	return schema.Row{Key: key, Attrs: attrs}
}

func (p *fieldPart) Postings(f postings.Field) postings.Index {
	return p.region.fieldIndexes().postings[f]
}

// narrowByText hides the rows whose terms show that they fail the filter.
func (r *Reader) narrowByText(plan *filter.TextPlan) error {
	for _, s := range r.sources[:r.asked] {
		s.visible, s.private = fieldsearch.Narrow((*fieldPart)(s), plan, &r.meter), true
	}
	return r.meter.Err()
}

// narrowByKeys hides every row that has none of some keys.
func (r *Reader) narrowByKeys(keys []schema.Key) error {
	if !r.Patient && len(keys) > quickKeys {
		return ErrSlow
	}
	kept := map[*source]bitmap{}
	for i, key := range keys {
		if err := r.checkEvery(i); err != nil {
			return err
		}
		if s, row := r.locate(key); s != nil {
			if kept[s] == nil {
				kept[s] = make(bitmap, len(s.visible))
			}
			kept[s].add(row)
		}
	}
	for _, s := range r.sources[:r.asked] {
		s.visible, s.private = kept[s], true
	}
	return nil
}

// searchField answers a request that has a Field.
func (r *Reader) searchField() (err error) {
	keys, byKey, _ := r.q.Filter.Keys()
	if byKey {
		err = r.narrowByKeys(keys)
	} else if !r.Patient && !r.q.Field.Quick() {
		err = ErrSlow
	} else if plan := r.q.Filter.TextPlan(); plan != nil {
		err = r.narrowByText(plan)
	}
	if err != nil {
		return err
	}
	search, err := fieldsearch.New(r.q, &r.partial, &r.meter)
	if err != nil {
		return err
	}
	// Postings leave few rows to test, so a search by them turns to the scalar indexes only once it has proved slow.
	if r.q.Filter != nil && r.Patient && !byKey && !r.shelf.host.FieldsOnly {
		r.openIndexes()
		for _, s := range r.sources[:r.asked] {
			r.narrow(s)
		}
	}
	if r.q.Field.Scoring == read.DenseMetric && !r.q.Exact && !byKey {
		return r.searchCodes(search)
	}
	parts := make([]fieldsearch.Part, r.asked)
	for i := range parts {
		parts[i] = (*fieldPart)(r.sources[i])
	}
	return search.Run(parts...)
}
