package planner

import (
	"context"
	"errors"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestNothingIsCollectedFromAStoreThatWasRolledBack(t *testing.T) {
	ctx, mount := t.Context(), &struct{ blob.Store }{blob.NewMemory()}
	views := view.NewLedger(mount, 1)
	err := views.Publish(ctx, &view.View{Collection: 1}, &view.View{Collection: 1, Number: 1, Cutoff: 1})
	if err == nil {
		_, err = views.Latest(ctx)
	}
	mount.Store = blob.NewMemory()
	file := view.FilePrefix(1, 0, 7) + ".base"
	if err := errors.Join(err, mount.Put(ctx, file, nil)); err != nil {
		t.Fatal(err)
	}
	if err := (Collect{Collection: 1, Keep: 1, Holds: new(view.Holds)}).Do(ctx, mount, views); !errors.Is(err, blob.ErrRolledBack) {
		t.Errorf("got %v, want %v", err, blob.ErrRolledBack)
	}
	if _, err := mount.Get(ctx, file); err != nil {
		t.Error(err)
	}
}

func TestAViewIsNotPublishedWithoutItsNewFiles(t *testing.T) {
	ctx, store, file := t.Context(), blob.NewMemory(), view.FilePrefix(1, 0, 7)+".delta"
	views := view.NewLedger(store, 1)
	publish := Publish{
		Prev: &view.View{Collection: 1},
		Next: &view.View{Collection: 1, Number: 1, Frontier: 5, LastRegion: 1,
			Regions: []view.Region{{ID: 1, File: view.BaseFile(view.FilePrefix(1, 0, 8), 0), Owners: []transport.Addr{"query"}}},
			Deltas:  []view.Delta{{File: file, Through: 5}},
		},
	}
	for _, missing := range []string{publish.Next.Regions[0].File, file} {
		if err := publish.Do(ctx, store, views); !errors.Is(err, blob.ErrRolledBack) {
			t.Fatalf("without %s: got %v, want %v", missing, err, blob.ErrRolledBack)
		}
		if _, err := views.Get(ctx, 1); !errors.Is(err, blob.ErrNotFound) {
			t.Fatalf("without %s the view was published: %v", missing, err)
		}
		if err := store.Put(ctx, missing, []byte("rows")); err != nil {
			t.Fatal(err)
		}
	}
	if err := publish.Do(ctx, store, views); err != nil {
		t.Error(err)
	}
}

func TestCollectionReportsTheFilesThatAPublishedViewLacks(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	base, delta := view.BaseFile(view.FilePrefix(1, 0, 8), 0), view.FilePrefix(1, 0, 7)+".delta"
	views := view.NewLedger(store, 1)
	next := &view.View{Collection: 1, Number: 1, Frontier: 5, LastRegion: 1,
		Regions: []view.Region{{ID: 1, File: base, Owners: []transport.Addr{"query"}}},
		Deltas:  []view.Delta{{File: delta, Through: 5}},
	}
	if err := errors.Join(store.Put(ctx, base, []byte("rows")), views.Publish(ctx, &view.View{Collection: 1}, next)); err != nil {
		t.Fatal(err)
	}
	var missing []string
	if err := (Collect{Collection: 1, Keep: 1, Holds: new(view.Holds), Missing: &missing}).Do(ctx, store, views); err != nil {
		t.Fatal(err)
	}
	if len(missing) != 1 || missing[0] != delta {
		t.Errorf("got %v, want only %s", missing, delta)
	}
}

// swappedAtPut is a snapshot of a store, until the current one is put back just as a view is put.
type swappedAtPut struct {
	blob.Store
	current blob.Store
}

func (s *swappedAtPut) Put(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, "/views/") && s.Store != s.current { // The spare is put beside reads.
		s.Store = s.current
	}
	return s.Store.Put(ctx, name, data)
}

func TestAPublicationFailsIfTheStoreThatTookTheViewLacksItsFiles(t *testing.T) {
	ctx, store := t.Context(), &swappedAtPut{blob.NewMemory(), blob.NewMemory()}
	file := view.BaseFile(view.FilePrefix(1, 0, 8), 0)
	if err := store.Put(ctx, file, []byte("rows")); err != nil {
		t.Fatal(err)
	}
	next := &view.View{Collection: 1, Number: 1, Frontier: 5, LastRegion: 1, Regions: []view.Region{{ID: 1, File: file, Base: 5, Owners: []transport.Addr{"query"}}}}
	if err := (Publish{Prev: &view.View{Collection: 1}, Next: next}).Do(ctx, store, view.NewLedger(store, 1)); !errors.Is(err, blob.ErrRolledBack) {
		t.Errorf("got %v, want %v", err, blob.ErrRolledBack)
	}
}

// resume replaces the planners with one that starts as the coordinator's does.
func (w *world) resume() {
	v, err := Resume(w.t.Context(), w.store, view.NewLedger(w.store, 1), nil, w.rand.Uint64(), slog.New(slog.DiscardHandler))
	if err != nil {
		w.t.Fatal(err)
	}
	if v.Number > w.view().Number {
		w.published = append(w.published, v)
	}
	w.checkRows(v)
	w.planners, w.flights = nil, nil
	w.elect()
}

