package model_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/net/firstattempt"
)

// api calls one gateway, once for each call, which the Go client does not.
type api struct {
	t   *testing.T
	rpc milvuspb.MilvusServiceClient
}

func dialAPI(t *testing.T, addr string) api {
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(insecure.NewCredentials()), firstattempt.DialOption())
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return api{t, milvuspb.NewMilvusServiceClient(conn)}
}

// errorOf returns an error that begins with the call's outcome, or nil.
func errorOf(status *commonpb.Status, err error) error {
	if err == nil && status.GetCode() != 0 {
		return errors.New(status.Reason)
	}
	return err
}

func requireOutcome(t *testing.T, outcome string, err error) {
	t.Helper()
	if err == nil || !strings.HasPrefix(err.Error(), outcome) {
		t.Fatalf("the call should have failed with %q, but gave: %v", outcome, err)
	}
}

// create makes a collection of two shards and two dimensions, with no index.
func (a api) create(name string) error {
	schema, err := proto.Marshal(&schemapb.CollectionSchema{Fields: []*schemapb.FieldSchema{
		{Name: "id", IsPrimaryKey: true, DataType: schemapb.DataType_Int64},
		{Name: "vector", DataType: schemapb.DataType_FloatVector, TypeParams: []*commonpb.KeyValuePair{{Key: "dim", Value: "2"}}},
	}})
	must(a.t, err)
	return errorOf(a.rpc.CreateCollection(a.t.Context(), &milvuspb.CreateCollectionRequest{CollectionName: name, Schema: schema, ShardsNum: 2}))
}

func (a api) drop(name string) error {
	return errorOf(a.rpc.DropCollection(a.t.Context(), &milvuspb.DropCollectionRequest{CollectionName: name}))
}

func (a api) has(name string) (bool, error) {
	reply, err := a.rpc.HasCollection(a.t.Context(), &milvuspb.HasCollectionRequest{CollectionName: name})
	return reply.GetValue(), errorOf(reply.GetStatus(), err)
}

func (a api) setMetric(name, metric string) error {
	if err := errorOf(a.rpc.DropIndex(a.t.Context(), &milvuspb.DropIndexRequest{CollectionName: name})); err != nil {
		return err
	}
	return errorOf(a.rpc.CreateIndex(a.t.Context(), &milvuspb.CreateIndexRequest{
		CollectionName: name, FieldName: "vector", ExtraParams: []*commonpb.KeyValuePair{{Key: "metric_type", Value: metric}},
	}))
}

// insert writes one row whose vector is (3, 0).
func (a api) insert(name string, key int64) error {
	keys := &schemapb.ScalarField{Data: &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: []int64{key}}}}
	vectors := &schemapb.VectorField{Dim: 2, Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: []float32{3, 0}}}}
	reply, err := a.rpc.Insert(a.t.Context(), &milvuspb.InsertRequest{CollectionName: name, NumRows: 1, FieldsData: []*schemapb.FieldData{
		{FieldName: "id", Type: schemapb.DataType_Int64, Field: &schemapb.FieldData_Scalars{Scalars: keys}},
		{FieldName: "vector", Type: schemapb.DataType_FloatVector, Field: &schemapb.FieldData_Vectors{Vectors: vectors}},
	}})
	return errorOf(reply.GetStatus(), err)
}

// scores searches for (2, 0). A row from insert scores 1 under L2 and 6 under IP.
func (a api) scores(name string, level commonpb.ConsistencyLevel) ([]float32, error) {
	group, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{{0, 0, 0, 0x40, 0, 0, 0, 0}}},
	}})
	must(a.t, err)
	reply, err := a.rpc.Search(a.t.Context(), &milvuspb.SearchRequest{
		CollectionName: name, ConsistencyLevel: level, SearchInput: &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group},
		SearchParams: []*commonpb.KeyValuePair{{Key: "topk", Value: "10"}},
	})
	return reply.GetResults().GetScores(), errorOf(reply.GetStatus(), err)
}

