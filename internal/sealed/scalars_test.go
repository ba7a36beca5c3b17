package sealed

import (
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

func TestNoSearchWaitsForADeclaredFieldAndOthersAreDroppedWhenIdle(t *testing.T) {
	def := &schema.Schema{
		Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: dim,
		Attrs: []schema.Field{{Name: "price", Type: schema.Int64}, {Name: "seller", Type: schema.Int64}},
	}
	block := rows(0, 1000)
	for i := range block.Attrs {
		n := schema.Value{Type: schema.Int64, Int: int64(i)}
		block.Attrs[i] = schema.AppendAttrs(nil, []schema.Value{n, n})
	}
	store, v := blob.NewMemory(), view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	must(t, segment.WriteBase(t.Context(), store, "a", &segment.Region{Centres: rows(0, 4).Vectors, Block: block}))
	shelf := NewHost(store, t.TempDir()).NewShelf(def)
	region, err := shelf.Load(t.Context(), &v.Regions[0], vector.L2)
	must(t, err)
	defer shelf.Close([]*Region{region})
	coded := func(source string) int {
		e, err := filter.Parse(source, def, nil)
		must(t, err)
		m := &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}, Request: read.Request{Vector: rows(0, 1).Vectors, Limit: 1, Filter: e}}
		var r Reader
		_, err = r.Read(t.Context(), shelf.Snapshot([]*Region{region}, &v), m)
		must(t, err)
		return r.sifting.coded
	}
	shelf.Declare([]string{"price"})
	for range 2 {
		shelf.Index(region)
		if price, seller := coded("price < 5"), coded("seller == 5"); price != 0 || seller != 1000 {
			t.Errorf("searches coded %d rows by price and %d by seller", price, seller)
		}
		for _, x := range region.codes.Load().scalars.all() {
			x.used.Add(-scalarIdle - 1)
		}
	}
}