func TestAViewThatLacksANewFileIsUndone(t *testing.T) {
	w := newWorld(t, 1)
	undone := map[string]int{}
	for round := range int64(60) {
		before := w.view()
		w.insert(20*round, 20*round+50)
		w.delete(10*round, 10*round+5)
		w.until("a view has new files", time.Minute, func() bool { return w.view().Frontier > before.Frontier })
		v, prev := w.view(), w.published[w.view().Number-1]
		w.expect(v.Oldest < v.Number && v.Floor <= prev.Frontier, "a view gave up what it replaces before it was put")
		files := v.FilesSince(prev)
		if round%3 == 1 {
			w.resume()
			w.expect(w.view() == v, "a whole view was undone")
			continue
		}
		if err := w.store.Delete(t.Context(), files[0]); err != nil {
			t.Fatal(err)
		}
		undone[path.Ext(files[0])]++
		w.resume()
		w.expect(w.view().Reverted == v.Number+1 && w.view().Frontier == prev.Frontier, "view %d was not undone", v.Number)
		w.untilSealed(10 * time.Second)
		w.run(time.Duration(round%4) * 50 * time.Millisecond)
	}
	w.expect(undone[".base"] > 1 && undone[".delta"] > 1, "too few kinds of file were lost: %v", undone)
	w.untilTidy(5 * time.Minute)
}

// An undone view condemns the files that it replaced, and its revert has brought those back.
func TestGarbageIsNeverCollectedByAnUndoneView(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(50)
	w.delete(0, 1)
	w.untilSealed(5 * time.Second)
	before, compact := w.view(), protocol.Upkeep{Compact: w.view().Frontier}
	w.planner().Upkeep(compact)
	w.until("a region is compacted", time.Minute, func() bool { return w.view().LastRegion > before.LastRegion })
	undone := w.view()
	if err := w.store.Delete(t.Context(), undone.FilesSince(before)[0]); err != nil {
		t.Fatal(err)
	}
	w.resume()
	w.expect(w.view().Reverted == undone.Number+1, "the view was not undone")
	// The compaction is done again, and lasts beyond a round of garbage collection.
	w.delay(protocol.KindCompactJob, "", grace+time.Second)
	w.planner().Upkeep(compact)
	w.run(2 * sweepEvery)
	for _, call := range w.calls {
		collect, ok := call.Request.(Collect)
		w.expect(!ok || collect.Keep != undone.Number, "garbage was collected by view %d", undone.Number)
	}
	w.untilTidy(5 * time.Minute)
}

func TestAViewIsNotUndoneForOneThatLacksAFileToo(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(50)
	w.insert(50, 51)
	w.untilSealed(5 * time.Second)
	for file := range w.view().Files() {
		if err := w.store.Delete(t.Context(), file); err != nil {
			t.Fatal(err)
		}
	}
	v, err := Resume(t.Context(), w.store, view.NewLedger(w.store, 1), nil, 1, slog.New(slog.DiscardHandler))
	w.expect(err == nil && v.Number == w.view().Number, "got %+v and %v", v, err)
}

func TestAViewIsNotUndoneForADamagedFileThatItMended(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(50)
	w.untilTidy(5 * time.Minute)
	damaged := []string{w.view().Regions[0].File}
	w.planner().Upkeep(protocol.Upkeep{Damaged: damaged})
	w.until("the file is mended", time.Minute, func() bool { return !w.view().Files()[damaged[0]] })
	if err := w.store.Delete(t.Context(), w.view().FilesSince(w.published[w.view().Number-1])[0]); err != nil {
		t.Fatal(err)
	}
	v, err := Resume(t.Context(), w.store, view.NewLedger(w.store, 1), damaged, 1, slog.New(slog.DiscardHandler))
	w.expect(err == nil && v.Number == w.view().Number, "got %+v and %v", v, err)
}

// deniesFile lists a file, but answers every read of it as if it were missing.
type deniesFile struct {
	blob.Store
	file string
}

func (s deniesFile) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if name == s.file {
		return blob.ErrNotFound
	}
	return s.Store.ReadAt(ctx, name, p, offset)
}

func TestAViewIsNotUndoneForAFileThatIsListed(t *testing.T) {
	w := newWorld(t, 1)
	w.insert(0, 10)
	w.untilSealed(5 * time.Second)
	store := deniesFile{w.store, w.view().FilesSince(w.published[0])[0]}
	v, err := Resume(t.Context(), store, view.NewLedger(store, 1), nil, 1, slog.New(slog.DiscardHandler))
	w.expect(err == nil && v.Number == w.view().Number, "got %+v and %v", v, err)
}

