package shard

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
	takedowns "github.com/parcelbright/tidewater/internal/storage/takedown"
	"github.com/parcelbright/tidewater/test/regression"
)

// recordedShard is a soloShard with a durable record.
type recordedShard struct {
	*soloShard
	where   lastwrite.Shard
	asked   []func() // lookups that have yet to run
	lookups int
}

func newRecordedShard(t *testing.T, earlier *recordedShard) *recordedShard {
	s := &recordedShard{soloShard: newSoloShard(t)}
	s.where = lastwrite.Shard{Store: s.store, ID: catalog.ShardID{Collection: 1}, Name: "c", Shards: 1}
	if earlier != nil {
		s.now.Wall, s.fs, s.store = earlier.now.Wall.Add(time.Second), raftlog.NewMemFS(), blob.NewMemory()
		s.restart()
		floor, _ := earlier.segment.Bounds()
		if err := earlier.where.AddTail(t.Context(), floor, earlier.changes()); err != nil {
			t.Fatal(err)
		}
		s.where.Store, s.where.ID.Collection = earlier.where.Store, earlier.where.ID.Collection+1
	}
	s.attach()
	s.step()
	return s
}

// attach gives the replica a record that has read nothing yet.
func (s *recordedShard) attach() {
	ctx, cancel := context.WithCancel(s.t.Context())
	record, segment := lastwrite.New(s.where, s.t.TempDir()), s.segment
	var running sync.WaitGroup
	running.Go(func() {
		_ = record.Run(ctx, func() (*growing.Segment, bool) { return segment, false }, slog.New(slog.DiscardHandler))
	})
	s.t.Cleanup(func() { cancel(); running.Wait() })
	s.LookUp = func(q lastwrite.Query, done func(lastwrite.Answer)) {
		q.Patience = time.Minute
		s.lookups++
		s.asked = append(s.asked, func() { done(record.LookUp(ctx, q)) })
	}
}

// try returns the verdict on a write.
func (s *recordedShard) try(w schema.Write, g protocol.Guard) protocol.Verdict {
	number := uint64(len(s.answered) + 1)
	s.submitAttempt(protocol.Attempt{Number: number, Write: w, Guard: g, Takedown: len(w.Deletes) > 0})
	return s.await(number)
}

// await returns the verdict on the last attempt, which has that number.
func (s *recordedShard) await(number uint64) protocol.Verdict {
	s.until(func() bool {
		if len(s.asked) > 0 && len(s.leader.proposals) == 0 { // A lookup waits for the commits that it needs.
			asked := s.asked[0]
			s.asked = s.asked[1:]
			asked()
		}
		return len(s.answered) == int(number)
	})
	return s.verdicts[number]
}

// pymilvus returns the guard of a call that nothing dates.
func (s *recordedShard) pymilvus(call uint64) protocol.Guard {
	return protocol.Guard{
		Since: hlc.At(s.now.Wall), ResentSince: hlc.At(s.now.Wall.Add(-time.Hour)), Fingerprint: call, GuardFlags: protocol.GuardFlags{AnyAge: true},
	}
}

func (s *recordedShard) seal(stored bool) {
	floor, newest := s.segment.Bounds()
	if stored {
		if err := s.where.AddSealed(s.t.Context(), floor, newest, s.changes()); err != nil {
			s.t.Fatal(err)
		}
	}
	s.SetFloor(newest)
}

func (s *recordedShard) wait(d time.Duration) {
	s.stepAfter(d)
	s.runFor(2 * tidyEvery)
}

func (s *recordedShard) deleteMany(n int) { s.try(deleteRange(0, 1000, n).Write, protocol.Guard{}) }

