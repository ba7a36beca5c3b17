package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// pagedStore lists one name a second, as S3 does ten thousand.
type pagedStore struct{ blob.Store }

func (s pagedStore) List(ctx context.Context, folder string) ([]blob.Object, error) {
	objects, err := s.Store.List(ctx, folder)
	for range objects {
		if err := wait.Sleep(ctx, time.Second); err != nil {
			return nil, err
		}
		wait.Progress(ctx, 0)
	}
	return objects, err
}

// uncollectedStore has so many views, and an old file for each.
func uncollectedStore(t *testing.T, views view.Number) blob.Store {
	store := blob.NewMemory()
	ledger := view.NewLedger(store, 1)
	for prev := (&view.View{Collection: 1}); prev.Number < views; {
		next := &view.View{Collection: 1, Number: prev.Number + 1, Oldest: prev.Number + 1, Cutoff: prev.Number + 1}
		if err := errors.Join(ledger.Publish(t.Context(), prev, next), store.Put(t.Context(), view.FilePrefix(1, prev.Number, 7), nil)); err != nil {
			t.Fatal(err)
		}
		prev = next
	}
	return pagedStore{store}
}

func TestOldFilesAreDeletedHoweverLongTheirListingTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const views = 3000
		store := uncollectedStore(t, views)
		calls := newCalls(t.Context(), func(ctx context.Context, call planner.Call) (any, error) {
			return nil, call.Request.(planner.Collect).Do(ctx, store, view.NewLedger(store, 1))
		}, nil)
		defer calls.close()
		for range 3 {
			calls.start(planner.Call{Request: planner.Collect{Collection: 1, Keep: views, Holds: new(view.Holds)}, Timeout: storeTimeout})
			if r := <-calls.results; r.err != nil {
				t.Fatal(r.err)
			}
		}
		if left, err := store.List(t.Context(), catalog.ID(1).Folder()); err != nil || len(left) > 64+views/64+1 {
			t.Errorf("%d objects are left, beyond a block of views, the tombstones and a spare: %v", len(left), err)
		}
	})
}

func TestTheNewestViewIsFoundHoweverManyCameBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, log := uncollectedStore(t, 300), slog.New(slog.DiscardHandler)
		if v, err := planner.Resume(t.Context(), store, view.NewLedger(store, 1), nil, 1, log); err != nil || v.Number != 300 {
			t.Errorf("a coordinator starts from %v: %v", v, err)
		}
		if v, err := cluster.NewState(store, nil, log).Views(1).Latest(t.Context()); err != nil || v.Number != 300 {
			t.Errorf("another node starts from %v: %v", v, err)
		}
	})
}

func TestOldFilesThatCannotBeListedAreReported(t *testing.T) {
	d := &driver{collection: &catalog.Collection{Name: "c"}}
	d.noteCollected(context.DeadlineExceeded)
	late := time.Now().Add(2 * undeletedGrace)
	if problems := d.erasureProblems(late); len(problems) != 1 || problems[0].Kind != "erasure_stuck" {
		t.Errorf("it reports %v", problems)
	}
	d.noteCollected(planner.ErrHeld)
	if problems := d.erasureProblems(late); len(problems) > 0 {
		t.Errorf("a hold is reported: %v", problems)
	}
}
