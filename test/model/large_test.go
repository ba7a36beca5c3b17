package model_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// line returns rows with keys from first, each with its own vector of dimension 2.
func line(first, n int, fields map[string]any) (rows []client.Row[int64]) {
	for key := first; key < first+n; key++ {
		rows = append(rows, client.Row[int64]{Key: int64(key), Vector: []float32{float32(key), 1}, Fields: fields})
	}
	return rows
}

func insert(t *testing.T, c *client.Collection[int64], rows []client.Row[int64]) {
	t.Helper()
	_, err := c.Insert(t.Context(), rows...)
	must(t, err)
}

func TestLargeReads(t *testing.T) {
	nodes := localtest.Start(t, local.Options{Binary: localtest.Build(t), Env: []string{"TIDEWATER_FAILPOINTS=1"}})
	t.Run("a query with no limit has one snapshot", func(t *testing.T) {
		const middle = 3 * read.MaxLimit
		c := open[int64](t, nodes, client.Spec{Name: "long", Dim: 2, Shards: 1})
		insert(t, c, line(0, middle, nil))
		must(t, c.Flush(t.Context()))
		awaitTrim(t, nodes, "long", 1)
		var writer sync.WaitGroup
		var done atomic.Bool
		defer writer.Wait()
		defer done.Store(true)
		writer.Go(func() { // Each write adds a row at both ends.
			for i := 0; !done.Load(); i++ {
				if _, err := c.Insert(t.Context(), append(line(-1-i, 1, nil), line(middle+i, 1, nil)...)...); err != nil {
					t.Error(err)
					return
				}
			}
		})
		for range 10 {
			got, err := c.Query(t.Context(), 0, client.Options{Level: client.Strong})
			must(t, err)
			if below := int(-got.Hits[0].Key); len(got.Hits) != middle+2*below {
				t.Fatalf("%d rows were added below, and %d above", below, len(got.Hits)-middle-below)
			}
		}
	})
	t.Run("large fields count towards the size of a result", func(t *testing.T) {
		const rows = 100
		c := open[int64](t, nodes, client.Spec{Name: "wide", Dim: 2})
		insert(t, c, line(0, rows, map[string]any{"text": strings.Repeat("x", 60_000)}))
		if reply := searchWide(t, nodes, 100, rows); !strings.Contains(reply.Status.Reason, "the result is over") {
			t.Errorf("got %v", reply.Status)
		}
	})
	t.Run("an answer may take longer than a node is usually given", func(t *testing.T) {
		c := open[int64](t, nodes, client.Spec{Name: "slow", Dim: 2})
		insert(t, c, line(0, 10, nil))
		must(t, c.Flush(t.Context()))
		awaitTrim(t, nodes, "slow", 1)
		for _, n := range nodes.WithRole(meta.QueryRole) {
			for _, gateway := range nodes.WithRole(meta.GatewayRole) {
				setFailpoint(t, n, "link/to/"+gateway.Addr, "sleep 600ms")
			}
		}
		for _, level := range []client.Level{client.Strong, client.Bounded} {
			_, err := c.Search(t.Context(), []float32{0, 0}, 1, client.Options{Level: level})
			must(t, err)
		}
	})
}

// A link breaks if it is sent more than it can queue, and no other search gets past
// a long reply. So however many there are, long replies must come one at a time.
func TestLongRepliesFromQueryNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("it moves most of a gigabyte")
	}
	const rows = 1000 // 60 MB for each vector
	nodes := localtest.Start(t, local.Options{Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 1})
	c := open[int64](t, nodes, client.Spec{Name: "wide", Dim: 2})
	for first := 0; first < rows; first += 100 {
		insert(t, c, line(first, 100, map[string]any{"text": strings.Repeat("x", 60_000)}))
	}
	must(t, c.Flush(t.Context()))
	must(t, c.Compact(t.Context()))
	if reply := searchWide(t, nodes, 8, rows/4); len(reply.GetResults().GetScores()) != 8*rows/4 {
		t.Errorf("120 MB: %v", reply.Status)
	}
	if reply := searchWide(t, nodes, 100, rows); !strings.Contains(reply.Status.Reason, "too large: the result is over") {
		t.Errorf("6 GB: %v", reply.Status)
	}
}

// searchWide asks for the text of the rows of the collection "wide".
func searchWide(t *testing.T, nodes *local.Cluster, vectors, limit int) *milvuspb.SearchResults {
	conn, err := grpc.NewClient(nodes.Gateways[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	group, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Type: commonpb.PlaceholderType_FloatVector, Values: slices.Repeat([][]byte{make([]byte, 8)}, vectors)},
	}})
	must(t, err)
	reply, err := milvuspb.NewMilvusServiceClient(conn).Search(t.Context(), &milvuspb.SearchRequest{
		CollectionName: "wide", SearchInput: &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group}, OutputFields: []string{"text"},
		SearchParams: []*commonpb.KeyValuePair{{Key: "topk", Value: fmt.Sprint(limit)}},
	}, grpc.MaxCallRecvMsgSize(read.MaxBytes))
	must(t, err)
	return reply
}
