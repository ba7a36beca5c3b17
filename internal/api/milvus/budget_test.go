package milvus

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/firstattempt"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

// startAPI serves g, and returns a function that makes a call and does not read its reply.
// The call is over gRPC unless its name is a REST route.
func startAPI(t *testing.T, g Gateway) (*server, func(name string, body []byte) *http.Response) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	api, served := New(g, Config{Log: slog.New(slog.DiscardHandler)}), make(chan error)
	go func() { served <- api.Serve(t.Context(), limited(listener)) }()
	t.Cleanup(func() { <-served })
	return api.s, func(name string, body []byte) *http.Response {
		path, transport := restPrefix+name, &http.Transport{}
		if !strings.Contains(name, "/") {
			path, transport.Protocols = "/"+serviceName+"/"+name, new(http.Protocols)
			transport.Protocols.SetUnencryptedHTTP2(true)
			body = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
		}
		request, _ := http.NewRequestWithContext(t.Context(), "POST", "http://"+listener.Addr().String()+path, bytes.NewReader(body))
		request.Header.Set("Content-Type", "application/grpc")
		request.Header.Set(firstattempt.Header, "true")
		response, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		return response
	}
}

func TestRepliesAreChargedUntilTheyAreRead(t *testing.T) {
	g, _ := newStub(t)
	g.hits = slices.Repeat(oneHit(`{"n":"`+strings.Repeat("x", 60_000)+`"}`), 500)
	s, call := startAPI(t, g)
	for name, body := range map[string][]byte{
		"Search":          marshal(validSearch(func(r *milvuspb.SearchRequest) { r.OutputFields = []string{"*"} })),
		"entities/search": []byte(`{"collectionName":"items","data":[[1,2]],"outputFields":["*"]}`),
	} {
		for _, ending := range []string{"read", "cancelled", "evicted"} {
			response := call(name, body)
			eventually(t, "the unread reply is charged", func() bool { return s.budgets.Results.Usage(time.Now()).Stalled == 1 })
			switch ending {
			case "read":
				if n, err := io.Copy(io.Discard, response.Body); err != nil || n < 500*60_000 {
					t.Errorf("%s: read %d bytes: %v", name, n, err)
				}
			case "evicted":
				eventually(t, "it is evicted", func() bool {
					s.budgets.Results.Expire(time.Now().Add(admission.StallTimeout))
					return charged(s) == 0
				})
				if _, err := io.Copy(io.Discard, response.Body); err == nil {
					t.Errorf("%s: an evicted reply was still sent", name)
				}
			}
			response.Body.Close()
			eventually(t, name+" is released once "+ending, func() bool { return charged(s) == 0 })
		}
	}
}

// Bug 78: a reply repeats the names of its fields, and they were charged only once it could no longer be refused.
func TestFieldNamesAreChargedBeforeTheRead(t *testing.T) {
	g, _ := newStub(t)
	s, call := startAPI(t, g)
	for filler := new(admission.Hold); ; filler = new(admission.Hold) {
		filler.Use(&s.budgets.Results)
		if filler.Grow(2<<20) != nil {
			break
		}
	}
	for _, nameBytes := range []int{100, 4 << 20} {
		fields := []string{strings.Repeat("x", nameBytes)}
		for name, request := range map[string]proto.Message{
			"Search": validSearch(func(r *milvuspb.SearchRequest) { r.OutputFields = fields }),
			"Query":  &milvuspb.QueryRequest{CollectionName: "items", Expr: "id == 1", OutputFields: fields},
		} {
			response := call(name, marshal(request))
			reply, err := io.ReadAll(response.Body)
			response.Body.Close()
			refused, wanted := bytes.Contains(reply, []byte("of results in flight")), nameBytes > 1<<20
			if err != nil || refused != wanted {
				t.Errorf("%s with a name of %d bytes gave %.100q: %v", name, nameBytes, reply, err)
			}
		}
	}
}