// awaitScores waits for a search to succeed, and requires the first answer to be right.
func (a api) awaitScores(name string, want ...float32) {
	a.t.Helper()
	waittest.Until(a.t, "a search of "+name+" to succeed", func() bool {
		got, err := a.scores(name, commonpb.ConsistencyLevel_Strong)
		if err == nil && !slices.EqualFunc(got, want, func(x, y float32) bool { return x > 0.99*y && x < 1.01*y }) {
			a.t.Fatalf("the scores are %v, not %v", got, want)
		}
		return err == nil
	})
}

// requireNoAnswer fails if the gateway answers a search at a level that a takedown binds.
func (a api) requireNoAnswer(name string) {
	a.t.Helper()
	for _, level := range []commonpb.ConsistencyLevel{commonpb.ConsistencyLevel_Bounded, commonpb.ConsistencyLevel_Strong} {
		if scores, err := a.scores(name, level); err == nil {
			a.t.Fatalf("a %v search was answered from the old definition, with %v", level, scores)
		}
	}
}

func awaitProblem(t *testing.T, n *local.Node, kind string, present bool) {
	t.Helper()
	waittest.Until(t, fmt.Sprintf("%s to report %s: %v", n.Name, kind, present), func() bool {
		status, err := n.Status(t.Context())
		return err == nil && present == slices.ContainsFunc(status.Problems, func(p protocol.Problem) bool { return p.Kind == kind })
	})
}

// startWithRow starts a cluster whose collection "c" has one row, which both gateways have returned.
func startWithRow(t *testing.T, streams int) (nodes *local.Cluster, first, second api) {
	nodes = localtest.Start(t, local.Options{
		Meta: 1, Stream: streams, Query: 1, Index: 1, Gateways: 2, Env: []string{"TIDEWATER_FAILPOINTS=1", "TIDEWATER_SEAL=500,200ms"},
	})
	first, second = dialAPI(t, nodes.Gateways[0]), dialAPI(t, nodes.Gateways[1])
	must(t, first.create("c"))
	must(t, first.insert("c", 1))
	first.awaitScores("c", 1)
	second.awaitScores("c", 1)
	return nodes, first, second
}

func TestADropBindsNodesThatCannotReadTheStore(t *testing.T) {
	t.Parallel()
	nodes, fresh, stale := startWithRow(t, 3)
	gateway := nodes.WithRole(meta.GatewayRole)[1]
	cutOff := append(nodes.WithRole(meta.StreamRole)[:2], gateway)
	setFailpoint(t, gateway, "blob/proxy", "fail") // A gateway that misses a view would otherwise read the catalog through other nodes.
	for _, n := range cutOff {
		setFailpoint(t, n, "blob/read", "fail")
	}
	must(t, fresh.drop("c"))
	stale.requireNoAnswer("c")
	must(t, fresh.create("c"))
	requireOutcome(t, "refused", stale.insert("c", 2))
	if _, err := stale.has("c"); err == nil {
		t.Fatal("the gateway cannot know whether the collection exists, yet it answered")
	}
	awaitProblem(t, gateway, "catalog_stale", true)

	for _, n := range cutOff {
		setFailpoint(t, n, "blob/read", "")
	}
	stale.awaitScores("c")
	awaitProblem(t, gateway, "catalog_stale", false)
}

func TestADropBindsAGatewayThatWasPaused(t *testing.T) {
	t.Parallel()
	for name, proxy := range map[string]string{"through its peers": "", "alone": "fail"} {
		t.Run(name, func(t *testing.T) {
			nodes, fresh, stale := startWithRow(t, 1)
			gateway := nodes.WithRole(meta.GatewayRole)[1]
			setFailpoint(t, gateway, "blob/read", "fail")
			setFailpoint(t, gateway, "blob/proxy", proxy)
			gateway.Signal(syscall.SIGSTOP)
			err := fresh.drop("c")
			gateway.Signal(syscall.SIGCONT)
			must(t, err)
			stale.requireNoAnswer("c")
			if proxy != "" {
				awaitProblem(t, gateway, "catalog_stale", true)
			}
		})
	}
}

