package model_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
)

// storedDim is the dimension of the collections whose query nodes keep no vectors.
const storedDim = 32

// startWithoutVectors returns a cluster that treats every collection as it does a large one.
func startWithoutVectors(t *testing.T) (*local.Cluster, *client.Collection[int64]) {
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 2, Index: 1, Gateways: 1, Env: []string{
		"TIDEWATER_FAILPOINTS=1", "TIDEWATER_SEAL=1000,200ms", "TIDEWATER_VECTOR_CACHE_MB=0",
	}})
	return nodes, open[int64](t, nodes, client.Spec{Name: "stored", Dim: storedDim})
}

func randomVector(key int64, edition uint64) []float32 {
	r, v := rand.New(rand.NewPCG(uint64(key), edition)), make([]float32, storedDim)
	for i := range v {
		v[i] = float32(r.NormFloat64())
	}
	return v
}

func writeRandom(t *testing.T, c *client.Collection[int64], from, to int64, edition uint64) {
	var rows []client.Row[int64]
	for key := from; key < to; key++ {
		rows = append(rows, client.Row[int64]{Key: key, Vector: randomVector(key, edition)})
	}
	_, err := c.Insert(t.Context(), rows...)
	must(t, errors.Join(err, c.Flush(t.Context())))
}

func TestScoresAndVectorsNeedNoFloatsOnQueryNodes(t *testing.T) {
	nodes, c := startWithoutVectors(t)
	queries := nodes.WithRole(meta.QueryRole)
	writeRandom(t, c, 0, 2000, 1)
	must(t, c.Compact(t.Context()))
	for key := int64(2000); key < 2100; key += 5 { // These are in deltas, and enough of them to be merged.
		writeRandom(t, c, key, key+5, 1)
	}
	keys := []int64{0, 777, 1999, 2000, 2042, 2099}
	search := func(key int64, shift float32, o client.Options) error {
		query := randomVector(key, 1)
		query[0] += shift
		o.Level = client.Strong
		found, err := c.Search(t.Context(), query, 10, o)
		for i, hit := range found.Hits {
			exact := float64(vector.SquaredL2(query, randomVector(hit.Key, 1)))
			if i == 0 && hit.Key != key || math.Abs(float64(hit.Score)-exact) > 0.01*exact {
				t.Fatalf("near row %d by %g, hit %d is row %d at %g, truly at %g", key, shift, i, hit.Key, hit.Score, exact)
			}
		}
		return err
	}
	get := func() error {
		found, err := c.Get(t.Context(), keys, client.Options{Level: client.Strong, Fields: []string{"*"}})
		for _, hit := range found.Hits {
			if !slices.Equal(hit.Vector, randomVector(hit.Key, 1)) || len(found.Hits) != len(keys) {
				t.Fatalf("row %d, one of %d, has the vector %v", hit.Key, len(found.Hits), hit.Vector)
			}
		}
		return err
	}
	for _, key := range keys {
		must(t, errors.Join(search(key, 1e-4, client.Options{}), search(key, 0.1, client.Options{Exact: true})))
	}
	must(t, get())
	awaitMetric(t, "tidewater_query_store_vectors_total", queries, positive, func() { must(t, get()) })

	// Without the store, only the reads that need a vector's every bit fail.
	for _, n := range queries {
		setFailpoint(t, n, "blob/read", "fail")
	}
	if err := get(); err == nil || !strings.Contains(err.Error(), "object store") {
		t.Fatalf("a get without the store: %v", err)
	}
	for _, key := range keys {
		must(t, errors.Join(search(key, 0, client.Options{}), search(key, 0.2, client.Options{})))
	}
	awaitMetric(t, `tidewater_query_failures_total{at="store"}`, queries, positive, func() {})
	for _, n := range queries {
		setFailpoint(t, n, "blob/read", "")
	}
	must(t, get())
}

