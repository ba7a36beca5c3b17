package lastwrite

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// flakyStore can refuse to list, or hang.
type flakyStore struct {
	blob.Store
	down, hung atomic.Bool
	unreadable atomic.Bool // Get fails
	beforeGet  func()
	refuses    func(name string, size int) bool // a Put
}

func (s *flakyStore) Put(ctx context.Context, name string, data []byte) error {
	if s.refuses != nil && s.refuses(name, len(data)) {
		return errors.New("the store is full")
	}
	return s.Store.Put(ctx, name, data)
}

// fullStore has no room for written keys.
type fullStore struct{ blob.Store }

func (s fullStore) Put(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, "/written/") {
		return syscall.ENOSPC
	}
	return s.Store.Put(ctx, name, data)
}

func (s *flakyStore) Get(ctx context.Context, name string) ([]byte, error) {
	if s.beforeGet != nil {
		s.beforeGet()
	}
	if s.unreadable.Load() {
		return nil, errors.New("the store is down")
	}
	return s.Store.Get(ctx, name)
}

func (s *flakyStore) List(ctx context.Context, folder string) ([]blob.Object, error) {
	if s.hung.Load() {
		<-ctx.Done()
	}
	if s.down.Load() {
		return nil, errors.New("the store is down")
	}
	return s.Store.List(ctx, folder)
}

// replica is a shard's log, with a Record that runs in a synctest bubble.
type replica struct {
	Shard
	t       *testing.T
	segment *growing.Segment
	began   hlc.Timestamp
	record  *Record
	stop    func()
}

func newReplica(t *testing.T, s Shard, began hlc.Timestamp) *replica {
	r := &replica{Shard: s, t: t, segment: growing.New(0), began: began, stop: func() {}}
	r.segment.Advance(began)
	r.restart()
	t.Cleanup(func() { r.stop() })
	return r
}

func shardOf(store blob.Store, id catalog.ID, index, shards int) Shard {
	return Shard{Store: store, ID: catalog.ShardID{Collection: id, Index: index}, Name: "c", Shards: shards}
}

func (r *replica) restart() {
	r.stop()
	ctx, cancel := context.WithCancel(r.t.Context())
	record := New(r.Shard, r.t.TempDir())
	var running sync.WaitGroup
	running.Go(func() {
		_ = record.Run(ctx, func() (*growing.Segment, bool) { return r.segment, true }, slog.New(slog.DiscardHandler))
	})
	r.record, r.stop = record, func() { cancel(); running.Wait() }
	synctest.Wait()
}

func keysOf(first, n int) (keys []schema.Key) {
	for i := range n {
		keys = append(keys, schema.Key{Int: int64(first + i)})
	}
	return keys
}

func (r *replica) write(inserted, deleted []schema.Key, call uint64) hlc.Timestamp {
	_, newest := r.segment.Bounds()
	rows := schema.Rows{Keys: inserted, Attrs: make([][]byte, len(inserted))}
	r.segment.Append(&growing.Change{Time: newest + 1, Write: schema.Write{Rows: rows, Deletes: deleted}, Call: call})
	return newest + 1
}

func (r *replica) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// seal stores the unsealed writes, and trims them if the seal is published.
func (r *replica) seal(published bool) {
	floor, newest := r.segment.Bounds()
	r.check(r.AddSealed(r.t.Context(), floor, newest, r.segment.Since(floor)))
	if published {
		r.segment.Trim(newest)
	}
}

func (r *replica) drop() {
	floor, _ := r.segment.Bounds()
	r.check(r.AddTail(r.t.Context(), floor, r.segment.Since(floor)))
	r.stop()
}

// ask looks up a write as a leader would whose tables had forgotten everything.
func (r *replica) ask(keys []schema.Key, call uint64) Answer {
	_, newest := r.segment.Bounds()
	return r.record.LookUp(r.t.Context(), Query{
		Inserted: keys, Fingerprint: call, Segment: r.segment, Began: r.began, Need: newest, NeedWritten: newest, Written: true, Patience: time.Second,
	})
}

func (r *replica) objects(folder string) []blob.Object {
	objects, err := r.Store.List(r.t.Context(), folder)
	r.check(err)
	return objects
}

