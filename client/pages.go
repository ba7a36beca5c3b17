package client

import (
	"context"
	"iter"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

// Grouping makes a search return the best rows for each value of a field. Its k and its offset then count groups.
type Grouping struct {
	Field string
	Size  int // the most rows of each group; 1 if zero
	// Strict fills every group that has enough rows. It is off because that usually takes a second
	// search. Set it when a group that is shown short would mislead. See journal/search/pages.md.
	Strict bool
}

// SearchLike returns the k rows nearest the row with a key, which is itself among them unless the filter leaves it out.
func (c *Collection[K]) SearchLike(ctx context.Context, key K, k int, o Options) (Result[K], error) {
	ids := &schemapb.IDs{}
	switch key := any(key).(type) {
	case int64:
		ids.IdField = &schemapb.IDs_IntId{IntId: &schemapb.LongArray{Data: []int64{key}}}
	case string:
		ids.IdField = &schemapb.IDs_StrId{StrId: &schemapb.StringArray{Data: []string{key}}}
	}
	request := c.searchRequest(k, o)
	request.SearchInput = &milvuspb.SearchRequest_Ids{Ids: ids}
	if c.annsField != "" {
		request.SearchParams = append(request.SearchParams, pairs("anns_field", c.annsField)...)
	}
	return c.search(ctx, "Search", request)
}

// SearchPage returns the next k rows nearest a vector. The cursor is empty for the first page, and then is the last page's
// Result.Cursor. All pages are of the first one's snapshot, less the rows deleted since, and none repeats a row.
func (c *Collection[K]) SearchPage(ctx context.Context, vector []float32, k int, cursor string, o Options) (Result[K], error) {
	request := c.searchRequest(k, o, "iterator", "true", "search_iter_v2", "true", "search_iter_cursor", cursor)
	request.GuaranteeTimestamp = 0 // It would name the iterator's snapshot.
	return c.searchNear(ctx, vector, request)
}

// SearchPages yields the pages of SearchPage until there are no more rows, or one fails.
func (c *Collection[K]) SearchPages(ctx context.Context, vector []float32, k int, o Options) iter.Seq2[Result[K], error] {
	return func(yield func(Result[K], error) bool) {
		for cursor := ""; ; {
			page, err := c.SearchPage(ctx, vector, k, cursor, o)
			if err == nil && len(page.Hits) == 0 || !yield(page, err) || err != nil {
				return
			}
			cursor = page.Cursor
		}
	}
}

// Facets returns a hit for each group of rows that have the same values in some fields, or one for all the rows if there
// are no such fields. It has a key only if that is one of them. Its fields are those of o.Fields: any of the groups' fields, and aggregates
// such as "count(*)", "min(price)", "max(price)", "sum(price)" and "avg(price)". A limit of 0 gives every group.
func (c *Collection[K]) Facets(ctx context.Context, by []string, limit int, o Options) (Result[K], error) {
	params := []string{"group_by_fields", strings.Join(by, ",")}
	if limit != 0 {
		params = append(params, "limit", strconv.Itoa(limit))
	}
	var reply milvuspb.QueryResults
	if err := c.read(ctx, "Query", c.queryRequest(o, params...), &reply); err != nil {
		return Result[K]{}, err
	}
	if reply.PrimaryFieldName != "" {
		return Result[K]{}, refuse("Facets needs an aggregate, or a field to group by")
	}
	keys := make([]K, scalarCount(reply.FieldsData[0].GetScalars()))
	column := scalarsNamed(c.key.Name, reply.FieldsData)
	copy(keys, keysIn[K](column.GetLongData(), column.GetStringData()))
	hits, err := hitsOf(c.key.Name, c.vector.GetName(), keys, reply.FieldsData)
	return Result[K]{Hits: hits, Snapshot: Timestamp(reply.SessionTs)}, err
}

func scalarCount(s *schemapb.ScalarField) int {
	return len(s.GetBoolData().GetData()) + len(s.GetIntData().GetData()) + len(s.GetLongData().GetData()) + len(s.GetFloatData().GetData()) +
		len(s.GetDoubleData().GetData()) + len(s.GetStringData().GetData()) + len(s.GetJsonData().GetData()) + len(s.GetTimestamptzData().GetData())
}

func (o Options) pageParams(params []string) []string {
	if o.Offset != 0 {
		params = append(params, "offset", strconv.Itoa(o.Offset))
	}
	if len(o.OrderBy) > 0 {
		params = append(params, "order_by_fields", strings.Join(o.OrderBy, ","))
	}
	if g := o.Group; g != nil {
		params = append(params, "group_by_field", g.Field, "strict_group_size", strconv.FormatBool(g.Strict))
		if g.Size != 0 {
			params = append(params, "group_size", strconv.Itoa(g.Size))
		}
	}
	return params
}
