package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

const (
	idField     = "id"
	vectorField = "embedding"
)

// driver makes bare Milvus calls. Unlike a client library it never retries what
// the server refuses, so every failure is seen and counted.
type driver struct {
	*gateways
	config Config
	// The search parameters of a query at Session, and of any other.
	sessionParams, plainParams string
}

func dial(config Config) (*driver, error) {
	gateways, err := dialGateways(config.Target, config.Failover)
	if err != nil {
		return nil, err
	}
	params := jsonValues(config.SearchParams)
	d := &driver{gateways: gateways, config: config, plainParams: jsonText(params)}
	params["tracks_reads"] = true
	d.sessionParams = jsonText(params)
	return d, nil
}

func (d *driver) stub() milvuspb.MilvusServiceClient {
	return milvuspb.NewMilvusServiceClient(d.gateways)
}

// failure returns the error of a call, whether gRPC or the reply carried it.
func failure(status *commonpb.Status, err error) error {
	//lint:ignore SA1019 Older servers set only the legacy code.
	if err == nil && (status.GetCode() != 0 || status.GetErrorCode() != commonpb.ErrorCode_Success) {
		return errors.New(status.GetReason())
	}
	return err
}

// put writes rows. Milvus keeps both rows if an existing ID is inserted, so
// the caller must say when any of them may exist.
func (d *driver) put(ctx context.Context, ids []int64, vectors []float32, attrs []*schemapb.FieldData, mayExist bool) (hlc.Timestamp, error) {
	columns := []*schemapb.FieldData{
		integers(idField, ids),
		{FieldName: vectorField, Type: schemapb.DataType_FloatVector, Field: &schemapb.FieldData_Vectors{
			Vectors: &schemapb.VectorField{
				Dim:  int64(d.config.Catalogue.Dim),
				Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: vectors}},
			},
		}},
	}
	columns = append(columns, attrs...)
	name, rows := d.config.Collection, uint32(len(ids))
	if mayExist {
		return written(d.stub().Upsert(ctx, &milvuspb.UpsertRequest{CollectionName: name, FieldsData: columns, NumRows: rows}))
	}
	return written(d.stub().Insert(ctx, &milvuspb.InsertRequest{CollectionName: name, FieldsData: columns, NumRows: rows}))
}

func (d *driver) delete(ctx context.Context, ids []int64) (hlc.Timestamp, error) {
	return written(d.stub().Delete(ctx, &milvuspb.DeleteRequest{
		CollectionName: d.config.Collection,
		Expr:           idField + " in " + jsonText(ids),
	}))
}

func written(reply *milvuspb.MutationResult, err error) (hlc.Timestamp, error) {
	return hlc.Timestamp(reply.GetTimestamp()), failure(reply.GetStatus(), err)
}

// get returns those of the keys that a Strong read finds, with their vectors if asked.
func (d *driver) get(ctx context.Context, keys []int64, withVectors bool) (map[int64][]float32, error) {
	request := &milvuspb.QueryRequest{
		CollectionName: d.config.Collection, Expr: idField + " in " + jsonText(keys),
		OutputFields: []string{idField}, ConsistencyLevel: commonpb.ConsistencyLevel_Strong,
	}
	if withVectors {
		request.OutputFields = append(request.OutputFields, vectorField)
	}
	reply, err := d.stub().Query(ctx, request)
	var (
		found   []int64
		vectors []float32
	)
	for _, column := range reply.GetFieldsData() {
		found = append(found, column.GetScalars().GetLongData().GetData()...)
		vectors = append(vectors, column.GetVectors().GetFloatVector().GetData()...)
	}
	rows := make(map[int64][]float32, len(found))
	for i, key := range found {
		dim := len(vectors) / len(found)
		rows[key] = vectors[i*dim:][:dim]
	}
	return rows, failure(reply.GetStatus(), err)
}

// lowestKeys is a Strong query with a limit and no filter. Its answer has no scores.
func (d *driver) lowestKeys(ctx context.Context, limit int) (answer, error) {
	reply, err := d.stub().Query(ctx, &milvuspb.QueryRequest{
		CollectionName: d.config.Collection, OutputFields: []string{idField}, ConsistencyLevel: commonpb.ConsistencyLevel_Strong,
		QueryParams: []*commonpb.KeyValuePair{{Key: "limit", Value: strconv.Itoa(limit)}},
	})
	a := answer{snapshot: hlc.Timestamp(reply.GetSessionTs())}
	for _, column := range reply.GetFieldsData() {
		a.ids = append(a.ids, column.GetScalars().GetLongData().GetData()...)
	}
	return a, failure(reply.GetStatus(), err)
}

