package atlas

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/view"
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
