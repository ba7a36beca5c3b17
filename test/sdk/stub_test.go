package sdk_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/net/firstattempt"
)

// A client that nobody has heard of resends a call whose reply was lost. The retry has the same bytes.
func TestAnUnknownClientsRetryUndoesNothing(t *testing.T) {
	gateways := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1}).Gateways
	conn, err := grpc.NewClient(gateways[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	connected, err := milvuspb.NewMilvusServiceClient(conn).Connect(t.Context(), &milvuspb.ConnectRequest{ClientInfo: &commonpb.ClientInfo{SdkType: "Fortran"}})
	if err != nil {
		t.Fatal(err)
	}
	for name, ctx := range map[string]context.Context{
		"stub": t.Context(),
		"sdk":  metadata.AppendToOutgoingContext(t.Context(), "identifier", fmt.Sprint(connected.Identifier)),
	} {
		t.Run(name, func(t *testing.T) {
			s := &seller{t: t, gateways: gateways, name: name, auto: name + "_auto"}
			s.createCollections()
			c := unknownClient{t, ctx, conn}

			c.resend("Upsert", upsertOf(name, 1, 1), func() { s.takeDown(name, 1) }, func() bool { return s.rows(name, 1) == 1 })
			auto := &milvuspb.InsertRequest{CollectionName: s.auto, NumRows: 1, FieldsData: upsertOf(name, 2, 1).FieldsData[1:]}
			c.resend("Insert", auto, func() { s.takeDown(s.auto, 2) }, func() bool { return s.rows(s.auto, 2) == 1 })
			for _, filter := range []string{"id in [3]", "tag == 3"} {
				s.list(3)
				c.resend("Delete", &milvuspb.DeleteRequest{CollectionName: name, Expr: filter}, func() { s.list(3) }, func() bool { return s.rows(name, 3) == 0 })
			}

			// This may be a retry whose first attempt was lost. Only a caller that is known to be an SDK is suspected of that.
			if reason := c.call(ctx, "Upsert", upsertOf(name, 3, 7)); (reason == "") != (name == "stub") {
				t.Errorf("a relisting with new content ended with %q", reason)
			}
			if name == "stub" {
				s.takeDown(name, 1)
				if reason := c.call(firstattempt.Mark(ctx), "Upsert", upsertOf(name, 1, 1)); reason != "" {
					t.Errorf("a repeat that is marked as a first attempt failed: %s", reason)
				}
			}

			create := func() { s.rest("collections/create", name, `"dimension": 2`) }
			dropped := func() bool { return strings.Contains(string(s.rest("collections/has", name, `"dbName": ""`)), "false") }
			c.resend("DropCollection", &milvuspb.DropCollectionRequest{CollectionName: name}, create, dropped)
		})
	}
}

type unknownClient struct {
	t    *testing.T
	ctx  context.Context
	conn *grpc.ClientConn
}

// resend makes a call, lets somebody undo it, and sends it again: as it was, and then with a new retry ID.
func (c unknownClient) resend(method string, request any, undo func(), inEffect func() bool) {
	c.t.Helper()
	if reason := c.call(c.ctx, method, request); reason != "" || !inEffect() {
		c.t.Fatalf("the first %s had no effect: %s", method, reason)
	}
	undo()
	if reason := c.call(c.ctx, method, request); !strings.Contains(reason, "retry ID") || inEffect() {
		c.t.Errorf("the resent %s ended with %q; want no effect, and an error that names the retry ID", method, reason)
	}
	now := time.Now()
	id := fmt.Sprintf("tidewater-retry:%032x:%d:%d", now.UnixNano(), now.Add(time.Minute).UnixMilli(), now.UnixMilli())
	named := metadata.AppendToOutgoingContext(c.ctx, "client-request-id", id)
	if reason := c.call(named, method, request); reason != "" || !inEffect() {
		c.t.Errorf("a new %s with a retry ID had no effect: %s", method, reason)
	}
	undo()
	c.call(named, method, request)
	if inEffect() {
		c.t.Errorf("a %s applied twice under one retry ID", method)
	}
}

// call returns the reason for a failure, or "".
func (c unknownClient) call(ctx context.Context, method string, request any) string {
	result := &milvuspb.MutationResult{Status: &commonpb.Status{}}
	var reply any = result
	if method == "DropCollection" {
		reply = result.Status
	}
	if err := c.conn.Invoke(ctx, "/milvus.proto.milvus.MilvusService/"+method, request, reply); err != nil {
		c.t.Fatal(err)
	}
	return result.Status.Reason
}

func upsertOf(collection string, key int64, x float32) *milvuspb.UpsertRequest {
	number := &schemapb.FieldData_Scalars{Scalars: &schemapb.ScalarField{Data: &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: []int64{key}}}}}
	vector := &schemapb.VectorField{Dim: 2, Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: []float32{x, x}}}}
	return &milvuspb.UpsertRequest{CollectionName: collection, NumRows: 1, FieldsData: []*schemapb.FieldData{
		{FieldName: "id", Type: schemapb.DataType_Int64, Field: number},
		{FieldName: "tag", Type: schemapb.DataType_Int64, Field: number},
		{FieldName: "vector", Type: schemapb.DataType_FloatVector, Field: &schemapb.FieldData_Vectors{Vectors: vector}},
	}}
}
