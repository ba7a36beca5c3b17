package planner

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// firstView returns a view of one region, whose file is in no store.
func firstView() *view.View {
	region := view.Region{ID: 1, File: view.BaseFile(view.FilePrefix(1, 0, 8), 0), Base: 5, Owners: []transport.Addr{"query"}}
	return &view.View{Collection: 1, Number: 1, Frontier: 5, LastRegion: 1, Regions: []view.Region{region}}
}

// Bug 1500.
func TestAFenceStopsAViewThatWasDraftedBeforeIt(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	fence, err := Fence(ctx, store, view.NewLedger(store, 1), 7)
	if err != nil || fence.Number != 1 || fence.Frontier != 0 {
		t.Fatalf("the fence is %+v, with error %v", fence, err)
	}
	if err := view.NewLedger(store, 1).Publish(ctx, &view.View{Collection: 1}, firstView()); !errors.Is(err, blob.ErrExists) {
		t.Errorf("got %v, want %v", err, blob.ErrExists)
	}
}

func TestAFenceLeavesAViewThatLacksItsFilesToBeUndone(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	views := view.NewLedger(store, 1)
	if err := views.Publish(ctx, &view.View{Collection: 1}, firstView()); err != nil {
		t.Fatal(err)
	}
	if _, err := Fence(ctx, store, views, 7); !errors.Is(err, blob.ErrRolledBack) {
		t.Errorf("got %v, want %v", err, blob.ErrRolledBack)
	}
	if v, err := Resume(ctx, store, views, nil, 8, slog.New(slog.DiscardHandler)); err != nil || v.Reverted != 2 {
		t.Errorf("a new planner starts from %+v, with error %v", v, err)
	}
}