func TestTheRecordAgreesWithAMapThroughSealsMergesAndRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, random := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10), rand.New(rand.NewPCG(1, 2))
		deleted, written, applied := map[schema.Key]hlc.Timestamp{}, map[schema.Key]hlc.Timestamp{}, map[uint64]hlc.Timestamp{}
		for step := range 1500 {
			keys, call := keysOf(random.IntN(40_000), 1+random.IntN(60)), 1+random.Uint64N(3000)
			var want Answer
			down := 0
			for _, key := range keys {
				want.Deleted, want.Written = max(want.Deleted, deleted[key]), max(want.Written, written[key])
				if deleted[key] > written[key] {
					down++
				}
			}
			if step%3 == 0 {
				got := r.ask(keys, call)
				if got.Failed || got.OfDeletesAndCalls.Lost != 0 || got.OfWritten.Lost != 0 || got.Inherits ||
					got.Deleted != want.Deleted || got.Written != want.Written || got.Applied != applied[call] || len(got.Down) != down {
					t.Fatalf("step %d: got %+v, want %+v, applied at %v, and %d down", step, got, want, applied[call], down)
				}
			}
			times, inserts, deletes := written, keys, []schema.Key(nil)
			if random.IntN(2) == 0 {
				times, inserts, deletes = deleted, nil, keys
			}
			applied[call] = r.write(inserts, deletes, call)
			for _, key := range keys {
				times[key] = applied[call]
			}
			switch n := random.IntN(100); {
			case n < 25:
				r.seal(n > 5)
			case n < 29:
				time.Sleep(refreshEvery)
			case n < 30:
				r.restart()
			}
		}
		time.Sleep(2 * refreshEvery)
		if n := len(r.objects(r.nameFolder())) + len(r.objects("logs/")); n > 10 {
			t.Errorf("hundreds of seals have left %d objects", n)
		}
	})
}

func TestAnEditIsAWriteButNoListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, keys := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10), keysOf(0, 3)
		listed := r.write(keys[:2], nil, 0)
		edit := schema.Write{Rows: schema.Rows{Keys: keys[1:], Attrs: make([][]byte, 2)}}
		r.segment.Append(&growing.Change{Time: listed + 1, Write: edit, Edit: true})
		for range 2 { // from the segment, and then from the store
			got := r.record.LookUp(t.Context(), Query{
				Deleted: keys, Segment: r.segment, Began: r.began, NeedWritten: listed + 1, Written: true, Listed: true, Patience: time.Second,
			})
			if got.Written != listed+1 || !slices.Equal(got.Listed, []hlc.Timestamp{listed, listed, 0}) {
				t.Errorf("after a listing at %v and an edit, the answer is %+v", listed, got)
			}
			r.seal(true)
			r.restart()
		}
	})
}

func TestALargeRunIsStoredInPartsAndKeptOnDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const half = partBytes/entryBytes/2 + 1000
		r := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10)
		for i := range 2 {
			r.write(nil, keysOf(i*half, half), 0)
			r.seal(true)
		}
		time.Sleep(refreshEvery + time.Second)
		if objects := r.objects(r.nameFolder()); len(objects) != 2 || !strings.HasSuffix(objects[1].Name, ".1") {
			t.Errorf("the merged run is %v", objects)
		}
		r.restart()
		if got := r.ask(keysOf(half-5000, 10_000), 0); len(got.Down) != 10_000 {
			t.Errorf("%d deleted keys were found", len(got.Down))
		}
		if got := r.ask(keysOf(2*half, 10_000), 7); got.Failed || got.Deleted != 0 || got.Applied != 0 {
			t.Errorf("fresh keys have the answer %+v", got)
		}
		if c, _ := r.record.lasting.current(); len(c.runs) != 1 || c.runs[0].file == nil {
			t.Error("the run is in memory")
		}
	})
}

func TestSealsThatKeepFailingLeaveOneRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10)
		sealed := r.write(nil, keysOf(0, 1), 0)
		r.seal(true)
		for key := 1; key < 10; key++ {
			r.write(nil, keysOf(key, 1), 0)
			r.seal(false)
			r.check(r.RemoveEarlierAttempts(t.Context(), sealed))
		}
		if lasting, written := r.objects(r.nameFolder()), r.objects("logs/"); len(lasting) != 2 || len(written) != 2 {
			t.Errorf("the store has %v and %v", lasting, written)
		}
		r.segment.Trim(sealed + 5) // One of the attempts was published after all.
		r.restart()
		if got := r.ask(keysOf(0, 10), 0); got.OfDeletesAndCalls.Lost != 0 || got.OfWritten.Lost != 0 || len(got.Down) != 10 {
			t.Errorf("the answer is %+v", got)
		}
	})
}

