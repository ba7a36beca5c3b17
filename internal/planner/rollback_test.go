package planner

import (
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/internal/blob"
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
