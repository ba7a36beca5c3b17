package milvus

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

func TestConsistency(t *testing.T) {
	const collections, strong, session, bounded, eventually, customized = -1, 0, 1, 2, 3, 4
	g, s := newStub(t)
	for _, c := range []struct {
		level     commonpb.ConsistencyLevel
		guarantee uint64
		params    []string
		want      shardclient.Freshness
	}{
		{collections, 1, nil, shardclient.Freshness{Level: shardclient.Bounded}},
		{collections, 99, nil, shardclient.Freshness{Level: shardclient.Bounded, Token: 99}},
		{strong, 0, nil, shardclient.Freshness{}},
		{strong, 99, nil, shardclient.Freshness{Token: 99}},
		{strong, 1, nil, shardclient.Freshness{}},
		{strong, 2, nil, shardclient.Freshness{Level: shardclient.Bounded}},
		{session, 1, nil, shardclient.Freshness{}},
		{session, 99, nil, shardclient.Freshness{Token: 99}},
		{session, 0, []string{"tracks_reads", "true"}, shardclient.Freshness{}},
		{session, 1, []string{"tracks_reads", "True"}, shardclient.Freshness{Level: shardclient.Session}},
		{session, 99, []string{"params", `{"tracks_reads":true}`}, shardclient.Freshness{Level: shardclient.Session, Token: 99}},
		{bounded, 0, []string{"params", `{"max_staleness_ms":50.0}`}, shardclient.Freshness{Level: shardclient.Bounded, Bound: 50 * time.Millisecond}},
		{bounded, 2, []string{"max_staleness_ms", "0"}, shardclient.Freshness{}},
		{eventually, 0, nil, shardclient.Freshness{Level: shardclient.Eventually}},
		{customized, 0, nil, shardclient.Freshness{}},
		{customized, 99, nil, shardclient.Freshness{Level: shardclient.Session, Token: 99}},
	} {
		reply, err := s.search(t.Context(), validSearch(func(r *milvuspb.SearchRequest) {
			r.ConsistencyLevel, r.UseDefaultConsistency, r.GuaranteeTimestamp = max(c.level, 0), c.level == collections, c.guarantee
		}, c.params...))
		got := g.query.Freshness
		if got.Bound == shardclient.DefaultBound {
			got.Bound = 0
		}
		if err != nil || got != c.want {
			t.Fatalf("%+v: got %+v, %v", c, got, err)
		}
		if reply.SessionTs != uint64(snapshotTime) || reply.Status.ExtraInfo["session_token"] != fmt.Sprint(uint64(tokenTime)) {
			t.Fatalf("the reply is %v", reply)
		}
	}
}

func TestRetryMetadata(t *testing.T) {
	g, s := newStub(t)
	g.catalog.HorizonSetting = 200 * 365 * day // The times here are in 1970.
	insert := func(pairs ...string) error {
		_, err := s.insert(metadata.NewIncomingContext(t.Context(), metadata.Pairs(pairs...)), validInsert(nil))
		return err
	}
	if err := insert("client-request-unixmsec", "5"); err != nil || g.mutation.Retry.Sent != 5<<18 || g.mutation.Retry.ID != [16]byte{} {
		t.Errorf("got %+v, %v", g.mutation.Retry, err)
	}
	id := "ff" + strings.Repeat("0", 30)
	mixed := [16]byte{255} // with the request's hash
	items, _ := s.collection(t.Context(), "items")
	binary.LittleEndian.PutUint64(mixed[8:], hashRows(items, &g.mutation.Rows))
	if err := insert("tidewater-retry-id", id, "tidewater-retry-expiry", "6"); err != nil || g.mutation.Retry != (shardclient.Retry{ID: mixed, Expiry: 6 << 18, Fingerprint: max(g.mutation.Retry.Fingerprint, 1)}) {
		t.Errorf("got %+v, %v", g.mutation.Retry, err)
	}
	if err := insert("client-request-id", "tidewater-retry:"+id+":7"); err != nil || g.mutation.Retry != (shardclient.Retry{ID: mixed, Expiry: 7 << 18, Fingerprint: max(g.mutation.Retry.Fingerprint, 1)}) {
		t.Errorf("got %+v, %v", g.mutation.Retry, err)
	}
	if err := insert("client-request-id", id); err != nil || g.mutation.Retry != (shardclient.Retry{Fingerprint: g.mutation.Retry.Fingerprint}) {
		t.Errorf("an ID for tracing, which calls may share, gave %+v, %v", g.mutation.Retry, err)
	}
	if insert("client-request-id", "tidewater-retry:") == nil || insert("tidewater-retry-id", id) == nil || insert("tidewater-retry-id", id+"00", "tidewater-retry-expiry", "6") == nil {
		t.Error("a retry ID that cannot be honoured was accepted")
	}
}

