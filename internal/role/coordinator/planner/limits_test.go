package planner

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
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
		t.Fatalf("a region at 100 times its limit gained %d rows", gained)
	}
}

// setAddedBytes makes the first region seem to have gained so much, and returns it.
func (w *world) setAddedBytes(bytes int) view.Region {
	w.view().Regions[0].AddedBytes = bytes
	w.planner().view.Regions[0].AddedBytes = bytes
	return w.view().Regions[0]
}

// Bug 158. The world checks the rows of every view.
func TestWritesAreSealedBesideAnOvergrownRegionUntilItIsCompacted(t *testing.T) {
	for name, rows := range map[string]int64{"among others": 300, "alone": 20} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.fill(rows)
			w.run(time.Minute)
			w.fails = func(c Call) bool { return c.Kind == protocol.KindCompactJob }
			r := w.setAddedBytes(1 << 30)
			w.insert(1000, 1300)
			w.untilSealed(time.Minute)
			full := *w.view().Region(r.ID)
			w.expect(full.Overgrown(), "the region should have passed its limit")

			w.insert(1300, 1600)
			w.delete(0, rows/2)
			w.untilSealed(5 * time.Second)
			w.run(time.Minute)
			w.expect(w.view().Region(r.ID).Added == full.Added, "it gained more rows")
			listed := w.planner().Health().Overgrown
			w.expect(len(listed) == 1 && listed[0].ID == r.ID && listed[0].Err != nil, "the planner reports %v", listed)

			w.fails = nil
			w.until("it is compacted", time.Minute, func() bool { return w.view().Region(r.ID) == nil })
			w.expect(len(w.planner().Health().Overgrown) == 0, "it is still reported")
		})
	}
}

// Bug 158. The first job traces its centroids to those of the region, which later rows are not compared with.
func TestACompactionIsRepeatedIfARegionBecomesOvergrownMeanwhile(t *testing.T) {
	w := settledWorld(t)
	w.delay(protocol.KindCompactJob, "", 8*time.Second)
	r := w.setAddedBytes(1 << 30)
	before := len(w.started(protocol.KindCompactJob))
	w.insert(1000, 1300)
	w.until("a job is sent", 5*time.Second, func() bool { return len(w.started(protocol.KindCompactJob)) > before })
	w.until("the region is overgrown", 5*time.Second, func() bool { return w.view().Region(r.ID).Overgrown() })
	outdated := func(file string) bool {
		return slices.ContainsFunc(w.started(protocol.KindCompactJob)[before:], func(c Call) bool {
			job := c.Request.(protocol.CompactJob)
			input := job.View.Region(r.ID)
			return file == view.BaseFile(job.Prefix, 0) && input != nil && !input.Overgrown()
		})
	}
	w.until("it is compacted", 2*time.Minute, func() bool {
		for _, region := range w.view().Regions {
			w.expect(!outdated(region.File), "region %d came from a job that took no account of it", region.ID)
		}
		return w.view().Region(r.ID) == nil
	})
}

// Bug 158. Each region that became overgrown had every compaction begin again, so none was ever committed.
func TestACompactionIsCommittedWhileRegionsKeepBecomingOvergrown(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(1500)
	w.run(time.Minute)
	w.delay(protocol.KindCompactJob, "", 8*time.Second)
	first := w.setAddedBytes(2 << 30)
	for key := int64(2000); w.view().Region(first.ID) != nil; key += 300 {
		w.expect(key < 5000, "the region has not been compacted")
		if i := slices.IndexFunc(w.view().Regions, func(r view.Region) bool { return !r.Overgrown() }); i >= 0 {
			w.view().Regions[i].AddedBytes, w.planner().view.Regions[i].AddedBytes = 1<<30, 1<<30
		}
		w.insert(key, key+300)
		w.run(5 * time.Second)
	}
	w.expect(w.unreachable() == 0, "some rows are missed")
}
