package milvus

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/fusion"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/recall"
)

// A hybrid search puts the requests of all its branches in one query, so they share a view and a snapshot,
// and each is masked as any search is. Their answers are fused here.

// maxBranches is the most searches in a hybrid one, as in Milvus.
const maxBranches = 1024

// maxBranchBytes bounds the rows that all the branches may ask for. It allows the largest search of every vector field.
const maxBranchBytes = schema.MaxVectorFields * read.MaxBytes

func (s *server) hybridSearch(ctx context.Context, r *milvuspb.HybridSearchRequest) (*milvuspb.SearchResults, error) {
	return withCurrentDefinition(ctx, func() (*milvuspb.SearchResults, error) {
		h, err := s.prepareHybrid(ctx, r)
		if err == nil {
			err = s.chargeSearch(ctx, h)
		}
		if err != nil {
			return nil, err
		}
		answer, err := s.read(ctx, h.out.collection, h.query)
		if err != nil {
			return nil, err
		}
		return s.searchReply(ctx, nil, h, answer)
	})
}

// reranking says how a search's results are fused. Its query has the requests of each branch in turn, and as many for each.
type reranking struct {
	*fusion.Ranker
	branches []options
	hits     int64          // the most that the branches can find together
	groups   fusion.Combine // of the scores of a group's rows
}

// fusedScores stands for the field of a search whose hits have been fused.
var fusedScores = &field{scorer: &scorer{metric: vector.IP}}

func (s *server) prepareHybrid(ctx context.Context, r *milvuspb.HybridSearchRequest) (*preparedSearch, error) {
	if len(r.Requests) < 1 || len(r.Requests) > maxBranches {
		return nil, invalid("the hybrid search has %d searches; it must have 1 to %d", len(r.Requests), maxBranches)
	}
	c, err := s.readableIn(ctx, r, append(s.sharedZone(r.Requests), r.RankParams...))
	if err != nil {
		return nil, err
	}
	p := &preparedSearch{}
	p.options, p.rerank, err = s.rankOptions(c, r)
	if err != nil {
		return nil, err
	}
	if err := p.chooseOutput(ctx, c, r.OutputFields); err != nil {
		return nil, err
	}
	for i, branch := range r.Requests {
		if err := s.addBranch(ctx, p, branch); err != nil {
			return nil, inPart(err, "search %d", i)
		}
	}
	p.query.Freshness, err = c.freshness(r, p.options)
	if sdkretry.Has(ctx, sdkretry.DropsHybridLevel) {
		p.query.Freshness.Level = shardclient.Strong
	}
	return p, err
}

// sharedZone returns the timezone parameter that all of some searches have, if any. pymilvus gives the call's zone only there.
func (s *server) sharedZone(searches []*milvuspb.SearchRequest) []*commonpb.KeyValuePair {
	zones := convert(searches, func(r *milvuspb.SearchRequest) (zone string) {
		_ = s.eachParam(r.SearchParams, func(p param) error { // addBranch reports any error.
			if p.key == timezoneKey {
				zone = p.value
			}
			return nil
		})
		return zone
	})
	if len(slices.Compact(zones)) > 1 || zones[0] == "" {
		return nil
	}
	return []*commonpb.KeyValuePair{{Key: timezoneKey, Value: zones[0]}}
}

// rankOptions reads a hybrid search's rank_params, which hold its ranker among the usual options.
func (s *server) rankOptions(c *collection, r *milvuspb.HybridSearchRequest) (o options, _ *reranking, err error) {
	var usual []*commonpb.KeyValuePair
	own := &rankerParams{values: map[string]string{}}
	for _, pair := range r.RankParams {
		if pair.Key == "strategy" || pair.Key == "params" || pair.Key == "rank_group_scorer" {
			own.values[pair.Key] = pair.Value
		} else {
			usual = append(usual, pair)
		}
	}
	rerank := &reranking{groups: fusion.Combine(own.choice("rank_group_scorer", "max", combineNames))}
	o, err = s.options(usual)
	if err := cmp.Or(err, own.err, o.checkSearchPage(), o.checkReranked()); err != nil {
		return o, nil, err
	}
	if o.limit == unset || o.radius.set || o.rangeFilter.set {
		return o, nil, invalid("a hybrid search needs a limit from 1 to %d, and any range belongs to one of its searches", read.MaxLimit)
	}
	if len(r.FunctionScore.GetFunctions()) > 0 {
		rerank.Ranker, err = c.functionRanker(r.FunctionScore, len(r.Requests))
	} else {
		rerank.Ranker, err = c.strategyRanker(own.take("strategy", "rrf").value, own.take("params", "{}").value, len(r.Requests))
	}
	return o, rerank, err
}