func TestAChangeOfDefinitionBindsNodesThatCannotReadTheStore(t *testing.T) {
	t.Parallel()
	nodes, fresh, stale := startWithRow(t, 1)
	gateway, query := nodes.WithRole(meta.GatewayRole)[1], nodes.WithRole(meta.QueryRole)[0]
	c, err := client.Dial(nodes.Gateways[0])
	must(t, err)
	defer c.Close()
	collection, err := client.Open[int64](t.Context(), c, "c")
	must(t, err)
	must(t, collection.Flush(t.Context()))

	setFailpoint(t, gateway, "blob/read", "fail")
	setFailpoint(t, query, "blob/read", "fail")
	if exists, err := stale.has("c"); !exists || err != nil {
		t.Fatalf("the logs show that nothing has changed, yet has gave %v: %v", exists, err)
	}
	must(t, fresh.setMetric("c", "IP"))
	stale.requireNoAnswer("c")
	fresh.awaitScores("c", 6)
	setFailpoint(t, gateway, "blob/read", "")
	setFailpoint(t, query, "blob/read", "")
	stale.awaitScores("c", 6)

	setFailpoint(t, gateway, "blob/read", "fail")
	must(t, errorOf(fresh.rpc.ReleaseCollection(t.Context(), &milvuspb.ReleaseCollectionRequest{CollectionName: "c"})))
	stale.requireNoAnswer("c")
}

func TestADropThatDiesHalfWayIsFinished(t *testing.T) {
	t.Parallel()
	for _, point := range []string{"drop/marked", "drop/fenced"} {
		t.Run(point, func(t *testing.T) {
			t.Parallel()
			nodes, dying, survivor := startWithRow(t, 1)
			coordinator := nodes.WithRole(meta.MetaRole)[0]
			setFailpoint(t, coordinator, "drop/fenced", "fail")
			setFailpoint(t, nodes.WithRole(meta.GatewayRole)[0], point, "kill")
			if dying.drop("c") == nil {
				t.Fatal("the gateway should have died")
			}
			awaitProblem(t, coordinator, "drop_stuck", true)
			survivor.requireNoAnswer("c")
			requireOutcome(t, "refused", survivor.insert("c", 2))
			if exists, err := survivor.has("c"); !exists || err != nil {
				t.Fatalf("a collection must be listed until its drop is complete, but has gave %v: %v", exists, err)
			}
			setFailpoint(t, coordinator, "drop/fenced", "")
			waittest.Until(t, "the coordinator to finish the drop", func() bool {
				exists, err := survivor.has("c")
				return err == nil && !exists
			})
			awaitProblem(t, coordinator, "drop_stuck", false)
		})
	}
}

func TestCreatingACollectionFinishesTheDropOfItsNamesake(t *testing.T) {
	t.Parallel()
	nodes, first, second := startWithRow(t, 1)
	setFailpoint(t, nodes.WithRole(meta.MetaRole)[0], "drop/fenced", "fail")
	setFailpoint(t, nodes.WithRole(meta.GatewayRole)[0], "drop/marked", "fail")
	requireOutcome(t, "outcome unknown", first.drop("c"))
	must(t, second.create("c"))
	first.awaitScores("c")
}

func TestCatalogChangesWithoutALogMajority(t *testing.T) {
	t.Parallel()
	nodes, first, second := startWithRow(t, 3)
	paused := nodes.WithRole(meta.StreamRole)[:2]
	for _, n := range paused {
		n.Pause()
	}
	dropErr, alterErr := first.drop("c"), first.setMetric("c", "IP")
	for _, n := range paused {
		n.Signal(syscall.SIGCONT)
	}
	requireOutcome(t, "refused", dropErr)
	requireOutcome(t, "outcome unknown", alterErr)
	second.awaitScores("c", 1)
}

func TestACatalogWriteThatFailsHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	nodes, first, _ := startWithRow(t, 1)
	gateway := nodes.WithRole(meta.GatewayRole)[0]
	requireChanges := func(outcome string) {
		t.Helper()
		for _, err := range []error{first.create("d"), first.setMetric("c", "IP"), first.drop("c")} {
			requireOutcome(t, outcome, err)
		}
	}
	setFailpoint(t, gateway, "blob/write/catalog", "fail")
	requireChanges("outcome unknown")
	setFailpoint(t, gateway, "blob/write/audit", "fail") // The audit log is written first, so nothing is tried.
	requireChanges("refused")
	setFailpoint(t, gateway, "blob/write/audit", "")
	setFailpoint(t, gateway, "blob/read", "fail")
	requireChanges("refused")
}

// A gateway that had searched by cell, and held unsealed rows, used to crash on a view with no cells.
// No call may fail either: one that a change of definition overtakes must start again by itself.
func TestGatewaysOutliveANewMetricAndAnEmptiedCollection(t *testing.T) {
	t.Parallel()
	nodes, first, _ := startWithRow(t, 1)
	c, err := client.Dial(nodes.Gateways...)
	must(t, err)
	defer c.Close()
	collection, err := client.Open[int64](t.Context(), c, "c")
	must(t, err)
	someRows := func(from, n int64) (rows []client.Row[int64]) {
		for key := range n {
			rows = append(rows, client.Row[int64]{Key: from + key, Vector: []float32{rand.Float32() - 0.5, rand.Float32() - 0.5}})
		}
		return rows
	}
	_, err = collection.Insert(t.Context(), someRows(0, 10_000)...)
	must(t, err)
	must(t, collection.Compact(t.Context())) // which draws the cells

	running, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	load.Go(func() {
		for running.Err() == nil && !t.Failed() {
			_, insertErr := collection.Insert(t.Context(), someRows(-1, 1)...)
			_, searchErr := first.scores("c", commonpb.ConsistencyLevel_Strong)
			_, routedErr := collection.Search(t.Context(), []float32{1, 1}, 1, client.Options{Recall: 0.5}) // A low recall probes few cells.
			_, deleteErr := collection.Delete(t.Context(), -1)
			if err := errors.Join(insertErr, searchErr, routedErr, deleteErr); err != nil {
				t.Error(err)
			}
		}
	})
	for _, name := range []string{"COSINE", "L2", "COSINE", "IP"} {
		must(t, first.setMetric("c", name))
		must(t, collection.Compact(t.Context()))
	}
	_, err = collection.DeleteWhere(t.Context(), "id >= 0")
	must(t, err)
	must(t, collection.Compact(t.Context()))
	for _, n := range nodes.Nodes {
		if !n.Running() {
			t.Errorf("%s has exited", n.Name)
		}
	}
}

// The second gateway hears of neither the drop nor the new collection until its calls have begun.
func TestACollectionThatWasCreatedAgainIsNotReportedMissing(t *testing.T) {
	t.Parallel()
	nodes, first, second := startWithRow(t, 1)
	stale, link := nodes.WithRole(meta.GatewayRole)[1], "link/to/"+nodes.WithRole(meta.StreamRole)[0].Addr
	setFailpoint(t, stale, "blob/read", "fail")
	setFailpoint(t, stale, strings.Replace(link, "to", "from", 1), "fail")
	setFailpoint(t, stale, link, "fail")
	must(t, first.drop("c"))
	must(t, first.create("c"))
	must(t, first.insert("c", 2))

	var calls sync.WaitGroup
	errs := make([]error, 2)
	calls.Go(func() { _, errs[0] = second.scores("c", commonpb.ConsistencyLevel_Strong) })
	calls.Go(func() {
		reply, err := second.rpc.Delete(t.Context(), &milvuspb.DeleteRequest{CollectionName: "c", Expr: "id > 0"})
		errs[1] = errorOf(reply.GetStatus(), err)
	})
	setFailpoint(t, stale, "blob/read", "")
	calls.Wait()
	for _, err := range errs {
		if err != nil && strings.Contains(err.Error(), "not found") {
			t.Errorf("a call for a collection that exists gave: %v", err)
		}
	}
}
