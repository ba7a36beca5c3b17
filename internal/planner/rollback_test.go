package planner

import (
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
)

func TestNothingIsCollectedFromAStoreThatWasRolledBack(t *testing.T) {
	ctx, mount := t.Context(), &struct{ blob.Store }{blob.NewMemory()}
	views := view.NewLedger(mount, 1)
	err := views.Publish(ctx, &view.View{Collection: 1}, &view.View{Collection: 1, Number: 1, Cutoff: 1})
	if err == nil {
		_, err = views.Latest(ctx)
	}
	mount.Store = blob.NewMemory()
	file := view.FilePrefix(1, 0, 7) + ".base"
	if err := errors.Join(err, mount.Put(ctx, file, nil)); err != nil {
		t.Fatal(err)
	}
	if err := (Collect{Collection: 1, Keep: 1, Holds: new(view.Holds)}).Do(ctx, mount, views); !errors.Is(err, blob.ErrRolledBack) {
		t.Errorf("got %v, want %v", err, blob.ErrRolledBack)
	}
	if _, err := mount.Get(ctx, file); err != nil {
		t.Error(err)
	}
}

func TestAViewIsNotPublishedWithoutItsNewFiles(t *testing.T) {
	ctx, store, file := t.Context(), blob.NewMemory(), view.FilePrefix(1, 0, 7)+".delta"
	views := view.NewLedger(store, 1)
	publish := Publish{
		Prev: &view.View{Collection: 1},
		Next: &view.View{Collection: 1, Number: 1, Frontier: 5, LastRegion: 1,
			Regions: []view.Region{{ID: 1, File: view.BaseFile(view.FilePrefix(1, 0, 8), 0), Owners: []transport.Addr{"query"}}},
			Deltas:  []view.Delta{{File: file, Through: 5}},
		},
	}
	for _, missing := range []string{publish.Next.Regions[0].File, file} {
		if err := publish.Do(ctx, store, views); !errors.Is(err, blob.ErrRolledBack) {
			t.Fatalf("without %s: got %v, want %v", missing, err, blob.ErrRolledBack)
		}
		if _, err := views.Get(ctx, 1); !errors.Is(err, blob.ErrNotFound) {
			t.Fatalf("without %s the view was published: %v", missing, err)
		}
		if err := store.Put(ctx, missing, []byte("rows")); err != nil {
			t.Fatal(err)
		}
	}
	if err := publish.Do(ctx, store, views); err != nil {
		t.Error(err)
	}
}

func TestCollectionReportsTheFilesThatAPublishedViewLacks(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	base, delta := view.BaseFile(view.FilePrefix(1, 0, 8), 0), view.FilePrefix(1, 0, 7)+".delta"
	views := view.NewLedger(store, 1)
	next := &view.View{Collection: 1, Number: 1, Frontier: 5, LastRegion: 1,
		Regions: []view.Region{{ID: 1, File: base, Owners: []transport.Addr{"query"}}},
		Deltas:  []view.Delta{{File: delta, Through: 5}},
	}
	if err := errors.Join(store.Put(ctx, base, []byte("rows")), views.Publish(ctx, &view.View{Collection: 1}, next)); err != nil {
		t.Fatal(err)
	}
	var missing []string
	if err := (Collect{Collection: 1, Keep: 1, Holds: new(view.Holds), Missing: &missing}).Do(ctx, store, views); err != nil {
		t.Fatal(err)
	}
	if len(missing) != 1 || missing[0] != delta {
		t.Errorf("got %v, want only %s", missing, delta)
	}
}