func TestWhatTheTablesHaveForgottenIsStillKnownKeyByKey(t *testing.T) {
	for name, forget := range map[string]func(*recordedShard){
		"an unsealed bulk delete": func(s *recordedShard) { s.deleteMany(maxKeysPerWrite + 1) },
		"a restart": func(s *recordedShard) {
			s.deleteMany(2 * snapshotTombstones)
			s.seal(true)
			s.runFor(idleTrimEvery)
			s.restart()
			s.attach()
		},
		"a year": func(s *recordedShard) {
			s.seal(true)
			s.wait(365 * 24 * time.Hour)
		},
	} {
		s := newRecordedShard(t, nil)
		for i, w := range []schema.Write{wideRow(1, 1), oneDelete(1), wideRow(2, 1), wideRow(2, 2), wideRow(3, 1), oneDelete(4), wideRow(4, 1), oneDelete(5)} {
			s.try(w, protocol.Guard{Fingerprint: uint64(i + 1)})
		}
		forget(s)
		if s.tombstones.forgotten == 0 {
			t.Fatalf("%s: nothing was forgotten", name)
		}
		for _, c := range []struct {
			what  string
			write schema.Write
			call  uint64
			want  protocol.Verdict
		}{
			{"a fresh key", wideRow(9, 1), 90, protocol.Applied},
			{"a new value", wideRow(2, 3), 91, protocol.Applied},
			{"a new takedown", oneDelete(8), 92, protocol.Applied},
			{"a retry that changes nothing", wideRow(3, 1), 5, protocol.Applied},
			{"a repeated takedown", oneDelete(5), 8, protocol.Applied},
			{"a retry over a takedown", wideRow(1, 1), 1, protocol.Superseded},
			{"the same, if it never applied", wideRow(1, 2), 93, protocol.Superseded},
			{"a retry over a later upsert", wideRow(2, 1), 3, protocol.Superseded},
			{"a resent delete over a later insert", oneDelete(4), 6, protocol.Superseded},
		} {
			if got := s.try(c.write, s.pymilvus(c.call)); got != c.want {
				t.Errorf("after %s, %s has the verdict %v, want %v", name, c.what, got, c.want)
			}
		}
	}
}

// Otherwise every update of a row that was once taken down would be challenged for ever.
func TestAnOldDeleteDoesNotCountOnceItsKeyIsWrittenAgain(t *testing.T) {
	for name, age := range map[string]time.Duration{"remembered": 2 * time.Hour, "recorded": 2 * tombstoneLife} {
		for _, forgetInserts := range []bool{false, true} {
			s := newRecordedShard(t, nil)
			s.try(schema.Write{Deletes: []schema.Key{{Int: 1}, {Int: 2}}}, protocol.Guard{})
			s.try(wideRow(1, 1), protocol.Guard{})
			s.seal(true)
			s.wait(age)
			if forgetInserts {
				s.inserts.forgetAll(s.newest)
			}
			if live, down := s.try(wideRow(1, 2), s.pymilvus(1)), s.try(wideRow(2, 2), s.pymilvus(2)); live != protocol.Applied || down != protocol.Superseded {
				t.Errorf("%s, %v: the verdict is %v for the live key, and %v for the deleted one", name, forgetInserts, live, down)
			}
		}
	}
}

func TestAWriteThatRacesABulkDeleteOfOtherKeysApplies(t *testing.T) {
	s := newRecordedShard(t, nil)
	s.try(wideRow(1, 1), s.pymilvus(1))
	guard := s.pymilvus(2)
	s.submit(200, deleteRange(0, 1000, maxKeysPerWrite+1).Write)
	s.until(func() bool { return len(s.leader.proposedIDs) > 0 })
	s.submitAttempt(protocol.Attempt{Number: 201, Write: wideRow(2, 1), Guard: guard})
	s.until(func() bool { return len(s.answered) == 2 })
	s.until(func() bool {
		for _, asked := range s.asked {
			asked()
		}
		s.asked = nil
		return len(s.answered) == 3
	})
	if s.verdicts[201] != protocol.Applied || s.lookups != 2 {
		t.Errorf("the verdict is %v, after %d lookups in all", s.verdicts[201], s.lookups)
	}
}

