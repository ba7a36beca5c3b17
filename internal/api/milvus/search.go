package milvus

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/data/paging"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// maxVectors is the most that one search may hold, as in Milvus.
const maxVectors = 16384

// vectorBytes is about what the gateway keeps for each vector of a search, beside its hits.
const vectorBytes = 512

func (s *server) search(ctx context.Context, r *milvuspb.SearchRequest) (*milvuspb.SearchResults, error) {
	return withCurrentDefinition(ctx, func() (*milvuspb.SearchResults, error) { return s.searchOnce(ctx, r) })
}

func (s *server) searchOnce(ctx context.Context, r *milvuspb.SearchRequest) (*milvuspb.SearchResults, error) {
	c, err := s.readableIn(ctx, r, r.SearchParams)
	if err != nil {
		return nil, err
	}
	o, err := s.options(r.SearchParams)
	if err != nil {
		return nil, err
	}
	out, err := c.output(r.OutputFields)
	if err != nil {
		return nil, err
	}
	if err := callOf(ctx).reserveNames(out.members); err != nil {
		return nil, err
	}
	if strings.Contains(header(ctx, "user-agent"), "grpc-node") {
		out.add(c.key) // that SDK reads only columns, and would show scores with no keys
	}
	order, err := c.order(o.orderBy)
	if err != nil {
		return nil, err
	}
	out.wantAttrs = out.wantAttrs || order != nil || len(o.groupBy) > 0
	byRange, resumed, source := o.pagesByRange(ctx), false, r.Dsl
	var known *callersRadius
	asked := o.radius
	if byRange {
		if err := c.checkExcludedKeys(r.Dsl, &o); err != nil {
			return nil, err
		}
		enclosed := c.encloseCallersFilter(source, &o) // A later page is known by its own radius, which is replaced next.
		o.radius, known, resumed = s.ranges.resume(ctx, c, r, &o)
		if resumed || isLaterJavaPage(ctx, r) {
			source = enclosed
		}
	}
	query, err := s.searchQuery(ctx, &out, r, source, o)
	if err != nil {
		return nil, err
	}
	var iterator *paging.Iterator
	if o.iterator {
		iterator, err = s.resumeIterator(ctx, c, &query, &o)
		if err == nil {
			err = s.checkPageDefinition(ctx, c, query.Page, &o, r, c.Schema.Vector+" "+r.Dsl)
			out.declaredLater = o.declaredLater
		}
		if err != nil {
			return nil, err
		}
	}

	size := out.size(int64(len(query.Requests)) * o.hitsPerVector())
	if size > read.MaxBytes {
		return nil, invalid("%d vectors (nq) with a limit (topk) of %d make too large a result; ask for fewer at a time", len(query.Requests), o.limit)
	}
	if err := callOf(ctx).reserveResult(size + int64(len(query.Requests))*vectorBytes); err != nil {
		return nil, err
	}

	answer, err := s.read(ctx, c, query)
	if err == nil && known != nil {
		err = known.checkGap(c.Metric, o.rangeFilter, asked, answer.Results[0].Hits)
	}
	if err != nil {
		return nil, err
	}
	if err := s.cutPages(ctx, c, r, query.Requests, answer.Results, order, &o); err != nil {
		return nil, err
	}
	var pageEnd *schemapb.SearchIteratorV2Results
	if iterator != nil {
		pageEnd = s.advanceIterator(iterator, answer, o.limit)
	}
	results, err := out.searchResult(ctx, answer.Results, query.Requests[0].Page, &o)
	if err == nil && byRange {
		err = c.checkLastHits(answer.Results[0].Hits, results.Scores)
	}
	if err != nil {
		return nil, err
	}
	if byRange && !resumed {
		s.ranges.begin(ctx, c, r, o.radius, answer.Snapshot)
	}
	results.SearchIteratorV2Results = pageEnd
	return &milvuspb.SearchResults{
		Status: answered(answer.Token), CollectionName: c.Name, SessionTs: uint64(answer.Snapshot),
		Results: results,
	}, nil
}

func (s *server) searchQuery(ctx context.Context, out *output, r *milvuspb.SearchRequest, source string, o options) (q gateway.Query, err error) {
	if err := out.checkSearch(r, o); err != nil {
		return q, err
	}
	request := read.Request{
		Source:     read.Source{Metric: out.Metric},
		Collector:  read.Collector{Limit: int(o.limit + o.offset)},
		Projection: read.Projection{WantAttrs: out.wantAttrs, WantVector: out.wantVector},
	}
	q.Recall = float32(o.recall)
	request.Exact = o.exact || o.retainOrder || out.exact || o.recall == 1
	if request.Floor, err = o.floor(out.Metric); err != nil {
		return q, err
	}
	if q.Freshness, err = out.freshness(r, o); err != nil {
		return q, err
	}
	if request.Filter, err = s.filter(ctx, out.collection, source, r.ExprTemplateValues); err != nil {
		return q, err
	}
	if request.Page, err = out.searchPage(&o, request.Exact); err != nil {
		return q, err
	}
	if o.offset > 0 && (request.Page == nil || request.Page.Size == 0) {
		q.Recall = paging.TailRecall(cmp.Or(q.Recall, recall.Default), int(o.limit), request.Limit)
	}
	if ids := r.GetIds(); ids != nil {
		q.Requests, err = out.forEachID(ids, request)
	} else {
		q.Requests, err = out.forEachVector(ctx, r, request)
	}
	return q, err
}

