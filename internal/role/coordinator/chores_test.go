package coordinator

import (
	"context"
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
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

// Bug 1001.
func TestSweepKeepsTheWrittenKeysOfACollectionWithTakedownsOnRecord(t *testing.T) {
	store := blob.NewMemory()
	err := takedown.NewRecord(store, 1).AddTail(t.Context(), 0, 0, []takedown.Entry{{Time: 5}})
	for _, name := range []string{"logs/1/0/written/a", "logs/1/0/members/a", "logs/2/0/written/a"} {
		err = errors.Join(err, store.Put(t.Context(), name, nil))
	}
	if err := errors.Join(err, sweep(t.Context(), store, &catalog.Catalog{Version: 3})); err != nil {
		t.Fatal(err)
	}
	left, err := store.List(t.Context(), "logs/")
	if err != nil || len(left) != 1 || left[0].Name != "logs/1/0/written/a" {
		t.Fatalf("left %v: %v", left, err)
	}
	err = takedown.Prune(t.Context(), store, func(uint64) hlc.Timestamp { return hlc.Max })
	if err := errors.Join(err, sweep(t.Context(), store, &catalog.Catalog{Version: 3})); err != nil {
		t.Fatal(err)
	}
	if left, _ := store.List(t.Context(), "logs/"); len(left) > 0 {
		t.Errorf("%v outlives the record of takedowns", left)
	}
}

// holdingStore refuses to delete one object.
type holdingStore struct {
	blob.Store
	held string
}

func (s holdingStore) Delete(ctx context.Context, name string) error {
	if name == s.held {
		return errors.New("it is under a legal hold")
	}
	return s.Store.Delete(ctx, name)
}

func TestAFileThatCannotBeDeletedKeepsNoOtherOfADroppedCollection(t *testing.T) {
	store := holdingStore{blob.NewMemory(), catalog.ID(1).Folder() + "files/a"}
	for _, name := range []string{store.held, catalog.ID(1).Folder() + "files/b", catalog.ID(2).Folder() + "files/a", "logs/2/0/a"} {
		if err := store.Put(t.Context(), name, nil); err != nil {
			t.Fatal(err)
		}
	}
	err := sweep(t.Context(), store, &catalog.Catalog{Version: 5})
	files, _ := store.List(t.Context(), "collections/")
	logs, _ := store.List(t.Context(), "logs/")
	if !errors.Is(err, planner.ErrUndeleted) || len(files) != 1 || len(logs) != 0 {
		t.Errorf("the sweep left %v and %v, and returned %v", files, logs, err)
	}
}

// unlistableStore cannot list one folder.
type unlistableStore struct {
	blob.Store
	folder string
}

func (s unlistableStore) List(ctx context.Context, folder string) ([]blob.Object, error) {
	if folder == s.folder {
		return nil, errors.New("access is denied")
	}
	return s.Store.List(ctx, folder)
}

func TestAFolderThatCannotBeListedKeepsNoRowsOfADroppedCollection(t *testing.T) {
	store := unlistableStore{blob.NewMemory(), "logs/"}
	if err := store.Put(t.Context(), catalog.ID(1).Folder()+"files/a", nil); err != nil {
		t.Fatal(err)
	}
	err := sweep(t.Context(), store, &catalog.Catalog{Version: 5})
	if files, _ := store.List(t.Context(), "collections/"); err == nil || len(files) != 0 {
		t.Errorf("the sweep left %v, and returned %v", files, err)
	}
}
