package milvus

import (
	"encoding/json"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// restArrangement orders and groups a query or a search.
type restArrangement struct {
	OrderByFields, GroupByFields list[string]
}

func (r restArrangement) arrangementPairs() []*commonpb.KeyValuePair {
	if len(r.OrderByFields)+len(r.GroupByFields) == 0 {
		return nil
	}
	return []*commonpb.KeyValuePair{
		{Key: "order_by_fields", Value: strings.Join(r.OrderByFields, ",")},
		{Key: "group_by_fields", Value: strings.Join(r.GroupByFields, ",")},
	}
}

// restSearchPage is what a search has beside that.
type restSearchPage struct {
	restArrangement
	IDs             list[json.RawMessage]
	GroupingField   string
	GroupSize       *int64
	StrictGroupSize bool
	Cursor          *string // empty for an iterator's first page, and then that of the last reply
}

func (r restSearchPage) pagePairs() []*commonpb.KeyValuePair {
	pairs := r.arrangementPairs()
	add := func(key, value string) { pairs = append(pairs, &commonpb.KeyValuePair{Key: key, Value: value}) }
	if r.GroupingField != "" {
		add("group_by_field", r.GroupingField)
		add("strict_group_size", strconv.FormatBool(r.StrictGroupSize))
	}
	if r.GroupSize != nil {
		add("group_size", strconv.FormatInt(*r.GroupSize, 10))
	}
	if r.Cursor != nil {
		add("iterator", "true")
		add("search_iter_v2", "true")
		add("search_iter_cursor", *r.Cursor)
	}
	return pairs
}

// restSearchIDs returns the input of a search by ID.
func (c *collection) restSearchIDs(r restSearchRequest) (_ *milvuspb.SearchRequest_Ids, err error) {
	if len(r.Data) > 0 {
		return nil, invalid("a search takes data or ids, not both")
	}
	values := make([]schema.Value, len(r.IDs))
	for i, text := range r.IDs {
		values[i], err = parseValue(text, c.key.Field)
		if err != nil {
			return nil, err
		}
		if values[i].Null() {
			return nil, invalid("ID %d of the search is null", i)
		}
	}
	ids := idsOf(c.key.Type, values, func(v schema.Value) schema.Key { return schema.Key{Int: v.Int, Str: string(v.Bytes)} })
	return &milvuspb.SearchRequest_Ids{Ids: ids}, nil
}