func TestAGapInTheRecordCountsWhileACallIsLikelyToBeOlder(t *testing.T) {
	s := newRecordedShard(t, nil)
	s.deleteMany(maxKeysPerWrite + 1)
	s.seal(false) // as a build that kept no record did
	first := s.try(wideRow(1, 1), s.pymilvus(1))
	s.wait(2 * time.Hour)
	if later := s.try(wideRow(1, 1), s.pymilvus(1)); first != protocol.Superseded || later != protocol.Applied {
		t.Errorf("the verdict is %v at first, and %v later", first, later)
	}
}

// Bug 154.
func TestAGapCountsAtAnyAgeForAClientThatConnectedBeforeIt(t *testing.T) {
	s := newRecordedShard(t, nil)
	before := hlc.At(s.now.Wall.Add(-time.Second))
	s.try(wideRow(2, 1), s.pymilvus(100))
	s.deleteMany(maxKeysPerWrite + 1)
	s.seal(false)
	s.wait(2 * tombstoneLife)
	for _, autoIDs := range []bool{false, true} {
		for i, connected := range []hlc.Timestamp{before, before.Add(time.Hour)} {
			g := s.pymilvus(uint64(len(s.answered)))
			g.GapsSince, g.Unkeyed = connected, autoIDs
			if got, want := s.try(wideRow(1, 1), g), []protocol.Verdict{protocol.Superseded, protocol.Applied}[i]; got != want {
				t.Errorf("auto IDs %v: the verdict is %v, want %v", autoIDs, got, want)
			}
		}
	}
}

// Bug 154. Earlier builds did record their deletes for restores.
func TestAnOldRetryAcrossAnUpgrade(t *testing.T) {
	s := newRecordedShard(t, nil)
	s.try(wideRow(1, 1), s.pymilvus(1))
	s.try(oneDelete(1), s.pymilvus(2))
	deletes := []takedowns.Entry{{Key: takedowns.DigestOf(schema.Key{Int: 1}), Time: s.newest}}
	if err := takedowns.NewRecord(s.where.Store, 1).AddSealed(t.Context(), 0, takedowns.Interval{Through: s.newest}, deletes); err != nil {
		t.Fatal(err)
	}
	s.deleteMany(maxKeysPerWrite + 1)
	s.seal(false)
	s.wait(25 * time.Hour)
	s.deleteMany(1)
	if retry, fresh := s.try(wideRow(1, 1), s.pymilvus(1)), s.try(wideRow(2, 1), s.pymilvus(3)); retry != protocol.Superseded || fresh != protocol.Applied {
		t.Errorf("the verdict is %v for the retry, and %v for a fresh key", retry, fresh)
	}
}

