package admin

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// fullStore has room only for empty objects.
type fullStore struct{ blob.Store }

func (s fullStore) Put(ctx context.Context, name string, data []byte) error {
	if len(data) > 0 {
		return syscall.ENOSPC
	}
	return s.Store.Put(ctx, name, data)
}

func TestASnapshotHoldsItsViewsFilesOrElseAll(t *testing.T) {
	ctx, v := t.Context(), &view.View{Collection: 1, Deltas: []view.Delta{{File: "a"}}}
	for full, store := range map[bool]blob.Store{false: blob.NewMemory(), true: fullStore{blob.NewMemory()}} {
		h := &hold{server: &Server{Node: cluster.Node{Store: store}}, collection: 1, holder: 7}
		if err := h.renew(ctx); err != nil {
			t.Fatal(err)
		}
		if err := h.narrow(ctx, v); err != nil {
			t.Fatal(err)
		}
		objects, _ := store.List(ctx, view.FileFolder(1))
		held, err := new(view.Holds).Read(ctx, store, 1, objects, time.Now())
		if all := len(held.From) > 0; err != nil || all != full || !all && !held.Lists("a") || held.Lists("b") {
			t.Errorf("in a store that is full (%v), it holds %+v: %v", full, held, err)
		}
		h.release(ctx)
		if left, _ := store.List(ctx, view.FileFolder(1)); len(left) > 0 {
			t.Errorf("%v are left", left)
		}
	}
}
