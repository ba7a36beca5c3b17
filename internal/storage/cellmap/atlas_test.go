package cellmap

import (
	"errors"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestOpen(t *testing.T) {
	store := blob.NewMemory()
	regions := []view.Region{{ID: 3, File: "a"}, {ID: 5, File: "stray", Normalized: true}, {ID: 8, File: "b"}}
	for file, centres := range map[string][]float32{"a": {0, 0, 0, 1}, "b": {9, 0, 9, 1}} {
		if err := segment.WriteBase(t.Context(), store, file, &segment.Region{Centres: centres}); err != nil {
			t.Fatal(err)
		}
	}
	cache := NewCache(store)
	for range 2 * keepFor {
		a, err := cache.Open(t.Context(), regions, 2, vector.L2)
		if err != nil {
			t.Fatal(err)
		}
		tag := a.Tag(a.Table.Nearest([]float32{8, 2}))
		if tag != (schema.Tag{Region: 8, Cell: 1}) || !slices.Equal(a.Strays, []view.RegionID{5}) {
			t.Fatalf("tag %v, strays %v", tag, a.Strays)
		}
		for tag, want := range map[schema.Tag]bool{tag: true, {Region: 8, Cell: 2}: false, {Region: 5}: false, {Region: 9}: false} {
			if _, found := a.Find(tag); found != want {
				t.Fatalf("Find(%v) = %v", tag, found)
			}
		}
		if err := store.Delete(t.Context(), "a"); err != nil { // so it must come from the cache
			t.Fatal(err)
		}
	}
}

// writeRegions stores n regions of one cell each, with IDs from first.
func writeRegions(t testing.TB, store blob.Store, first, n, dim int) (regions []view.Region) {
	source := workload.New(workload.Config{Seed: 1, Dim: dim})
	for id := first; id < first+n; id++ {
		r := view.Region{ID: view.RegionID(id), File: view.FilePrefix(1, 1, uint64(id))}
		if err := segment.WriteBase(t.Context(), store, r.File, &segment.Region{Centres: source.Row(uint64(id))}); err != nil {
			t.Fatal(err)
		}
		regions = append(regions, r)
	}
	return regions
}

// An index node opens the same view less one region or another, and drafts that reuse IDs.
func TestOpenFollowsAnyChangeOfRegions(t *testing.T) {
	const dim, count = 768, 3000 // enough for the table to group them
	store, source := blob.NewMemory(), workload.New(workload.Config{Seed: 1, Dim: dim})
	all, cache := writeRegions(t, store, 1, count+1, dim), NewCache(store)
	regions, rival := all[:count], slices.Clone(all[:count])
	rival[count-1].File = all[count].File
	for round, c := range []struct {
		regions []view.Region
		row     uint64
		want    view.RegionID
	}{{regions, 5, 5}, {regions[5:], 6, 6}, {regions, 5, 5}, {rival, count + 1, count}, {regions, count, count}, {regions[:9], 7, 7}, {regions, 99, 99}} {
		a, err := cache.Open(t.Context(), c.regions, dim, vector.L2)
		if err != nil {
			t.Fatal(err)
		}
		if nearest := a.Table.Nearest(source.Row(c.row)); a.Tag(nearest).Region != uint32(c.want) || nearest.Distance > 0.1 {
			t.Fatalf("round %d: row %d is tagged %v, at a distance of %v", round, c.row, a.Tag(nearest), nearest.Distance)
		}
		if n := a.Nearer(source.Row(c.row), 0.1); n != 1 {
			t.Fatalf("round %d: %d regions lie at row %d", round, n, c.row)
		}
		for i, r := range c.regions {
			if position, cells := a.Locate(r.ID); position != i || cells != 1 {
				t.Fatalf("round %d: region %d is at %d with %d cells", round, r.ID, position, cells)
			}
		}
		for _, r := range c.regions { // so that they must come from the cache
			_ = store.Delete(t.Context(), r.File)
		}
	}
}

// BenchmarkNextView times a gateway's work for a view that replaces 4 of 86,000 regions of 768 dimensions.
// The regions have one cell each, so it leaves out encoding the new ones' centroids.
func BenchmarkNextView(b *testing.B) {
	const dim, count, replaced = 768, 86_000, 4
	store := blob.NewMemory()
	regions, cache := writeRegions(b, store, 1, count, dim), NewCache(store)
	open := func() {
		if _, err := cache.Open(b.Context(), regions, dim, vector.L2); err != nil {
			b.Fatal(err)
		}
	}
	open()
	for next := count + 1; b.Loop(); next += replaced {
		b.StopTimer()
		regions = append(regions[replaced:], writeRegions(b, store, next, replaced, dim)...)
		b.StartTimer()
		open()
	}
}

func TestARegionWithADamagedFileIsAStrayUntilItCanBeRead(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	regions := writeRegions(t, store, 1, 4, 2)
	flipped, short, missing := regions[0].File, regions[1].File, regions[3].File
	data, err := store.Get(ctx, flipped)
	altered := slices.Clone(data)
	altered[20] ^= 1
	err = errors.Join(err, store.Delete(ctx, flipped), store.Delete(ctx, short), store.Delete(ctx, missing),
		store.Put(ctx, flipped, altered), store.Put(ctx, short, data[:len(data)/2]))
	if err != nil {
		t.Fatal(err)
	}
	cache := NewCache(store)
	expect := func(routed, strays []view.RegionID, damaged ...string) {
		t.Helper()
		a, err := cache.Open(ctx, regions, 2, vector.L2)
		if err != nil || !slices.Equal(a.Regions, routed) || !slices.Equal(a.Strays, strays) || !slices.Equal(a.Damaged, damaged) {
			t.Fatalf("%+v, %v", a, err)
		}
	}
	expect([]view.RegionID{3}, []view.RegionID{1, 2, 4}, flipped, short, missing)
	if err := store.Put(ctx, missing, data); err != nil {
		t.Fatal(err)
	}
	expect([]view.RegionID{3, 4}, []view.RegionID{1, 2}, flipped, short)
}

func TestAStoreThatIsNotMountedHasNoDamagedFiles(t *testing.T) {
	regions := writeRegions(t, blob.NewMemory(), 1, 2, 2)
	_, err := NewCache(blob.Bind(blob.NewMemory(), "cluster")).Open(t.Context(), regions, 2, vector.L2)
	if !errors.Is(err, blob.ErrWrongStore) || errors.Is(err, segment.ErrDamaged) {
		t.Fatal(err)
	}
}
