package milvus

import (
	"context"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/gateway"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/snapshot"
)

const countField = "count(*)"

func isCount(field string) bool { return strings.EqualFold(strings.TrimSpace(field), countField) }

// query returns rows in the order of their keys, or counts them. A get is a
// query whose filter lists keys.
func (s *server) query(ctx context.Context, r *milvuspb.QueryRequest) (*milvuspb.QueryResults, error) {
	if err := checkScope(r.GetNamespace(), r.PartitionNames...); err != nil {
		return nil, err
	}
	c, err := s.readable(ctx, r.CollectionName)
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
	freshness, err := c.freshness(r, o)
	if err != nil {
		return nil, err
	}
	which, err := c.filter(r.Expr, r.ExprTemplateValues)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(r.OutputFields, isCount) {
		return s.scan(ctx, c, freshness, read.Request{Filter: which}, r.OutputFields, o)
	}
	if len(r.OutputFields) > 1 || o.limit != unset || o.offset != 0 {
		return nil, invalid("%s cannot have other output fields, a limit or an offset", countField)
	}
	return s.count(ctx, c, freshness, read.Request{Mode: read.Count, Filter: which})
}

func (s *server) count(ctx context.Context, c *collection, f snapshot.Freshness, request read.Request) (*milvuspb.QueryResults, error) {
	answer, err := s.gateway.Read(ctx, c.ID, gateway.Query{Freshness: f, Requests: []read.Request{request}})
	if err != nil {
		return nil, err
	}
	count := columnOf([]schema.Value{intValue(answer.Results[0].Count)}, schema.Int64)
	return &milvuspb.QueryResults{
		Status: answered(answer.Token), CollectionName: c.Name, SessionTs: uint64(answer.Snapshot), OutputFields: []string{countField},
		FieldsData: []*schemapb.FieldData{{Type: schemapb.DataType_Int64, FieldName: countField, Field: &schemapb.FieldData_Scalars{Scalars: count}}},
	}, nil
}

// scan returns every row that the request selects, up to the limit if there is
// one. It reports the first page's snapshot, since later pages reflect that too.
func (s *server) scan(ctx context.Context, c *collection, f snapshot.Freshness, request read.Request, fields []string, o options) (*milvuspb.QueryResults, error) {
	out, err := c.output(fields)
	if err != nil {
		return nil, err
	}
	out.add(c.key)
	request.WantAttrs, request.WantVector = out.wantAttrs, out.wantVector
	if o.limit != unset {
		request.Limit = int(o.limit + o.offset)
	}

	reply := &milvuspb.QueryResults{CollectionName: c.Name, OutputFields: out.names(), PrimaryFieldName: c.key.Name}
	var hits []read.Hit
	var held int64
	defer func() { s.results.leave(held) }()
	err = s.eachPage(ctx, c, f, request, func(page gateway.Answer) error {
		if reply.Status = answered(page.Token); hits == nil {
			reply.SessionTs = uint64(page.Snapshot)
		}
		hits = append(hits, page.Results[0].Hits...)
		size := sizeOf(page.Results[0].Hits)
		if held+size > maxResult {
			return invalid("the result is over %d MiB; give a limit or a narrower filter, or use a query iterator", maxResult>>20)
		}
		if err := s.results.enter(size); err != nil {
			return err
		}
		held += size
		return nil
	})
	if err != nil {
		return nil, err
	}
	reply.FieldsData = out.data(skip(hits, o.offset))
	return reply, nil
}

func sizeOf(hits []read.Hit) (size int64) {
	for i := range hits {
		size += int64(hitBytes + len(hits[i].Key.Str) + 4*len(hits[i].Vector) + len(hits[i].Attrs))
	}
	return size
}

// eachPage scans in the order of keys: once if the request has a limit, and
// otherwise to the end, each page at a snapshot no older than the one before.
func (s *server) eachPage(ctx context.Context, c *collection, f snapshot.Freshness, request read.Request, visit func(gateway.Answer) error) error {
	which, once := request.Filter, request.Limit > 0
	if request.Mode = read.Scan; !once {
		request.Limit = read.MaxLimit
		if keys, limited, _ := which.Keys(); limited && len(keys) <= request.Limit {
			request.Limit, once = max(len(keys), 1), true
		}
	}
	for {
		page, err := s.gateway.Read(ctx, c.ID, gateway.Query{Freshness: f, Requests: []read.Request{request}})
		if err != nil {
			return err
		}
		hits := page.Results[0].Hits
		if err := visit(page); err != nil || once || len(hits) < request.Limit {
			return err
		}
		f.Token, request.Filter = page.Token, which.After(&c.Schema, hits[len(hits)-1].Key)
	}
}
