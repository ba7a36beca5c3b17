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

func TestIndexesAreMadeAfterTheFirstSearchUnlessDeclaredAndDroppedWhenIdle(t *testing.T) {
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
	wanted := 0
	shelf.IndexWanted = func() { wanted++ }
	// matched returns how many rows a quick Reader had to test in order to find the one that passes.
	matched := func(source string) int {
		e, err := filter.Parse(source, def, nil)
		must(t, err)
		m := &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}, Request: read.Request{Vector: rows(0, 1).Vectors, Limit: 2, Filter: e}}
		var r Reader
		result, err := r.Read(t.Context(), shelf.Snapshot([]*Region{region}, &v), m)
		if err != nil || len(result.Hits) != 1 || result.Hits[0].Key.Int != 5 {
			t.Fatalf("%s gives %v, %v", source, result.Hits, err)
		}
		return r.filtering.matches
	}
	shelf.Declare([]string{"price"})
	for round := 1; round <= 2; round++ {
		shelf.Index(region)
		before := region.Bytes()
		if price, seller := matched("price == 5"), matched("seller == 5"); price != 1 || seller != 1000 || region.Bytes() != before {
			t.Errorf("the first searches tested %d rows by price and %d by seller", price, seller)
		}
		shelf.Index(region)
		if seller := matched("seller == 5"); seller != 1 || wanted != round || region.Bytes() <= before {
			t.Errorf("a later search tested %d rows, after %d requests for an index", seller, wanted)
		}
		for _, use := range shelf.demand.operands {
			use.lastUsed -= idleSeconds
		}
	}
}