func TestAMergeThatDoesNotFitInTheStoreLeavesNoParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = partBytes / entryBytes
		store := &flakyStore{Store: blob.NewMemory(), refuses: func(name string, _ int) bool { return strings.HasSuffix(name, ".1") }}
		r := newReplica(t, shardOf(store, 1, 0, 1), 10)
		for i, n := range []int{each, each, 1} {
			r.write(nil, keysOf(i*each, n), 0)
			r.seal(true)
		}
		time.Sleep(refreshEvery + time.Second)
		if objects := r.objects(r.nameFolder()); len(objects) != 3 {
			t.Errorf("three seals have left %v", objects)
		}
	})
}

func TestAMergeWhoseLastPartDoesNotFitLeavesNoParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, capacity = partBytes / entryBytes, 3*partBytes + 1024
		store := &flakyStore{Store: blob.NewMemory()}
		r := newReplica(t, shardOf(store, 1, 0, 1), 10)
		used := func() (bytes int) {
			objects, _ := store.Store.List(context.Background(), r.nameFolder())
			for _, object := range objects {
				bytes += int(object.Size)
			}
			return bytes
		}
		store.refuses = func(_ string, size int) bool { return used()+size > capacity }
		for i := range 2 {
			r.write(nil, keysOf(i*each, each), 0)
			r.seal(true)
		}
		before := used()
		time.Sleep(refreshEvery + time.Second)
		floor, _ := r.segment.Bounds()
		newest := r.write(nil, keysOf(2*each, 100), 0)
		if err := r.AddSealed(t.Context(), floor, newest, r.segment.Since(floor)); err != nil {
			t.Errorf("the free bytes went from %d to %d, and 100 deletes cannot be sealed: %v", capacity-before, capacity-used(), err)
		}
	})
}

func TestADropNeedsNoRoomForItsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &flakyStore{Store: blob.NewMemory(), refuses: func(_ string, size int) bool { return size > 10*entryBytes }}
		first := newReplica(t, shardOf(store, 1, 0, 1), 10)
		first.write(nil, keysOf(1, 1), 0)
		first.seal(true)
		last := first.write(nil, keysOf(2, 1), 0)
		for call := range uint64(20) {
			last = first.write(keysOf(3, 1), nil, call+1)
		}
		floor, _ := first.segment.Bounds()
		first.check(first.AddTail(t.Context(), floor, first.segment.Since(floor)))
		time.Sleep(refreshEvery + time.Second) // A merge must not hide the gap.
		first.stop()
		if got := newReplica(t, shardOf(store, 2, 0, 1), 100).ask(keysOf(1, 3), 0); got.InheritedLost != last || len(got.Down) != 2 {
			t.Errorf("the answer is %+v", got)
		}
	})
}

func TestABriefOutageDuringADropLeavesNoGap(t *testing.T) {
	var got Answer
	synctest.Test(t, func(t *testing.T) {
		failures := 0
		store := &flakyStore{Store: blob.NewMemory(), refuses: func(string, int) bool { failures--; return failures >= 0 }}
		first := newReplica(t, shardOf(store, 1, 0, 1), 10)
		first.write(keysOf(1, 1), nil, 7)
		first.write(nil, keysOf(1, 1), 0)
		failures = 2
		first.drop()
		got = newReplica(t, shardOf(store, 2, 0, 1), 100).ask(nil, 7)
	})
	if got.InheritedLost != 0 || got.Applied == 0 {
		t.Errorf("the answer is %+v", got)
	}
}

