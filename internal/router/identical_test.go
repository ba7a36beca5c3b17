package router

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/vector"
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
		t.Fatalf("identical rows took %v, and distinct ones %v", identical, distinct)
	}
}

// A region is split by cells, so one whose copies of a vector had all gathered in one cell could not be split.
func TestCopiesOfAVectorDoNotGatherInOneCell(t *testing.T) {
	const rows, dim, size = 100 * RowsPerCell, 16, RowsPerCell
	random, vectors := rand.New(rand.NewPCG(1, 1)), make([]float32, rows*dim)
	for i := range vectors {
		vectors[i] = 0.5
		if i/dim%100 == 0 { // One row in a hundred is different.
			vectors[i] += 0.1 * float32(random.NormFloat64())
		}
	}
	centres, cells := Partition(vectors, dim, Options{Metric: vector.L2, RowsPerCell: size})
	sizes := make([]int, len(centres)/dim)
	for _, cell := range cells {
		sizes[cell]++
	}
	if largest := slices.Max(sizes); largest > fatFactor*size {
		t.Errorf("a cell has %d of the %d rows", largest, rows)
	}
}
