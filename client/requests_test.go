package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// recorded is a call as its gateway saw it.
type recorded struct {
	request proto.Message
	headers metadata.MD
}

// recording returns a collection whose gateway refuses everything but a change of schema, and the calls that it has refused.
func recording(t *testing.T) (*Collection[int64], chan recorded) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	calls := make(chan recorded, 10)
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
		headers, _ := metadata.FromIncomingContext(ctx)
		switch request.(type) {
		case *milvuspb.CreateCollectionRequest, *milvuspb.AddCollectionFieldRequest, *milvuspb.GetVersionRequest:
			return applied, nil
		case *milvuspb.CreateIndexRequest:
			return invalid, nil
		}
		calls <- recorded{request.(proto.Message), headers}
		return &milvuspb.MutationResult{Status: invalid}, nil // Every reply has its status first.
	}))
	milvuspb.RegisterMilvusServiceServer(server, &scripted{})
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	c, err := Dial(listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return &Collection[int64]{client: c, key: &schemapb.FieldSchema{Name: "id"}, annsField: "vector"}, calls
}

// Bug 2080. A gateway of 9f9d0494 reads a condition from the first request ID, and refuses a field that it does not know.
func TestConditionsAreSafeFromNginxAndFromTheLastRelease(t *testing.T) {
	c, calls := recording(t)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "client-request-id", "trace")
	c.DeleteIfUnchanged(ctx, 7, 1)
	c.DeleteVersioned(ctx, Version{Field: "v", Value: 2}, 1)
	conditional, versioned := <-calls, <-calls
	if ids := conditional.headers["client-request-id"]; !slices.Equal(ids, []string{"if_unchanged_since:7", "trace"}) {
		t.Errorf("the request IDs are %q", ids)
	}
	if unknown := versioned.request.ProtoReflect().GetUnknown(); !strings.HasSuffix(string(unknown), "v:gt:2") {
		t.Errorf("the request's own fields are %q", unknown)
	}
	for name := range metadata.Join(conditional.headers, versioned.headers) {
		if strings.Contains(name, "_") {
			t.Errorf("nginx would drop %s", name)
		}
	}
}

// Bug 2093.
func TestSearchLikeNamesItsVector(t *testing.T) {
	c, calls := recording(t)
	c.SearchLike(t.Context(), 1, 10, Options{})
	params := (<-calls).request.(*milvuspb.SearchRequest).SearchParams
	if !slices.ContainsFunc(params, func(p *commonpb.KeyValuePair) bool { return p.Key == "anns_field" && p.Value == "vector" }) {
		t.Errorf("the parameters are %v", params)
	}
}

// Bug 2096.
func TestACallWhoseFirstStepAppliedIsNotRefused(t *testing.T) {
	c, _ := recording(t)
	_, created := Create[int64](t.Context(), c.client, Spec{Name: "c", Dim: 2})
	added := c.client.AddField(t.Context(), "c", Field{Name: "photo", Type: FloatVector, Dim: 2, Metric: L2})
	for _, err := range []error{created, added} {
		if !errors.Is(err, ErrUnknown) || errors.Is(err, ErrRefused) {
			t.Errorf("got %v", err)
		}
	}
}
