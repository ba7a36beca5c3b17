package sealed

import (
	"math/rand/v2"
	"testing"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/filter"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/view"
)

// BenchmarkScanWithLimit asks 100,000 rows, whose keys are in no order, for the ten lowest that pass a filter.
func BenchmarkScanWithLimit(b *testing.B) {
	s := &schema.Schema{
		Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: dim, Dynamic: true,
		Attrs: []schema.Field{{Name: schema.DynamicField, Type: schema.JSON}},
	}
	attrs := schema.AppendAttrs(nil, []schema.Value{{Type: schema.JSON, Bytes: []byte(`{"colour":"red","price":12}`)}})
	var block segment.Block
	for _, key := range rand.New(rand.NewPCG(1, 1)).Perm(100_000) {
		block.Add(schema.Row{Key: schema.Key{Int: int64(key)}, Vector: data.Row(0), Attrs: attrs}, 0)
	}
	store, v := blob.NewMemory(), &view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	err := segment.WriteBase(b.Context(), store, "a", &segment.Region{Centres: data.Row(0), Block: block})
	if err != nil {
		b.Fatal(err)
	}
	shelf := NewHost(store, b.TempDir()).NewShelf(s)
	region, err := shelf.Load(b.Context(), &v.Regions[0], vector.L2)
	if err != nil {
		b.Fatal(err)
	}
	defer shelf.Close([]*Region{region})
	snapshot, reader := shelf.Snapshot([]*Region{region}, v), Reader{Patient: true}
	for name, source := range map[string]string{"none": "", "key": "id >= 0", "json": "price > 10"} {
		which, err := filter.Parse(source, s, nil)
		if err != nil {
			b.Fatal(err)
		}
		m := &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}, Request: read.Request{Mode: read.Scan, Limit: 10, Filter: which, WantAttrs: true}}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				result, err := reader.Read(b.Context(), snapshot, m)
				if err != nil || len(result.Hits) != 10 || result.Hits[9].Key.Int != 9 {
					b.Fatal(result.Hits, err)
				}
			}
		})
	}
}
