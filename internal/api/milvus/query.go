package milvus

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const countField = "count(*)"

func isCount(field string) bool { return strings.EqualFold(strings.TrimSpace(field), countField) }

// query returns rows, by default in the order of their keys, or aggregates. A get is a
// query whose filter lists keys.
func (s *server) query(ctx context.Context, r *milvuspb.QueryRequest) (*milvuspb.QueryResults, error) {
	return withCurrentDefinition(ctx, func() (*milvuspb.QueryResults, error) { return s.queryOnce(ctx, r) })
}

func (s *server) queryOnce(ctx context.Context, r *milvuspb.QueryRequest) (*milvuspb.QueryResults, error) {
	c, err := s.readableIn(ctx, r, r.QueryParams)
	if err == nil {
		err = s.layer.Charge(ctx, c.Collection, catalog.Queries, 1)
	}
	if err != nil {
		return nil, err
	}
	o, err := s.options(r.QueryParams)
	if err != nil {
		return nil, err
	}
	if o.radius.set || o.rangeFilter.set {
		return nil, invalid("radius and range_filter belong to a search, not a query")
	}
	if err := cmp.Or(o.checkQueryPage(), c.checkUnmarkedPage(ctx, r.Expr, &o)); err != nil {
		return nil, err
	}
	freshness, err := c.freshness(r, o)
	if err != nil {
		return nil, err
	}
	page, err := c.page(ctx, freshness, o)
	if err == nil {
		err = s.checkPageDefinition(ctx, c, page, &o, r, r.Expr)
	}
	if err != nil {
		return nil, err
	}
	q := gateway.Query{Freshness: freshness, Page: page}
	if err := s.checkCursor(ctx, c, r.Expr, page != nil || isSDKPage(ctx, page, &o), o.limit != unset); err != nil {
		return nil, err
	}
	which, err := s.filter(ctx, c, r.Expr, r.ExprTemplateValues)
	if err == nil && page == nil {
		err = s.checkIDs(ctx, c, r.Expr, which, freshness)
	}
	if err != nil {
		return nil, err
	}
	if len(o.groupBy) == 0 && page == nil && s.iterations.mayBegin(ctx, c, r) {
		return s.countForIterator(ctx, c, q, which, r, o)
	}
	if len(o.groupBy) > 0 || slices.ContainsFunc(r.OutputFields, isAggregate) {
		return s.aggregate(ctx, c, q, which, r.OutputFields, o)
	}
	if r.Expr == "" && o.limit == unset && mayOmitEmptyIDs(ctx) {
		return nil, invalid("give some ids, a filter or a limit: an SDK may send an empty list of ids as a query for every row")
	}
	if err := s.checkMadeUpFilter(ctx, c, q, r, &o); err != nil {
		return nil, err
	}
	if err := s.checkLowestKeys(ctx, c, q, r, &o); err != nil {
		return nil, err
	}
	request := read.Scan(which, 0)
	request.Order, err = c.order(o.orderBy)
	if err != nil {
		return nil, err
	}
	return s.scan(ctx, c, q, request, r, o)
}

// scan returns every row that the request selects, up to any limit.
func (s *server) scan(ctx context.Context, c *collection, q gateway.Query, request read.Request, r *milvuspb.QueryRequest, o options) (*milvuspb.QueryResults, error) {
	out, err := c.output(r.OutputFields)
	if err != nil {
		return nil, err
	}
	if err := ops.From(ctx).ReserveNames(out.members); err != nil {
		return nil, err
	}
	out.add(c.key)
	out.declaredLater = o.declaredLater
	request.WantAttrs, request.WantVector = out.wantAttrs, out.wantVector
	var whole bool
	if o.limit != unset {
		request.Limit, whole = int(o.limit+o.offset), true
	} else {
		request.Limit, whole = read.FirstLimit(request.Filter)
	}
	// Pages would each have a snapshot of their own, so a full answer is thrown
	// away and a longer one asked for.
	for most := int(read.MaxBytes / out.size(1)); ; request.Limit = min(scanGrowth*request.Limit, most) {
		q.Requests = []read.Request{request}
		answer, err := s.read(ctx, c, q)
		if err == nil && o.limit != unset {
			err = s.followIterator(ctx, c, q, r.Expr, &o, answer.Results[0].Hits)
		}
		switch {
		case err != nil:
			return nil, err
		case whole || len(answer.Results[0].Hits) < request.Limit:
			return out.rowsReply(ctx, answer, o.offset)
		case request.Limit == most:
			return nil, read.ErrTooLarge
		}
	}
}

// scanGrowth keeps the rows thrown away to a fraction of a large result.
const scanGrowth = 8

func (out *output) rowsReply(ctx context.Context, answer gateway.Answer, offset int64) (*milvuspb.QueryResults, error) {
	columns, err := out.data(ctx, &replyBuilder{schema: &out.Schema}, skip(answer.Results[0].Hits, offset))
	if err != nil {
		return nil, err
	}
	return &milvuspb.QueryResults{
		Status: answered(answer.Token), CollectionName: out.Name, SessionTs: uint64(answer.Snapshot),
		OutputFields: out.names(), PrimaryFieldName: out.key.Name, FieldsData: columns,
	}, nil
}
