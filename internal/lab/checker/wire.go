package checker

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/firstattempt"
)

// gateway turns calls into the requests that stock Milvus clients send.
type gateway struct {
	conn       *grpc.ClientConn
	api        milvuspb.MilvusServiceClient
	collection string
	rest       rest
	hasText    bool // the collection has textField
	dynamic    bool // the collection has dynamic fields
}

func dial(address, collection string, caller auth.Caller) (*gateway, error) {
	eager := grpc.ConnectParams{ // so that a restarted gateway is soon under load again
		Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: 200 * time.Millisecond},
		MinConnectTimeout: 2 * time.Second,
	}
	conn, err := grpc.NewClient(address, append(caller.DialOptions(), grpc.WithConnectParams(eager), grpc.WithNoProxy(), firstattempt.DialOption())...)
	return &gateway{conn: conn, api: milvuspb.NewMilvusServiceClient(conn), collection: collection, rest: newREST(address, collection, caller)}, err
}

func pairs(words ...string) (list []*commonpb.KeyValuePair) {
	for pair := range slices.Chunk(words, 2) {
		list = append(list, &commonpb.KeyValuePair{Key: pair[0], Value: pair[1]})
	}
	return list
}

// failed returns whichever of a gRPC error and a Status says that a call failed.
func failed(status *commonpb.Status, err error) error {
	if err == nil && status.GetCode() != 0 {
		return fmt.Errorf("code %d: %s", status.GetCode(), status.GetReason())
	}
	return err
}

func (g *gateway) createEmpty(ctx context.Context, shards int) (*commonpb.Status, error) {
	fields := []*schemapb.FieldSchema{
		{Name: "id", DataType: schemapb.DataType_Int64, IsPrimaryKey: true},
		{Name: "version", DataType: schemapb.DataType_Int64},
		{Name: "vector", DataType: schemapb.DataType_FloatVector, TypeParams: pairs("dim", strconv.Itoa(dim))},
	}
	if g.hasText {
		fields = append(fields, textField)
	}
	schema, err := proto.Marshal(&schemapb.CollectionSchema{Name: g.collection, Fields: fields, EnableDynamicField: g.dynamic})
	if err != nil {
		return nil, err
	}
	return g.api.CreateCollection(ctx, &milvuspb.CreateCollectionRequest{CollectionName: g.collection, Schema: schema, ShardsNum: int32(shards)})
}

func (g *gateway) create(ctx context.Context, shards int) error {
	err := failed(g.createEmpty(ctx, shards))
	if err == nil {
		err = failed(g.api.CreateIndex(ctx, &milvuspb.CreateIndexRequest{CollectionName: g.collection, FieldName: "vector", ExtraParams: pairs("metric_type", "L2")}))
	}
	if err == nil {
		err = failed(g.api.LoadCollection(ctx, &milvuspb.LoadCollectionRequest{CollectionName: g.collection}))
	}
	return err
}

// filter returns the expression for the rows that a call covers.
func (c *Call) filter() string {
	if c.Kind == Delete && c.Version != 0 {
		return fmt.Sprint("version == ", c.Version)
	}
	var terms []string
	if c.ByFilter {
		terms = append(terms, "version > 0")
	}
	if c.Sieve.Modulus != 0 {
		terms = append(terms, fmt.Sprintf("version %% %d == %d", c.Sieve.Modulus, c.Sieve.Remainder))
	}
	if c.Keys != nil && c.To == 0 { // A delete of a range lists its keys only for the checker.
		terms = append(terms, "id in "+strings.ReplaceAll(fmt.Sprint(c.Keys), " ", ","))
	}
	if c.To != 0 {
		terms = append(terms, fmt.Sprintf("id >= %d and id < %d", c.From, c.To))
	}
	return strings.Join(terms, " and ")
}

