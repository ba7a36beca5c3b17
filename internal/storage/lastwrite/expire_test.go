package lastwrite

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/horizon"
)

// ageing is a cluster whose coordinator marks the time, and which has one live collection at most.
type ageing struct {
	t      *testing.T
	clock  horizon.Clock
	expiry *Expiry
	live   *replica
	lastID catalog.ID
}

func newAgeing(t *testing.T, keep time.Duration) *ageing {
	store := blob.NewMemory()
	expiry := &Expiry{Store: store, Horizon: func() time.Duration { return keep }, RefreshHorizon: context.Context.Err}
	return &ageing{t: t, clock: horizon.Clock{Store: store}, expiry: expiry}
}

func (a *ageing) wall() hlc.Timestamp { return hlc.At(failpoint.Wall()) }

func (a *ageing) create() *replica {
	a.lastID++
	s := shardOf(a.clock.Store, a.lastID, 0, 1)
	s.Expiry = a.expiry
	a.live = newReplica(a.t, s, a.wall())
	return a.live
}

func (a *ageing) drop() {
	a.live.drop()
	a.live = nil
}

// pass lets some hours go by, with a seal and a mark in each.
func (a *ageing) pass(hours int) {
	for range hours {
		mark := horizon.Mark{Catalog: uint64(a.lastID), Frontiers: map[catalog.ID]hlc.Timestamp{}}
		if a.live != nil {
			a.live.seal(true)
			mark.Frontiers[a.lastID], _ = a.live.segment.Bounds()
		}
		time.Sleep(time.Hour - time.Minute)
		mark.Wall = a.wall()
		err := a.clock.Advance(a.t.Context(), mark, a.expiry.Horizon())
		if err == nil {
			mark, err = a.expiry.refresh(a.t.Context())
		}
		if err == nil {
			err = PruneDropped(a.t.Context(), a.clock.Store, mark)
		}
		if err != nil {
			a.t.Fatal(err)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if a.live != nil {
			_, newest := a.live.segment.Bounds()
			a.live.segment.Advance(max(newest+1, a.wall()))
		}
	}
}

func (a *ageing) stored(folder string) (entries int64, objects int) {
	listed, err := a.clock.Store.List(a.t.Context(), folder)
	if err != nil {
		a.t.Fatal(err)
	}
	for _, object := range listed {
		entries += object.Size / entryBytes
	}
	return entries, len(listed)
}

func TestTheRecordIsExactWithinTheHorizonAndLevelsOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hours, perHour = 72, 50
		a, random := newAgeing(t, hours*time.Hour), rand.New(rand.NewPCG(3, 4))
		r := a.create()
		// Each hour deletes a range of keys, lists the first of them again some hours later, and writes four times as many new ones.
		type past struct{ deleted, relisted hlc.Timestamp }
		var history []past
		for now := range 3 * hours {
			r.write(keysOf(1e6+4*perHour*now, 4*perHour), nil, 0)
			history = append(history, past{deleted: r.write(nil, keysOf(perHour*now, perHour), uint64(1+now))})
			if then := now - random.IntN(40); then >= 0 {
				history[then].relisted = r.write(keysOf(perHour*then, 1), nil, 0)
			}
			a.pass(1)
			if now%17 == 0 {
				r.restart()
			}
			for then := now % 3; then <= now; then += 3 {
				want, key, age := history[then], keysOf(perHour*then, 1), now+1-then
				got := r.ask(key, uint64(1+then))
				switch {
				case got.Failed || got.OfDeletesAndCalls.Lost != 0 || got.OfWritten.Lost > a.wall().Add(-writtenLife):
					t.Fatalf("hour %d: the record has a gap: %+v", now, got)
				case age <= hours+1 && (got.Deleted != want.deleted || got.Applied != want.deleted || got.Written != want.relisted):
					t.Fatalf("hour %d: of a delete %d hours old it says %+v, want %+v", now, age, got, want)
				case got.Deleted != 0 && (len(got.Down) == 0) != (want.relisted != 0):
					t.Fatalf("hour %d: after %d hours the key is down: %v, want %+v", now, age, got.Down, want)
				case age > hours+2 && got.Deleted+got.Applied != 0:
					t.Fatalf("hour %d: a delete %d hours old still counts", now, age)
				}
			}
			lasting, objects := a.stored(root)
			written, more := a.stored("logs/")
			if lasting > (perHour+1)*(hours*5/4+3) || written > 4*perHour*35+hours || objects+more > 30 {
				t.Fatalf("hour %d: the store has %d deletes and calls, and %d written keys, in %d objects", now, lasting, written, objects+more)
			}
		}
		a.pass(hours*5/4 + 3)
		lasting, objects := a.stored(root)
		written, more := a.stored("logs/")
		if lasting+written != 0 || objects+more > 30 {
			t.Errorf("after an idle horizon, %d entries are left in %d objects", lasting+written, objects+more)
		}
	})
}

func TestThinningHidesNoLaterWriteFromARetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAgeing(t, catalog.DefaultHorizon)
		r := a.create()
		upserted := r.write(keysOf(1, 1), nil, 11)
		r.write(keysOf(1, 1), nil, 12)
		r.write(nil, keysOf(2, 1), 21)
		relisted := r.write(keysOf(2, 1), nil, 22)
		r.write(nil, keysOf(3, 1), 31)
		a.pass(40)
		if got := r.ask(keysOf(1, 1), 11); got.Applied != upserted || got.Written != 0 || got.OfWritten.Lost <= upserted {
			t.Errorf("a retry of an overwritten upsert must meet a gap, and got %+v", got)
		}
		retryDelete := func(keys []schema.Key, call uint64) Answer {
			_, newest := r.segment.Bounds()
			return r.record.LookUp(t.Context(), Query{Deleted: keys, Fingerprint: call, Segment: r.segment, Need: newest, NeedWritten: newest, Patience: time.Second})
		}
		if got := retryDelete(keysOf(2, 1), 21); got.Written != relisted {
			t.Errorf("a retry of a delete must see the relisting, and got %+v", got)
		}
		if got := retryDelete(keysOf(3, 1), 31); got.Written != 0 || got.OfWritten.Lost != 0 {
			t.Errorf("a repeated takedown that undoes nothing must not be suspected, and got %+v", got)
		}
	})
}

func TestAClockThatJumpsForwardExpiresNothingEarly(t *testing.T) {
	for _, comesBack := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			a := newAgeing(t, 12*time.Hour)
			r := a.create()
			for now := range 60 {
				switch {
				case now == 20:
					r.check(failpoint.Set("clock", "shift 8760h"))
					t.Cleanup(func() { r.check(failpoint.Set("clock", "")) })
				case now == 23 && comesBack:
					r.check(failpoint.Set("clock", ""))
				}
				if now%4 == 3 { // The deletes must also outlast several collections of the name.
					a.drop()
					r = a.create()
				}
				r.write(nil, keysOf(now, 1), 0)
				a.pass(1)
				for then := max(now-11, 0); then <= now; then++ {
					if got := r.ask(keysOf(then, 1), 0); len(got.Down) != 1 || got.InheritedLost != 0 {
						t.Fatalf("hour %d: of the delete in hour %d it says %+v", now, then, got)
					}
				}
			}
			if entries, _ := a.stored(root); entries > 24 {
				t.Errorf("a name that is created again and again has kept %d of 60 deletes", entries)
			}
		})
	}
}

func TestWhatDroppedCollectionsLeaveExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAgeing(t, 4*time.Hour)
		a.create().write(nil, keysOf(1, 1), 0)
		a.drop()
		a.pass(4)
		heir := a.create()
		if got := heir.ask(keysOf(1, 1), 0); len(got.Down) != 1 {
			t.Fatalf("within the horizon, the next collection got %+v", got)
		}
		a.pass(7)
		heir.restart()
		if entries, _ := a.stored(root); entries != 0 || heir.ask(keysOf(1, 1), 0).Inherits {
			t.Errorf("%d inherited entries are left", entries)
		}
		heir.write(nil, keysOf(2, 1), 0)
		a.drop()
		a.pass(7)
		if _, objects := a.stored(root); objects != 0 {
			t.Errorf("a dropped collection has left %d objects", objects)
		}
		if got := a.create().ask(keysOf(2, 1), 0); got.Failed || got.Inherits || got.InheritedLost != 0 {
			t.Errorf("beyond the horizon, the next collection got %+v", got)
		}
	})
}

// everything has takedown.Prune delete every file.
func everything(uint64) hlc.Timestamp { return hlc.Max }

// The two trees are read by loops of their own, so the written keys can be ahead at every turn.
func TestThinningGoesAsFarAsTheDeletesHaveBeenRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10)
		first := r.write(keysOf(0, 10), nil, 1)
		r.seal(true)
		time.Sleep(refreshEvery + time.Second)
		synctest.Wait()
		second := r.write(keysOf(10, 10), nil, 2)
		r.seal(true)
		_, err := r.record.written.refresh(t.Context(), second)
		r.check(err)
		_, err = r.record.thin(t.Context(), retention{thinned: second, thinnedSpan: time.Hour})
		r.check(err)
		_, err = r.record.written.refresh(t.Context(), second)
		r.check(err)
		stored, _ := r.record.written.storedSoFar()
		if got := stored.runs[0]; !got.thinned() || got.through != first {
			t.Errorf("the first run is %+v, want a thinned one through %d", got.header, first)
		}
	})
}