// However long the outage, the drop either fails, and is repeated, or stores its calls.
func TestNoOutageDuringADropLeavesAGap(t *testing.T) {
	for outage := range 4 * tailTries {
		synctest.Test(t, func(t *testing.T) {
			failures := 0
			store := &flakyStore{Store: blob.NewMemory(), refuses: func(string, int) bool { failures--; return failures >= 0 }}
			first := newReplica(t, shardOf(store, 1, 0, 1), 10)
			first.write(keysOf(1, 1), nil, 7)
			first.write(nil, keysOf(1, 1), 0)
			failures = outage
			for first.AddTail(t.Context(), 0, first.segment.Since(0)) != nil {
			}
			first.stop()
			if got := newReplica(t, shardOf(store, 2, 0, 1), 100).ask(nil, 7); got.InheritedLost != 0 || got.Applied == 0 {
				t.Errorf("after %d failed puts the answer is %+v", outage, got)
			}
		})
	}
}

// recordForRestores stores the unsealed deletes as every seal does, and did before there was a record of last writes.
func (r *replica) recordForRestores() {
	floor, newest := r.segment.Bounds()
	var entries []takedown.Entry
	for _, c := range r.segment.Since(floor) {
		for _, key := range c.Deletes {
			entries = append(entries, takedown.Entry{Key: takedown.DigestOf(key), Time: c.Time})
		}
	}
	sealed := takedown.Interval{After: floor, Through: newest}
	r.check(takedown.NewRecord(r.Store, uint64(r.ID.Collection)).AddSealed(r.t.Context(), r.ID.Index, sealed, entries))
}

func (r *replica) remove(objects ...blob.Object) {
	for _, object := range objects {
		r.check(r.Store.Delete(r.t.Context(), object.Name))
	}
}

// Bug 154.
func TestDeletesFromBeforeAnUpgradeAreRecoveredAndKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &flakyStore{Store: blob.NewMemory()}
		r := newReplica(t, shardOf(store, 1, 0, 1), 10)
		r.stop()
		r.write(nil, keysOf(1, 2), 0)
		upgraded := r.write(nil, keysOf(100, 2*maxInMemory/entryBytes), 0)
		r.recordForRestores()
		r.segment.Trim(upgraded)

		store.unreadable.Store(true)
		r.restart()
		if got := r.ask(keysOf(1, 3), 0); !got.Failed {
			t.Errorf("while the deletes cannot be read, the answer is %+v", got)
		}
		store.unreadable.Store(false)
		time.Sleep(2 * retryPause)
		r.write(keysOf(2, 1), nil, 0)
		for range 3 {
			r.write(nil, keysOf(50, 1), 0)
			r.seal(true)
			time.Sleep(refreshEvery + time.Second)
			if got := r.ask(keysOf(1, 3), 0); len(got.Down) != 1 || got.Deleted != 11 || got.OfDeletesAndCalls.Lost != upgraded || got.Inherits || got.InheritedLost != 0 {
				t.Errorf("the answer is %+v", got)
			}
			r.remove(r.objects("takedowns/")...) // as after a week
			r.restart()
		}
		r.drop()
		if got := newReplica(t, shardOf(store, 2, 0, 1), 100).ask(keysOf(1, 1), 0); len(got.Down) != 1 {
			t.Errorf("in a later collection the answer is %+v", got)
		}
	})
}

// Bug 155.
func TestARecoveredRunSaysHowFarBackItIsComplete(t *testing.T) {
	for missing, want := range []hlc.Timestamp{11, 12, 13, 0} { // The last has every file.
		synctest.Test(t, func(t *testing.T) {
			r := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10)
			r.stop()
			for i, deleted := range [][]schema.Key{keysOf(1, 1), nil, keysOf(2, 1)} {
				newest := r.write(keysOf(9, 1), deleted, 0)
				if i != missing {
					r.recordForRestores()
				}
				r.segment.Trim(newest)
			}
			for range 2 {
				r.restart()
				got := r.record.LookUp(t.Context(), Query{Deleted: keysOf(1, 1), PastDeletes: true, Segment: r.segment, Need: 13, Patience: time.Second})
				if got.Failed || got.PastDeletesLost != want || got.OfDeletesAndCalls.Lost != 13 {
					t.Errorf("without file %d, the answer is %+v", missing, got)
				}
				r.remove(r.objects("takedowns/")...) // The next replica has only the stored run.
			}
		})
	}
}