func longs(name string, values []int64) *schemapb.FieldData {
	return &schemapb.FieldData{FieldName: name, Type: schemapb.DataType_Int64, Field: &schemapb.FieldData_Scalars{
		Scalars: &schemapb.ScalarField{Data: &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: values}}},
	}}
}

func (c *Call) columns() []*schemapb.FieldData {
	var floats []float32
	for _, key := range c.Keys {
		v := vectorOf(key, c.Version)
		floats = append(floats, v[:]...)
	}
	return []*schemapb.FieldData{longs("id", c.Keys), longs("version", slices.Repeat([]int64{c.Version}, len(c.Keys))), {
		FieldName: "vector", Type: schemapb.DataType_FloatVector, Field: &schemapb.FieldData_Vectors{Vectors: &schemapb.VectorField{
			Dim: dim, Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: floats}},
		}},
	}}
}

// write makes one attempt at a write, and folds the reply into c. It returns gRPC's code.
func (g *gateway) write(ctx context.Context, c *Call) codes.Code {
	var reply *milvuspb.MutationResult
	var err error
	switch rows := uint32(len(c.Keys)); {
	case c.Kind == Delete:
		reply, err = g.api.Delete(ctx, &milvuspb.DeleteRequest{CollectionName: g.collection, Expr: c.filter()})
	case c.Version%2 == 0:
		reply, err = g.api.Upsert(ctx, &milvuspb.UpsertRequest{CollectionName: g.collection, FieldsData: g.columns(c), NumRows: rows})
	default:
		reply, err = g.api.Insert(ctx, &milvuspb.InsertRequest{CollectionName: g.collection, FieldsData: g.columns(c), NumRows: rows})
	}
	c.fold(reply.GetStatus(), err)
	if c.Outcome == OK {
		c.Timestamp = reply.GetTimestamp()
	}
	return grpcstatus.Code(err)
}

// fold updates the outcome of a call that changes something with the reply to one attempt.
func (c *Call) fold(status *commonpb.Status, err error) {
	c.Code, err = status.GetCode(), failed(status, err)
	switch {
	case err == nil:
		c.Outcome, c.Error = OK, ""
	case status.GetExtraInfo()["outcome"] == "refused" && c.Outcome != Unknown:
		c.Outcome, c.Error = Refused, err.Error()
	default:
		c.Outcome, c.Error = Unknown, err.Error()
	}
}

// manner is how a read is asked, where that makes no difference to the answer owed.
type manner struct {
	fields      []string
	token       uint64 // the session's
	tracksReads bool
}

var levels = map[Level]commonpb.ConsistencyLevel{
	Strong: commonpb.ConsistencyLevel_Strong, Session: commonpb.ConsistencyLevel_Session,
	Bounded: commonpb.ConsistencyLevel_Bounded, Eventually: commonpb.ConsistencyLevel_Eventually,
}

// read makes a read and puts the reply in c. It returns the reply's session token, if any.
func (g *gateway) read(ctx context.Context, c *Call, m manner) (token uint64) {
	var options []*commonpb.KeyValuePair
	if c.Bound != 0 {
		options = pairs("max_staleness_ms", fmt.Sprint(c.Bound.Milliseconds()))
	}
	if c.Level == Session && m.tracksReads {
		options = pairs("tracks_reads", "true")
	}
	guarantee := map[Level]uint64{Session: cmp.Or(m.token, 1), Bounded: 2, Eventually: 1}[c.Level]
	ask := g.search
	if c.Kind == Get || c.Kind == Count {
		ask = g.query
	}
	status, err := ask(ctx, c, m.fields, append(options, c.formOptions()...), guarantee)
	if c.Outcome = OK; failed(status, err) != nil {
		c.Outcome, c.Error, c.Code = Refused, failed(status, err).Error(), status.GetCode()
	}
	token, _ = strconv.ParseUint(status.GetExtraInfo()["session_token"], 10, 64)
	return token
}

