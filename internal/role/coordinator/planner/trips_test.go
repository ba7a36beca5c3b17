package planner

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const trip = 100 * time.Millisecond

// tripStore takes one trip over each request.
type tripStore struct{ blob.Store }

func (s tripStore) Put(ctx context.Context, name string, data []byte) error {
	time.Sleep(trip)
	return s.Store.Put(ctx, name, data)
}

func (s tripStore) Get(ctx context.Context, name string) ([]byte, error) {
	time.Sleep(trip)
	return s.Store.Get(ctx, name)
}

func (s tripStore) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	time.Sleep(trip)
	return s.Store.ReadAt(ctx, name, p, offset)
}

func (s tripStore) List(ctx context.Context, folder string) ([]blob.Object, error) {
	time.Sleep(trip)
	return s.Store.List(ctx, folder)
}

// The trips are the checks, the put, the look for a tombstone, and the store's ID. A follower's are the record's head, its step, and the last two.
func TestAViewIsAnnouncedAfterFourTripsAndReadInFour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, memory := t.Context(), blob.NewMemory()
		store := blob.Bind(tripStore{memory}, "ours")
		views, follower := view.NewLedger(store, 1), view.NewLedger(store, 1)
		file := view.FilePrefix(1, 1, 7) + ".delta"
		first := &view.View{Collection: 1, Number: 1, Stamp: 1}
		next := &view.View{Collection: 1, Number: 2, Stamp: 2, Frontier: 5, Deltas: []view.Delta{{File: file, Through: 5}}}
		err := errors.Join(memory.Put(ctx, blob.ClusterIDObject, []byte("ours")), memory.Put(ctx, file, []byte{1}), views.Publish(ctx, &view.View{Collection: 1}, first))
		if err != nil {
			t.Fatal(err)
		}
		follower.Learn(first)

		start, announced := time.Now(), time.Duration(0)
		err = Publish{Prev: first, Next: next, Announce: func(*view.View) { announced = time.Since(start) }}.Do(ctx, store, views)
		if all := time.Since(start); err != nil || announced != 4*trip || all != 8*trip {
			t.Errorf("it was announced after %d trips, and verified after %d: %v", announced/trip, all/trip, err)
		}
		start = time.Now()
		if _, err := follower.Get(ctx, 2); err != nil || time.Since(start) != 4*trip {
			t.Errorf("it was read in %d trips: %v", time.Since(start)/trip, err)
		}
	})
}
