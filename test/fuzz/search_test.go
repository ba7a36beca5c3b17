package fuzz

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// search is a search request. The checks work with distances, which are scores negated
// under IP and COSINE, so that lower is nearer under every metric.
type search struct {
	selection
	vectors   [][]float32
	exact     bool
	rounding  float64 // the most by which round_decimal can move a score
	near, far float64 // the range of distances, which are infinite if it is open

	branches []branch                                 // the further fields to search, in place of vectors
	bounds   func(*version) (least, greatest float64) // on the distance that those give a row

	like   any      // the key of a search by ID, whose vector takes the place of vectors
	pinned *outcome // the first page of the iterator of which this is a later one
	// narrow, if set, says which of the rows that pass the filter the search had to consider.
	narrow func(all []candidate, got hits, metric string) ([]candidate, error)
}

// hits is the answer for one vector.
type hits struct {
	rows   []object
	scores []float32
	cursor string // where an iterator's page ends
}

// scoreField says how to decode the score of a hit over REST.
var scoreField = field{kind: schemapb.DataType_Float}

// distance turns a score into a distance, and back.
func distance(metric string, score float64) float64 {
	if metric == "L2" {
		return score
	}
	return -score
}

func (c *caller) randomSearch() search {
	spec := c.model.spec
	s := search{selection: c.selection(c.optionalFilter()), exact: oneIn(c.Rand, 3), near: math.Inf(-1), far: math.Inf(1)}
	c.page(&s.selection, 1, 3, 10, 10, 10, 10, 100, 100, 1500, maxLimit)
	n := pick(c.Rand, 1, 1, 1, 2, 5, 20)
	if s.limit+s.offset > 1000 || spec.keyspace*spec.dim > 200_000 {
		n = min(n, 2) // which bounds the reply, and the cost of checking it
	}
	if (s.limit+s.offset)*spec.dim > 20_000_000 {
		n = 1 // more could exceed the limit on the size of a result
	}
	for range n {
		s.vectors = append(s.vectors, spec.randomVector(c.Rand))
	}
	if s.exact {
		s.params["exact"] = true
	} else if oneIn(c.Rand, 4) {
		s.params["recall"] = pick(c.Rand, 0.5, 0.9, 0.99)
	}
	return s
}

func (c *caller) search() error {
	s := c.randomSearch()
	if oneIn(c.Rand, 10) {
		decimals := c.IntN(7)
		s.params["round_decimal"], s.rounding = decimals, math.Pow10(-decimals)/2
	}
	c.runSearch(s)
	return nil
}

// rangeSearch takes its bounds from the scores of other random vectors.
func (c *caller) rangeSearch() error {
	s, metric := c.randomSearch(), c.model.settings().metric
	bound := func() float64 {
		return distance(metric, float64(float32(localtest.Score(metric, s.vectors[0], c.model.spec.randomVector(c.Rand)))))
	}
	a, b := bound(), bound()
	sides := pick(c.Rand, "near", "far", "both")
	if sides == "both" && a == b {
		sides = "far"
	}
	if sides != "far" {
		s.near = min(a, b)
		s.params["range_filter"] = distance(metric, s.near)
	}
	if sides != "near" {
		s.far = max(a, b)
		s.params["radius"] = distance(metric, s.far)
	}
	s.params["metric_type"] = metric
	c.runSearch(s)
	return nil
}

// runSearch makes a search and queues its check. It returns the hits only of an iterator's page.
func (c *caller) runSearch(s search) (*outcome, hits) {
	m := c.model
	var result *milvuspb.SearchResults
	var reply struct {
		Data   []restRow
		Topks  []int64
		Cursor string
	}
	k := call{text: fmt.Sprintf("search %d vectors %v %v", len(s.vectors), s.branches, s.selection), body: s.restBody(), reply: &reply}
	k.grpc = func(ctx context.Context, api stub) (any, error) {
		group, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
			{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: convert(s.vectors, codec.FloatBytes)},
		}})
		if err != nil {
			return nil, err
		}
		request := &milvuspb.SearchRequest{
			CollectionName: m.name, Dsl: s.filter.text, ExprTemplateValues: toTemplates(s.filter.templates), OutputFields: s.fields,
			SearchInput: &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group}, Nq: int64(len(s.vectors)),
			SearchParams: s.pairs(), ConsistencyLevel: s.level, UseDefaultConsistency: s.useDefault, GuaranteeTimestamp: s.guarantee,
		}
		if s.like != nil {
			request.SearchInput = &milvuspb.SearchRequest_Ids{Ids: toIDs(s.like)}
		}
		if m.spec.further {
			result, err = s.sendFurther(ctx, api, request)
		} else {
			result, err = api.Search(ctx, request)
		}
		return result, err
	}
	if s.guarantee == 0 {
		k.route, k.body["data"], k.body["searchParams"] = "entities/search", s.vectors, object{"params": s.params}
		if m.spec.further {
			s.restFurther(&k)
		}
	}
	if s.like != nil {
		delete(k.body, "data")
		k.body["ids"], k.text = []any{s.like}, fmt.Sprintf("%s like %#v", k.text, s.like)
	}
	decode := func(o *outcome) (all hits, counts []int64, err error) {
		counts, all.cursor = reply.Topks, reply.Cursor
		if o.rest {
			for _, raw := range reply.Data {
				raw = maps.Clone(raw)
				score, _ := scoreField.fromREST(raw["distance"]).(float64)
				delete(raw, "distance")
				all.rows, all.scores = append(all.rows, m.spec.fromREST([]restRow{raw})...), append(all.scores, float32(score))
			}
		} else {
			rows, err := fromColumns(result.Results.GetFieldsData())
			if err != nil {
				return all, nil, err
			}
			all, counts = hits{rows, result.Results.GetScores(), result.Results.GetSearchIteratorV2Results().GetToken()}, result.Results.GetTopks()
			if !slices.Equal(fromIDs(result.Results.GetIds()), convert(rows, func(row object) any { return row[keyField] })) {
				return all, nil, fmt.Errorf("the IDs differ from the key column")
			}
		}
		return all, counts, s.checkSnapshot(o)
	}
	judge := func(s search) func(*outcome, settings) error {
		return func(o *outcome, in settings) error {
			all, counts, err := decode(o)
			if err != nil {
				return err
			}
			return m.checkSearch(s.window(o), s, in, all, counts)
		}
	}
	if s.like != nil {
		o := c.send(k)
		m.expect(func() error {
			return m.checkSearchByID(o, s, func(s search) error { return m.explain(o, true, judge(s)) })
		})
		return o, hits{}
	}
	o := c.read(k, judge(s))
	if o.err != nil || s.params["iterator"] == nil {
		return o, hits{}
	}
	page, _, _ := decode(o) // The check reports any error.
	return o, page
}