// droppedBeforeTheUpgrade makes collection 1, whose two shards have deleted keys 1 and 2 at 11, and drops it with no record of last writes.
func droppedBeforeTheUpgrade(t *testing.T, store blob.Store) {
	for _, collections := range [][]*catalog.Collection{{{ID: 1, Name: "c", Shards: make([]catalog.Shard, 2)}}, nil} {
		if _, err := catalog.NewLedger(store).Update(t.Context(), func(c *catalog.Catalog) error { c.Collections = collections; return nil }); err != nil {
			t.Fatal(err)
		}
	}
	for index, key := range keysOf(1, 2) {
		if err := takedown.NewRecord(store, 1).AddTail(t.Context(), index, 0, []takedown.Entry{{Key: takedown.DigestOf(key), Time: 11}}); err != nil {
			t.Fatal(err)
		}
	}
}

// Bug 154.
func TestACollectionThatWasDroppedBeforeTheUpgradePassesOnItsDeletes(t *testing.T) {
	migrate := func(t *testing.T, store blob.Store) {
		new(Migration).Run(t.Context(), store, t.TempDir(), slog.New(slog.DiscardHandler))
	}
	for name, meanwhile := range map[string]func(*testing.T, *flakyStore){
		"at once": func(*testing.T, *flakyStore) {},
		"after they have expired": func(t *testing.T, store *flakyStore) {
			migrate(t, store)
			if err := takedown.Prune(t.Context(), store, everything); err != nil {
				t.Fatal(err)
			}
		},
		"after a failure": func(t *testing.T, store *flakyStore) {
			puts := 0
			store.refuses = func(string, int) bool { puts++; return puts == 2 }
			migrate(t, store)
		},
		"to a collection that has already inherited": func(t *testing.T, store *flakyStore) {
			newReplica(t, shardOf(store, 3, 0, 1), 50).drop()
			newReplica(t, shardOf(store, 4, 0, 1), 100).stop()
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := &flakyStore{Store: blob.NewMemory()}
			droppedBeforeTheUpgrade(t, store)
			meanwhile(t, store)
			heir := shardOf(store, 4, 0, 1)
			heir.Migration = new(Migration)
			if got := newReplica(t, heir, 100).ask(keysOf(1, 3), 0); got.Failed || len(got.Down) != 2 || got.InheritedLost > 11 {
				t.Errorf("%s: the answer is %+v", name, got)
			}
		})
	}
}

// Bug 154. The drop stores the shard's unsealed writes, so it has a run, but none with the deletes from before the upgrade.
func TestACollectionThatWasDroppedBeforeItsDeletesWereRecovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := blob.NewMemory()
		for _, collections := range [][]*catalog.Collection{{{ID: 1, Name: "c", Shards: make([]catalog.Shard, 1)}}, nil} {
			if _, err := catalog.NewLedger(store).Update(t.Context(), func(c *catalog.Catalog) error { c.Collections = collections; return nil }); err != nil {
				t.Fatal(err)
			}
		}
		r := newReplica(t, shardOf(store, 1, 0, 1), 10)
		r.stop()
		deleted := r.write(nil, keysOf(1, 2), 0)
		r.recordForRestores()
		r.segment.Trim(deleted)
		r.drop()
		new(Migration).Run(t.Context(), store, t.TempDir(), slog.New(slog.DiscardHandler))
		if err := takedown.Prune(t.Context(), store, everything); err != nil {
			t.Fatal(err)
		}
		if got := newReplica(t, shardOf(store, 4, 0, 1), 100).ask(keysOf(1, 3), 0); got.Failed || len(got.Down) != 2 {
			t.Errorf("a week later, the answer of the name's next collection is %+v", got)
		}
	})
}

func TestAMigrationThatFailsHoldsUpNoOtherName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &flakyStore{Store: blob.NewMemory()}
		droppedBeforeTheUpgrade(t, store)
		store.refuses = func(string, int) bool { return true }
		heir, other := shardOf(store, 3, 0, 1), shardOf(store, 4, 0, 1)
		heir.Migration = new(Migration)
		other.Name, other.Migration = "d", heir.Migration
		if got := newReplica(t, heir, 100).ask(keysOf(1, 1), 0); !got.Failed {
			t.Errorf("under the same name the answer is %+v", got)
		}
		if got := newReplica(t, other, 100).ask(keysOf(1, 1), 0); got.Failed || got.Inherits {
			t.Errorf("under another name the answer is %+v", got)
		}
	})
}

