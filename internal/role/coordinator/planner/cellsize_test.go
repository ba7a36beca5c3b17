package planner

import (
	"runtime"
	"testing"

	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
)

func TestCellsGrowOnlyInACollectionWhoseTableWouldBeTooLarge(t *testing.T) {
	for _, c := range []struct{ rows, dim, least, most int }{
		{0, 768, 256, 256}, {300e6, 768, 256, 256}, {3e9, 128, 256, 256}, {4e9, 768, 1200, 1400}, {1e12, 768, 8000, 8000},
	} {
		if got := DefaultPolicy.cellRowsFor(int64(c.rows), c.dim); got < c.least || got > c.most {
			t.Errorf("%+v: a cell has %d rows", c, got)
		}
	}
}

// BenchmarkTableOfFourBillionWideRows measures the heap that a gateway keeps for some regions, and scales it to all.
func BenchmarkTableOfFourBillionWideRows(b *testing.B) {
	const rows, dim, regions, sampled = 4_000_000_000, 768, 86_000, 1000
	cells, source := rows/regions/DefaultPolicy.cellRowsFor(rows, dim), workload.New(workload.Config{Dim: dim})
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapInuse)
	}
	for b.Loop() {
		before, kept := heap(), []any(nil)
		for r := range sampled {
			var centroids []float32
			for c := range cells*2/3 + r%(cells*2/3+2) {
				centroids = source.AppendRow(centroids, uint64(c))
			}
			kept = append(kept, ivf.NewRegionCentroids(dim, centroids), cellmap.Middle(centroids, dim), make([]ivf.Moves, len(centroids)/dim))
		}
		b.ReportMetric((heap()-before)*regions/sampled/1e9, "GB")
		runtime.KeepAlive(kept)
	}
}