func TestDeleteByFilter(t *testing.T) {
	g, s := newStub(t)
	request := &milvuspb.DeleteRequest{CollectionName: "items", Expr: "n == 1"}
	if _, err := s.delete(t.Context(), request); err != nil || !g.mutation.Confirm || g.query.Freshness.Level != shardclient.Strong {
		t.Errorf("with no match, it wrote %+v (%v); want a Strong scan and a confirmation", g.mutation, err)
	}
	g.hits = make([]read.Hit, 1)
	g.onWrite = func(m gateway.Mutation) error {
		if m.Confirm {
			return failure.Overloaded
		}
		return nil
	}
	if _, err := s.delete(t.Context(), request); failure.CodeOf(err) != failure.Unknown {
		t.Errorf("a refusal after some rows were deleted is reported as %v", err)
	}
}

func TestTicketsNeverAskForTheFuture(t *testing.T) {
	g, s := newStub(t)
	for _, at := range []hlc.Timestamp{snapshotTime, snapshotTime + 1<<40} {
		state, err := s.flushState(t.Context(), &milvuspb.GetFlushStateRequest{SegmentIDs: []int64{int64(newTicket(1, at))}})
		if err != nil || state.Flushed || g.upkeep.Collection != 1 || g.upkeep.Seal != snapshotTime {
			t.Errorf("got %v, %v, having asked for %+v", state, err, g.upkeep)
		}
	}
}

func TestOverTheWire(t *testing.T) {
	g, _ := newStub(t)
	conn, path := dial(t, g), "/"+serviceName+"/"
	var reply milvuspb.MutationResult

	// This is how the Node SDK retries: it never closes its side.
	stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, path+"Insert")
	if err != nil || stream.SendMsg(validInsert(nil)) != nil || stream.RecvMsg(&reply) != nil || reply.InsertCnt != 2 {
		t.Errorf("a call that was never closed got %v, %v", &reply, err)
	}

	truncated := &commonpb.Blob{}
	truncated.ProtoReflect().SetUnknown(marshal(validInsert(nil))[:30])
	for want, request := range map[string]*commonpb.Blob{"malformed": truncated, "too large": {Value: make([]byte, maxRequest)}} {
		if err := conn.Invoke(t.Context(), path+"Insert", request, &reply); err != nil || !strings.Contains(reply.Status.Reason, want) {
			t.Errorf("got %v, %v; want %q", &reply, err, want)
		}
	}

	client := milvuspb.NewMilvusServiceClient(conn)
	if got, err := client.CreateRole(t.Context(), &milvuspb.CreateRoleRequest{}); !strings.Contains(got.GetReason(), "not supported") {
		t.Errorf("an unsupported RPC got %v, %v", got, err)
	}
	if err := conn.Invoke(t.Context(), path+"FromTheFuture", truncated, &reply); status.Code(err) != codes.InvalidArgument {
		t.Errorf("an unknown RPC got %v", err)
	}
}