// Bug 154. The record lacks the call, and its key has been listed again.
func TestAnOldGoDeleteAcrossAnUpgrade(t *testing.T) {
	s := newRecordedShard(t, nil)
	before := hlc.At(s.now.Wall.Add(-time.Second))
	s.try(wideRow(2, 1), protocol.Guard{})
	s.try(schema.Write{Deletes: []schema.Key{{Int: 1}, {Int: 3}}}, protocol.Guard{})
	var deletes []takedowns.Entry
	for _, key := range []int64{1, 3} {
		deletes = append(deletes, takedowns.Entry{Key: takedowns.DigestOf(schema.Key{Int: key}), Time: s.newest})
	}
	if err := takedowns.NewRecord(s.where.Store, 1).AddSealed(t.Context(), 0, takedowns.Interval{Through: s.newest}, deletes); err != nil {
		t.Fatal(err)
	}
	s.try(wideRow(1, 1), protocol.Guard{Fingerprint: 100})
	s.deleteMany(maxKeysPerWrite + 1)
	s.seal(false)
	s.wait(2 * tombstoneLife)
	s.try(wideRow(3, 1), protocol.Guard{})
	s.wait(2 * time.Hour)
	for i, c := range []struct {
		what      string
		keys      []schema.Key
		connected hlc.Timestamp
		want      protocol.Verdict
	}{
		{"a key that was listed again in the gap", []schema.Key{{Int: 1}}, before, protocol.Superseded},
		{"a key that was listed again since", []schema.Key{{Int: 3}}, before, protocol.Superseded},
		{"both", []schema.Key{{Int: 1}, {Int: 3}}, before, protocol.Superseded},
		{"one of them and a key that was never deleted", []schema.Key{{Int: 1}, {Int: 4}}, before, protocol.Applied},
		{"a key that has been deleted again since", []schema.Key{{Int: 1}}, before, protocol.Applied},
		{"a first takedown", []schema.Key{{Int: 2}}, before, protocol.Applied},
		{"a client that connected after the gap", []schema.Key{{Int: 3}}, before.Add(time.Hour), protocol.Applied},
	} {
		g := s.pymilvus(uint64(i + 1))
		g.GapsSince = c.connected
		if got := s.try(schema.Write{Deletes: c.keys}, g); got != c.want {
			t.Errorf("%s: the verdict is %v, want %v", c.what, got, c.want)
		}
	}
	byFilter := s.pymilvus(50)
	byFilter.GapsSince, byFilter.Unkeyed = before, true
	if got := s.try(oneDelete(5), byFilter); got != protocol.Applied {
		t.Errorf("a takedown by filter has the verdict %v", got)
	}
}

// upgradedShard has just been upgraded from a build that kept no record of last writes. That build listed keys 1 to 4,
// took down 1 and 2, listed 2 again and updated 3. Its tables have forgotten it all. It recorded its deletes
// for restores in two files, of which the first ends two hours before the second and has the takedowns of 6 and 7.
// spoil may alter that record.
func upgradedShard(t *testing.T, spoil func(store blob.Store, older, newer string) error) *recordedShard {
	s := newRecordedShard(t, nil)
	var files []string
	seal := func() {
		floor, newest := s.segment.Bounds()
		var deletes []takedowns.Entry
		for _, c := range s.changes() {
			for _, key := range c.Deletes {
				deletes = append(deletes, takedowns.Entry{Key: takedowns.DigestOf(key), Time: c.Time})
			}
		}
		if err := takedowns.NewRecord(s.where.Store, 1).AddSealed(t.Context(), 0, takedowns.Interval{After: floor, Through: newest}, deletes); err != nil {
			t.Fatal(err)
		}
		objects, err := s.where.Store.List(t.Context(), "takedowns/")
		if err != nil {
			t.Fatal(err)
		}
		for _, object := range objects {
			if !slices.Contains(files, object.Name) {
				files = append(files, object.Name)
			}
		}
		s.seal(false)
	}
	for _, w := range []schema.Write{wideRow(6, 1), oneDelete(6), oneDelete(7)} {
		s.try(w, protocol.Guard{})
	}
	seal()
	s.wait(2 * time.Hour)
	for _, w := range []schema.Write{wideRow(1, 1), wideRow(2, 1), wideRow(3, 1), wideRow(4, 1), oneDelete(1), oneDelete(2), wideRow(2, 2), wideRow(3, 2), wideRow(7, 1)} {
		s.try(w, protocol.Guard{})
	}
	seal()
	for which := range tables {
		s.table(which).forgetAll(s.newest)
	}
	if err := spoil(s.where.Store, files[0], files[1]); err != nil {
		t.Fatal(err)
	}
	return s
}

