package milvus

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// failingReads is a gateway whose every read fails.
type failingReads struct {
	*stub
	err error
}

func (g failingReads) Read(context.Context, catalog.ID, gateway.Query) (gateway.Answer, error) {
	return gateway.Answer{}, g.err
}

func pageOf(collection, filter string) *milvuspb.QueryRequest {
	return &milvuspb.QueryRequest{CollectionName: collection, Expr: filter, QueryParams: pairs("limit", "50")}
}

func TestOnlyANodePageFailsWithAGRPCStatus(t *testing.T) {
	g, _ := newStub(t)
	api := milvuspb.NewMilvusServiceClient(dial(t, failingReads{g, failure.Unavailable.Errorf("no majority")}))
	withHeaders := func(pairs ...string) context.Context {
		return metadata.AppendToOutgoingContext(t.Context(), pairs...)
	}
	node := withHeaders("x-user-agent", "grpc-node-js/1.14.0")
	connected, err := api.Connect(withHeaders("client-request-unixmsec", "1800000000000"), &milvuspb.ConnectRequest{ClientInfo: &commonpb.ClientInfo{SdkType: "nodejs"}})
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		ctx   context.Context
		query *milvuspb.QueryRequest
		want  codes.Code
	}{
		"a page":                   {node, pageOf("items", "id > -7"), codes.Unavailable},
		"with a filter":            {node, pageOf("items", "id > 7 && (title == 'a'\n)"), codes.Unavailable},
		"with an unescaped key":    {node, pageOf("items", "id > 'it's'"), codes.InvalidArgument},
		"with no batch size":       {node, &milvuspb.QueryRequest{CollectionName: "items", Expr: "id > -9223372036854775807"}, codes.Unavailable},
		"of a dropped collection":  {node, pageOf("gone", "id > 7"), codes.NotFound},
		"known by its identifier":  {withHeaders("identifier", strconv.FormatInt(connected.Identifier, 10)), pageOf("items", "id > 7"), codes.Unavailable},
		"known by its send time":   {withHeaders("client-request-unixmsec", "1"), pageOf("items", "id > 7"), codes.Unavailable},
		"another client's page":    {t.Context(), pageOf("items", "id > 7"), codes.OK},
		"pymilvus's page":          {withHeaders("x-user-agent", "grpc-python/1", "client-request-unixmsec", "1"), pageOf("items", "id > 7"), codes.OK},
		"a query with no limit":    {node, &milvuspb.QueryRequest{CollectionName: "items", Expr: "id > 7"}, codes.OK},
		"a query on another field": {node, pageOf("items", "price > 7"), codes.OK},
		"a query of another form":  {node, pageOf("items", "id > 7 and id < 9"), codes.OK},
		"a bad filter":             {node, pageOf("items", "id in ["), codes.OK},
		"no such collection":       {node, pageOf("gone", "id >= 7"), codes.OK},
	} {
		reply, err := api.Query(c.ctx, c.query)
		reason := reply.GetStatus().GetReason() + status.Convert(err).Message()
		if status.Code(err) != c.want || !strings.HasPrefix(reason, "refused: ") {
			t.Errorf("%s: got %v, %v; want %v and a reason", name, reply, err, c.want)
		}
	}
}

func TestNoFailureOfANodePageLooksLikeTheEnd(t *testing.T) {
	_, s := newStub(t)
	e := &endpoint{server: s, Op: ops.ClientOp("Query")}
	node := metadata.NewIncomingContext(t.Context(), metadata.Pairs("user-agent", "grpc-node-js/1.14.0"))
	failures := []error{admission.ErrSaturated, errors.New(strings.Repeat("long ", 1<<14))}
	for code := range milvusCodes {
		failures = append(failures, code)
	}
	for _, err := range failures {
		// A request that was not read may be a page.
		for _, request := range [][]byte{marshal(pageOf("items", "id > 7")), nil} {
			got := status.Convert(e.pageStatus(node, request, err))
			if got.Code() == codes.OK || got.Code() == codes.Unimplemented || len(got.Message()) > 1000 {
				t.Errorf("%.40v became %v, with %d bytes of text", err, got.Code(), len(got.Message()))
			}
		}
	}
	if err := e.pageStatus(node, marshal(pageOf("items", "price > 7")), admission.ErrSaturated); err != nil {
		t.Errorf("an ordinary query that met an overload got %v", err)
	}
}

// Bug 571.
func TestAnIterationIsFollowedWhenAPageIsResent(t *testing.T) {
	g, s := newStub(t)
	c, err := s.collection(t.Context(), g.catalog.Collections[0].Name)
	if err != nil {
		t.Fatal(err)
	}
	s.iterations.put(t.Context(), c, "id > 20", nodeIteration{remaining: 2})
	for i, sent := range []string{"1000", "1000", "2000"} {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("client-request-unixmsec", sent))
		if _, followed := s.iterations.take(ctx, c, "id > 20"); followed != (sent == "1000") {
			t.Errorf("request %d, sent at %s, is followed: %v", i, sent, followed)
		}
	}
}