// Bug 154.
func TestTheDeletesOfLostRunsAreRecovered(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10)
			r.stop()
			for key := range 5 {
				r.write(nil, keysOf(key, 1), 0)
				r.recordForRestores()
				r.seal(true)
			}
			runs := r.objects(r.nameFolder())
			r.remove(runs[3])
			r.restart()
			r.stop()
			r.remove(runs[1]) // This gap is earlier than one that has been mended.
			if dropped {
				r.drop()
				r = newReplica(t, shardOf(r.Store, 2, 0, 1), 100)
			}
			r.restart()
			if got := r.ask(keysOf(0, 6), 0); len(got.Down) != 5 || max(got.OfDeletesAndCalls.Lost, got.InheritedLost) != 14 {
				t.Errorf("dropped %v: the answer is %+v", dropped, got)
			}
		})
	}
}

// Bug 154.
func TestAReplicaStoresALostRunAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10)
		r.write(nil, keysOf(1, 2*smallRun), 7) // too large to be merged with the next
		r.seal(true)
		time.Sleep(refreshEvery + time.Second)
		r.remove(r.objects(r.nameFolder())...)
		r.write(nil, keysOf(0, 1), 0)
		r.seal(true)
		time.Sleep(refreshEvery + time.Second)
		r.restart()
		if got := r.ask(keysOf(1, 1), 7); len(got.Down) != 1 || got.Applied == 0 || got.OfDeletesAndCalls.Lost != 0 {
			t.Errorf("the answer is %+v", got)
		}
	})
}

func TestALostOrDamagedRunIsAGapThatNoMergeHides(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10)
			for key := range 4 {
				r.write(nil, keysOf(key, 1), 0)
				r.seal(true)
			}
			second := r.objects(r.nameFolder())[1].Name
			r.check(r.Store.Delete(t.Context(), second))
			if damaged {
				r.check(r.Store.Put(t.Context(), second, make([]byte, entryBytes)))
			}
			for range 2 {
				r.restart()
				time.Sleep(refreshEvery + time.Second)
				if got := r.ask(keysOf(0, 4), 0); got.OfDeletesAndCalls != (Coverage{true, 12, 14}) || len(got.Down) != 3 {
					t.Errorf("damaged %v: the answer is %+v", damaged, got)
				}
			}
		})
	}
}

func TestASealGoesOnWithNoRoomForTheWrittenKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t, shardOf(fullStore{blob.NewMemory()}, 1, 0, 1), 10)
		r.write(keysOf(1, 2), nil, 0)
		deleted := r.write(nil, keysOf(1, 1), 0)
		r.seal(true)
		if got := r.ask(keysOf(1, 2), 0); len(got.Down) != 1 || got.OfDeletesAndCalls.Lost != 0 || got.OfWritten.Lost != deleted {
			t.Errorf("the answer is %+v", got)
		}
	})
}

func TestSealsThatKeepFailingDoNotFillTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReplica(t, shardOf(blob.NewMemory(), 1, 0, 1), 10)
		for key := range 20 {
			r.write(keysOf(key, 1), keysOf(100+key, 1), 0)
			r.seal(false)
			time.Sleep(refreshEvery + time.Millisecond)
		}
		if n := len(r.objects(r.nameFolder())) + len(r.objects("logs/")); n != 2 {
			t.Errorf("%d runs are left", n)
		}
	})
}

func TestLookupsGoOnWithoutTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &flakyStore{Store: blob.NewMemory()}
		r := newReplica(t, shardOf(store, 1, 0, 1), 10)
		r.write(nil, keysOf(1, 1), 0)
		r.seal(true)
		r.ask(nil, 0)
		store.down.Store(true)
		r.write(nil, keysOf(2, 1), 0)
		began := time.Now()
		if got := r.ask(keysOf(0, 4), 0); got.Failed || len(got.Down) != 2 || time.Since(began) > 0 {
			t.Errorf("with the store down, the answer is %+v", got)
		}
		r.restart()
		if got := r.ask(keysOf(0, 4), 0); !got.Failed || got.OfDeletesAndCalls.Read || time.Since(began) > 0 {
			t.Errorf("with nothing read, the answer is %+v", got)
		}
		store.down.Store(false)
		time.Sleep(2 * retryPause)
		if got := r.ask(keysOf(0, 4), 0); got.Failed || len(got.Down) != 2 {
			t.Errorf("with the store back, the answer is %+v", got)
		}
		store.hung.Store(true)
		r.restart()
		r.ask(nil, 0)
		began = time.Now()
		if got := r.ask(nil, 0); !got.Failed || time.Since(began) > 0 {
			t.Errorf("a second lookup waited %v for a store that hangs, and has the answer %+v", time.Since(began), got)
		}
	})
}

func TestALaterCollectionInheritsDeletesAndCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const undone, harmless = 7, 8
		store := blob.NewMemory()
		first := newReplica(t, shardOf(store, 9, 0, 1), 100)
		first.write(keysOf(1, 2), nil, undone)
		first.seal(true)
		deleted := first.write(nil, keysOf(1, 1), 0)
		first.write(keysOf(3, 1), nil, harmless)
		first.drop()

		for i, shards := range []int{2, 2, 1} {
			var all []*replica
			for index := range shards {
				all = append(all, newReplica(t, shardOf(store, catalog.ID(10+i), index, shards), 200))
			}
			for _, r := range all {
				r.restart()
				got := r.ask(keysOf(1, 3), undone)
				if !got.Inherits || got.InheritedLost != 0 || got.Deleted != deleted || len(got.Down) != 1 || got.Applied == 0 || got.Written != 0 {
					t.Errorf("collection %d: the answer is %+v", r.ID.Collection, got)
				}
				if got := r.ask(keysOf(2, 2), harmless); got.Deleted != 0 || got.Applied != 0 || got.AppliedHarmlessly == 0 {
					t.Errorf("collection %d: the answer for a call that nothing undid is %+v", r.ID.Collection, got)
				}
			}
			if objects := first.objects(first.nameFolder()); len(objects) != shards {
				t.Errorf("the earlier records are still there: %v", objects)
			}
			for _, r := range all {
				r.drop()
			}
		}

		s := shardOf(store, 20, 0, 1)
		s.Restored = true
		restored := newReplica(t, s, 50) // Its clock is behind.
		if got := restored.ask(keysOf(1, 1), harmless); got.Deleted != 49 || got.Applied != 49 {
			t.Errorf("in a restored collection the answer is %+v", got)
		}
		restored.stop() // Its drop is not recorded.
		if got := newReplica(t, shardOf(store, 21, 0, 1), 300).ask(keysOf(1, 1), 0); got.InheritedLost == 0 || got.Deleted != deleted {
			t.Errorf("after an incomplete record the answer is %+v", got)
		}
		s.Name = "another"
		if got := newReplica(t, s, 300).ask(keysOf(1, 1), 0); got.Inherits || got.Deleted != 0 {
			t.Errorf("under another name the answer is %+v", got)
		}
	})
}

func TestAReplicaIsOvertakenByAnotherThatInherits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, overtaken := blob.NewMemory(), make(chan struct{})
		first := newReplica(t, shardOf(store, 1, 0, 1), 100)
		first.write(nil, keysOf(1, 1), 0)
		first.drop()
		slow := newReplica(t, shardOf(&flakyStore{Store: store, beforeGet: func() { <-overtaken }}, 2, 0, 1), 200)
		newReplica(t, shardOf(store, 2, 0, 1), 200)
		close(overtaken)
		synctest.Wait()
		if got := slow.ask(keysOf(1, 2), 0); got.Failed || len(got.Down) != 1 || got.InheritedLost != 0 {
			t.Errorf("the answer is %+v", got)
		}
	})
}

// A key's Hash is no secret: that of an integer can be inverted.
func TestTheRecordHoldsNoKey(t *testing.T) {
	key := schema.Key{Int: 0x0123456789abcdef}
	changes := []*growing.Change{{Time: 1, Write: schema.Write{Deletes: []schema.Key{key}}, Call: key.Hash()}}
	for _, e := range deletesAndCalls(changes) {
		for _, secret := range []uint64{uint64(key.Int), key.Hash()} {
			if bytes.Contains(e.appendTo(nil), entry{digest: secret}.appendTo(nil)[1:7]) {
				t.Errorf("the digest %x shows %x", e.digest, secret)
			}
		}
	}
}
