package router

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/test/regression"
)

// A backfill gives 800,000 rows the same placeholder vector, so they all reach one region, which must then
// be clustered. Seals wait for a compaction once its region has gained 320 MiB, and inserts are refused soon
// after. So this must take about as long as it does for as many distinct rows. The test allows four times that.
func TestIdenticalRowsAreClusteredAsFastAsOthers(t *testing.T) {
	if testing.Short() {
		t.Skip("it is long, and timed")
	}
	const rows, dim = 800_000, 32
	random, vectors := rand.New(rand.NewPCG(1, 1)), make([]float32, rows*dim)
	cluster := func(value func() float32) time.Duration {
		for i := range vectors {
			vectors[i] = value()
		}
		began := time.Now()
		Partition(vectors, dim, Options{Metric: vector.L2})
		return time.Since(began)
	}
	distinct, identical := cluster(random.Float32), cluster(func() float32 { return 0.5 })
	if identical > 4*distinct {
		regression.Fatalf(t, 68, "identical rows took %v, and distinct ones %v", identical, distinct)
	}
}
