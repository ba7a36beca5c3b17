package sealed

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

var churnSection = flag.Int("churn-section", 25, "rows that each delta adds to a region in BenchmarkChurn")

// BenchmarkChurn has a query node with 5M rows of a large collection. Each delta changes 150,000 keys.
func BenchmarkChurn(b *testing.B) {
	const dim, count, rows, cells, changes = 128, 100, 50_000, 200, 150_000
	store, random, v := blob.NewMemory(), rand.New(rand.NewPCG(1, 2)), &view.View{}
	base, vec := &segment.Region{}, make([]float32, dim)
	for n := range rows {
		for i := range vec {
			vec[i] = random.Float32() - 0.5
		}
		base.Add(schema.Row{Vector: vec}, uint32(n%cells))
	}
	base.Centres = base.Vectors[:cells*dim]
	host := NewHost(store, b.TempDir())
	shelf, regions := host.NewShelf(&schema.Schema{Key: schema.Field{Type: schema.Int64}, Dim: dim}), make([]*Region, count)
	defer shelf.Close(regions)
	load := func(spec *view.Region) *Region {
		r, err := shelf.Load(b.Context(), spec, vector.L2)
		must(b, err)
		return r
	}
	for i := range regions {
		for n := range base.Keys {
			base.Keys[n].Int = int64(n*count + i)
		}
		v.Regions = append(v.Regions, view.Region{ID: view.RegionID(i), File: fmt.Sprint(i), Rows: rows, Added: 1})
		must(b, segment.WriteBase(b.Context(), store, v.Regions[i].File, base))
		regions[i] = load(&v.Regions[i])
		must(b, store.Delete(b.Context(), v.Regions[i].File))
	}
	must(b, segment.WriteBase(b.Context(), store, "output", base))
	addDelta := func() {
		d := view.Delta{File: fmt.Sprint("delta", v.Frontier), After: v.Frontier, Through: v.Frontier + 1, Bytes: 4 * dim * changes}
		changed, sections := make([]segment.Changed, changes), make([]segment.Section, count)
		for i := range changed {
			changed[i] = segment.Changed{Key: schema.Key{Int: random.Int64N(int64(changes * rows / *churnSection))}, Time: d.Through}
		}
		for i := range sections {
			sections[i].Region = view.RegionID(i)
			for n := range *churnSection {
				sections[i].Add(schema.Row{Key: changed[n*count+i].Key, Vector: base.Row(n).Vector}, uint32(random.IntN(cells)))
			}
		}
		must(b, segment.WriteDelta(b.Context(), store, d.File, changed, sections))
		v.Frontier, v.Deltas = d.Through, append(v.Deltas, d)
	}
	b.Run("apply a delta", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			addDelta()
			b.StartTimer()
			must(b, shelf.Advance(b.Context(), regions, v, v.Frontier))
		}
	})
	for range 3 {
		addDelta()
	}
	b.Run("replace a region", func(b *testing.B) {
		for b.Loop() {
			output := load(&view.Region{File: "output", Rows: rows, Base: v.Frontier - 3})
			must(b, shelf.Advance(b.Context(), []*Region{output}, v, v.Frontier))
			output.Close()
		}
	})
}
