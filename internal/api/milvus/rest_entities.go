package milvus

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/storage/audit"
)

// restLimit is the limit of a search or a query that names none, as in Milvus.
const restLimit = 100

type restPut struct {
	inCollection
	restCondition
	PartitionName string
	Data          oneOrMany
}

func (s *server) restInsert(ctx context.Context, r restPut) (restReply, error) {
	return s.restWrite(ctx, r, "insert")
}

func (s *server) restWrite(ctx context.Context, r restPut, verb string) (restReply, error) {
	ctx = withJSONRows(ctx, func(c *collection) ([]*schemapb.FieldData, error) { return c.columnsOf(r.Data.list) })
	request := &milvuspb.InsertRequest{CollectionName: r.CollectionName, PartitionName: r.PartitionName, NumRows: uint32(len(r.Data.list))}
	result, err := s.put(r.addTo(ctx), request, verb == "upsert")
	return restReply{Data: record{verb + "Count": result.GetInsertCnt(), verb + "Ids": spellerOf(ctx).keys(result.GetIDs())}}, err
}

type restFilter struct {
	Filter     string
	ExprParams object
}

func (r restFilter) templates() (values map[string]*schemapb.TemplateValue, err error) {
	values = make(map[string]*schemapb.TemplateValue)
	for name, text := range r.ExprParams {
		if values[name], err = parseTemplate(text); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func (s *server) restDelete(ctx context.Context, r struct {
	inCollection
	restFilter
	restCondition
	PartitionName  string
	Reason         string
	WriteCondition *restDeleteVersion
}) (restReply, error) {
	templates, err := r.templates()
	if err != nil {
		return restReply{}, err
	}
	ctx, err = audit.WithReason(ctx, r.Reason)
	if err != nil {
		return restReply{}, err
	}
	result, err := s.delete(r.WriteCondition.addTo(r.addTo(ctx)), &milvuspb.DeleteRequest{
		CollectionName: r.CollectionName, PartitionName: r.PartitionName, Expr: r.Filter, ExprTemplateValues: templates,
	})
	return restReply{Data: record{"deleteCount": result.GetDeleteCnt()}}, err
}

// restRead is what a search, a query and a get have in common.
type restRead struct {
	inCollection
	PartitionNames, OutputFields list[string]
	ConsistencyLevel             string
	ReturnSessionTs              bool `json:"return_session_ts"`
}

// shown returns the snapshot to put in the reply, or zero.
func (r restRead) shown(snapshot uint64) uint64 {
	if !r.ReturnSessionTs {
		return 0
	}
	return snapshot
}

// parseLevel takes "" for Bounded, which is the default of a new collection.
func parseLevel(name string) (commonpb.ConsistencyLevel, error) {
	level, known := commonpb.ConsistencyLevel_value[cmp.Or(name, "Bounded")]
	if !known {
		return 0, invalid("there is no consistency level %.40q", name)
	}
	return commonpb.ConsistencyLevel(level), nil
}

type restPage struct {
	Limit  *int64
	Offset int64
}

func (r restPage) pairs(defaultLimit int64) []*commonpb.KeyValuePair {
	pairs := []*commonpb.KeyValuePair{{Key: "limit", Value: strconv.FormatInt(*cmp.Or(r.Limit, &defaultLimit), 10)}}
	if r.Offset != 0 { // a search may have it among its parameters instead
		pairs = append(pairs, &commonpb.KeyValuePair{Key: "offset", Value: strconv.FormatInt(r.Offset, 10)})
	}
	return pairs
}

func (s *server) restGet(ctx context.Context, r struct {
	restRead
	ID oneOrMany
}) (restReply, error) {
	c, err := s.collection(ctx, r.CollectionName)
	if err != nil {
		return restReply{}, err
	}
	if r.ID.list == nil {
		return restReply{}, invalid("a get needs an id, or a list of them")
	}
	ids, err := templateList(r.ID.list, c.key.Field)
	if err != nil {
		return restReply{}, err
	}
	return s.restRows(ctx, r.restRead, &milvuspb.QueryRequest{
		Expr: c.key.Name + " in {ids}", ExprTemplateValues: map[string]*schemapb.TemplateValue{"ids": ids},
	})
}

func (s *server) restQuery(ctx context.Context, r struct {
	restRead
	restFilter
	restPage
	restArrangement
}) (restReply, error) {
	templates, err := r.templates()
	if err != nil {
		return restReply{}, err
	}
	limit := int64(restLimit)
	if len(r.GroupByFields) > 0 || slices.ContainsFunc(r.OutputFields, isAggregate) {
		limit = unset
	}
	if limit == unset && r.Limit != nil && *r.Limit == 0 { // Milvus's callers send that with a count, to cancel the default.
		r.Limit = nil
	}
	if len(r.OutputFields) == 0 {
		r.OutputFields = r.GroupByFields
	}
	params := append(r.pairs(limit), r.arrangementPairs()...)
	return s.restRows(ctx, r.restRead, &milvuspb.QueryRequest{Expr: r.Filter, ExprTemplateValues: templates, QueryParams: params})
}

// restRows completes a query that so far says only which rows it wants, and runs it.
func (s *server) restRows(ctx context.Context, r restRead, q *milvuspb.QueryRequest) (_ restReply, err error) {
	q.CollectionName, q.PartitionNames, q.UseDefaultConsistency = r.CollectionName, r.PartitionNames, r.ConsistencyLevel == ""
	if q.OutputFields = r.OutputFields; len(q.OutputFields) == 0 {
		q.OutputFields = []string{"*"}
	}
	if q.ConsistencyLevel, err = parseLevel(r.ConsistencyLevel); err != nil {
		return restReply{}, err
	}
	result, err := s.query(ctx, q)
	if err != nil {
		return restReply{}, err
	}
	rows := table{speller: spellerOf(ctx), columns: result.FieldsData, snapshot: r.shown(result.SessionTs)}
	for _, column := range rows.columns { // there is always a key or a count
		n, _ := valuesOf(column.GetScalars(), fieldTypes[column.Type])
		rows.rows = max(rows.rows, n)
	}
	return restReply{Data: rows}, nil
}

type restSearchRequest struct {
	restRead
	restFilter
	restPage
	restSearchPage
	Data          list[json.RawMessage]
	AnnsField     string
	SearchParams  object
	FunctionScore *restFunctionScore
}

func (s *server) restSearch(ctx context.Context, r restSearchRequest) (restReply, error) {
	if slices.Contains(r.OutputFields, scoreMember) {
		return restReply{}, errScoreHidesField
	}
	request, err := r.translate()
	if err != nil {
		return restReply{}, err
	}
	c, err := s.collection(ctx, r.CollectionName)
	if err != nil {
		return restReply{}, err
	}
	if len(r.IDs) > 0 {
		request.SearchInput, err = c.restSearchIDs(r)
	} else {
		request.SearchInput, err = c.restQueries(r.AnnsField, r.Data)
	}
	if err != nil {
		return restReply{}, err
	}
	reply, err := s.search(ctx, request)
	if err != nil {
		return restReply{}, err
	}
	return r.hitsReply(ctx, reply), nil
}

func (r restRead) hitsReply(ctx context.Context, reply *milvuspb.SearchResults) restReply {
	hits, speller := reply.Results, spellerOf(ctx)
	return restReply{Topks: hits.Topks, Data: table{
		speller: speller, rows: len(hits.Scores), columns: hits.FieldsData, cursor: hits.SearchIteratorV2Results.GetToken(),
		keyName: hits.PrimaryFieldName, keys: speller.keys(hits.Ids), scores: hits.Scores, snapshot: r.shown(reply.SessionTs),
	}}
}

func (r restSearchRequest) translate() (_ *milvuspb.SearchRequest, err error) {
	request := &milvuspb.SearchRequest{
		CollectionName: r.CollectionName, PartitionNames: r.PartitionNames, OutputFields: r.OutputFields,
		Dsl: r.Filter, UseDefaultConsistency: r.ConsistencyLevel == "", FunctionScore: r.FunctionScore.translate(),
		SearchParams: slices.Concat(r.pairs(restLimit), r.SearchParams.pairs(), r.pagePairs(), []*commonpb.KeyValuePair{{Key: "anns_field", Value: r.AnnsField}}),
	}
	if request.ConsistencyLevel, err = parseLevel(r.ConsistencyLevel); err != nil {
		return nil, err
	}
	request.ExprTemplateValues, err = r.templates()
	return request, err
}
