package bench

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	pb "github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// bugs are faults to plant in a fake server.
type bugs struct {
	keepsDeleted, keepsReplaced, losesInserts, ignoresFilters, skipsLowKeys bool
	// forgets every n'th write altogether, once it is serving.
	forgets int
	// refusesEvery n'th write, having applied it all the same.
	refusesEvery int
	// spoil changes an answer's hits, which are all the rows, nearest first.
	spoil func([]hit) []hit
	// snapshot changes the snapshot that an answer reports.
	snapshot func(hlc.Timestamp) hlc.Timestamp
}

type hit struct {
	id       int64
	distance float32
}

// fake is an exact, linearizable vector database, but for its bugs.
type fake struct {
	pb.UnimplementedMilvusServiceServer
	bugs
	metric vector.Metric

	mu      sync.Mutex // guards the rest
	rows    map[int64][]float32
	fields  map[int64]map[string]int64
	now     hlc.Timestamp
	writes  int
	serving bool
}

// startFake serves in memory, for a test on a fake clock. The load is open loop, so on a real
// clock what its calls find would depend on how much processor time the test gets.
func startFake(t *testing.T, metric vector.Metric, planted bugs) Target {
	return serve(t, newFake(metric, planted))
}

func newFake(metric vector.Metric, planted bugs) *fake {
	return &fake{bugs: planted, metric: metric, rows: make(map[int64][]float32), fields: make(map[int64]map[string]int64)}
}

func serve(t *testing.T, service pb.MilvusServiceServer) Target {
	listener := bufconn.Listen(pipeBytes)
	server := grpc.NewServer(grpc.UnaryInterceptor(withLatency))
	pb.RegisterMilvusServiceServer(server, service)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	dial := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })
	return Target{Addresses: []string{"passthrough:///fake"}, dialOptions: []grpc.DialOption{dial}}
}

// pipeBytes is the buffer of a connection in memory.
const pipeBytes = 64 << 10

// withLatency delays a request and its reply, so that calls overlap and overtake one another. Most delays
// are a few milliseconds, and one in sixteen is up to 100. Each depends only on the request.
func withLatency(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	encoded, err := proto.Marshal(request.(proto.Message))
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE(encoded)), 0))
	delay := func() {
		longest := 4 * time.Millisecond
		if random.IntN(16) == 0 {
			longest = 100 * time.Millisecond
		}
		time.Sleep(1 + time.Duration(random.Int64N(int64(longest))))
	}
	delay()
	defer delay()
	return handle(ctx, request)
}

func (f *fake) write(apply func()) (*pb.MutationResult, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.forgets == 0 || !f.serving || f.writes%f.forgets != 0 {
		apply()
	}
	f.now = f.now.Next(time.Now())
	if f.writes++; f.refusesEvery > 0 && f.writes%f.refusesEvery == 0 {
		return &pb.MutationResult{Status: &commonpb.Status{Code: 8, Reason: "rate limit"}}, nil
	}
	return &pb.MutationResult{Timestamp: uint64(f.now)}, nil
}

func (f *fake) put(columns []*schemapb.FieldData) (*pb.MutationResult, error) {
	ids, vectors := columns[0].GetScalars().GetLongData().GetData(), columns[1].GetVectors()
	return f.write(func() {
		for i, id := range ids {
			if exists := f.rows[id] != nil; exists && f.keepsReplaced || !exists && f.serving && f.losesInserts {
				continue
			}
			f.rows[id] = vectors.GetFloatVector().GetData()[int64(i)*vectors.Dim:][:vectors.Dim]
			f.fields[id] = make(map[string]int64)
			for _, column := range columns[2:] {
				f.fields[id][column.FieldName] = column.GetScalars().GetLongData().GetData()[i]
			}
		}
	})
}

func (f *fake) Insert(_ context.Context, r *pb.InsertRequest) (*pb.MutationResult, error) {
	return f.put(r.FieldsData)
}

func (f *fake) Upsert(_ context.Context, r *pb.UpsertRequest) (*pb.MutationResult, error) {
	return f.put(r.FieldsData)
}

func (f *fake) Delete(_ context.Context, r *pb.DeleteRequest) (*pb.MutationResult, error) {
	var ids []int64
	if err := json.Unmarshal([]byte(strings.TrimPrefix(r.Expr, "id in ")), &ids); err != nil {
		return nil, err
	}
	return f.write(func() {
		for _, id := range ids {
			if !f.keepsDeleted {
				delete(f.rows, id)
			}
		}
	})
}

func (f *fake) Search(_ context.Context, r *pb.SearchRequest) (*pb.SearchResults, error) {
	var group commonpb.PlaceholderGroup
	if err := proto.Unmarshal(r.GetPlaceholderGroup(), &group); err != nil {
		return nil, err
	}
	raw := group.Placeholders[0].Values[0]
	query := make([]float32, len(raw)/4)
	if _, err := binary.Decode(raw, binary.LittleEndian, query); err != nil {
		return nil, err
	}
	hits, snapshot := f.scan(query, parseTerms(r.Dsl), r.SearchParams[4:])
	if f.spoil != nil {
		hits = f.spoil(hits)
	}
	if f.snapshot != nil {
		snapshot = f.snapshot(snapshot)
	}
	k, err := strconv.Atoi(r.SearchParams[2].Value)
	ids := &schemapb.LongArray{}
	results := &schemapb.SearchResultData{Ids: &schemapb.IDs{IdField: &schemapb.IDs_IntId{IntId: ids}}}
	for _, h := range hits[:min(k, len(hits))] {
		ids.Data, results.Scores = append(ids.Data, h.id), append(results.Scores, f.metric.Score(h.distance))
	}
	return &pb.SearchResults{Results: results, SessionTs: uint64(snapshot)}, err
}