func (c *collection) checkSearch(r *milvuspb.SearchRequest, o options) error {
	if err := o.checkSearchPage(); err != nil {
		return err
	}
	switch {
	case len(r.SubReqs) > 0 || len(r.FunctionScore.GetFunctions()) > 0 || r.Highlighter != nil:
		return unsupported("hybrid search, reranking or highlighting")
	case o.limit == unset:
		return invalid("a search needs a limit (topk) from 1 to %d", read.MaxLimit)
	case o.vectorField != "" && o.vectorField != c.Schema.Vector:
		return invalid("anns_field is %.80q, but the vector field is %q", o.vectorField, c.Schema.Vector)
	case o.metric != "" && !strings.EqualFold(o.metric, c.Metric.String()):
		return invalid("metric type not match: the search asks for %.40s and the collection uses %v, which its index sets", o.metric, c.Metric)
	}
	return nil
}

// forEachVector returns a copy of request for each of a search's vectors.
func (c *collection) forEachVector(ctx context.Context, r *milvuspb.SearchRequest, request read.Request) ([]read.Request, error) {
	var group commonpb.PlaceholderGroup
	if err := decode(ctx, r.GetPlaceholderGroup(), &group); err != nil {
		return nil, err
	}
	if len(group.Placeholders) != 1 {
		return nil, invalid("a search needs one placeholder with its vectors, and has %d", len(group.Placeholders))
	}
	vectors, dim := group.Placeholders[0].Values, c.Schema.Dim
	precision, err := c.searchPrecision(group.Placeholders[0].Type)
	switch {
	case err != nil:
		return nil, err
	case len(vectors) < 1 || len(vectors) > maxVectors:
		return nil, invalid("the search has %d vectors (nq); it must have 1 to %d", len(vectors), maxVectors)
	case r.Nq != 0 && r.Nq != int64(len(vectors)):
		return nil, invalid("nq is %d, but there are %d vectors", r.Nq, len(vectors))
	}
	requests := make([]read.Request, len(vectors))
	for i, encoded := range vectors {
		if size := precision.Size(); len(encoded) != size*dim {
			return nil, invalid("search vector %d has dimension %g, but field %q has dimension %d", i, float64(len(encoded))/float64(size), c.Schema.Vector, dim)
		}
		request.Vector = make([]float32, dim)
		precision.Unpack(request.Vector, encoded)
		if err := schema.CheckVector(request.Vector); err != nil {
			return nil, invalid("search vector %d: %v", i, err)
		}
		requests[i] = request
	}
	return requests, nil
}

func (out *output) searchResult(ctx context.Context, results []read.Result, page *read.Page, o *options) (_ *schemapb.SearchResultData, err error) {
	data := &schemapb.SearchResultData{
		NumQueries: int64(len(results)), Topks: make([]int64, len(results)),
		PrimaryFieldName: out.key.Name, OutputFields: out.names(),
	}
	var all []read.Hit
	for i, result := range results {
		hits := result.Hits
		data.Topks[i], data.TopK = int64(len(hits)), max(data.TopK, int64(len(hits)))
		if i == 0 {
			all = slices.Clip(hits)
		} else {
			all = append(all, hits...)
		}
	}
	data.Ids = idsOf(out.key.Type, all, keyOf)
	truncated := o.decimals != unset && sdkretry.Has(ctx, sdkretry.TruncatesScores)
	data.Scores = convert(all, func(hit read.Hit) float32 { return round(out.Metric.Score(hit.Distance), o.decimals, truncated) })
	out.ofSearch = true
	reply := &replyBuilder{schema: &out.Schema}
	data.FieldsData, err = out.data(ctx, reply, all)
	if err == nil && page != nil && page.Group != nil {
		data.GroupByFieldValue, err = out.groupColumn(ctx, reply, page.Group, all, o)
	}
	return data, err
}

func skip(hits []read.Hit, offset int64) []read.Hit { return hits[min(int(offset), len(hits)):] }

// round rounds a score. One whose further digits will be truncated must not fall short, as the float nearest 0.7 does.
func round(score float32, decimals int64, truncated bool) float32 {
	if decimals == unset {
		return score
	}
	scale := math.Pow10(int(decimals))
	exact := math.Round(float64(score)*scale) / scale
	nearest := float32(exact)
	if truncated && math.Abs(float64(nearest)) < math.Abs(exact) {
		return math.Nextafter32(nearest, 2*nearest)
	}
	return nearest
}
