package planner

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/archive"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// keepChanges alters the collection, as far as the elected planner and later ones know.
func (w *world) keepChanges(retention time.Duration) {
	altered := *w.collection
	altered.Properties.ChangeRetentionSeconds = int64(retention.Seconds())
	altered.Epoch++
	w.collection = &altered
	w.planner().SetCollection(w.collection)
	w.planner().wake = w.now
}

func (w *world) startFeed(retention time.Duration) {
	w.keepChanges(retention)
	w.until("the feed has started", time.Minute, func() bool { return w.view().Archive.Epoch == w.collection.Epoch })
}

// applyFeed applies the changes from a position up to the floor, and returns where they end.
func (w *world) applyFeed(rows map[schema.Key][]float32, at archive.Position) archive.Position {
	w.t.Helper()
	reader := archive.Reader{Store: w.store, View: w.view(), Shards: len(w.logs), MaxChanges: 50, MaxBytes: 1 << 20, Reserve: func(int64) error { return nil }}
	for at.Time <= w.view().Floor {
		page, err := reader.Read(w.t.Context(), at)
		w.expect(err == nil, "the feed cannot be read: %v", err)
		for _, c := range page.Changes {
			rows[c.Row.Key] = c.Row.Vector
			if c.Op == archive.Delete {
				delete(rows, c.Row.Key)
			}
		}
		at = page.Next
	}
	return at
}

func (w *world) segments() int {
	objects, _ := w.store.List(w.t.Context(), view.ArchiveFolder(1))
	return len(objects)
}

func (w *world) untilReadable() {
	written := w.clock
	w.until("the floor has passed every write", time.Minute, func() bool { return w.view().Floor >= written })
}

func TestTheFeedFollowsTheRowsThroughFaults(t *testing.T) {
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.startFeed(time.Minute)
			w.fails = func(Call) bool { return w.rand.IntN(20) == 0 }
			rows, at := map[schema.Key][]float32{}, archive.After(0)
			for range 200 {
				from := w.rand.Int64N(600)
				w.insert(from, from+w.rand.Int64N(60))
				w.delete(from+20, from+30)
				w.mischief()
				w.run(time.Duration(w.rand.IntN(1200)) * time.Millisecond)
				at = w.applyFeed(rows, at)
				w.expect(maps.EqualFunc(rows, w.liveAt(at.Time-1), slices.Equal), "the feed does not give the rows at %v", at.Time-1)
			}
			w.expect(w.view().ArchivedAfter() > 0 && len(rows) > 0, "too little happened to prove anything")
			for _, n := range w.nodes {
				w.join(string(n.addr))
			}
			w.fails, w.planners, w.flights = nil, nil, nil
			w.elect()
			w.untilReadable()
			w.until("every log segment has gone", 5*time.Minute, func() bool { return w.segments() == 0 })
		})
	}
}

func TestTheSegmentsOfAnAbandonedSealAreNeverRead(t *testing.T) {
	w := newWorld(t, 1)
	w.startFeed(time.Hour)
	w.fill(300)
	w.untilReadable()
	rows := map[schema.Key][]float32{}
	at := w.applyFeed(rows, archive.After(0))
	w.storeFails = func(work StoreWork) (fails, done bool) {
		_, fails = work.(Discard)
		return fails, !fails
	}
	w.fails = func(c Call) bool { return c.Kind == protocol.KindSeal && c.Request.(protocol.Seal).Shard.Index == 1 }
	w.insert(1000, 1010)
	w.run(5 * time.Second)
	w.insert(1010, 1020)
	w.fails = nil
	w.untilReadable()
	w.applyFeed(rows, at)
	w.expect(len(rows) == 320, "the feed gives %d rows", len(rows))
}

func TestAFeedHasEveryWriteFromItsStart(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	w.delay(protocol.KindSealJob, "", time.Second)
	w.insert(0, 150)
	w.run(1200 * time.Millisecond)
	w.expect(w.segments() == 0 && len(w.planner().sealer.intervals) > 0, "no seal is under way without a feed")
	w.startFeed(time.Hour)
	began := w.clock
	w.insert(1000, 1010)
	w.untilReadable()
	w.expect(w.view().ArchivedAfter() <= began, "the feed begins after %v", began)
}

func TestAnOlderDefinitionDoesNotEndTheFeed(t *testing.T) {
	w := newWorld(t, 1)
	old := w.collection
	w.startFeed(time.Hour)
	w.collection, w.planners, w.flights = old, nil, nil
	w.elect()
	w.insert(0, 10)
	w.untilReadable()
	rows := map[schema.Key][]float32{}
	w.applyFeed(rows, archive.After(0))
	w.expect(len(rows) == 10, "the feed has %d rows", len(rows))
}

func TestLogSegmentsAreErasedInTime(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"a right clock": 0, "a log that is a year ahead": 365 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.policy.EraseWithin, w.planners = 5*time.Minute, nil
			w.elect()
			w.startFeed(7 * 24 * time.Hour)
			w.clock = hlc.At(w.now.Add(ahead))
			w.insert(0, 10)
			w.delete(0, 1)
			w.run(3 * time.Minute)
			w.expect(w.segments() > 0 && w.planner().sweeper.earliest() != 0, "the segments went before their time")
			w.until("the segments have gone", 100*time.Second, func() bool { return w.segments() == 0 && w.planner().sweeper.earliest() == 0 })
		})
	}
}

func TestTurningTheFeedOffDeletesItsSegments(t *testing.T) {
	w := newWorld(t, 1)
	w.startFeed(time.Hour)
	w.fill(300)
	w.expect(w.segments() > 0, "no segment was stored")
	w.keepChanges(0)
	w.until("the segments have gone", 30*time.Second, func() bool { return w.segments() == 0 })
}

func TestDeletesSealWhenSegmentsHaveNoRoom(t *testing.T) {
	w := newWorld(t, 1)
	w.startFeed(time.Hour)
	w.fill(300)
	w.untilReadable()
	at := w.applyFeed(map[schema.Key][]float32{}, archive.After(0))
	w.noRoomForSegments = true
	w.delete(0, 100)
	w.untilReadable()
	_, err := archive.Reader{View: w.view()}.Read(t.Context(), at)
	w.expect(errors.Is(err, archive.ErrExpired), "a cursor before the lost changes gave %v", err)
	w.until("the old segments have made room", 30*time.Second, func() bool { return w.segments() == 0 })

	w.noRoomForSegments = false
	w.insert(1000, 1010)
	w.untilReadable()
	rows := map[schema.Key][]float32{}
	w.applyFeed(rows, archive.After(w.view().ArchivedAfter()))
	w.expect(len(rows) == 10, "the feed has begun again with %d rows", len(rows))
}
