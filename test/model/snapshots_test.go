package model_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// awaitMetric repeats an action until a series, summed over some nodes, meets a condition.
func awaitMetric(t *testing.T, series string, nodes []*local.Node, done func(float64) bool, action func()) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(metric(t, series, nodes...)); time.Sleep(20 * time.Millisecond) {
		action()
		if time.Now().After(deadline) {
			t.Fatalf("%s is still %v", series, metric(t, series, nodes...))
		}
	}
}

func positive(x float64) bool { return x > 0 }
func zero(x float64) bool     { return x == 0 }

// A read that outlasts its view's grace on the query nodes must still be able to ask them again.
func TestALongReadKeepsItsView(t *testing.T) {
	nodes := localtest.Start(t, local.Options{
		Meta: 1, Query: 1, Index: 1, Gateways: 1, Env: []string{"TIDEWATER_FAILPOINTS=1", "TIDEWATER_SEAL=1000,200ms"},
	})
	gateways, queries := nodes.WithRole(meta.GatewayRole), nodes.WithRole(meta.QueryRole)
	c := open[int64](t, nodes, client.Spec{Name: "long", Dim: 2})
	_, err := c.Insert(t.Context(), rowsWith(0, 100, "edition", 1)...)
	must(t, errors.Join(err, c.Flush(t.Context())))
	awaitMetric(t, "tidewater_read_calls_total", gateways, positive, func() {
		_, err := c.Count(t.Context(), client.Options{})
		must(t, err)
	})

	setFailpoint(t, queries[0], "query/read", "sleep 8s")
	calls := metric(t, "tidewater_read_calls_total", gateways...)
	ctx, answered := context.WithCancel(t.Context())
	var reply *milvuspb.QueryResults
	var readErr error
	stub := milvusStub(t, nodes.Gateways[0])
	go func() {
		defer answered()
		reply, readErr = stub.Query(ctx, &milvuspb.QueryRequest{
			CollectionName: "long", OutputFields: []string{"edition"}, QueryParams: []*commonpb.KeyValuePair{{Key: "limit", Value: "1"}},
		})
	}()
	awaitMetric(t, "tidewater_read_calls_total", gateways, func(n float64) bool { return n > calls }, func() {})

	// The first reply will have only rows that have since been deleted, so the gateway has to ask again.
	_, err = c.Delete(t.Context(), 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	must(t, errors.Join(err, c.Flush(t.Context()), c.Compact(t.Context())))
	setFailpoint(t, queries[0], "query/read", "")
	for ctx.Err() == nil {
		_, err = c.Insert(t.Context(), rowsWith(10, 100, "edition", 2)...)
		must(t, errors.Join(err, c.Flush(t.Context())))
	}
	must(t, readErr)
	keys, editions, err := editionsIn(reply)
	if err != nil || len(keys) != 1 || keys[0] != 10 || editions[0] != 1 {
		t.Fatalf("the read returned keys %v in editions %v, want key 10 in edition 1: %v", keys, editions, err)
	}
	awaitMetric(t, `tidewater_query_kept_views{collection="long"}`, queries, zero, func() {})
}

// editionsIn returns the keys in a reply, and the dynamic field "edition" of each.
func editionsIn(reply *milvuspb.QueryResults) (keys []int64, editions []int, err error) {
	if reply.Status.Code != 0 {
		return nil, nil, errors.New(reply.Status.Reason)
	}
	for _, column := range reply.FieldsData {
		keys = append(keys, column.GetScalars().GetLongData().GetData()...)
		for _, text := range column.GetScalars().GetJsonData().GetData() {
			var fields struct{ Edition int }
			err = errors.Join(err, json.Unmarshal(text, &fields))
			editions = append(editions, fields.Edition)
		}
	}
	return keys, editions, err
}

// iterator pages through a collection as pymilvus does.
type iterator struct {
	collection string
	snapshot   uint64
	next       int64
	keys       []int64
}

// page reads up to 50 more rows, and returns how many. They must all be in edition 1.
func (it *iterator) page(ctx context.Context, stub milvuspb.MilvusServiceClient) (int, error) {
	reply, err := stub.Query(ctx, &milvuspb.QueryRequest{
		CollectionName: it.collection, Expr: fmt.Sprintf("id >= %d and edition > 0", it.next), OutputFields: []string{"edition"},
		UseDefaultConsistency: true, GuaranteeTimestamp: it.snapshot,
		QueryParams: []*commonpb.KeyValuePair{{Key: "limit", Value: "50"}, {Key: "iterator", Value: "True"}},
	})
	if err != nil {
		return 0, err
	}
	keys, editions, err := editionsIn(reply)
	if err != nil {
		return 0, err
	}
	if it.snapshot != 0 && reply.SessionTs != it.snapshot {
		return 0, fmt.Errorf("a page is as of %d, and the first was as of %d", reply.SessionTs, it.snapshot)
	}
	for i, key := range keys {
		if editions[i] != 1 {
			return 0, fmt.Errorf("row %d is in edition %d, which was written after the iterator began", key, editions[i])
		}
		it.next = key + 1
	}
	it.snapshot, it.keys = reply.SessionTs, append(it.keys, keys...)
	return len(keys), nil
}

func TestAnIteratorIsASnapshot(t *testing.T) {
	const rows = 600
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1, Gateways: 3, Env: []string{"TIDEWATER_SEAL=1000,500ms"}})
	gateways, queries := nodes.WithRole(meta.GatewayRole), nodes.WithRole(meta.QueryRole)
	var stubs []milvuspb.MilvusServiceClient
	for _, addr := range nodes.Gateways {
		stubs = append(stubs, milvusStub(t, addr))
	}
	c := open[int64](t, nodes, client.Spec{Name: "pages", Dim: 2, Shards: 2})
	write := func(from, to int64, edition int) {
		_, err := c.Insert(t.Context(), rowsWith(from, to, "edition", edition)...)
		must(t, err)
	}
	// When the iterator begins, half of the rows are sealed and half are growing.
	write(0, rows/2, 1)
	must(t, c.Flush(t.Context()))
	write(rows/2, rows, 1)
	it := &iterator{collection: "pages"}
	page := func(gateway int) int {
		n, err := it.page(t.Context(), stubs[gateway])
		must(t, err)
		return n
	}
	page(0)

	// Every row is replaced and sealed many times, and its region compacted, until the query
	// nodes have the first page's view only for the iterator.
	deleted := map[int64]bool{}
	remove := func(keys ...int64) {
		_, err := c.Delete(t.Context(), keys...)
		must(t, err)
		for _, key := range keys {
			deleted[key] = true
		}
	}
	churn := func() {
		write(0, rows+100, 2)
		must(t, c.Flush(t.Context()))
	}
	remove(70, rows-1)
	page(1)
	churn()
	must(t, c.Compact(t.Context()))
	page(0)
	const keptViews = `tidewater_query_kept_views{collection="pages"}`
	awaitMetric(t, keptViews, queries[:1], positive, churn)
	awaitMetric(t, keptViews, queries[1:], positive, churn)
	page(2)

	// The gateway that served the first page dies.
	gateways[0].Signal(syscall.SIGKILL)
	for i := 0; page(1+i%2) > 0; i++ {
		if it.next+3 < rows {
			remove(it.next, it.next+3)
		}
		churn()
	}
	var want []int64
	for key := range int64(rows) {
		if !deleted[key] {
			want = append(want, key)
		}
	}
	if fmt.Sprint(it.keys) != fmt.Sprint(want) {
		t.Fatalf("the iterator returned %v, want %v", it.keys, want)
	}
	requireNoDuplicates(t, gateways[1:]...)

	// The iterator has finished, so its snapshot is released, and a page of it fails clearly.
	awaitMetric(t, "tidewater_iterator_pins", gateways[1:], zero, func() {})
	it.next = 0
	_, err := it.page(t.Context(), stubs[1])
	if err == nil || !strings.Contains(err.Error(), "is no longer available") {
		t.Fatalf("a page of a released snapshot: %v", err)
	}
	if !testing.Short() {
		awaitMetric(t, keptViews, queries, zero, func() {})
	}
}
