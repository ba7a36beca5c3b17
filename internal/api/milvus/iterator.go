package milvus

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelbright/tidewater/internal/data/paging"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// There are two kinds of search iterator, and both keep one snapshot. In the older, the SDK makes
// range searches ever farther out, and needs only that a row has the same score in each. In
// the newer, search_iter_v2, the server says where each page ended.

// iteratorOptions are the parameters of the newer kind.
type iteratorOptions struct {
	byCursor      bool
	batchSize     int64
	token, cursor string // that of some earlier page, and that of the last
	lastBound     scoreBound
	namesSnapshot bool // as the Node SDK does, though the token has it too
}

func (o *iteratorOptions) set(p param) (err error) {
	switch p.key {
	case "search_iter_v2":
		o.byCursor, err = p.boolean()
	case "search_iter_batch_size":
		o.batchSize, err = p.integer(1, read.MaxLimit)
	case "search_iter_id":
		o.token = p.value
	case "search_iter_cursor":
		o.cursor = p.value
	case "search_iter_last_bound":
		o.lastBound, err = p.scoreBound()
	case "guarantee_timestamp":
		o.namesSnapshot = true
	default:
		if !isOff(p.value) {
			err = unsupported("the parameter %.40q", p.key)
		}
	}
	return err
}

// resumeIterator makes q ask for an iterator's next page. It returns nil for the older kind.
func (s *server) resumeIterator(ctx context.Context, c *collection, q *gateway.Query, o *options) (_ *paging.Iterator, err error) {
	if len(q.Requests) != 1 {
		return nil, invalid("a search iterator takes one vector or ID, not %d", len(q.Requests))
	}
	q.Page, err = c.page(ctx, q.Freshness, *o)
	if err != nil {
		return nil, err
	}
	if !o.byCursor {
		q.Requests[0].Exact = true
		return nil, nil
	}
	it := paging.Iterator{ID: rand.Uint64(), Snapshot: q.Page.Snapshot}
	if token := cmp.Or(o.cursor, o.token); token != "" {
		it, err = s.pages.Resume(token, read.Bound{Set: o.lastBound.set && o.cursor == "", Distance: o.lastBound.score})
	} else if o.lastBound.set {
		err = invalid("search_iter_last_bound needs search_iter_id, the token of the iterator's first page")
	}
	q.Page.Snapshot = it.Snapshot
	s.pages.Ask(&it, &q.Requests[0])
	return &it, err
}

// cursorField is the field of SearchIteratorV2Results that pymilvus sends back with every page, from 3.0.5 on.
const cursorField = 3

// advanceIterator cuts an answer down to a page, and returns where that ends.
func (s *server) advanceIterator(it *paging.Iterator, answer gateway.Answer, size int64) *schemapb.SearchIteratorV2Results {
	it.Snapshot = cmp.Or(it.Snapshot, answer.Snapshot)
	answer.Results[0].Hits = s.pages.Advance(it, answer.Results[0].Hits, int(size))
	end := &schemapb.SearchIteratorV2Results{Token: it.Token(), LastBound: it.Bound}
	end.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, cursorField, protowire.BytesType), end.Token))
	return end
}