// Bug 155.
func TestOnlyAFirstTakedownPassesInTheHourAfterAnUpgrade(t *testing.T) {
	s := upgradedShard(t, func(blob.Store, string, string) error { return nil })
	for i, c := range []struct {
		what    string
		write   schema.Write
		unkeyed bool
		want    protocol.Verdict
	}{
		{"a resent insert over a takedown", wideRow(1, 1), false, protocol.Superseded},
		{"a resent delete over a relisting", oneDelete(2), false, protocol.Superseded},
		{"the same, two hours late", oneDelete(7), false, protocol.Superseded},
		{"a resent delete of several keys", schema.Write{Deletes: []schema.Key{{Int: 1}, {Int: 2}}}, false, protocol.Superseded},
		{"a resent upsert over a later one", wideRow(3, 1), false, protocol.Superseded},
		{"a delete by filter", oneDelete(4), true, protocol.Superseded},
		{"a first takedown", oneDelete(4), false, protocol.Applied},
		{"one that also has a key which was deleted before", schema.Write{Deletes: []schema.Key{{Int: 2}, {Int: 3}}}, false, protocol.Applied},
	} {
		g := s.pymilvus(uint64(i + 1))
		g.Unkeyed = c.unkeyed
		if got := s.try(c.write, g); got != c.want {
			t.Errorf("%s has the verdict %v, want %v", c.what, got, c.want)
		}
	}
	// A delete that is only in the tables counts too.
	s.try(oneDelete(5), protocol.Guard{})
	s.try(wideRow(5, 1), protocol.Guard{})
	if got := s.try(oneDelete(5), s.pymilvus(50)); got != protocol.Superseded {
		t.Errorf("a resent delete that had not been sealed has the verdict %v", got)
	}
}

// Bug 155.
func TestAFirstTakedownPassesOnlyIfTheLastHoursDeletesAreAllKnown(t *testing.T) {
	ctx := t.Context()
	for name, c := range map[string]struct {
		spoil func(store blob.Store, older, newer string) error
		want  protocol.Verdict
	}{
		"older deletes have expired": {func(store blob.Store, older, _ string) error { return store.Delete(ctx, older) }, protocol.Applied},
		"recent ones are lost":       {func(store blob.Store, _, newer string) error { return store.Delete(ctx, newer) }, protocol.Superseded},
		"recent ones are damaged": {func(store blob.Store, _, newer string) error {
			return errors.Join(store.Delete(ctx, newer), store.Put(ctx, newer, []byte("damage")))
		}, protocol.Superseded},
	} {
		s := upgradedShard(t, c.spoil)
		if first, resent := s.try(oneDelete(4), s.pymilvus(1)), s.try(oneDelete(2), s.pymilvus(2)); first != c.want || resent != protocol.Superseded {
			t.Errorf("%s: the verdict is %v for a first takedown, and %v for a resent one", name, first, resent)
		}
	}
}

// Bug 155. Key 6 has neither a row nor a delete on record, and so looks just like a fresh key.
func TestNoInsertPassesInTheHourAfterAnUpgrade(t *testing.T) {
	s := upgradedShard(t, func(store blob.Store, older, _ string) error { return store.Delete(t.Context(), older) })
	for what, key := range map[string]int64{"a later upsert": 3, "a takedown on record": 1, "a takedown that has expired": 6} {
		if got := s.try(wideRow(key, 1), s.pymilvus(uint64(key))); got != protocol.Superseded {
			t.Errorf("a resent insert over %s has the verdict %v", what, got)
		}
	}
}

func TestAnOldRetryAcrossAGapInTheRecord(t *testing.T) {
	s := newRecordedShard(t, nil)
	if s.try(wideRow(1, 1), s.pymilvus(1)) != protocol.Applied || s.try(oneDelete(1), s.pymilvus(2)) != protocol.Applied {
		t.Fatal("set-up: the insert or its takedown did not apply")
	}
	s.deleteMany(maxKeysPerWrite + 1)
	s.seal(false) // as a build that kept no record did
	s.wait(25 * time.Hour)
	s.deleteMany(1)
	if s.try(wideRow(1, 1), s.pymilvus(1)) == protocol.Applied {
		regression.Fatalf(t, 154, "the resent insert undid its takedown")
	}
}

