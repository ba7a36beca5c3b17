package milvus

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// pageOptions are the parameters that group, order and page a read.
type pageOptions struct {
	groupBy, orderBy   []string
	groupSize          int64 // or 0 for one row
	strictGroups       bool
	jsonPath, jsonType string // of a grouped search's field
	pageSession        string // tells apart the shoppers of one client who use page_retain_order
	iteratorOptions
}

func (o *pageOptions) set(p param) (err error) {
	switch p.key {
	case "group_by_field":
		o.groupBy = []string{p.value}
	case "group_by_fields":
		o.groupBy, err = p.fieldList()
	case "order_by_fields":
		o.orderBy, err = p.fieldList()
	case "group_size":
		o.groupSize, err = p.integer(1, read.MaxLimit)
	// This fills every group. It is off, as in Milvus, because that usually takes a second search. Set it when
	// a group that is shown short would mislead. See journal/search/pages.md.
	case "strict_group_size":
		o.strictGroups, err = p.boolean()
	case "json_path":
		o.jsonPath = p.value
	case "json_type":
		o.jsonType = p.value
	case "strict_cast": // No value is ever cast: see groupColumn.
		_, err = p.boolean()
	case "page_session":
		o.pageSession = p.value
	default:
		err = o.iteratorOptions.set(p)
	}
	return err
}

// checkQueryPage refuses what only a search can have, and what a query iterator cannot.
func (o *options) checkQueryPage() error {
	switch {
	case o.groupSize > 1 || o.jsonPath != "" || o.jsonType != "" || o.iteratorOptions != iteratorOptions{}:
		return invalid("group_size, json_path, json_type and search_iter_* belong to a search, not a query")
	case o.iterator && len(o.orderBy)+len(o.groupBy) > 0:
		return unsupported("a query iterator with order_by_fields or group_by_fields")
	}
	return nil
}

// checkSearchPage refuses the features that do not go together.
func (o *options) checkSearchPage() error {
	grouped := len(o.groupBy) > 0
	switch {
	case len(o.groupBy) > 1:
		return unsupported("grouping a search by several fields")
	case grouped && (o.radius.set || o.rangeFilter.set || o.retainOrder):
		return unsupported("group_by_field with a range search or page_retain_order")
	case grouped && o.hitsPerVector() > read.MaxLimit:
		return invalid("%d groups of group_size %d are over the limit of %d rows", o.limit+o.offset, o.groupSize, read.MaxLimit)
	case o.iterator && (grouped || len(o.orderBy) > 0):
		return unsupported("a search iterator with group_by_field or order_by_fields")
	case o.iterator && o.offset != 0:
		return invalid("a search iterator cannot have an offset")
	case !o.iterator && o.iteratorOptions != iteratorOptions{} || !o.byCursor && (o.token != "" || o.cursor != "" || o.lastBound.set):
		return invalid("the parameters of a search iterator need iterator and search_iter_v2 to be true")
	}
	return nil
}

func (o *options) hitsPerVector() int64 {
	if len(o.groupBy) == 0 {
		return o.limit + o.offset
	}
	return (o.limit + o.offset) * max(o.groupSize, 1)
}

// searchPage returns what makes a search more than one plain read, or nil.
func (c *collection) searchPage(o *options, exact bool) (*read.Page, error) {
	if len(o.groupBy) > 0 {
		f, err := c.scalar("group_by_field", cmp.Or(o.jsonPath, o.groupBy[0]))
		return &read.Page{Group: &read.Grouping{Field: f, Size: int(max(o.groupSize, 1)), Strict: o.strictGroups}}, err
	}
	if o.offset > 0 && o.offset%o.limit == 0 && !exact {
		return &read.Page{Size: int(o.limit)}, nil
	}
	return nil, nil
}

// forEachID returns a copy of request for each of the rows whose vectors are to be the queries.
func (c *collection) forEachID(ids *schemapb.IDs, request read.Request) ([]read.Request, error) {
	ints, texts := ids.GetIntId().GetData(), ids.GetStrId().GetData()
	switch n := len(ints) + len(texts); {
	case n < 1 || n > maxVectors:
		return nil, invalid("the search has %d IDs; it must have 1 to %d", n, maxVectors)
	case (len(texts) > 0) != (c.key.Type == schema.String):
		return nil, invalid("the search's IDs are not of type %v, as field %q is", c.key.Type, c.key.Name)
	}
	keys := slices.Concat(
		convert(ints, func(n int64) schema.Key { return schema.Key{Int: n} }),
		convert(texts, func(s string) schema.Key { return schema.Key{Str: s} }))
	common := cmp.Or(request.Page, &read.Page{})
	return convert(keys, func(key schema.Key) read.Request {
		page := *common
		page.Like, request.Page = &key, &page
		return request
	}), nil
}

// cutPages leaves in each result only the hits that the client asked for, in their order.
func (s *server) cutPages(ctx context.Context, c *collection, r *milvuspb.SearchRequest, requests []read.Request, results []read.Result, order *read.Order, o *options) (err error) {
	var name []byte
	if o.retainOrder {
		name, err = searchName(ctx, c, r, o)
	}
	for i := 0; i < len(results) && err == nil; i++ {
		hits := o.within(o.searched.metric, results[i].Hits)
		switch {
		case len(o.groupBy) > 0:
			hits = read.SkipGroups(hits, int(o.offset))
		case o.retainOrder && !o.iterator:
			hits = s.pages.RetainedPage(name, &requests[i], hits, int(o.offset), int(o.limit))
		default:
			hits = skip(hits, o.offset)
		}
		if order != nil {
			hits, err = order.Sorted(hits)
		}
		results[i].Hits = hits
	}
	return err
}

// searchName is the same for all the pages of one client's search. It uses the filter's
// text, because under a TTL the compiled filter changes with the time.
func searchName(ctx context.Context, c *collection, r *milvuspb.SearchRequest, o *options) ([]byte, error) {
	selection := &milvuspb.SearchRequest{Dsl: r.Dsl, ExprTemplateValues: r.ExprTemplateValues, PartitionNames: r.PartitionNames}
	text, err := proto.MarshalOptions{Deterministic: true}.Marshal(selection)
	name := sha256.Sum256(fmt.Appendf(text, "%d %v %v %q %q", c.ID, o.radius, o.rangeFilter, header(ctx, "identifier"), o.pageSession))
	return name[:], err
}

var jsonTypes = map[string]schema.Type{
	"Bool": schema.Bool, "Int8": schema.Int64, "Int16": schema.Int64, "Int32": schema.Int64, "Int64": schema.Int64, "VarChar": schema.String,
}

// groupColumn returns the value of each hit's group.
func (c *collection) groupColumn(ctx context.Context, reply *replyBuilder, by *read.Grouping, hits []read.Hit, o *options) (*schemapb.FieldData, error) {
	t := by.Field.Type
	values := convert(hits, func(hit read.Hit) schema.Value { return by.Field.Value(hit.Key, hit.Attrs) })
	if t == schema.JSON && o.jsonType != "" {
		t = jsonTypes[o.jsonType]
		if t == 0 || slices.ContainsFunc(values, func(v schema.Value) bool { return !v.Null() && v.Type != t }) {
			return nil, unsupported("casting a group's value to the json_type %.40q; without it, each value keeps its own type", o.jsonType)
		}
	}
	data, err := computedColumn(ctx, reply, o.groupBy[0], t, values)
	if err != nil {
		return nil, err
	}
	if f := c.field(o.groupBy[0]); f != nil {
		data.FieldId = int64(f.ID)
	}
	return data, nil
}
