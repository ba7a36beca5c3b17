package client

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"
)

// Level is how fresh a read must be.
type Level uint8

// The levels.
const (
	Session    Level = iota // reflects all that this session has written or read
	Strong                  // reflects every write acknowledged before it was sent
	Bounded                 // is at most MaxStaleness old
	Eventually              // is whatever the gateway has
)

var levels = map[Level]commonpb.ConsistencyLevel{
	Session: commonpb.ConsistencyLevel_Session, Strong: commonpb.ConsistencyLevel_Strong,
	Bounded: commonpb.ConsistencyLevel_Bounded, Eventually: commonpb.ConsistencyLevel_Eventually,
}

// Options shape a read. The zero value is a good default.
type Options struct {
	Level        Level
	MaxStaleness time.Duration // for Bounded; 2 s if zero
	Filter       string        // a Milvus expression, such as `price < 10 and colour == "red"`
	Partitions   []string      // those to read; all if empty
	Fields       []string      // what to return beside the key; "*" for everything
	// Exact gains the true nearest rows, where the default aims for a recall of at least 0.95. It is off because it is
	// slow: its median was about 0.7 s at 10M rows under load, when the p99 of other searches was under 20 ms. Set it
	// when no row may be missed, or to measure recall. See journal/search/exact-search.md.
	Exact  bool    // makes a search compare with every row
	Recall float64 // that a search aims for; at least 0.95 if zero
	Range  *Range  // limits the scores that a search returns

	Offset  int       // how many rows or groups to skip
	OrderBy []string  // such as "price:desc"; a search orders only the rows that it returns
	Group   *Grouping // for a search
}

// Range is the scores from Best up to but not including Worst. Under L2 the lower
// is the better, and under the other metrics the higher.
type Range struct{ Best, Worst float64 }

// Hit is a row that a read found.
type Hit[K Key] struct {
	Row[K]
	Score float32 // in a search
}

// Result is the answer to a read.
type Result[K Key] struct {
	Hits     []Hit[K]  // best first, or by rising key
	Count    int64     // in the answer to Count
	Snapshot Timestamp // the answer reflects every write at or before it
	Cursor   string    // where a page of SearchPage ends
}

// Search returns the k rows nearest a vector.
func (c *Collection[K]) Search(ctx context.Context, vector []float32, k int, o Options) (Result[K], error) {
	return c.searchNear(ctx, vector, c.searchRequest(k, o))
}

func (c *Collection[K]) searchRequest(k int, o Options, params ...string) *milvuspb.SearchRequest {
	return &milvuspb.SearchRequest{
		CollectionName: c.name, Dsl: o.Filter, OutputFields: o.Fields, SearchParams: o.params(append(params, "topk", strconv.Itoa(k))...),
		PartitionNames: c.partitions(o), ConsistencyLevel: levels[o.Level], GuaranteeTimestamp: c.guarantee(o.Level),
	}
}

func (c *Collection[K]) searchNear(ctx context.Context, vector []float32, request *milvuspb.SearchRequest) (Result[K], error) {
	return c.searchFor(ctx, ByVector(c.annsField, vector), request)
}

func (c *Collection[K]) search(ctx context.Context, method string, request proto.Message) (Result[K], error) {
	var reply milvuspb.SearchResults
	if err := c.read(ctx, method, request, &reply); err != nil {
		return Result[K]{}, err
	}
	found := reply.GetResults()
	keys := keysIn[K](found.GetIds().GetIntId(), found.GetIds().GetStrId())
	if len(keys) != len(found.GetScores()) {
		return Result[K]{}, c.errKeyType()
	}
	hits, err := hitsOf(found.GetPrimaryFieldName(), c.vector.GetName(), keys, found.GetFieldsData())
	for i := range hits {
		hits[i].Score = found.Scores[i]
	}
	return Result[K]{Hits: hits, Snapshot: Timestamp(reply.SessionTs), Cursor: found.GetSearchIteratorV2Results().GetToken()}, err
}

// Get returns those of the rows that exist. It takes no Filter.
func (c *Collection[K]) Get(ctx context.Context, keys []K, o Options) (Result[K], error) {
	if o.Filter != "" {
		return Result[K]{}, refuse("Get takes no filter")
	}
	request := c.queryRequest(o)
	request.Expr, request.ExprTemplateValues = c.keyFilter(keys)
	return c.query(byKey(ctx), request)
}

