package sealed

import (
	"fmt"
	"slices"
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

var taggedSchema = &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: dim, Attrs: []schema.Field{
	{Name: "tags", Type: schema.Array, Element: schema.Int64}, {Name: "place", Type: schema.Geometry}, {Name: "tag", Type: schema.Int64},
}}

// taggedRows have two neighbouring tags, one of them twice. A few have too many tags to list, and a line for their place.
func taggedRows(from, to int) segment.Block {
	block := rows(from, to)
	for i, key := range block.Keys {
		tag := func(n int64) schema.Value { return schema.Value{Type: schema.Int64, Int: (key.Int + n) % 500} }
		tags, text := []schema.Value{tag(0), tag(1), tag(0)}, fmt.Sprintf("POINT (%d %d)", key.Int%60, key.Int/60%80)
		if key.Int%1000 == 999 {
			tags, text = append(slices.Repeat(tags, 30), tag(8)), "LINESTRING (0 0, 9 9)"
		}
		place, _ := schema.ParseGeometry(text)
		block.Attrs[i] = schema.AppendAttrs(nil, []schema.Value{schema.ArrayValue(tags), place, tag(0)})
	}
	return block
}

// The shelf begins with a schema that has no attributes, as it does if they are all added later.
func TestArraysAndPointsAreIndexedThroughDeltasAndRepacks(t *testing.T) {
	store, v := blob.NewMemory(), view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	live := rows(0, 100)
	must(t, segment.WriteBase(t.Context(), store, "a", &segment.Region{Centres: rows(0, 4).Vectors, Block: live}))
	shelf := NewHost(store, t.TempDir()).NewShelf(&schema.Schema{Key: taggedSchema.Key, Dim: dim})
	region, err := shelf.Load(t.Context(), &v.Regions[0], vector.L2)
	must(t, err)
	regions := []*Region{region}
	defer shelf.Close(regions)
	advance := func(added segment.Block, deleted []schema.Key) {
		delta := view.Delta{File: fmt.Sprint("d", v.Frontier), After: v.Frontier, Through: v.Frontier + 1}
		var changed []segment.Changed
		for _, key := range deleted {
			changed = append(changed, segment.Changed{Key: key, Time: delta.Through})
		}
		must(t, segment.WriteDelta(t.Context(), store, delta.File, changed, []segment.Section{{Region: 1, Block: added}}))
		v.Frontier, v.Deltas = delta.Through, append(v.Deltas, delta)
		must(t, shelf.Advance(t.Context(), regions, &v, v.Frontier))
		live.Retain(func(i int) bool { return !slices.Contains(deleted, live.Keys[i]) })
		for i := range added.Len() {
			live.Add(added.Row(i), 0)
		}
	}
	check := func(when string, mostTested int) {
		for _, source := range []string{
			"array_contains(tags, 7)", "array_contains_any(tags, [7, 8, 300])", "array_contains(tags, 7) or array_contains(tags, 8)",
			"array_contains_all(tags, [7, 8])", "array_contains(tags, 7) and tag == 6", "st_dwithin(place, 'POINT (5 5)', 120000)",
			"st_within(place, 'POLYGON ((3 3, 9 3, 3 9, 3 3))') and tags is not null",
		} {
			e, err := filter.Parse(source, taggedSchema, nil)
			must(t, err)
			var got, want []schema.Key
			for i, key := range live.Keys {
				if e.Match(key, live.Attrs[i]) {
					want = append(want, key)
				}
			}
			var r Reader
			result, err := r.Read(t.Context(), shelf.Snapshot(regions, &v), wholeRegionSearch(e, 100))
			must(t, err)
			for _, hit := range result.Hits {
				got = append(got, hit.Key)
			}
			slices.SortFunc(got, schema.Key.Compare)
			if len(want) == 0 || !slices.Equal(got, want) || r.filtering.matches > mostTested {
				t.Errorf("%s, %s tested %d rows and gave %v, want %v", when, source, r.filtering.matches, got, want)
			}
		}
	}
	advance(taggedRows(100, 4000), nil)
	shelf.Declare(taggedSchema, []string{"tags", "place", "tag"})
	shelf.Index(region)
	check("at first", 500) // No list has the marks of a second operand until a search has combined them.
	shelf.Index(region)
	advance(taggedRows(4000, 4600), nil)
	check("after a delta", 100)
	advance(taggedRows(4600, 4610), rows(1000, 3500).Keys)
	before := region.codes.Load().Index
	shelf.Shed(regions, []*Snapshot{shelf.Snapshot(regions, &v)})
	if region.codes.Load().Index == before {
		t.Fatal("set-up: the region was not repacked")
	}
	check("after a repack", 100)
}

func wholeRegionSearch(e *filter.Expr, limit int) *protocol.ReadSealed {
	request := read.Request{Source: read.Source{Vector: rows(0, 1).Vectors}, Filter: e, Collector: read.Collector{Limit: limit}}
	return &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}, Request: request}
}

// BenchmarkRareValues searches a region of 50,000 rows, of which 50 to 300 pass.
func BenchmarkRareValues(b *testing.B) {
	store, v := blob.NewMemory(), view.View{Frontier: 1, Regions: []view.Region{{ID: 1, File: "a", Base: 1}}}
	must(b, segment.WriteBase(b.Context(), store, "a", &segment.Region{Centres: rows(0, 4).Vectors, Block: taggedRows(0, 50_000)}))
	shelf := NewHost(store, b.TempDir()).NewShelf(taggedSchema)
	region, err := shelf.Load(b.Context(), &v.Regions[0], vector.L2)
	must(b, err)
	defer shelf.Close([]*Region{region})
	for _, state := range []string{"unindexed", "indexed"} {
		snapshot := shelf.Snapshot([]*Region{region}, &v)
		for _, source := range []string{"tag in [206, 207]", "array_contains(tags, 207)", "array_contains_any(tags, [207, 208])", "st_dwithin(place, 'POINT (30 40)', 120000)"} {
			e, err := filter.Parse(source, taggedSchema, nil)
			must(b, err)
			b.Run(state+"/"+source, func(b *testing.B) {
				r, search := Reader{Patient: true}, wholeRegionSearch(e, 10)
				for b.Loop() {
					_, err := r.Read(b.Context(), snapshot, search)
					must(b, err)
				}
			})
		}
		shelf.Index(region)
	}
}
