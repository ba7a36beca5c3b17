package model_test

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/lab/local/localtest"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// knownQuery is a query whose true neighbours are known.
type knownQuery struct {
	vector     []float32
	neighbours []int64
	found      atomic.Int64 // how many of them all its searches have returned
}

// Bug 196. The gateway calibrates itself on queries whose neighbours are easy to find, and then
// the traffic turns to queries that look the same to the stopping rule, but are harder.
func TestRecallHoldsWhenTrafficTurnsToHarderQueries(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs 100,000 searches")
	}
	const dim, rows, limit = 64, 100_000, 10
	nodes := localtest.Start(t, local.Options{Machines: 1})
	c := open[int64](t, nodes, client.Spec{Name: "listings", Dim: dim})
	data, stored := workload.New(workload.Config{Seed: 1, Dim: dim}), make([]client.Row[int64], rows)
	for key := range stored {
		stored[key] = client.Row[int64]{Key: int64(key), Vector: data.Row(uint64(key))}
	}
	for batch := range slices.Chunk(stored, 2000) {
		_, err := c.Insert(t.Context(), batch...)
		must(t, err)
	}
	must(t, errors.Join(c.Flush(t.Context()), c.Compact(t.Context())))

	queries := make([]*knownQuery, 1500)
	for i := range queries {
		query := data.Row(rows + uint64(i))
		queries[i] = &knownQuery{vector: query, neighbours: nearestKeys(stored, query, limit)}
	}
	// search goes round some queries, and returns the mean recall.
	search := func(queries []*knownQuery, searches int, target float64) float64 {
		var found atomic.Int64
		var clients errgroup.Group
		clients.SetLimit(64)
		for i := range searches {
			q := queries[i%len(queries)]
			clients.Go(func() error {
				result, err := c.Search(t.Context(), q.vector, limit, client.Options{Recall: target})
				for _, hit := range result.Hits {
					if slices.Contains(q.neighbours, hit.Key) {
						found.Add(1)
						q.found.Add(1)
					}
				}
				return err
			})
		}
		must(t, clients.Wait())
		return float64(found.Load()) / float64(searches*limit)
	}

	// A lower target is calibrated apart, so it ranks the queries without teaching the default one anything.
	search(queries, 2*len(queries), 0.8)
	slices.SortStableFunc(queries, func(a, b *knownQuery) int { return cmp.Compare(a.found.Load(), b.found.Load()) })
	hard, easy := queries[:len(queries)/4], queries[len(queries)/2:]

	before := search(easy, 80_000, 0)
	during, after := search(hard, 5000, 0), search(hard, 15_000, 0)
	t.Logf("recall was %.3f before the change, %.3f over the next 5,000 searches, and %.3f over 15,000 more", before, during, after)
	if mean := (during + 3*after) / 4; min(before, after, mean) < 0.95 {
		t.Errorf("recall is below 0.95; the 20,000 searches after the change had %.3f", mean)
	}
}

// nearestKeys returns the keys of the n rows nearest to a query under L2.
func nearestKeys(rows []client.Row[int64], query []float32, n int) (keys []int64) {
	var distances []float32
	for _, row := range rows {
		distance := vector.SquaredL2(query, row.Vector)
		if len(keys) == n && distance >= distances[n-1] {
			continue
		}
		at, _ := slices.BinarySearch(distances, distance)
		kept := min(n, len(keys)+1)
		distances, keys = slices.Insert(distances, at, distance)[:kept], slices.Insert(keys, at, row.Key)[:kept]
	}
	return keys
}
