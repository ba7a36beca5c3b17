package sealed

import (
	"fmt"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// BenchmarkRead times a query node's part of an ordinary search, in 40 cells of one region.
func BenchmarkRead(b *testing.B) {
	const dim, rows = 128, 100_000
	data, store := workload.New(workload.Config{Seed: 1, Dim: dim}), blob.NewMemory()
	var vectors []float32
	for n := range uint64(rows) {
		vectors = data.AppendRow(vectors, n)
	}
	centroids, cells := ivf.Partition(vectors, dim, ivf.Options{RowsPerCell: 256})
	region := &segment.Region{Centres: centroids}
	for cell := range len(centroids) / dim {
		for n := range cells {
			if int(cells[n]) == cell {
				region.Add(schema.Row{Key: schema.Key{Int: int64(n)}, Vector: vectors[n*dim:][:dim]}, uint32(cell))
			}
		}
	}
	v := &view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	if err := segment.WriteBase(b.Context(), store, "a", region); err != nil {
		b.Fatal(err)
	}
	shelf := NewHost(store, b.TempDir()).NewShelf(&schema.Schema{Key: schema.Field{Type: schema.Int64}, Dim: dim})
	loaded, err := shelf.Load(b.Context(), &v.Regions[0], vector.L2)
	if err != nil {
		b.Fatal(err)
	}
	defer shelf.Close([]*Region{loaded})
	snapshot, table := shelf.Snapshot([]*Region{loaded}, v), ivf.NewTable(vector.L2, []*ivf.RegionCentroids{ivf.NewRegionCentroids(dim, centroids)})
	messages := make([]protocol.ReadSealed, 1000)
	for i := range messages {
		m := &messages[i]
		m.Request.Vector, m.Regions = data.Query(uint64(i)), []protocol.RegionCells{{ID: 1}}
		for _, probe := range table.Route(m.Request.Vector, 40, nil) {
			m.Regions[0].Cells = append(m.Regions[0].Cells, probe.Cell)
		}
	}
	for _, limit := range []int{13, 114} {
		b.Run(fmt.Sprint("limit=", limit), func(b *testing.B) {
			b.ReportAllocs()
			var reader Reader
			fetches := 0
			for i := 0; b.Loop(); i++ {
				m := &messages[i%len(messages)]
				m.Request.Limit = limit
				if _, err := reader.Read(b.Context(), snapshot, m); err != nil {
					b.Fatal(err)
				}
				fetches += reader.Fetches()
			}
			b.ReportMetric(float64(fetches)/float64(b.N), "fetches/op")
		})
	}
}
