package milvus

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/auth"
	"github.com/parcelbright/tidewater/internal/net/connlimit"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	snapshotTime hlc.Timestamp = 1_800_000_000_000<<18 + 7
	tokenTime                  = snapshotTime + 5
)

// stub is a gateway with a catalog and no rows. It answers every read with the
// same hits, and remembers what it was last asked.
type stub struct {
	Names    // nil
	catalog  catalog.Catalog
	hits     []read.Hit
	onWrite  func(gateway.Mutation) error
	nowErr   error
	autoIDs  int64 // how many have been taken
	query    gateway.Query
	upkeep   protocol.Upkeep
	mutation *gateway.Mutation
	seen     time.Time // when the gateway first saw the catalog

	challenges gateway.ChallengeTable
	reading    sync.Mutex // for calls that read at the same time
}

func (g *stub) Challenge(ctx context.Context, ask protocol.AskChallenge) protocol.ChallengeFound {
	return g.challenges.Answer(ctx, ask)
}

func (g *stub) Catalog(context.Context) *catalog.Catalog                { return &g.catalog }
func (g *stub) CachedCatalog() *catalog.Catalog                         { return &g.catalog }
func (g *stub) Now(context.Context, catalog.ID) (hlc.Timestamp, error)  { return snapshotTime, g.nowErr }
func (g *stub) ExpiryTime(*catalog.Collection) time.Time                { return time.Now() }
func (g *stub) FreshExpiryTime() time.Time                              { return time.Now() }
func (g *stub) AwaitTTL(context.Context, catalog.ID) error              { return nil }
func (g *stub) Allows(compat.Version) bool                              { return true }
func (g *stub) Purge(context.Context, catalog.ID) error                 { return nil }
func (g *stub) PendingRows(context.Context, catalog.ID) (int, error)    { return 0, nil }
func (g *stub) EstimateRows(context.Context, catalog.ID) (int64, error) { return 0, nil }
func (g *stub) View(context.Context, catalog.ID) (*view.View, error)    { return &view.View{}, nil }

func (g *stub) ExchangeDemand(context.Context, protocol.Demand) (protocol.Demand, error) {
	return protocol.Demand{}, nil
}

func (g *stub) ConfirmAccess(context.Context) error { return nil }

func (g *stub) RevokeAccess(ctx context.Context, edit func(*catalog.Catalog) error) error {
	return edit(&g.catalog)
}

func (g *stub) NoteDeleteByFilter(context.Context, *catalog.Collection, *filter.Expr) {}

func (g *stub) NoteForwardedFilter(context.Context, *catalog.Collection, func(*catalog.Collection) *filter.Expr) {
}

func (g *stub) FirstVersionAfter(t time.Time) uint64 {
	if t.Before(g.seen) {
		return 0
	}
	return math.MaxUint64
}

func (g *stub) Drop(_ context.Context, name string, call uint64, check func(uint64, []catalog.Drop) error) error {
	if def := g.catalog.Named(name); def != nil {
		return check(uint64(def.ID), g.catalog.DropsOf(name))
	}
	return nil
}

func (g *stub) Collection(_ context.Context, name string) (*catalog.Collection, error) {
	if def := g.catalog.Named(name); def != nil {
		return def, nil
	}
	return nil, failure.NotFound
}

func (g *stub) Describe(ctx context.Context, name string) (*catalog.Collection, error) {
	return g.Collection(ctx, name)
}

func (g *stub) CurrentCatalog(context.Context) (*catalog.Catalog, error) {
	return &g.catalog, nil
}

func (g *stub) CreateIf(_ context.Context, def catalog.Collection, _ int, call gateway.CatalogCall) error {
	if g.catalog.Named(def.Name) != nil {
		return failure.Exists
	}
	if err := call.Check(0, g.catalog.DropsOf(def.Name)); err != nil {
		return err
	}
	def.ID = catalog.ID(len(g.catalog.Collections) + 1)
	g.catalog.Collections = append(g.catalog.Collections, &def)
	return nil
}

func (g *stub) Alter(_ context.Context, name string, edit func(*catalog.Collection) error) error {
	def := *g.catalog.Named(name)
	def.Notes = maps.Clone(def.Notes)
	err := edit(&def)
	if err == nil {
		g.catalog.Collections[def.ID-1] = &def
	}
	return err
}