// answer is the result of one search.
type answer struct {
	ids    []int64
	scores []float32
	// snapshot is zero if the server does not say which it used.
	snapshot hlc.Timestamp
	// token is what the session's later queries must cover.
	token hlc.Timestamp
}

// search asks for the k rows nearest to query. Only a Session query uses token.
func (d *driver) search(ctx context.Context, query []float32, filter workload.Predicate, grouping workload.Grouping, k int, level kind, token hlc.Timestamp) (answer, error) {
	// A guarantee of 0 is Milvus's word for Strong, 1 for any snapshot, and 2 for Bounded.
	consistency, guarantee, params := commonpb.ConsistencyLevel_Strong, hlc.Timestamp(0), d.plainParams
	switch level {
	case sessionQuery:
		consistency, guarantee, params = commonpb.ConsistencyLevel_Session, max(token, 1), d.sessionParams
	case boundedQuery:
		consistency, guarantee = commonpb.ConsistencyLevel_Bounded, 2
	}
	var more []*commonpb.KeyValuePair
	if field := d.config.Catalogue.groupField(grouping); field != "" {
		more = append(more, &commonpb.KeyValuePair{Key: "group_by_field", Value: field})
	}
	return d.searchWith(ctx, query, filter, k, consistency, guarantee, params, more...)
}

// exactSearch is a Strong search in exact mode.
func (d *driver) exactSearch(ctx context.Context, query []float32, k int) (answer, error) {
	return d.searchWith(ctx, query, nil, k, commonpb.ConsistencyLevel_Strong, 0, `{"exact":true}`)
}

func (d *driver) searchWith(ctx context.Context, query []float32, filter workload.Predicate, k int,
	consistency commonpb.ConsistencyLevel, guarantee hlc.Timestamp, params string, more ...*commonpb.KeyValuePair,
) (answer, error) {
	group, err := placeholderGroup(query)
	if err != nil {
		return answer{}, err
	}
	reply, err := d.stub().Search(ctx, &milvuspb.SearchRequest{
		CollectionName:     d.config.Collection,
		SearchInput:        &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group},
		Dsl:                d.config.Catalogue.expression(filter),
		DslType:            commonpb.DslType_BoolExprV1,
		Nq:                 1,
		ConsistencyLevel:   consistency,
		GuaranteeTimestamp: uint64(guarantee),
		SearchParams: append([]*commonpb.KeyValuePair{
			{Key: "anns_field", Value: vectorField},
			{Key: "metric_type", Value: d.config.Catalogue.Metric.String()},
			{Key: "topk", Value: strconv.Itoa(k)},
			{Key: "params", Value: params},
		}, more...),
	})
	if err := failure(reply.GetStatus(), err); err != nil {
		return answer{}, err
	}
	return decodeAnswer(reply)
}

func placeholderGroup(query []float32) ([]byte, error) {
	return proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{codec.FloatBytes(query)}},
	}})
}

func decodeAnswer(reply *milvuspb.SearchResults) (answer, error) {
	a := answer{
		ids:      reply.GetResults().GetIds().GetIntId().GetData(),
		scores:   reply.GetResults().GetScores(),
		snapshot: hlc.Timestamp(reply.GetSessionTs()),
	}
	if len(a.ids) != len(a.scores) {
		return answer{}, fmt.Errorf("the reply has %d IDs but %d scores", len(a.ids), len(a.scores))
	}
	a.token = a.snapshot
	if text, ok := reply.GetStatus().GetExtraInfo()["session_token"]; ok {
		token, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return answer{}, fmt.Errorf("reading the session token: %w", err)
		}
		a.token = max(a.token, hlc.Timestamp(token))
	}
	return a, nil
}

// jsonValues reads each parameter as a number or boolean if it is one.
func jsonValues(params map[string]string) map[string]any {
	values := make(map[string]any)
	for name, text := range params {
		values[name] = text
		if json.Valid([]byte(text)) {
			values[name] = json.RawMessage(text)
		}
	}
	return values
}

func jsonText(value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // only IDs and validated parameters come here
	}
	return string(text)
}