func TestAHoldOnAnUndoneViewCondemnsNothingThatWasBroughtBack(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	views := view.NewLedger(store, 1)
	withRegion := func(n view.Number) *view.View {
		r := view.Region{ID: view.RegionID(n), File: view.BaseFile(view.FilePrefix(1, n-1, 8), 0), Base: 5, Owners: []transport.Addr{"query"}}
		return &view.View{Collection: 1, Number: n, Frontier: 5, Cutoff: n, LastRegion: r.ID, Regions: []view.Region{r}}
	}
	first, second := withRegion(1), withRegion(2)
	err := errors.Join(
		store.Put(ctx, first.Regions[0].File, []byte("rows")), store.Put(ctx, view.HoldFileFrom(1, 2, time.Unix(2e9, 0), 1), nil),
		views.Publish(ctx, &view.View{Collection: 1}, first), views.Publish(ctx, first, second), views.Publish(ctx, second, second.Revert(first, 3)),
	)
	if err != nil {
		t.Fatal(err)
	}
	if err := (Collect{Collection: 1, Keep: 3, Holds: new(view.Holds)}).Do(ctx, store, views); !errors.Is(err, ErrHeld) {
		t.Errorf("got %v, want %v", err, ErrHeld)
	}
	if _, err := store.Get(ctx, first.Regions[0].File); err != nil {
		t.Error(err)
	}
}

// slowFiles takes some time over each read.
type slowFiles struct {
	blob.Store
	latency time.Duration
}

func (s slowFiles) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if err := wait.Sleep(ctx, s.latency); err != nil {
		return err
	}
	return s.Store.ReadAt(ctx, name, p, offset)
}

// failsOnce fails the first read of one file, or every read of it if it is stuck.
type failsOnce struct {
	blob.Store
	file   string
	stuck  bool
	failed *atomic.Bool
}

func (s failsOnce) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if name == s.file && (s.stuck || !s.failed.Swap(true)) {
		return errors.New("the store is busy")
	}
	return s.Store.ReadAt(ctx, name, p, offset)
}

// lostNewFile returns a world whose newest view lacks its new file, and a base or a delta of the view before.
func lostNewFile(t *testing.T, kind string) (w *world, older string) {
	w = settledWorld(t)
	w.insert(301, 302)
	w.untilSealed(5 * time.Second)
	v, prev := w.view(), w.published[w.view().Number-1]
	err := w.store.Delete(t.Context(), v.FilesSince(prev)[0])
	w.expect(err == nil && v.Oldest < v.Number, "the view cannot be undone: %v", err)
	if kind == "delta" {
		return w, prev.Deltas[len(prev.Deltas)-1].File
	}
	return w, prev.Regions[0].File
}

// damageLastPart damages a file where only a reader of all of it would notice.
func (w *world) damageLastPart(file string) {
	ctx := w.t.Context()
	data, err := w.store.Get(ctx, file)
	w.expect(err == nil, "the file cannot be read: %v", err)
	data = slices.Clone(data)
	data[len(data)-9] ^= 1 // before any padding
	err = errors.Join(w.store.Delete(ctx, file), w.store.Put(ctx, file, data))
	w.expect(err == nil, "the file cannot be changed: %v", err)
}

// undoes reports whether a coordinator that starts on a store undoes the newest view.
func (w *world) undoes(store blob.Store) (undone bool, err error) {
	synctest.Test(w.t, func(t *testing.T) {
		var v *view.View
		v, err = Resume(t.Context(), store, view.NewLedger(w.store, 1), nil, 1, slog.New(slog.DiscardHandler))
		undone = err == nil && v.Number > w.view().Number
	})
	return undone, err
}

func TestAViewIsNotUndoneForOneWithUnreportedDamage(t *testing.T) {
	for _, kind := range []string{"base", "delta"} {
		w, older := lostNewFile(t, kind)
		w.damageLastPart(older)
		undone, err := w.undoes(w.store)
		w.expect(err == nil && !undone, "with a damaged %s, the view is undone: %t, and the error is %v", kind, undone, err)
	}
}

// The slow store stands for a collection that takes longer to read than any one deadline allows.
func TestAViewIsNotUndoneForDamageThatTakesLongToFind(t *testing.T) {
	for _, latency := range []time.Duration{5 * time.Second, 25 * time.Second} {
		w, older := lostNewFile(t, "base")
		w.damageLastPart(older)
		undone, err := w.undoes(slowFiles{w.store, latency})
		w.expect(err == nil && !undone, "at %v a read, the view is undone: %t, and the error is %v", latency, undone, err)
	}
}

func TestAViewIsUndoneHoweverLongTheCheckTakes(t *testing.T) {
	w, older := lostNewFile(t, "base")
	undone, err := w.undoes(slowFiles{failsOnce{w.store, older, false, new(atomic.Bool)}, 25 * time.Second})
	w.expect(undone, "the view is not undone: %v", err)
}

func TestAFileThatCannotBeReadIsNeitherSoundNorDamaged(t *testing.T) {
	w, older := lostNewFile(t, "base")
	for _, store := range []blob.Store{failsOnce{w.store, older, true, nil}, deniesFile{w.store, older}} {
		undone, err := w.undoes(store)
		w.expect(err != nil, "the coordinator went ahead, and the view is undone: %t", undone)
	}
	w.damageLastPart(older)
	undone, err := w.undoes(failsOnce{w.store, older, false, new(atomic.Bool)})
	w.expect(err == nil && !undone, "after one failed read, the view is undone: %t, and the error is %v", undone, err)
}