func (g *stub) Write(_ context.Context, _ catalog.ID, m gateway.Mutation) (hlc.Timestamp, error) {
	if g.onWrite != nil {
		return snapshotTime, g.onWrite(m)
	}
	m.Retry.Earliest = time.Time{} // so that two calls' mutations can be compared
	g.mutation = &m
	return snapshotTime, nil
}

func (g *stub) Edit(context.Context, catalog.ID, gateway.Edit) (hlc.Timestamp, []schema.Key, error) {
	return snapshotTime, nil, nil
}

func (g *stub) CheckInsert(context.Context, catalog.ID, []schema.Key, shardclient.Retry) error {
	return nil
}

func (g *stub) WriteIf(ctx context.Context, id catalog.ID, m gateway.Mutation, _ protocol.Condition) (hlc.Timestamp, []schema.Key, error) {
	t, err := g.Write(ctx, id, m)
	return t, nil, err
}

func (g *stub) Upsert(ctx context.Context, id catalog.ID, m gateway.Mutation, c protocol.Condition, _ func(int64) error) (hlc.Timestamp, []schema.Key, error) {
	return g.WriteIf(ctx, id, m, c)
}

func (g *stub) DateDrops(context.Context, catalog.ID) error { return nil }

func (g *stub) TakeAutoIDs(_ context.Context, _ catalog.ID, _ int, n int64) (int64, hlc.Timestamp, error) {
	g.autoIDs += n
	return 1<<32 + g.autoIDs - n, snapshotTime, nil
}

func (g *stub) Read(_ context.Context, _ catalog.ID, q gateway.Query) (gateway.Answer, error) {
	g.reading.Lock()
	defer g.reading.Unlock()
	g.query = q
	return gateway.Answer{Results: slices.Repeat([]read.Result{{Hits: g.hits}}, len(q.Requests)), Snapshot: snapshotTime, Token: tokenTime}, nil
}

func (g *stub) Upkeep(_ context.Context, request protocol.Upkeep) (protocol.UpkeepState, error) {
	g.upkeep = request
	return protocol.UpkeepState{}, nil
}

func (g *stub) requireWholeRows(t *testing.T) {
	t.Helper()
	if m := g.mutation; m != nil && (len(m.Rows.Vectors) != 2*m.Rows.Len() || len(m.Rows.Attrs) != m.Rows.Len()) {
		t.Fatalf("ragged rows were written: %v", m.Rows)
	}
}

// oneHit returns a row of the stub's collection, with those dynamic fields.
func oneHit(dynamic string) []read.Hit {
	return []read.Hit{{Row: schema.Row{Vector: []float32{1, 2}, Attrs: schema.AppendAttrs(nil, []schema.Value{{}, jsonValue([]byte(dynamic))})}}}
}

// newStub returns a stub that has the collection of validCreate.
func newStub(t testing.TB) (*stub, *server) {
	g := &stub{}
	s := newServer(g, nil, slog.New(slog.DiscardHandler), nil)
	if _, err := s.createCollection(context.Background(), validCreate("items", nil)); err != nil {
		t.Fatal(err)
	}
	return g, s
}

// newCall returns a call of an RPC, as its endpoint would begin it.
func newCall(ctx context.Context, s *server, method string) *call {
	c := &call{Call: ops.Call{Context: ctx, Op: ops.ClientOp(method), Opened: time.Now(), Peer: ops.Address("10.0.0.1:99")}, server: s}
	c.DrawOn(s.budgets, 0)
	return c
}

// invoke runs an RPC without a socket.
func invoke(ctx context.Context, s *server, method string, run handler, body []byte) (proto.Message, error) {
	c := newCall(ctx, s, method)
	defer c.release()
	if err := c.Open(0); err != nil {
		return nil, err
	}
	return run(c, body)
}

func limited(l net.Listener) *connlimit.Listener {
	return connlimit.Listen(l, connlimit.Limits{Anonymous: 64, Authenticated: 64})
}

