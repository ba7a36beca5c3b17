package model_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/net/firstattempt"
)

// milvusStub connects to one gateway, for calls that the Go client does not make.
func milvusStub(t *testing.T, gateway string) milvuspb.MilvusServiceClient {
	conn, err := grpc.NewClient(gateway, grpc.WithTransportCredentials(insecure.NewCredentials()), firstattempt.DialOption())
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return milvuspb.NewMilvusServiceClient(conn)
}

// rowsWith returns the rows with keys in [from, to), each with one field.
func rowsWith(from, to int64, field string, value any) (rows []client.Row[int64]) {
	for key := from; key < to; key++ {
		rows = append(rows, client.Row[int64]{Key: key, Vector: []float32{float32(key), 1}, Fields: map[string]any{field: value}})
	}
	return rows
}

func TestDeleteByFilterUnderUpserts(t *testing.T) {
	// Seals are frequent, so that the logs are often trimmed past a delete's snapshot.
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1, Env: []string{"TIDEWATER_SEAL=1000,100ms"}})
	stub := milvusStub(t, nodes.Gateways[0])
	deleteDrafts := func(collection string) (int64, error) {
		result, err := stub.Delete(t.Context(), &milvuspb.DeleteRequest{CollectionName: collection, Expr: `state == "draft"`})
		if err == nil && result.Status.Code != 0 {
			err = fmt.Errorf("%s", result.Status.Reason)
		}
		return result.GetDeleteCnt(), err
	}

	t.Run("a row that stops matching survives", func(t *testing.T) {
		const rounds = 60
		c := open[int64](t, nodes, client.Spec{Name: "race", Dim: 2, Shards: 2})
		for key := range int64(rounds) {
			_, err := c.Insert(t.Context(), rowsWith(key, key+1, "state", "draft")...)
			must(t, err)
			deleted := make(chan error)
			go func() {
				_, err := deleteDrafts("race")
				deleted <- err
			}()
			time.Sleep(time.Duration(key%8) * time.Millisecond) // This only varies the order of the two calls.
			_, err = c.Insert(t.Context(), rowsWith(key, key+1, "state", "live")...)
			must(t, <-deleted)
			must(t, err)
		}
		result, err := c.Count(t.Context(), client.Options{Level: client.Strong})
		if err != nil || result.Count != rounds {
			t.Errorf("%d of %d live rows are left: %v", result.Count, rounds, err)
		}
	})

	t.Run("rows that keep matching are all deleted, and counted once", func(t *testing.T) {
		const hot, cold = 50, 200
		c := open[int64](t, nodes, client.Spec{Name: "hot", Dim: 2, Shards: 2})
		ctx, stop := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stop()
		for range 8 {
			writers.Go(func() {
				for ctx.Err() == nil {
					_, _ = c.Insert(ctx, rowsWith(0, hot, "state", "draft")...)
				}
			})
		}
		for range 10 {
			_, err := c.Insert(t.Context(), rowsWith(0, hot+cold, "state", "draft")...)
			must(t, err)
			count, err := deleteDrafts("hot")
			if err != nil || count != hot+cold {
				t.Fatalf("%d of %d rows were deleted: %v", count, hot+cold, err)
			}
		}
	})
}