func (m *model) checkSearch(w window, s search, in settings, all hits, counts []int64) error {
	var total int64
	for _, n := range counts {
		total += n
	}
	if len(counts) != len(s.vectors) || int(total) != len(all.rows) || len(all.scores) != len(all.rows) {
		return fmt.Errorf("the reply has %d rows and %d scores, divided as %v", len(all.rows), len(all.scores), counts)
	}
	for _, x := range in.indexes {
		s.exact = s.exact || x.kind == "FLAT" && s.branches == nil
	}
	candidates := m.candidates(w, s.filter)
	if s.branches != nil {
		candidates, in.metric = m.scoreBranches(w, &s, candidates)
	}
	if s.narrow != nil {
		var err error
		candidates, err = s.narrow(candidates, all, in.metric)
		if err != nil {
			return err
		}
	}
	for i, n := range counts {
		if err := m.checkHits(s, in.metric, s.vectors[i], candidates, hits{rows: all.rows[:n], scores: all.scores[:n]}); err != nil {
			return fmt.Errorf("under %s, for vector %d, %.150s: %w", in.metric, i, encodeJSON(s.vectors[i]), err)
		}
		all = hits{rows: all.rows[n:], scores: all.scores[n:]}
	}
	return nil
}

// distanceBounds returns the least and the greatest distance that may be reported for
// a row. Beside the promised relative error, it allows for sums in 32-bit floats, whose
// error under IP and COSINE does not shrink with the score.
func (s search) distanceBounds(metric string, query []float32, v *version) (least, greatest float64) {
	if s.bounds != nil {
		return s.bounds(v)
	}
	stored := v.row[vectorField].([]float32)
	d := distance(metric, localtest.Score(metric, query, stored))
	slack := 0.01 * math.Abs(d)
	if s.exact {
		slack /= 10
	}
	switch metric {
	case "IP":
		slack += 2e-6 * norm(query) * norm(stored)
	case "COSINE":
		slack += 2e-6
	}
	slack += s.rounding + 1e-36
	return d - slack, d + slack
}

// checkHits judges the answer for one vector. An approximate search may miss any row,
// since recall is a matter of averages, but must make up the number.
func (m *model) checkHits(s search, metric string, query []float32, candidates []candidate, got hits) error {
	ranged := !math.IsInf(s.near, 0) || !math.IsInf(s.far, 0)
	ranking := make(map[any]ranked, len(candidates))
	for _, c := range candidates {
		r := ranked{c, math.Inf(1), math.Inf(-1)}
		if s.exact {
			for _, v := range c.versions {
				least, greatest := s.distanceBounds(metric, query, v)
				r.best, r.worst = min(r.best, least), max(r.worst, greatest)
			}
		}
		r.certain = c.certain && (!ranged || s.exact && r.best >= s.near && r.worst < s.far)
		ranking[c.key] = r
	}
	positions := convert(got.scores, func(score float32) float64 { return distance(metric, float64(score)) })
	for i, row := range got.rows {
		versions := matching(ranking[row[keyField]].versions, row, s.fields)
		if len(versions) == 0 {
			return m.wrongRow(row)
		}
		fits := func(v *version) bool {
			least, greatest := s.distanceBounds(metric, query, v)
			return least <= positions[i] && positions[i] <= greatest
		}
		if !slices.ContainsFunc(versions, fits) {
			least, greatest := s.distanceBounds(metric, query, versions[len(versions)-1])
			truth := interval{distance(metric, least), distance(metric, greatest)}
			return fmt.Errorf("hit %d has the score %v, and its true score is within %v\n%s", i, got.scores[i], truth, m.history(row[keyField]))
		}
		if positions[i] < s.near || positions[i] >= s.far {
			return fmt.Errorf("hit %d has the score %v, which is out of range", i, got.scores[i])
		}
	}
	return m.checkPage(ranking, s.selection, got.rows, positions, s.exact)
}