func serve(ctx context.Context, l net.Listener, g Gateway, guard *auth.Guard) error {
	return New(g, Config{Guard: guard, Log: slog.New(slog.DiscardHandler)}).Serve(ctx, limited(l))
}

// dial serves g on a real socket.
func dial(t testing.TB, g Gateway) *grpc.ClientConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan error)
	go func() { served <- serve(t.Context(), listener, g, nil) }()
	conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if conn.Close(); <-served != nil {
			t.Error("Serve failed")
		}
	})
	return conn
}

func marshal(m proto.Message) []byte {
	encoded, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return encoded
}

func pairs(keysAndValues ...string) (list []*commonpb.KeyValuePair) {
	for pair := range slices.Chunk(keysAndValues, 2) {
		list = append(list, &commonpb.KeyValuePair{Key: pair[0], Value: pair[1]})
	}
	return list
}

// edited returns v, after edit if there is one.
func edited[T any](v T, edit func(T)) T {
	if edit != nil {
		edit(v)
	}
	return v
}

func validCreate(name string, edit func(*schemapb.CollectionSchema)) *milvuspb.CreateCollectionRequest {
	return &milvuspb.CreateCollectionRequest{
		CollectionName: name, ConsistencyLevel: commonpb.ConsistencyLevel_Bounded,
		Schema: marshal(edited(&schemapb.CollectionSchema{EnableDynamicField: true, Fields: []*schemapb.FieldSchema{
			{Name: "id", DataType: schemapb.DataType_Int64, IsPrimaryKey: true},
			{Name: "vector", DataType: schemapb.DataType_FloatVector, TypeParams: pairs("dim", "2")},
			{Name: "title", DataType: schemapb.DataType_VarChar, TypeParams: pairs("max_length", "4"), Nullable: true},
		}}, edit)),
	}
}

func scalars(name string, dataType schemapb.DataType, values ...schema.Value) *schemapb.FieldData {
	return &schemapb.FieldData{FieldName: name, Type: dataType, Field: &schemapb.FieldData_Scalars{Scalars: columnOf(values, fieldTypes[dataType])}}
}

func vectors(dim int, floats ...float32) *schemapb.FieldData {
	return &schemapb.FieldData{FieldName: "vector", Type: schemapb.DataType_FloatVector, Field: &schemapb.FieldData_Vectors{
		Vectors: vectorColumn(dim, floats),
	}}
}

func validInsert(edit func(*milvuspb.InsertRequest)) *milvuspb.InsertRequest {
	return edited(&milvuspb.InsertRequest{CollectionName: "items", NumRows: 2, FieldsData: []*schemapb.FieldData{
		scalars("id", schemapb.DataType_Int64, intValue(int64(1)), intValue(int64(2))),
		vectors(2, 1, 2, 3, 4),
		scalars("title", schemapb.DataType_VarChar, stringValue("a"), stringValue("b")),
		scalars("$meta", schemapb.DataType_JSON, jsonValue([]byte(`{}`)), jsonValue([]byte(`{"n":1}`))),
	}}, edit)
}

func placeholders(vectors ...[]float32) *milvuspb.SearchRequest_PlaceholderGroup {
	return &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: convert(vectors, codec.FloatBytes)},
	}})}
}

func validSearch(edit func(*milvuspb.SearchRequest), params ...string) *milvuspb.SearchRequest {
	return edited(&milvuspb.SearchRequest{
		CollectionName: "items", SearchInput: placeholders([]float32{1, 2}), SearchParams: pairs(append([]string{"topk", "10"}, params...)...),
	}, edit)
}

// charged returns the bytes held in all of a server's budgets.
func charged(s *server) (bytes int64) {
	for _, b := range s.budgets.All() {
		bytes += b.Usage(time.Now()).Bytes
	}
	return bytes
}

// fill takes all of a budget, and returns a hold on the last so many bytes of it.
func fill(b *admission.Budget, last int64) *admission.Hold {
	take := func(bytes int64) (*admission.Hold, error) {
		h := &admission.Hold{}
		h.Use(b)
		return h, h.Grow(bytes)
	}
	spare, _ := take(last)
	for bytes := int64(1 << 20); bytes > 0; {
		if _, err := take(bytes); err != nil {
			bytes /= 2
		}
	}
	return spare
}
