package read

import "github.com/parcelbright/tidewater/internal/base/codec"

// The extensions of a Request. Each changes the answer, so a reader that does not know it must fail.
const (
	tagOrder = codec.Tag(iota+1) | codec.Required
	tagFacets
	tagAfter
	tagPage
	tagField
)

// tagGuessed has no contents. A reader that skips it only prunes less.
const tagGuessed = codec.Tag(6)

// tagFused has no contents, and follows tagPage. A reader that skips it may let a takedown reach only some of a call's results.
const tagFused = codec.Tag(7)

func (q *Request) encodeExtensions(w *codec.Writer) {
	if q.Order != nil {
		w.Extension(tagOrder, func() { q.Order.encode(w) })
	}
	if q.Facets != nil {
		w.Extension(tagFacets, func() { q.Facets.encode(w) })
	}
	if q.After != nil {
		w.Extension(tagAfter, func() { q.After.Encode(w) })
	}
	if q.Page != nil {
		w.Extension(tagPage, func() { q.Page.encode(w) })
	}
	if q.Field != nil {
		w.Extension(tagField, func() { q.Field.Encode(w) })
	}
	if q.Guessed {
		w.Extension(tagGuessed, func() {})
	}
	if q.Page != nil && q.Page.Fused {
		w.Extension(tagFused, func() {})
	}
	w.EndExtensions()
}

func (q *Request) decodeExtensions(r *codec.Reader) {
	r.Extensions(func(tag codec.Tag) bool {
		switch tag {
		case tagOrder:
			q.Order = decodeOrder(r)
		case tagFacets:
			q.Facets = decodeFacets(r)
		case tagAfter:
			q.After = DecodeCursor(r)
		case tagPage:
			q.Page = decodePage(r)
		case tagField:
			q.Field = decodeFieldQuery(r)
		case tagGuessed:
			q.Guessed = true
		case tagFused:
			if q.Page != nil {
				q.Page.Fused = true
			}
		default:
			return false
		}
		return true
	})
}

// The extensions of a Result.
const (
	tagValues = codec.Tag(iota+1) | codec.Required
	tagBuckets
	tagTerms
)

func (a *Result) encodeExtensions(w *codec.Writer) {
	if len(a.Hits) > 0 && a.Hits[0].Values != "" { // Every hit has them, or none does.
		w.Extension(tagValues, func() {
			for i := range a.Hits {
				w.Bytes([]byte(a.Hits[i].Values))
			}
		})
	}
	if len(a.Terms) > 0 {
		w.Extension(tagTerms, func() {
			w.Count(len(a.Terms))
			for _, n := range a.Terms {
				w.Int(n)
			}
		})
	}
	if len(a.Buckets) > 0 {
		w.Extension(tagBuckets, func() {
			w.Count(len(a.Buckets))
			for i := range a.Buckets {
				a.Buckets[i].encode(w)
			}
		})
	}
	w.EndExtensions()
}

func (a *Result) decodeExtensions(r *codec.Reader) {
	a.Buckets, a.Terms = nil, nil
	r.Extensions(func(tag codec.Tag) bool {
		switch tag {
		case tagValues:
			for i := range a.Hits {
				a.Hits[i].Values = string(r.Bytes())
			}
		case tagTerms:
			for range r.Count(1) {
				a.Terms = append(a.Terms, r.Int())
			}
		case tagBuckets:
			for range r.Count(3) {
				a.Buckets = append(a.Buckets, decodeBucket(r))
			}
		default:
			return false
		}
		return true
	})
}
