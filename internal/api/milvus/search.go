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
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/paging"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// maxVectors is the most that one search may hold, as in Milvus.
const maxVectors = 16384

// vectorBytes is about what the gateway keeps for each vector of a search, beside its hits.
const vectorBytes = 512

func (s *server) search(ctx context.Context, r *milvuspb.SearchRequest) (*milvuspb.SearchResults, error) {
	return withCurrentDefinition(ctx, func() (*milvuspb.SearchResults, error) { return s.searchOnce(ctx, r) })
}

func (s *server) searchOnce(ctx context.Context, r *milvuspb.SearchRequest) (*milvuspb.SearchResults, error) {
	var p preparedSearch
	if err := s.prepareSearch(ctx, r, &p); err != nil {
		return nil, err
	}
	if err := s.chargeSearch(ctx, &p); err != nil {
		return nil, err
	}
	answer, err := s.read(ctx, p.out.collection, p.query)
	if err != nil {
		return nil, err
	}
	return s.searchReply(ctx, r, &p, answer)
}

// chargeSearch counts each vector of each branch.
func (s *server) chargeSearch(ctx context.Context, p *preparedSearch) error {
	want := &p.query.Freshness
	if err := s.layer.Charge(ctx, p.out.Collection, catalog.SearchedVectors, len(p.query.Requests)); err != nil {
		return err
	}
	// A paced batch may well outlast its bound, and would then be read a second time, as Strong.
	if call := ops.From(ctx); call != nil && call.Claim.IsPaced() && want.Level != shardclient.Eventually && want.Bound <= shardclient.DefaultBound {
		want.Level = shardclient.Strong
	}
	return nil
}

// preparedSearch is a search that has been checked and charged for, and is ready to be read.
type preparedSearch struct {
	options  options
	out      output
	order    *read.Order      // or nil
	iterator *paging.Iterator // or nil
	rerank   *reranking       // or nil
	// byRange says that it is a page of an SDK's older iterator, and resumed that its first page was served here.
	byRange, resumed bool
	// For any later such page, asked is the radius that the SDK sent, and known is what is known of its caller's.
	asked scoreBound
	known *callersRadius
	query gateway.Query
	reply replyRoom
}

// replyRoom is the memory of a search's reply, which the protocol spreads over a dozen small objects.
type replyRoom struct {
	results  milvuspb.SearchResults
	data     schemapb.SearchResultData
	ids      schemapb.IDs
	idField  schemapb.IDs_IntId
	integers schemapb.LongArray
	topks    [1]int64
	keys     [16]int64
	scores   [16]float32
}

func (room *replyRoom) idsOf(t schema.Type, hits []read.Hit) *schemapb.IDs {
	if t == schema.String {
		return idsOf(t, hits, keyOf)
	}
	keys := slices.Grow(room.keys[:0], len(hits))
	for i := range hits {
		keys = append(keys, hits[i].Key.Int)
	}
	room.ids.IdField, room.idField.IntId, room.integers.Data = &room.idField, &room.integers, keys
	return &room.ids
}

// prepareSearch fills in p. In a batch it fails with ops.ErrMustWait rather than wait.
func (s *server) prepareSearch(ctx context.Context, r *milvuspb.SearchRequest, p *preparedSearch) error {
	c, err := s.readableIn(ctx, r, r.SearchParams)
	if err != nil {
		return err
	}
	*p = preparedSearch{}
	o := &p.options
	*o, err = s.options(r.SearchParams)
	if err != nil {
		return err
	}
	if len(r.FunctionScore.GetFunctions()) > 0 {
		ranker, err := c.functionRanker(r.FunctionScore, 1)
		if err := cmp.Or(err, o.checkReranked()); err != nil {
			return err
		}
		p.rerank = &reranking{Ranker: ranker}
	}
	if err := p.chooseOutput(ctx, c, r.OutputFields); err != nil {
		return err
	}
	if o.iterator {
		err = s.preparePage(ctx, r, p)
	} else {
		p.query, err = s.searchQuery(ctx, &p.out, r, r.Dsl, o)
	}
	if err != nil {
		return err
	}
	if p.rerank != nil {
		p.rerank.branches = []options{*o}
	}
	return p.reserveHits(ctx, len(p.query.Requests), o.hitsPerVector())
}