func TestDeletesByFilterLeaveTheBudgetOfDeletes(t *testing.T) {
	g, _ := newStub(t)
	s, call := startAPI(t, g)
	held := make(chan [2]int64, 1)
	g.onWrite = func(gateway.Mutation) error {
		held <- [2]int64{s.budgets.Deletes.Usage(time.Now()).Bytes, s.budgets.FilterDeletes.Usage(time.Now()).Bytes}
		return nil
	}
	call("Delete", marshal(&milvuspb.DeleteRequest{CollectionName: "items", Expr: "id > 5"})).Body.Close()
	if got := <-held; got != [2]int64{0, admission.ScanBytes} {
		t.Errorf("the budgets of deletes and of deletes by filter held %v", got)
	}
}

func delimited(number protowire.Number, contents []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), contents)
}

func TestRequestsAreMeasuredBeforeTheyAreDecoded(t *testing.T) {
	for name, c := range map[string]struct {
		body []byte
		into proto.Message
		want string
	}{
		"nested messages": {delimited(5, bytes.Repeat(delimited(1, nil), 2*maxFields)), &schemapb.TemplateArrayValue{}, "too many entries"},
		"strings":         {bytes.Repeat(delimited(1, nil), maxDecodedBytes/15), &schemapb.StringArray{}, "too many entries"},
		"packed numbers":  {delimited(1, make([]byte, maxDecodedBytes/7)), &schemapb.LongArray{}, "too many entries"},
		"a list in parts": {bytes.Repeat(delimited(1, make([]byte, 4)), 1000), &schemapb.FloatArray{}, "more than once"},
	} {
		if err := decode(t.Context(), c.body, c.into); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
	}
	widest := &milvuspb.InsertRequest{FieldsData: slices.Repeat([]*schemapb.FieldData{
		scalars("title", schemapb.DataType_VarChar, make([]schema.Value, maxBatch)...),
	}, schema.MaxFields)}
	if err := new(decodedSize).add(marshal(widest), widest.ProtoReflect().Descriptor(), maxNesting); err != nil {
		t.Errorf("the largest batch was refused: %v", err)
	}
}

func TestATemplateCannotMultiplyARequest(t *testing.T) {
	_, s := newStub(t)
	_, err := s.query(t.Context(), &milvuspb.QueryRequest{
		CollectionName: "items", Expr: strings.Repeat("title == {a} or ", 1000) + "id == 1",
		ExprTemplateValues: map[string]*schemapb.TemplateValue{"a": {Val: &schemapb.TemplateValue_StringVal{StringVal: strings.Repeat("x", 1<<20)}}},
	})
	if err == nil || !strings.Contains(err.Error(), "templates add over") {
		t.Errorf("got %v", err)
	}
}

func TestSaturatedGatewayStillTakesDeletes(t *testing.T) {
	_, s := newStub(t)
	// The reads that fill the limiter never leave. It is asked about a time far ahead, so that
	// inserts stay rationed however slowly the test runs.
	later := time.Now().Add(time.Hour)
	s.limiter = admission.NewLimiterFor(func() int { return 1 << 20 })
	for s.limiter.Enter(admission.Read, 0, later) == nil {
		later = later.Add(time.Millisecond)
	}
	s.limiter.Charge(1<<30, later)
	for _, call := range []struct {
		route, body string
		code        int
	}{
		{"insert", `"data":{"id":1,"vector":[1,2]}`, 8},
		{"upsert", `"data":{"id":1,"vector":[1,2]}`, 8},
		{"search", `"data":[[1,2]]`, 8},
		{"get", `"id":1`, 8},
		{"delete", `"filter":"id in [1]"`, 0},
	} {
		if _, reply := post(t, s, "entities/"+call.route, `{@`+call.body+`}`); int(reply.Code) != call.code {
			t.Errorf("%s: %+v", call.route, reply)
		}
	}
}

func TestEncodedRefusalIsAnOrdinaryReply(t *testing.T) {
	want, got := &milvuspb.MutationResult{}, &milvuspb.MutationResult{}
	e := &endpoint{Op: ops.ClientOp("Insert"), reply: want.ProtoReflect().Type()}
	want.Status = statusOf(admission.ErrSaturated, true)
	if err := proto.Unmarshal(marshal(encoded(e.replyOf(admission.ErrSaturated))), got); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}