// A term is one comparison in a filter, which is all of its terms joined by "and".
type term struct {
	field, operator string
	values          []int64
}

func parseTerms(expression string) (terms []term) {
	for words := range slices.Chunk(strings.Fields(expression), 4) {
		t := term{field: words[0], operator: words[1]}
		_ = json.Unmarshal([]byte("["+strings.Trim(words[2], "[]")+"]"), &t.values) // without values, the search panics
		terms = append(terms, t)
	}
	return terms
}

func (t term) passes(fields map[string]int64) bool {
	switch t.operator {
	case "!=":
		return fields[t.field] != t.values[0]
	case ">=":
		return fields[t.field] >= t.values[0]
	case "<":
		return fields[t.field] < t.values[0]
	}
	return slices.Contains(t.values, fields[t.field])
}

func (f *fake) scan(query []float32, terms []term, grouping []*commonpb.KeyValuePair) (hits []hit, snapshot hlc.Timestamp) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for id, v := range f.rows {
		if f.ignoresFilters || !slices.ContainsFunc(terms, func(t term) bool { return !t.passes(f.fields[id]) }) {
			hits = append(hits, hit{id, f.metric.Distance(query, v)})
		}
	}
	slices.SortFunc(hits, func(a, b hit) int { return cmp.Compare(a.distance, b.distance) })
	for _, by := range grouping {
		met := map[int64]int{}
		hits = slices.DeleteFunc(hits, func(h hit) bool {
			met[f.fields[h.id][by.Value]]++
			return met[f.fields[h.id][by.Value]] > 1
		})
	}
	return hits, f.now
}

func (f *fake) LoadCollection(context.Context, *pb.LoadCollectionRequest) (*commonpb.Status, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.serving = true
	return &commonpb.Status{}, nil
}

func (f *fake) HasCollection(context.Context, *pb.HasCollectionRequest) (*pb.BoolResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &pb.BoolResponse{Value: f.serving}, nil
}

func (f *fake) GetCollectionStatistics(context.Context, *pb.GetCollectionStatisticsRequest) (*pb.GetCollectionStatisticsResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return &pb.GetCollectionStatisticsResponse{Stats: []*commonpb.KeyValuePair{{Key: "row_count", Value: strconv.Itoa(len(f.rows))}}}, nil
}

func (f *fake) Query(_ context.Context, r *pb.QueryRequest) (*pb.QueryResults, error) {
	if r.Expr == "" {
		return f.lowestKeys(), nil
	}
	var ids []int64
	err := json.Unmarshal([]byte(strings.TrimPrefix(r.Expr, "id in ")), &ids)
	f.mu.Lock()
	defer f.mu.Unlock()
	ids = slices.DeleteFunc(ids, func(id int64) bool { return f.rows[id] == nil })
	vectors := &schemapb.FloatArray{}
	for _, id := range ids {
		vectors.Data = append(vectors.Data, f.rows[id]...)
	}
	return &pb.QueryResults{FieldsData: []*schemapb.FieldData{integers(idField, ids), {
		Field: &schemapb.FieldData_Vectors{Vectors: &schemapb.VectorField{Data: &schemapb.VectorField_FloatVector{FloatVector: vectors}}},
	}}}, err
}

func (f *fake) lowestKeys() *pb.QueryResults {
	f.mu.Lock()
	defer f.mu.Unlock()
	ids := slices.Sorted(maps.Keys(f.rows))
	if f.skipsLowKeys {
		ids = ids[3:]
	}
	return &pb.QueryResults{FieldsData: []*schemapb.FieldData{integers(idField, ids[:min(len(ids), scanRows)])}, SessionTs: uint64(f.now)}
}

// The fake has no background work, so the remaining calls succeed at once.

func (*fake) CreateCollection(context.Context, *pb.CreateCollectionRequest) (*commonpb.Status, error) {
	return &commonpb.Status{}, nil
}

func (*fake) DescribeCollection(context.Context, *pb.DescribeCollectionRequest) (*pb.DescribeCollectionResponse, error) {
	return &pb.DescribeCollectionResponse{}, nil
}

func (*fake) CreateIndex(context.Context, *pb.CreateIndexRequest) (*commonpb.Status, error) {
	return &commonpb.Status{}, nil
}

func (*fake) DescribeIndex(context.Context, *pb.DescribeIndexRequest) (*pb.DescribeIndexResponse, error) {
	return &pb.DescribeIndexResponse{IndexDescriptions: []*pb.IndexDescription{{State: commonpb.IndexState_Finished}}}, nil
}

func (*fake) Flush(context.Context, *pb.FlushRequest) (*pb.FlushResponse, error) {
	return &pb.FlushResponse{}, nil
}

func (*fake) GetFlushState(context.Context, *pb.GetFlushStateRequest) (*pb.GetFlushStateResponse, error) {
	return &pb.GetFlushStateResponse{Flushed: true}, nil
}

func (*fake) ManualCompaction(context.Context, *pb.ManualCompactionRequest) (*pb.ManualCompactionResponse, error) {
	return &pb.ManualCompactionResponse{}, nil
}

func (*fake) GetCompactionState(context.Context, *pb.GetCompactionStateRequest) (*pb.GetCompactionStateResponse, error) {
	return &pb.GetCompactionStateResponse{State: commonpb.CompactionState_Completed}, nil
}

func (*fake) GetLoadingProgress(context.Context, *pb.GetLoadingProgressRequest) (*pb.GetLoadingProgressResponse, error) {
	return &pb.GetLoadingProgressResponse{Progress: 100}, nil
}