// preparePage sets the query of an iterator's page. That changes what the gateway remembers of the iterator, so it must be done only once.
func (s *server) preparePage(ctx context.Context, r *milvuspb.SearchRequest, p *preparedSearch) (err error) {
	if callOf(ctx).mustNotWait() {
		return ops.ErrMustWait
	}
	c, o, source := p.out.collection, &p.options, r.Dsl
	o.searched, err = c.searchedField(o)
	if err != nil {
		return err
	}
	p.byRange = o.pagesByRange(ctx)
	if p.byRange {
		if o.decimals != unset {
			return invalid("the SDK's iterator goes on from its last score, and would skip rows if that were rounded; leave out round_decimal, or %s", searchPagingAdvice)
		}
		if err := c.checkExcludedKeys(r.Dsl, o); err != nil {
			return err
		}
		enclosed := c.encloseCallersFilter(source, o) // A later page is known by its own radius, which is replaced next.
		p.asked = o.radius
		o.radius, p.known, p.resumed = s.ranges.resume(ctx, c, r, o)
		if p.resumed || isLaterJavaPage(ctx, r) {
			source = enclosed
		}
	}
	p.query, err = s.searchQuery(ctx, &p.out, r, source, o)
	if err != nil {
		return err
	}
	p.iterator, err = s.resumeIterator(ctx, c, &p.query, o)
	if err != nil {
		return err
	}
	err = s.checkPageDefinition(ctx, c, p.query.Page, o, r, o.searched.Name+" "+r.Dsl)
	p.out.declaredLater = o.declaredLater
	return err
}

// chooseOutput sets p.out and p.order, given p's options and its ranker.
func (p *preparedSearch) chooseOutput(ctx context.Context, c *collection, fields []string) (err error) {
	p.out, err = c.output(fields)
	if err != nil {
		return err
	}
	if err := ops.From(ctx).ReserveNames(p.out.members); err != nil {
		return err
	}
	if strings.Contains(header(ctx, "user-agent"), "grpc-node") {
		p.out.add(c.key) // that SDK reads only columns, and would show scores with no keys
	}
	if p.out.has("score") && sdkretry.Has(ctx, sdkretry.WritesFieldsOverScore) {
		return invalid(`this SDK would write the field "score" over each hit's score; list the other fields in output_fields, and read that one with get`)
	}
	p.order, err = c.order(p.options.orderBy)
	p.out.wantAttrs = p.out.wantAttrs || p.order != nil || len(p.options.groupBy) > 0 || p.rerank != nil && p.rerank.Decay != nil
	return err
}

// reserveHits charges the call for the requests of p's query, and for the hits of one search with so many vectors.
func (p *preparedSearch) reserveHits(ctx context.Context, vectors int, hitsEach int64) error {
	size := p.out.size(int64(vectors) * hitsEach)
	if size > read.MaxBytes {
		return invalid("%d vectors (nq) with a limit (topk) of %d make too large a result; ask for fewer at a time", vectors, hitsEach)
	}
	return ops.From(ctx).ReserveResult(size + int64(len(p.query.Requests))*vectorBytes)
}

// searchReply turns a search's answer into its reply. It waits for nothing.
func (s *server) searchReply(ctx context.Context, r *milvuspb.SearchRequest, p *preparedSearch, answer gateway.Answer) (*milvuspb.SearchResults, error) {
	c, o := p.out.collection, &p.options
	if p.known != nil {
		if err := p.known.checkGap(o.searched.metric, o.rangeFilter, p.asked, answer.Results[0].Hits); err != nil {
			return nil, err
		}
	}
	if p.rerank != nil {
		answer.Results = p.rerank.fuse(answer.Results, o)
	}
	if err := s.cutPages(ctx, c, r, p.query.Requests, answer.Results, p.order, o); err != nil {
		return nil, err
	}
	var pageEnd *schemapb.SearchIteratorV2Results
	if p.iterator != nil {
		pageEnd = s.advanceIterator(p.iterator, answer, o.limit)
	}
	results, err := p.out.searchResult(ctx, &p.reply, answer.Results, p.query.Requests[0].Page, o)
	if err == nil && p.byRange {
		err = c.checkLastHits(answer.Results[0].Hits, results.Scores)
	}
	if err != nil {
		return nil, err
	}
	if p.byRange && !p.resumed {
		s.ranges.begin(ctx, c, r, o, answer.Snapshot)
	}
	results.SearchIteratorV2Results = pageEnd
	p.reply.results = milvuspb.SearchResults{
		Status: answered(answer.Token), CollectionName: c.Name, SessionTs: uint64(answer.Snapshot),
		Results: results,
	}
	return &p.reply.results, nil
}

