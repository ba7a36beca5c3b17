// Package paging makes a page of search results out of plain reads: searches by ID, grouped
// searches, later pages by offset, and the pages of a search iterator.
//
// Invariant: every row that it returns came from a plain read made for the same call, at the call's
// snapshot. So it shows no row that a plain read would hide.
package paging

import (
	"context"
	"errors"
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// thoroughRecall is the target of a search whose misses would show on the next page.
const thoroughRecall = 0.999

// TailRecall returns the recall at which to search for some rows, so that the last few have a recall of target. Nearly all the
// misses show among those. Their share is rounded down to a power of two, since each recall is calibrated apart.
func TailRecall(target float32, last, rows int) float32 {
	return 1 - (1-target)/float32(int(1)<<bits.Len(uint((rows-1)/last)))
}

// Searcher answers requests that have a read.Page.
type Searcher struct {
	// Read answers a request that has none, at a recall, and always from the same snapshot.
	Read func(ctx context.Context, q read.Request, recall float32) (read.Result, error)
	// Weigh gives a BM25 query the collection's statistics: if exact is set, those of that very snapshot.
	Weigh  func(ctx context.Context, q *read.FieldQuery, exact bool) (*read.FieldQuery, error)
	Schema *schema.Schema
	Recall float32 // the client's, or 0 for the default
	Small  bool    // an exact search of the collection takes only milliseconds
}

// Search answers a request that has a Page.
func (s *Searcher) Search(ctx context.Context, q read.Request) (hits []read.Hit, err error) {
	page := q.Page
	q.Page = nil
	if page.Like != nil {
		q.Source, err = s.like(ctx, q.Source, *page.Like, page.Scope)
	}
	if err == nil && q.Field != nil && q.Field.Scoring == read.BM25 {
		q.Field, err = s.Weigh(ctx, q.Field, q.Exact || page.Iterator)
	}
	switch {
	case errors.Is(err, errLikeNull):
		return nil, nil
	case err != nil:
		return nil, err
	case page.Group != nil:
		return s.grouped(ctx, q, page.Group)
	case page.Iterator:
		return s.iteratorPage(ctx, q, page)
	case page.Size > 0 && q.Approximate():
		return s.laterPage(ctx, q, page.Size)
	}
	return s.hits(ctx, q, s.Recall)
}

func (s *Searcher) hits(ctx context.Context, q read.Request, recall float32) ([]read.Hit, error) {
	result, err := s.Read(ctx, q, recall)
	return result.Hits, err
}

// errLikeNull says that a search by ID names a row whose field is null. Nothing is like that.
var errLikeNull = errors.New("the row has no value to search for")

// like returns a source whose query is the vector, or the text, that some row has in the source's field.
func (s *Searcher) like(ctx context.Context, source read.Source, key schema.Key, scope *filter.Expr) (read.Source, error) {
	get := read.Scan(scope.Among(s.Schema, []schema.Key{key}), 1)
	get.WantVector, get.WantAttrs = source.Field == nil, source.Field != nil
	rows, err := s.hits(ctx, get, 0)
	if err != nil {
		return source, err
	}
	if len(rows) == 0 {
		return source, failure.Invalid.Errorf("cannot search by ID %.80v, because no row has it", key.Spell(s.Schema.Key.Type))
	}
	if source.Field == nil {
		source.Vector = rows[0].Vector
		return source, nil
	}
	source.Field = new(*source.Field)
	switch v := schema.Attr(rows[0].Attrs, source.Field.Attr); v.Type {
	case 0:
		err = errLikeNull
	case schema.String:
		err = source.Field.Text.SetText(v.Bytes)
	case schema.Dense:
		source.Vector = v.Floats(source.Field.Precision)
	default:
		source.Field.Value = v
	}
	return source, err
}

// laterPage returns the first page as an ordinary search serves it, and then the best of the other rows. A row
// that the first page missed thus opens the second, instead of pushing a row of the first page onto it.
func (s *Searcher) laterPage(ctx context.Context, q read.Request, size int) ([]read.Hit, error) {
	opening := q
	opening.Limit, opening.Projection = size, read.Projection{}
	first, err := s.hits(ctx, opening, s.Recall)
	if err != nil || len(first) < size {
		return first, err
	}
	all, err := s.hits(ctx, q, max(s.Recall, thoroughRecall))
	if err != nil {
		return nil, err
	}
	all = slices.Concat(first, without(all, keysOf(first)))
	return all[:min(len(all), q.Limit)], nil
}

func keysOf(hits []read.Hit) []schema.Key {
	keys := make([]schema.Key, len(hits))
	for i := range hits {
		keys[i] = hits[i].Key
	}
	return keys
}

// without removes the hits that have some keys.
func without(hits []read.Hit, keys []schema.Key) []read.Hit {
	unwanted := make(map[schema.Key]bool, len(keys))
	for _, key := range keys {
		unwanted[key] = true
	}
	return slices.DeleteFunc(hits, func(hit read.Hit) bool { return unwanted[hit.Key] })
}