func TestALookupThatHangsLeavesTheLowWaterMarkToDecide(t *testing.T) {
	s := newRecordedShard(t, nil)
	s.deleteMany(maxKeysPerWrite + 1)
	s.wait(2 * time.Hour)
	s.LookUp = func(lastwrite.Query, func(lastwrite.Answer)) {}
	began := s.now.Elapsed
	if got := s.try(oneDelete(1), s.pymilvus(1)); got != protocol.Applied || s.now.Elapsed > began+2*takedownPatience {
		t.Errorf("a takedown has the verdict %v after %v", got, s.now.Elapsed-began)
	}
	if got := s.try(wideRow(2, 1), s.pymilvus(2)); got != protocol.Superseded {
		t.Errorf("an insert that may be a retry has the verdict %v", got)
	}
	if got := s.try(wideRow(2, 1), protocol.Guard{Since: hlc.At(s.now.Wall)}); got != protocol.Applied {
		t.Errorf("a new insert has the verdict %v", got)
	}
}

func TestARetryIntoALaterCollectionOfTheSameName(t *testing.T) {
	autoIDs := func(s *recordedShard, call uint64) protocol.Guard {
		g := s.pymilvus(call)
		g.Unkeyed = true
		return g
	}
	old := newRecordedShard(t, nil)
	old.try(wideRow(1, 1), old.pymilvus(1))
	old.try(wideRow(2, 1), old.pymilvus(2))
	old.try(wideRow(100, 1), autoIDs(old, 3))
	old.try(schema.Write{Deletes: []schema.Key{{Int: 1}, {Int: 100}}}, old.pymilvus(4))
	old.try(wideRow(101, 1), autoIDs(old, 5))

	s := newRecordedShard(t, old)
	for _, c := range []struct {
		what  string
		write schema.Write
		guard protocol.Guard
		want  protocol.Verdict
	}{
		{"a row that was taken down", wideRow(1, 1), s.pymilvus(1), protocol.Superseded},
		{"the same, with an auto ID", wideRow(102, 1), autoIDs(s, 3), protocol.Superseded},
		{"a row that is loaded again", wideRow(2, 1), s.pymilvus(2), protocol.Applied},
		{"the same, with an auto ID", wideRow(103, 1), autoIDs(s, 5), protocol.Applied},
		{"a new call that lists the first row", wideRow(1, 1), protocol.Guard{}, protocol.Applied},
		{"the resent takedown", oneDelete(1), s.pymilvus(4), protocol.Superseded},
	} {
		if got := s.try(c.write, c.guard); got != c.want {
			t.Errorf("%s has the verdict %v, want %v", c.what, got, c.want)
		}
	}
}

// unlistableStore is down as far as a record can tell.
type unlistableStore struct {
	blob.Store
	down atomic.Bool
}

func (s *unlistableStore) List(ctx context.Context, folder string) ([]blob.Object, error) {
	if s.down.Load() {
		return nil, errors.New("the store is down")
	}
	return s.Store.List(ctx, folder)
}

// A takedown depends on earlier calls, and not on the deletes that the tables have just forgotten.
func TestANewTakedownIsNotChallengedAfterABulkDeleteDuringAnOutage(t *testing.T) {
	s := newRecordedShard(t, nil)
	store := &unlistableStore{Store: s.store}
	s.where.Store = store
	s.try(wideRow(1, 1), s.pymilvus(1))
	s.seal(true)
	s.wait(2 * tombstoneLife)
	s.attach()
	s.try(wideRow(2, 1), s.pymilvus(2))
	s.try(oneDelete(3), s.pymilvus(3))
	s.seal(true) // The replica has yet to read this.
	store.down.Store(true)
	s.deleteMany(maxKeysPerWrite + 1)
	if got := s.try(oneDelete(2), s.pymilvus(4)); got != protocol.Applied {
		t.Errorf("a new takedown has the verdict %v", got)
	}
	if got := s.try(wideRow(3, 1), s.pymilvus(5)); got != protocol.Superseded {
		t.Errorf("an insert of a key whose delete cannot be read has the verdict %v", got)
	}
}
