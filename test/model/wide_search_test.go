package model_test

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

func TestLargeLimitsOfWideVectorsAreAccurateAndStayOutOfTheSlowQueue(t *testing.T) {
	if testing.Short() {
		t.Skip("it loads 50 MB")
	}
	const dim, rows, queries = 512, 24_000, 20
	nodes := localtest.Start(t, local.Options{Meta: 1, Query: 3, Index: 1, Gateways: 1, Env: []string{"TIDEWATER_VECTOR_CACHE_MB=0"}})
	c := open[int64](t, nodes, client.Spec{Name: "embeddings", Dim: dim})
	data, stored := workload.New(workload.Config{Seed: 1, Dim: dim}), make([]client.Row[int64], rows)
	for key := range stored {
		stored[key] = client.Row[int64]{Key: int64(key), Vector: data.Row(uint64(key))}
	}
	for batch := range slices.Chunk(stored, 1000) {
		_, err := c.Insert(t.Context(), batch...)
		must(t, err)
	}
	must(t, errors.Join(c.Flush(t.Context()), c.Compact(t.Context())))

	for _, limit := range []int{10, 100, 500} {
		found := 0
		for n := range uint64(queries) {
			query := data.Query(n)
			if n%4 == 0 { // A near-duplicate of a stored row.
				query = slices.Clone(stored[n].Vector)
				query[0] += 0.01
			}
			distances := make([]float32, rows)
			for key := range distances {
				distances[key] = vector.SquaredL2(query, stored[key].Vector)
			}
			last := slices.SortedFunc(slices.Values(distances), cmp.Compare)[limit-1]
			result, err := c.Search(t.Context(), query, limit, client.Options{Level: client.Strong})
			must(t, err)
			for _, hit := range result.Hits {
				exact := distances[hit.Key]
				if math.Abs(float64(hit.Score-exact)) > 0.01*float64(exact) {
					t.Fatalf("limit %d: row %d scored %g, truly %g", limit, hit.Key, hit.Score, exact)
				}
				if exact <= last {
					found++
				}
			}
		}
		if recall := float64(found) / float64(queries*limit); recall < 0.95 {
			t.Errorf("limit %d: recall %.3f", limit, recall)
		}
	}

	// A recall sample asks for more rows, and may need the slow queue, but the searches themselves must not.
	quick := metric(t, `tidewater_query_disk_reads_total{queue="quick"}`, nodes.WithRole(meta.QueryRole)...)
	if quick < queries*(10+100+500) {
		t.Errorf("the quick workers made only %v disk reads", quick)
	}
}
