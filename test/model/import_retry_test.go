package model_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/parquet-go/parquet-go"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
)

func TestARetryOfAnEarlierDeleteSparesAnImportedRow(t *testing.T) {
	t.Parallel()
	nodes, a, _ := startWithRow(t, 1)
	must(t, a.create("d"))
	conn, err := grpc.NewClient(nodes.Gateways[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	retrying := milvuspb.NewMilvusServiceClient(conn) // Unlike a.rpc, it does not mark its calls as first attempts.
	deleteRow := func(caller milvuspb.MilvusServiceClient) error {
		reply, err := caller.Delete(t.Context(), &milvuspb.DeleteRequest{CollectionName: "d", Expr: "id in [7]"})
		return errorOf(reply.GetStatus(), err)
	}
	requireRows := func(want int) {
		t.Helper()
		if scores, err := a.scores("d", commonpb.ConsistencyLevel_Strong); err != nil || len(scores) != want {
			t.Fatalf("a search found %d rows, want %d: %v", len(scores), want, err)
		}
	}
	must(t, deleteRow(retrying))

	type row struct {
		ID     int64     `parquet:"id"`
		Vector []float32 `parquet:"vector,list"`
	}
	folder := filepath.Join(nodes.Dir, "store", "imports")
	must(t, os.Mkdir(folder, 0o777))
	must(t, parquet.WriteFile(filepath.Join(folder, "rows.parquet"), []row{{7, []float32{1, 2}}}))
	current := []*commonpb.KeyValuePair{{Key: "as_of", Value: "now"}} // The file lists the deleted key again.
	job, err := a.rpc.Import(t.Context(), &milvuspb.ImportRequest{CollectionName: "d", Files: []string{"imports/"}, Options: current})
	must(t, errorOf(job.GetStatus(), err))
	waittest.Until(t, "the imported row", func() bool {
		scores, _ := a.scores("d", commonpb.ConsistencyLevel_Strong)
		return len(scores) == 1
	})

	err = deleteRow(retrying)
	requireRows(1)
	requireOutcome(t, "outcome unknown", err)
	must(t, deleteRow(a.rpc))
	requireRows(0)
}
