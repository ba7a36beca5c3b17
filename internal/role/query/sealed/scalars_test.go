package sealed

import (
	"fmt"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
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
		m := &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}, Request: read.Request{Source: read.Source{Vector: rows(0, 1).Vectors}, Filter: e, Collector: read.Collector{Limit: 2}}}
		var r Reader
		result, err := r.Read(t.Context(), shelf.Snapshot([]*Region{region}, &v), m)
		if err != nil || len(result.Hits) != 1 || result.Hits[0].Key.Int != 5 {
			t.Fatalf("%s gives %v, %v", source, result.Hits, err)
		}
		return r.filtering.matches
	}
	shelf.Declare(shelf.schema, []string{"price"})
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

// Bug 170: the next view waited until every row had been ranked, for every operand that a search had named.
func TestACostlyIndexIsMadeInStepsAndHoldsUpNoDelta(t *testing.T) {
	const base, added = 1200, 1200 // Each is over twice the work of one step.
	def := &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: dim, Attrs: []schema.Field{{Name: "j", Type: schema.JSON}}}
	wide := func(from, to int) segment.Block {
		block := rows(from, to)
		for i, key := range block.Keys {
			document := fmt.Appendf(nil, `{"n":%d,"text":"%s"}`, key.Int, strings.Repeat("x", 60_000))
			block.Attrs[i] = schema.AppendAttrs(nil, []schema.Value{{Type: schema.JSON, Bytes: document}})
		}
		return block
	}
	store, v := blob.NewMemory(), view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	must(t, segment.WriteBase(t.Context(), store, "a", &segment.Region{Centres: rows(0, 4).Vectors, Block: wide(0, base)}))
	shelf := NewHost(store, t.TempDir()).NewShelf(def)
	region, err := shelf.Load(t.Context(), &v.Regions[0], vector.L2)
	must(t, err)
	regions := []*Region{region}
	defer shelf.Close(regions)
	check := func(when string, key int64, wantIndexes int) {
		t.Helper()
		e, err := filter.Parse(fmt.Sprintf(`j["n"] == %d and id >= 0`, key), def, nil)
		must(t, err)
		m := &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}, Request: read.Request{Source: read.Source{Vector: rows(0, 1).Vectors}, Filter: e, Collector: read.Collector{Limit: 2}}}
		result, err := (&Reader{Patient: true}).Read(t.Context(), shelf.Snapshot(regions, &v), m)
		if err != nil || len(result.Hits) != 1 || result.Hits[0].Key.Int != key {
			t.Fatalf("%s, the search gives %v, %v", when, result.Hits, err)
		}
		if indexes := len(region.codes.Load().scalars); indexes != wantIndexes {
			t.Fatalf("%s, there are %d indexes, want %d", when, indexes, wantIndexes)
		}
	}
	finish := func() {
		for steps := 0; shelf.Index(region); steps++ {
			if steps > 10 {
				t.Fatal("the index is never finished")
			}
		}
	}
	advance := func(from, to int) {
		delta := view.Delta{File: fmt.Sprint("d", from), After: v.Frontier, Through: v.Frontier + 1}
		must(t, segment.WriteDelta(t.Context(), store, delta.File, nil, []segment.Section{{Region: 1, Block: wide(from, to)}}))
		v.Frontier, v.Deltas = delta.Through, append(v.Deltas, delta)
		must(t, shelf.Advance(t.Context(), regions, &v, v.Frontier))
	}
	check("at first", 5, 0)
	if !shelf.Index(region) {
		t.Fatal("one step did all the work")
	}
	check("after one step", 5, 1)
	advance(base, base+5)
	finish()
	check("once it is finished", base+4, 2)
	advance(base+5, base+10)
	check("after a small delta", base+9, 2)
	advance(base+10, base+added)
	check("after a large delta", base+added-1, 1)
	finish()
	check("once it has been made again", base+added-1, 2)
}