func TestDeletesPassAFloodOfInserts(t *testing.T) {
	g, _ := newStub(t)
	entered, release := make(chan bool), make(chan bool)
	g.onWrite = func(m gateway.Mutation) error {
		if m.Rows.Len() > 0 {
			entered <- true
			<-release
		}
		return nil
	}
	client := milvuspb.NewMilvusServiceClient(dial(t, g))
	large := validInsert(func(r *milvuspb.InsertRequest) {
		r.Base = &commonpb.MsgBase{Properties: map[string]string{"": strings.Repeat("x", 60<<20)}}
	})
	statuses := make(chan *commonpb.Status)
	insert := func() {
		reply, _ := client.Insert(t.Context(), large)
		statuses <- reply.GetStatus()
	}
	for range 4 {
		go insert()
		<-entered
	}
	go insert()
	if got := <-statuses; got.GetErrorCode() != commonpb.ErrorCode_RateLimit {
		t.Errorf("the insert that overfills the lane got %v", got)
	}
	if reply, err := client.Delete(t.Context(), &milvuspb.DeleteRequest{CollectionName: "items", Expr: "id in [1]"}); reply.GetDeleteCnt() != 1 {
		t.Errorf("the delete got %v, %v", reply, err)
	}
	close(release)
	for range 4 {
		if got := <-statuses; got == nil || got.Code != 0 {
			t.Errorf("an admitted insert got %v", got)
		}
	}
}

func BenchmarkCalls(b *testing.B) {
	g, s := newStub(b)
	create := validCreate("wide", func(s *schemapb.CollectionSchema) {
		s.Fields, s.Fields[1].TypeParams = s.Fields[:2], pairs("dim", "128")
	})
	if _, err := s.createCollection(b.Context(), create); err != nil {
		b.Fatal(err)
	}
	g.hits = make([]read.Hit, 10)
	search := marshal(validSearch(func(r *milvuspb.SearchRequest) {
		r.CollectionName, r.SearchInput = "wide", placeholders(make([]float32, 128))
	}, "params", `{"tracks_reads":true}`))
	insert := marshal(&milvuspb.InsertRequest{CollectionName: "wide", NumRows: 10, FieldsData: []*schemapb.FieldData{
		scalars("id", schemapb.DataType_Int64, make([]schema.Value, 10)...), vectors(128, make([]float32, 1280)...),
	}})
	for method, body := range map[string][]byte{"Search": search, "Insert": insert} {
		b.Run(method, func(b *testing.B) {
			b.ReportAllocs()
			for run := s.handlers()[method]; b.Loop(); {
				reply, err := invoke(b.Context(), s, method, run, body)
				if err != nil {
					b.Fatal(err)
				}
				marshal(reply)
			}
		})
	}
}

// pymilvus rounds scores again by itself, so the SDK tests cannot see this.
func TestScoresAreRounded(t *testing.T) {
	g, s := newStub(t)
	g.hits = []read.Hit{{Distance: 1.26}}
	for decimals, want := range map[string]float32{"-1": 1.26, "0": 1, "1": 1.3} {
		reply, err := s.search(t.Context(), validSearch(nil, "round_decimal", decimals))
		if scores := reply.GetResults().GetScores(); err != nil || len(scores) != 1 || max(scores[0], -scores[0]) != want {
			t.Errorf("to %s decimals: got %v, %v; want %v", decimals, scores, err, want)
		}
	}
}

func TestACollectionDroppedDuringAHealthCheckIsNoFault(t *testing.T) {
	g, s := newStub(t)
	for cause, want := range map[error]bool{nil: true, failure.NotFound: true, failure.Unavailable: false} {
		g.nowErr = cause
		if reply, err := s.checkHealth(t.Context(), nil); err != nil || reply.IsHealthy != want {
			t.Errorf("when a barrier ends in %v: %v, %v", cause, reply, err)
		}
	}
}