// strategyRanker returns the ranker of an RRFRanker or a WeightedRanker. Unlike a function, the latter normalizes by default.
func (c *collection) strategyRanker(strategy, params string, branches int) (*fusion.Ranker, error) {
	list, err := parseParams(params)
	p := &rankerParams{values: map[string]string{}, err: err}
	if strings.EqualFold(strategy, "weighted") {
		p.values["norm_score"] = "true"
	}
	for _, given := range list {
		p.values[given.key] = given.value
	}
	return c.ranker(strategy, p, nil, branches)
}

func (o *options) checkReranked() error {
	if o.iterator || o.retainOrder {
		return unsupported("an iterator or page_retain_order with a hybrid search or a ranker")
	}
	return nil
}

// addBranch adds the requests of one of a hybrid search's searches. Its limit is checked as if it stood alone, since the
// reply has only the fused rows. The reader charges for the rows that all the branches do find, and bounds them by read.MaxBytes.
func (s *server) addBranch(ctx context.Context, p *preparedSearch, r *milvuspb.SearchRequest) error {
	noLimit := func(pair *commonpb.KeyValuePair) bool { return pair.Key == "topk" && pair.Value == "None" }
	o, err := s.options(slices.DeleteFunc(slices.Clone(r.SearchParams), noLimit))
	if err := cmp.Or(err, o.checkReranked()); err != nil {
		return err
	}
	if len(r.FunctionScore.GetFunctions()) > 0 {
		return unsupported("a ranker for one search of a hybrid one")
	}
	whole, out := &p.options, p.out
	out.collection, err = s.inCallsZone(out.collection, r.SearchParams)
	if err != nil {
		return err
	}
	// pymilvus repeats the call's own options in each search. They apply after fusion.
	if o.offset != 0 && o.offset != whole.offset || len(o.groupBy) > 0 && !slices.Equal(o.groupBy, whole.groupBy) || len(o.orderBy) > 0 {
		return unsupported("an offset, a grouping or an order for one search of a hybrid one")
	}
	if o.limit == unset || o.limit == whole.limit && sdkretry.Has(ctx, sdkretry.CopiesLimitToSearches) {
		o.limit = whole.limit + whole.offset
	}
	o.offset, o.pageOptions = 0, whole.pageOptions
	o.exact, o.recall = o.exact || whole.exact, cmp.Or(o.recall, whole.recall)
	q, err := s.searchQuery(ctx, &out, r, r.Dsl, &o)
	if err != nil {
		return err
	}
	if earlier := len(p.rerank.branches); len(p.query.Requests) != earlier*len(q.Requests) {
		return invalid("it has %d vectors (nq), and the first has %d", len(q.Requests), len(p.query.Requests)/earlier)
	}
	for _, request := range q.Requests {
		request.Page = cmp.Or(request.Page, &read.Page{}) // Either all of a query's requests have one, or none.
		request.Page.Fused = true
		p.query.Requests = append(p.query.Requests, request)
	}
	// The query gets the strictest recall and staleness of its branches.
	if o.searched == out.vector {
		p.query.Recall = max(p.query.Recall, cmp.Or(q.Recall, recall.Default))
	}
	whole.bound = min(whole.bound, o.bound)
	p.rerank.branches = append(p.rerank.branches, o)
	p.rerank.hits += int64(len(q.Requests)) * o.hitsPerVector()
	if p.out.size(p.rerank.hits) > maxBranchBytes {
		return invalid("the searches so far ask for over %d GiB of rows together; lower their limits, or ask for fewer fields", maxBranchBytes>>30)
	}
	return p.reserveHits(ctx, len(q.Requests), o.hitsPerVector())
}

// fuse returns one result for each query, given those of every branch. It changes o to suit them.
func (r *reranking) fuse(results []read.Result, o *options) []read.Result {
	fused := make([]read.Result, len(results)/len(r.branches))
	branches := make([]fusion.Branch, len(r.branches))
	for i := range fused {
		for b := range branches {
			f := r.branches[b].searched
			branches[b] = fusion.Branch{Hits: r.branches[b].within(f.metric, results[b*len(fused)+i].Hits), Scale: f.scale}
			slices.SortFunc(branches[b].Hits, read.Compare) // A grouped search lists them by group.
		}
		hits, wanted := r.Fuse(branches), int(o.limit+o.offset)
		if len(o.groupBy) > 0 {
			fused[i].Hits = fusion.Regroup(hits, wanted, int(max(o.groupSize, 1)), r.groups)
		} else {
			fused[i].Hits = hits[:min(len(hits), wanted)]
		}
	}
	o.searched, o.radius = fusedScores, scoreBound{}
	return fused
}