func TestAnIteratorKeepsTheFilesOfItsVectors(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for old files to be collected")
	}
	const rows, pageRows = 600, 10
	nodes, c := startWithoutVectors(t)
	writeRandom(t, c, 0, rows/2, 1)
	must(t, c.Compact(t.Context()))
	writeRandom(t, c, rows/2, rows, 1)
	stub, snapshot := milvusStub(t, nodes.Gateways[0]), uint64(0)
	// The pages are spread over three rounds of collection, and every row is replaced between them.
	for next := int64(0); next < rows; next += pageRows {
		reply, err := stub.Query(t.Context(), &milvuspb.QueryRequest{
			CollectionName: "stored", Expr: fmt.Sprint("id >= ", next), OutputFields: []string{"*"},
			UseDefaultConsistency: true, GuaranteeTimestamp: snapshot,
			QueryParams: []*commonpb.KeyValuePair{{Key: "limit", Value: fmt.Sprint(pageRows)}, {Key: "iterator", Value: "True"}},
		})
		must(t, err)
		var got, want []float32
		for _, column := range reply.FieldsData {
			got = append(got, column.GetVectors().GetFloatVector().GetData()...)
		}
		for key := next; key < next+pageRows; key++ {
			want = append(want, randomVector(key, 1)...)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("the page from key %d has the wrong vectors: %s", next, reply.Status.Reason)
		}
		snapshot = reply.SessionTs
		pace := time.After(300 * time.Millisecond)
		writeRandom(t, c, 0, rows, 2)
		<-pace
	}
}

func TestARestartedNodeBorrowsWithoutTheRegionsFiles(t *testing.T) { restartWithoutBases(t, 8) }

// Bug 360. With no deltas, the region would be cheaper to read from the store.
func TestARestartedNodeBorrowsARegionWhoseFileIsDamaged(t *testing.T) { restartWithoutBases(t, 0) }

// restartWithoutBases makes some rounds of large deletes, empties the base files, and restarts each query node.
func restartWithoutBases(t *testing.T, rounds int) {
	const rows = 50
	nodes, c := startWithoutVectors(t)
	queries := nodes.WithRole(meta.QueryRole)
	writeRandom(t, c, 0, rows, 1)
	must(t, c.Compact(t.Context()))
	// From now on no compaction can finish, so the deltas come to outweigh the region and it is worth borrowing.
	for _, n := range nodes.WithRole(meta.IndexRole) {
		setFailpoint(t, n, "compact/before", "fail")
	}
	absent := make([]int64, 10_000)
	for round := range rounds {
		for i := range absent {
			absent[i] = rows + int64(round*len(absent)+i)
		}
		_, err := c.Delete(t.Context(), absent...)
		must(t, err)
	}
	must(t, c.Flush(t.Context()))
	bases, err := filepath.Glob(filepath.Join(nodes.Dir, "store", "collections", "*", "files", "*.base"))
	if err != nil || len(bases) == 0 {
		t.Fatalf("no base files: %v", err)
	}
	for _, name := range bases {
		must(t, os.Truncate(name, 0))
	}
	// The second node borrows what the first has borrowed. Neither uses the instructions that encoded the rows.
	t.Setenv("GODEBUG", "cpu.avx2=off")
	for _, n := range queries {
		n.Kill()
		must(t, os.RemoveAll(filepath.Join(n.Dir, meta.QueryRole))) // With its images it would not need to borrow.
		must(t, nodes.Launch(n))
		if rounds == 0 {
			checkUnreadyUntilMended(t, nodes, n)
		}
		awaitReady(t, nodes)
		awaitMetric(t, "tidewater_query_borrowed_total", []*local.Node{n}, positive, func() {})
	}
	for key := range int64(rows) {
		query := randomVector(key, 1)
		query[0] += 0.5
		found, err := c.Search(t.Context(), query, 1, client.Options{Level: client.Strong})
		must(t, err)
		if len(found.Hits) != 1 || found.Hits[0].Key != key || math.Abs(float64(found.Hits[0].Score)-0.25) > 0.0025 {
			t.Errorf("near row %d, the search found %v", key, found.Hits)
		}
	}
}
