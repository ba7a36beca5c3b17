package model_test

import (
	"fmt"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// Nothing is sealed here unless it is flushed, so the test decides how many changes are unsealed.
func TestAnIndexsRowsAreExactUnlessManyChangesAreUnsealed(t *testing.T) {
	t.Parallel()
	nodes := localtest.Start(t, local.Options{Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 1, Env: []string{"TIDEWATER_SEAL=1000000,1h"}})
	c, api := open[int64](t, nodes, client.Spec{Name: "c", Dim: 2}), milvusStub(t, nodes.Gateways[0])
	insert := func(first, end int64) {
		var rows []client.Row[int64]
		for key := first; key < end; key++ {
			rows = append(rows, client.Row[int64]{Key: key, Vector: []float32{float32(key), 1}})
		}
		_, err := c.Insert(t.Context(), rows...)
		must(t, err)
	}
	describe := func() *milvuspb.IndexDescription {
		reply, err := api.DescribeIndex(t.Context(), &milvuspb.DescribeIndexRequest{CollectionName: "c"})
		must(t, err)
		if len(reply.IndexDescriptions) != 1 {
			t.Fatalf("got %v", reply)
		}
		return reply.IndexDescriptions[0]
	}
	expect := func(when string, live, most int64) {
		t.Helper()
		counted, err := c.Count(t.Context(), client.Options{Level: client.Strong})
		must(t, err)
		if total := describe().TotalRows; int64(counted.Count) != live || total < live || total > most {
			t.Errorf("%s: counted %d of %d rows, and the index has %d, where %d at most are allowed", when, counted.Count, live, total, most)
		}
	}
	flush := func() {
		must(t, c.Flush(t.Context()))
		waittest.Until(t, "the gateway to see the seal", func() bool { return describe().PendingIndexRows == 0 })
	}

	insert(0, 1000)
	flush()
	insert(900, 1100)
	_, err := c.Delete(t.Context(), 0, 1, 1099)
	must(t, err)
	expect("with a few changes", 1097, 1097)
	insert(1100, 6100)
	expect("with many changes", 6097, 6200)
	flush()
	expect("after a seal", 6097, 6097)
}

func TestAFewUnsealedChangesAreNotPendingIndexRows(t *testing.T) {
	t.Parallel()
	nodes := localtest.Start(t, local.Options{Meta: 1, Stream: 1, Query: 1, Index: 1, Gateways: 1, Env: []string{"TIDEWATER_SEAL=1000000,1h"}})
	c, api := open[int64](t, nodes, client.Spec{Name: "c", Dim: 2}), milvusStub(t, nodes.Gateways[0])
	pendingAfter := func(first, end, want int64) {
		var rows []client.Row[int64]
		for key := first; key < end; key++ {
			rows = append(rows, client.Row[int64]{Key: key, Vector: []float32{float32(key), 1}})
		}
		_, err := c.Insert(t.Context(), rows...)
		must(t, err)
		_, err = c.Count(t.Context(), client.Options{Level: client.Strong}) // The gateway has now seen the rows.
		must(t, err)
		waittest.Until(t, fmt.Sprint(want, " rows to be pending"), func() bool {
			reply, err := api.DescribeIndex(t.Context(), &milvuspb.DescribeIndexRequest{CollectionName: "c"})
			must(t, err)
			return reply.IndexDescriptions[0].PendingIndexRows == want
		})
	}
	pendingAfter(0, 1000, 1000)
	must(t, c.Flush(t.Context()))
	pendingAfter(1000, 1020, 0)
	pendingAfter(1020, 1200, 200)
}