// Query returns the rows with the lowest keys, or all of them if limit is 0.
func (c *Collection[K]) Query(ctx context.Context, limit int, o Options) (Result[K], error) {
	return c.query(ctx, c.queryRequest(o, "limit", strconv.Itoa(cmp.Or(limit, -1))))
}

// Count counts rows.
func (c *Collection[K]) Count(ctx context.Context, o Options) (Result[K], error) {
	o.Fields = []string{"count(*)"}
	var reply milvuspb.QueryResults
	if err := c.read(ctx, "Query", c.queryRequest(o), &reply); err != nil {
		return Result[K]{}, err
	}
	return Result[K]{Count: reply.FieldsData[0].GetScalars().GetLongData().Data[0], Snapshot: Timestamp(reply.SessionTs)}, nil
}

func (c *Collection[K]) queryRequest(o Options, params ...string) *milvuspb.QueryRequest {
	o.Group = nil // The server would answer with facets.
	return &milvuspb.QueryRequest{
		CollectionName: c.name, Expr: o.Filter, OutputFields: o.Fields, QueryParams: o.params(params...),
		PartitionNames: c.partitions(o), ConsistencyLevel: levels[o.Level], GuaranteeTimestamp: c.guarantee(o.Level),
	}
}

func (c *Collection[K]) query(ctx context.Context, request *milvuspb.QueryRequest) (Result[K], error) {
	var reply milvuspb.QueryResults
	if err := c.read(ctx, "Query", request, &reply); err != nil {
		return Result[K]{}, err
	}
	column := scalarsNamed(reply.PrimaryFieldName, reply.FieldsData)
	keys := keysIn[K](column.GetLongData(), column.GetStringData())
	if len(keys) != scalarCount(column) {
		return Result[K]{}, c.errKeyType()
	}
	if column == nil && len(reply.FieldsData) > 0 {
		return Result[K]{}, refuse("the reply has no keys; use Count or Facets for aggregates")
	}
	hits, err := hitsOf(reply.PrimaryFieldName, c.vector.GetName(), keys, reply.FieldsData)
	return Result[K]{Hits: hits, Snapshot: Timestamp(reply.SessionTs)}, err
}

func (c *Collection[K]) errKeyType() error {
	return refuse("%q is now a collection whose keys are not of type %v; open it again", c.name, keyType[K]())
}

func scalarsNamed(name string, columns []*schemapb.FieldData) *schemapb.ScalarField {
	for _, column := range columns {
		if column.FieldName == name {
			return column.GetScalars()
		}
	}
	return nil
}

func (c *Collection[K]) read(ctx context.Context, method string, request, reply proto.Message) error {
	if err := c.client.call(ctx, method, reads, request, reply); err != nil {
		return err
	}
	token, err := strconv.ParseUint(statusIn(reply).GetExtraInfo()["session_token"], 10, 64)
	if err != nil {
		return refuse("the reply has no session token, so the server is not Tidewater")
	}
	c.Observe(Timestamp(token))
	return nil
}

func (c *Collection[K]) guarantee(level Level) uint64 {
	if level == Session {
		return max(uint64(c.Token()), 1) // 0 would ask for Strong
	}
	return 0
}

func (o Options) params(params ...string) []*commonpb.KeyValuePair {
	if o.Level == Session {
		params = append(params, "tracks_reads", "true")
	}
	if o.MaxStaleness != 0 {
		params = append(params, "max_staleness_ms", strconv.FormatInt(o.MaxStaleness.Milliseconds(), 10))
	}
	if o.Exact {
		params = append(params, "exact", "true")
	}
	if o.Range != nil {
		params = append(params, "range_filter", strconv.FormatFloat(o.Range.Best, 'g', -1, 64), "radius", strconv.FormatFloat(o.Range.Worst, 'g', -1, 64))
	}
	if o.Recall != 0 {
		params = append(params, "recall", strconv.FormatFloat(o.Recall, 'g', -1, 64))
	}
	return pairs(o.pageParams(params)...)
}