func (g *gateway) query(ctx context.Context, c *Call, fields []string, options []*commonpb.KeyValuePair, guarantee uint64) (*commonpb.Status, error) {
	if c.Kind == Count {
		fields = []string{"count(*)"}
	}
	if c.Form == Faceted {
		fields = facetFields
	}
	reply, err := g.api.Query(ctx, &milvuspb.QueryRequest{
		CollectionName: g.collection, Expr: c.filter(), OutputFields: fields, QueryParams: options,
		ConsistencyLevel: levels[c.Level], GuaranteeTimestamp: guarantee,
	})
	c.Timestamp = reply.GetSessionTs()
	c.Rows = rows(longsOf(reply.GetFieldsData(), "id"), nil, reply.GetFieldsData())
	if c.Form == Faceted {
		c.Rows = facetRows(reply.GetFieldsData())
	}
	for _, count := range longsOf(reply.GetFieldsData(), "count(*)") {
		c.Count += count
	}
	return reply.GetStatus(), err
}

// params returns a search's parameters, as JSON.
func (c *Call) params() string {
	params := fmt.Sprintf(`{"exact":%t`, c.Kind == Exact)
	if c.Band.From != 0 {
		params += fmt.Sprintf(`,"range_filter":%g`, c.Band.From)
	}
	if c.Band.To != 0 {
		params += fmt.Sprintf(`,"radius":%g`, c.Band.To)
	}
	return params + "}"
}

func (g *gateway) search(ctx context.Context, c *Call, fields []string, options []*commonpb.KeyValuePair, guarantee uint64) (*commonpb.Status, error) {
	var floats []byte
	for _, x := range vectorOf(c.Near.Key, c.Near.Version) {
		floats = binary.LittleEndian.AppendUint32(floats, math.Float32bits(x))
	}
	group, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{floats}},
	}})
	if err != nil {
		return nil, err
	}
	request := &milvuspb.SearchRequest{
		CollectionName: g.collection, Dsl: c.filter(), DslType: commonpb.DslType_BoolExprV1, OutputFields: fields, Nq: 1,
		SearchInput:      &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group},
		SearchParams:     append(options, pairs("topk", strconv.Itoa(c.K), "params", c.params())...),
		ConsistencyLevel: levels[c.Level], GuaranteeTimestamp: guarantee,
	}
	if c.Form == ByID {
		request.SearchInput = &milvuspb.SearchRequest_Ids{Ids: &schemapb.IDs{IdField: &schemapb.IDs_IntId{IntId: &schemapb.LongArray{Data: []int64{c.Near.Key}}}}}
	}
	reply, err := g.api.Search(ctx, request)
	results := reply.GetResults()
	c.Timestamp = reply.GetSessionTs()
	c.Rows = rows(results.GetIds().GetIntId().GetData(), results.GetScores(), results.GetFieldsData())
	c.cursor = results.GetSearchIteratorV2Results().GetToken()
	if c.Form == ByID {
		c.resolveID()
	}
	return reply.GetStatus(), err
}

func column(columns []*schemapb.FieldData, name string) *schemapb.FieldData {
	for _, c := range columns {
		if c.GetFieldName() == name {
			return c
		}
	}
	return nil
}

func longsOf(columns []*schemapb.FieldData, name string) []int64 {
	return column(columns, name).GetScalars().GetLongData().GetData()
}

func rows(keys []int64, scores []float32, columns []*schemapb.FieldData) (rows []Row) {
	versions, floats := longsOf(columns, "version"), column(columns, "vector").GetVectors().GetFloatVector().GetData()
	for i, key := range keys {
		row := Row{Key: key}
		if i < len(scores) {
			row.Score = scores[i]
		}
		if i < len(versions) {
			row.Version = versions[i]
		}
		if floats != nil {
			row.Garbled = len(floats) < (i+1)*dim || vector(floats[i*dim:]) != vectorOf(key, row.Version)
		}
		rows = append(rows, row)
	}
	return rows
}
