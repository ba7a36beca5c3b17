package sealed

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

var startRegions = flag.Int("start-regions", 20, "regions of 50,000 rows for BenchmarkStart")

// BenchmarkStart loads a node's regions from a store in memory, and from their images.
func BenchmarkStart(b *testing.B) {
	const dim, rows, cells = 128, 50_000, 200
	store, random := blob.NewMemory(), rand.New(rand.NewPCG(1, 2))
	region, vec := &segment.Region{}, make([]float32, dim)
	for n := range rows {
		for i := range vec {
			vec[i] = random.Float32() - 0.5
		}
		region.Add(schema.Row{Vector: vec}, uint32(n*cells/rows))
	}
	region.Centres = region.Vectors[:cells*dim]
	specs := make([]view.Region, *startRegions)
	for i := range specs {
		for n := range region.Keys {
			region.Keys[n].Int = int64(n*len(specs) + i)
		}
		specs[i] = view.Region{File: fmt.Sprint(i), Rows: rows, Added: 1}
		must(b, segment.WriteBase(b.Context(), store, specs[i].File, region))
	}
	start := func(b *testing.B, dir string) {
		host := NewHost(store, dir)
		must(b, host.FindImages())
		shelf, regions := host.NewShelf(&schema.Schema{Key: schema.Field{Type: schema.Int64}, Dim: dim}), make([]*Region, len(specs))
		defer shelf.Expect(specs)()
		var loads errgroup.Group
		loads.SetLimit(cpu.Cores() + 1)
		for i := range specs {
			loads.Go(func() (err error) {
				if host.HasImage(specs[i].File) {
					regions[i], _, err = shelf.Restore(b.Context(), &specs[i], vector.L2)
				} else {
					regions[i], err = shelf.Load(b.Context(), &specs[i], vector.L2)
				}
				return err
			})
		}
		must(b, loads.Wait())
		b.StopTimer()
		defer b.StartTimer()
		for _, r := range regions {
			r.KeepFiles()
		}
		shelf.Close(regions)
	}
	warm := b.TempDir()
	start(b, warm)
	for _, from := range []string{"store", "images"} {
		b.Run(from, func(b *testing.B) {
			for range b.N {
				if from == "images" {
					start(b, warm)
				} else {
					start(b, b.TempDir())
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rows*len(specs)), "ns/row")
		})
	}
}
