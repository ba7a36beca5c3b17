package sealed

import (
	"fmt"
	"math"
	"math/rand/v2"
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

// loadKeys loads rows with some keys, in that order, into regions of up to perRegion rows.
func loadKeys(t *testing.T, s *schema.Schema, keys []schema.Key, perRegion int) (*Snapshot, []protocol.RegionCells) {
	store, v, vec := blob.NewMemory(), &view.View{Frontier: 1}, make([]float32, s.Dim)
	shelf := NewHost(store, t.TempDir()).NewShelf(s)
	var regions []*Region
	var asked []protocol.RegionCells
	for chunk := range slices.Chunk(keys, perRegion) {
		region := &segment.Region{Centres: vec}
		for _, key := range chunk {
			region.Add(schema.Row{Key: key, Vector: vec}, 0)
		}
		spec := view.Region{ID: view.RegionID(len(regions) + 1), File: fmt.Sprint(len(regions)), Base: 1}
		must(t, segment.WriteBase(t.Context(), store, spec.File, region))
		r, err := shelf.Load(t.Context(), &spec, vector.L2)
		must(t, err)
		v.Regions, regions, asked = append(v.Regions, spec), append(regions, r), append(asked, protocol.RegionCells{ID: spec.ID})
	}
	t.Cleanup(func() { shelf.Close(regions) })
	return shelf.Snapshot(regions, v), asked
}

func TestAScanGivesTheLowestKeysThatPass(t *testing.T) {
	for keyType, filters := range map[schema.Type][]string{
		schema.Int64: {
			"", "id > 17", "id >= -5 and id <= 5", "id < -2400", "100 < id and (id < 200 and id != 150)", "id > 5 and id < 3", "id % 700 == 1",
			"id > 2000 or id < -2490", "not (id < 0)", "id > 2.5", "id >= 9223372036854775807", "id < -9223372036854775807",
		},
		schema.String: {"", `id > "17"`, `id >= "" and id <= "-1001"`, `id > "5" and id < "3"`, `id like "%77"`, `not (id < "9")`},
	} {
		s := &schema.Schema{Key: schema.Field{Name: "id", Type: keyType, MaxLength: 32}, Dim: 2}
		keys := []schema.Key{{Int: math.MinInt64}, {Int: math.MaxInt64}}
		for _, n := range rand.New(rand.NewPCG(1, 1)).Perm(5000) {
			keys = append(keys, schema.Key{Int: int64(n - 2500)})
		}
		if keyType == schema.String {
			for i, key := range keys {
				keys[i] = schema.Key{Str: fmt.Sprint(key.Int)}
			}
		}
		snapshot, regions := loadKeys(t, s, keys, 700)
		slices.SortFunc(keys, schema.Key.Compare)
		for _, source := range filters {
			which, err := filter.Parse(source, s, nil)
			must(t, err)
			for _, c := range []struct{ limit, excluded int }{{1, 0}, {10, 0}, {10, 1000}, {300, 3}, {500, 0}, {700, 1000}, {6000, 0}} {
				q := read.Request{
					Source:     read.Source{From: read.AllRows},
					Filter:     which,
					Collector:  read.Collector{Limit: c.limit},
					Visibility: read.Visibility{Exclude: keys[:c.excluded]},
				}
				result, err := (&Reader{Patient: true}).Read(t.Context(), snapshot, &protocol.ReadSealed{Regions: regions, Request: q})
				must(t, err)
				want := slices.DeleteFunc(slices.Clone(keys[c.excluded:]), func(key schema.Key) bool { return !which.Match(key, nil) })
				want = want[:min(len(want), c.limit)]
				if !slices.EqualFunc(result.Hits, want, func(hit read.Hit, key schema.Key) bool { return hit.Key == key }) {
					t.Errorf("%q, %+v: got %d rows, which are not the %d lowest", source, c, len(result.Hits), len(want))
				}
			}
		}
	}
}

func TestAScanTestsFewRowsAndUsesIndexesOnlyIfItMust(t *testing.T) {
	const rows = 200_000
	s := &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: 2}
	var keys []schema.Key
	for _, n := range rand.New(rand.NewPCG(1, 1)).Perm(rows) {
		keys = append(keys, schema.Key{Int: int64(n)})
	}
	snapshot, regions := loadKeys(t, s, keys, rows/20)
	scan := func(source string, first int64) (work int64) {
		which, err := filter.Parse(source, s, nil)
		must(t, err)
		reader := Reader{Patient: true}
		result, err := reader.Read(t.Context(), snapshot, &protocol.ReadSealed{Regions: regions, Request: read.Scan(which, 10)})
		if err != nil || result.Hits[0].Key.Int != first {
			t.Fatalf("%q: %v, %v", source, result.Hits, err)
		}
		return reader.meter.Work()
	}
	// Each row that is tested costs at least 16 units of work.
	if work := scan("id > 150000", 150_001); work > rows || len(snapshot.shelf.demand.specs()) > 0 {
		t.Errorf("an iterator's page took %d units of work, and asked for the indexes %v", work, snapshot.shelf.demand.specs())
	}
	unindexed := scan("id % 100000 == 7", 7)
	for _, p := range snapshot.parts {
		snapshot.shelf.Index(p.region)
	}
	if indexed := scan("id % 100000 == 7", 7); indexed > unindexed/2 {
		t.Errorf("a filter that two rows pass took %d units of work with an index, and %d without", indexed, unindexed)
	}
}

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
		m := &protocol.ReadSealed{Regions: []protocol.RegionCells{{ID: 1}}, Request: read.Request{
			Source:     read.Source{From: read.AllRows},
			Filter:     which,
			Collector:  read.Collector{Limit: 10},
			Projection: read.Projection{WantAttrs: true},
		}}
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
