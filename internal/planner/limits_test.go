package planner

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
	"github.com/parcelbright/tidewater/test/regression"
)

// distantStore takes 40 ms over each read.
type distantStore struct{ blob.Store }

func (s distantStore) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	time.Sleep(40 * time.Millisecond)
	return s.Store.ReadAt(ctx, name, p, offset)
}

func (s distantStore) Get(ctx context.Context, name string) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return s.Store.Get(ctx, name)
}

func TestCollectionReportsSomeOfManyMissingFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := distantStore{blob.NewMemory()}
		views := view.NewLedger(store, 1)
		next := &view.View{Collection: 1, Number: 1, Frontier: 5, LastRegion: 1000}
		for i := range 1000 {
			file := view.BaseFile(view.FilePrefix(1, 0, 8), i)
			next.Regions = append(next.Regions, view.Region{ID: view.RegionID(i + 1), File: file, Base: 5, Owners: []transport.Addr{"query"}})
		}
		if err := views.Publish(t.Context(), &view.View{Collection: 1}, next); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), storeTimeout)
		defer cancel()
		var missing []string
		err := Collect{Collection: 1, Keep: 1, Holds: new(view.Holds), Missing: &missing}.Do(ctx, store, views)
		if err != nil || len(missing) != len(next.Regions) {
			t.Errorf("it reported %d files, and ended with %v", len(missing), err)
		}
	})
}

func TestSealsStopAddingToARegionThatCannotBeCompacted(t *testing.T) {
	w := settledWorld(t)
	w.fails = func(c Call) bool { return c.Kind == protocol.KindCompactJob }
	w.view().Regions[0].AddedBytes = 100 * maxOverfill
	w.planner().view.Regions[0].AddedBytes = 100 * maxOverfill
	before := w.view().Regions[0].Added
	w.insert(400, 700)
	w.run(time.Minute)
	if gained := w.view().Regions[0].Added - before; gained > 0 {
		regression.Fatalf(t, 158, "a region at 100 times its limit gained %d rows", gained)
	}
}
