package model_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/client"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
)

// trueScore returns the score of a row, summed in float64.
func trueScore(metric client.Metric, query, row []float32) float64 {
	var l2, qr, qq, rr float64
	for i := range query {
		q, r := float64(query[i]), float64(row[i])
		l2, qr, qq, rr = l2+(q-r)*(q-r), qr+q*r, qq+q*q, rr+r*r
	}
	switch metric {
	case client.L2:
		return l2
	case client.IP:
		return qr
	}
	if qq*rr == 0 {
		return 0
	}
	return qr / math.Sqrt(qq*rr)
}

// checkScores fails the test unless a search found so many rows, each scored to within a tolerance.
func checkScores(t *testing.T, hits []client.Hit[int64], want int, tolerance float64, score func(key int64) float64) {
	t.Helper()
	if len(hits) != want {
		t.Fatalf("found %d rows, want %d", len(hits), want)
	}
	for _, hit := range hits {
		exact := score(hit.Key)
		if !(math.Abs(float64(hit.Score)-exact) <= tolerance*math.Abs(exact)) {
			t.Fatalf("row %d has the score %g, want %g", hit.Key, hit.Score, exact)
		}
	}
}

func TestNearDuplicatesAreScoredAtEveryDistance(t *testing.T) {
	const families, familyRows = 8, 16
	nodes, _ := startWithoutVectors(t)
	r := rand.New(rand.NewPCG(1, 1))
	// near moves every coordinate by about a tenth to the power given.
	near := func(v []float32, power int) []float32 {
		v = slices.Clone(v)
		for i := range v {
			v[i] += float32(math.Pow10(-power) * r.NormFloat64())
		}
		return v
	}
	for _, metric := range []client.Metric{client.L2, client.IP, client.Cosine} {
		for _, dim := range []int{24, 768} {
			c := open[int64](t, nodes, client.Spec{Name: fmt.Sprint(metric, "_", dim), Dim: dim, Metric: metric, Shards: 1})
			// The first rows come in families, each closer than the last. The very last row is the zero vector.
			rows, keys := make([]client.Row[int64], 400), make([]string, 400)
			for i := range rows {
				rows[i], keys[i] = client.Row[int64]{Key: int64(i), Vector: near(make([]float32, dim), 0)}, fmt.Sprint(i)
				if i < families*familyRows && i%familyRows > 0 {
					rows[i].Vector = near(rows[i-i%familyRows].Vector, i/familyRows)
				}
			}
			clear(rows[len(rows)-1].Vector)
			_, err := c.Insert(t.Context(), rows...)
			must(t, errors.Join(err, c.Flush(t.Context()), c.Compact(t.Context())))
			listed := client.Options{Filter: "id in [" + strings.Join(keys, ",") + "]"}
			for i := range families * families {
				family := int64(i / families)
				query := near(rows[family*familyRows].Vector, i%families)
				score := func(key int64) float64 { return trueScore(metric, query, rows[key].Vector) }
				for _, o := range []client.Options{{}, listed, {Exact: true}} {
					found, err := c.Search(t.Context(), query, 10, o)
					must(t, err)
					checkScores(t, found.Hits, 10, map[bool]float64{false: 0.01, true: 0.001}[o.Exact], score)
					if metric != client.IP && family > 0 && i%families > 0 && found.Hits[0].Key/familyRows != family {
						t.Fatalf("%s, %d dimensions: the nearest to family %d is row %d", metric, dim, family, found.Hits[0].Key)
					}
				}
			}
			for _, query := range [][]float32{rows[0].Vector, rows[len(rows)-1].Vector} {
				found, err := c.Search(t.Context(), query, len(rows), listed)
				must(t, err)
				checkScores(t, found.Hits, len(rows), 0.01, func(key int64) float64 { return trueScore(metric, query, rows[key].Vector) })
			}
		}
	}
}

func TestASearchAmongFewRowsNeedsNoStore(t *testing.T) {
	nodes, c := startWithoutVectors(t)
	writeRandom(t, c, 0, 300, 1)
	must(t, c.Compact(t.Context()))
	for _, n := range nodes.WithRole(meta.QueryRole) {
		setFailpoint(t, n, "blob/read", "fail")
	}
	// The long filter is too costly for a quick worker, so its rows are found by their attributes.
	costly := "id % 100 == 77" + strings.Repeat(" and id % 7 != 9", 500)
	query := randomVector(-1, 1)
	for _, filter := range []string{"id in [77, 177, 277]", costly} {
		found, err := c.Search(t.Context(), query, 10, client.Options{Filter: filter})
		must(t, err)
		checkScores(t, found.Hits, 3, 0.01, func(key int64) float64 { return trueScore(client.L2, query, randomVector(key, 1)) })
	}
}

func TestReadsThatWaitForTheStoreHoldUpNoOthers(t *testing.T) {
	const readers = 48 // more than a query node lets wait for the store at once
	nodes, c := startWithoutVectors(t)
	queries := nodes.WithRole(meta.QueryRole)
	writeRandom(t, c, 0, 1000, 1)
	must(t, c.Compact(t.Context()))
	readAllAtOnce := func(ctx context.Context, storeDelay string) error {
		for _, n := range queries {
			setFailpoint(t, n, "blob/read", "sleep "+storeDelay)
		}
		var group errgroup.Group
		for range readers {
			group.Go(func() error {
				found, err := c.Query(ctx, 1, client.Options{Level: client.Strong, Fields: []string{"*"}})
				if err == nil && !slices.Equal(found.Hits[0].Vector, randomVector(0, 1)) {
					err = fmt.Errorf("found %v", found.Hits)
				}
				return err
			})
		}
		return group.Wait()
	}
	must(t, readAllAtOnce(t.Context(), "200ms"))

	ctx, cancel := context.WithCancel(t.Context())
	var stuck sync.WaitGroup
	defer stuck.Wait()
	defer cancel()
	stuck.Go(func() { _ = readAllAtOnce(ctx, "1h") })
	awaitMetric(t, `tidewater_query_longest_wait_seconds{queue="slow_store"}`, queries, positive, func() {})
	found, err := c.Count(t.Context(), client.Options{Level: client.Strong, Filter: "id >= 10"})
	if err != nil || found.Count != 990 {
		t.Fatalf("counted %d rows: %v", found.Count, err)
	}
}

func TestAGetOfManyVectorsWaitsForASlowStore(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for longer than a quick read may take")
	}
	nodes, c := startWithoutVectors(t)
	writeRandom(t, c, 0, 1000, 1)
	must(t, c.Compact(t.Context()))
	// One slow request stands in for the thousands that the rows of a large collection would take.
	for _, n := range nodes.WithRole(meta.QueryRole) {
		setFailpoint(t, n, "blob/read", "sleep 4s")
	}
	keys := make([]int64, 1000)
	for i := range keys {
		keys[i] = int64(i)
	}
	found, err := c.Get(t.Context(), keys, client.Options{Level: client.Strong, Fields: []string{"*"}})
	if err != nil || len(found.Hits) != len(keys) {
		t.Fatalf("found %d rows: %v", len(found.Hits), err)
	}
}
