package coordinator

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/catalog"
)

func TestSweepTakesOnlyDroppedCollections(t *testing.T) {
	// Collection 1 was dropped, 10 lives, and 12 is newer than this catalog.
	c := &catalog.Catalog{Version: 11, Collections: []*catalog.Collection{{ID: 10}}}
	stays := map[string]bool{
		catalog.ID(1).Folder() + "files/a": false, "logs/1/0/a": false,
		catalog.ID(10).Folder() + "files/a": true, "logs/10/1/a": true,
		catalog.ID(12).Folder() + "files/a": true, "logs/notes": true,
	}
	store := blob.NewMemory()
	for name := range stays {
		if err := store.Put(t.Context(), name, nil); err != nil {
			t.Fatal(err)
		}
	}
	if err := sweep(t.Context(), store, c); err != nil {
		t.Fatal(err)
	}
	for name, want := range stays {
		if _, err := store.Get(t.Context(), name); (err == nil) != want {
			t.Errorf("%s: %v", name, err)
		}
	}
}