// searchQuery also sets o.searched.
func (s *server) searchQuery(ctx context.Context, out *output, r *milvuspb.SearchRequest, source string, o *options) (q gateway.Query, err error) {
	if err := out.checkSearch(r, o); err != nil {
		return q, err
	}
	o.searched, err = out.searchedField(o)
	if err != nil {
		return q, err
	}
	request := read.Request{
		Source:     o.searched.source(),
		Collector:  read.Collector{Limit: int(o.limit + o.offset)},
		Projection: read.Projection{WantAttrs: out.wantAttrs, WantVector: out.wantVector},
	}
	q.Recall = float32(o.recall)
	request.Exact = o.exact || o.retainOrder || o.searched.flat || o.recall == 1
	if request.Floor, err = o.floor(request.Metric); err != nil {
		return q, err
	}
	if q.Freshness, err = out.freshness(r, *o); err != nil {
		return q, err
	}
	if request.Filter, err = s.filter(ctx, out.collection, source, r.ExprTemplateValues); err != nil {
		return q, err
	}
	if request.Page, err = out.searchPage(o, !request.Approximate() || len(r.FunctionScore.GetFunctions()) > 0); err != nil {
		return q, err
	}
	if o.searched.Computed() {
		request.Page = cmp.Or(request.Page, &read.Page{}) // Its terms are counted first.
	}
	if o.offset > 0 && (request.Page == nil || request.Page.Size == 0) {
		q.Recall = paging.TailRecall(cmp.Or(q.Recall, recall.Default), int(o.limit), request.Limit)
	}
	if ids := r.GetIds(); ids != nil {
		q.Requests, err = out.forEachID(ids, request)
	} else {
		q.Requests, err = out.forEachVector(ctx, r, o.searched, request)
	}
	return q, err
}

func (c *collection) checkSearch(r *milvuspb.SearchRequest, o *options) error {
	if err := o.checkSearchPage(); err != nil {
		return err
	}
	switch {
	case len(r.SubReqs) > 0 || r.Highlighter != nil:
		return unsupported("highlighting, or sub_reqs in place of HybridSearch,")
	case o.limit == unset:
		return invalid("a search needs a limit (topk) from 1 to %d", read.MaxLimit)
	}
	return nil
}

// forEachVector returns a copy of request for each of a search's vectors.
func (c *collection) forEachVector(ctx context.Context, r *milvuspb.SearchRequest, f *field, request read.Request) ([]read.Request, error) {
	var group commonpb.PlaceholderGroup
	if err := decode(ctx, r.GetPlaceholderGroup(), &group); err != nil {
		return nil, err
	}
	if len(group.Placeholders) != 1 {
		return nil, invalid("a search needs one placeholder with its vectors, and has %d", len(group.Placeholders))
	}
	vectors, kind := group.Placeholders[0].Values, group.Placeholders[0].Type
	switch {
	case len(vectors) < 1 || len(vectors) > maxVectors:
		return nil, invalid("the search has %d vectors (nq); it must have 1 to %d", len(vectors), maxVectors)
	case r.Nq != 0 && r.Nq != int64(len(vectors)):
		return nil, invalid("nq is %d, but there are %d vectors", r.Nq, len(vectors))
	}
	requests := make([]read.Request, len(vectors))
	for i, encoded := range vectors {
		if err := c.setQuery(ctx, &request.Source, f, kind, encoded); err != nil {
			return nil, inPart(err, "search vector %d", i)
		}
		requests[i] = request
	}
	return requests, nil
}

func (out *output) searchResult(ctx context.Context, room *replyRoom, results []read.Result, page *read.Page, o *options) (_ *schemapb.SearchResultData, err error) {
	data := &room.data
	*data = schemapb.SearchResultData{
		NumQueries: int64(len(results)), Topks: slices.Grow(room.topks[:0], len(results))[:len(results)],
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
	truncated := o.decimals != unset && sdkretry.Has(ctx, sdkretry.TruncatesScores)
	data.Ids, data.Scores = room.idsOf(out.key.Type, all), slices.Grow(room.scores[:0], len(all))
	for i := range all {
		data.Scores = append(data.Scores, round(o.searched.metric.Score(all[i].Distance), o.decimals, truncated))
	}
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
