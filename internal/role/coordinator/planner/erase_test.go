package planner

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func (w *world) stores(vec []float32) bool {
	return slices.ContainsFunc(w.files(), func(file string) bool {
		data, _ := w.store.Get(w.t.Context(), file)
		return bytes.Contains(data, codec.FloatBytes(vec))
	})
}

func TestOneDeleteInAnIdleCollectionIsErasedInTime(t *testing.T) {
	w, marker := newWorld(t, 1), []float32{0.11, 0.22, 0.33, 0.44}
	w.policy.EraseWithin = 10 * time.Minute
	w.planners = nil
	w.elect()
	w.write(-1, marker)
	w.fill(1000)
	w.run(w.policy.EraseWithin)

	w.write(-1, nil)
	w.run(w.policy.EraseWithin / 4)
	w.expect(w.stores(marker), "something else erased it, so this proves nothing")
	w.planners, w.flights = nil, nil // the deadline must outlive a coordinator
	w.elect()
	w.until("the row is gone", w.policy.EraseWithin*3/4, func() bool { return !w.stores(marker) })

	w.run(w.policy.EraseWithin)
	settled := w.view().Number
	w.run(3 * w.policy.EraseWithin)
	w.expect(w.view().Number == settled, "with nothing to erase, it is still being rewritten")
}

func TestAHoldKeepsAViewsFilesUntilItExpires(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	w.expect(w.store.Put(t.Context(), view.HoldFile(1, w.now.Add(2*time.Minute), 7), nil) == nil, "cannot hold")
	held := w.view()
	w.delete(0, 200)
	w.run(time.Minute)
	w.expect(w.view().Region(held.Regions[0].ID) == nil, "the region should have been replaced")
	w.checkRows(held)
	w.untilTidy(time.Minute + 4*grace)
}

func TestAHoldFromAViewSparesOnlyThatViewAndLaterOnes(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	earlier := w.view()
	rewrite := func() {
		ask := protocol.Upkeep{Compact: w.clock}
		w.until("all are rewritten", time.Minute, func() bool { return w.planner().Upkeep(ask).Compacted })
	}
	w.insert(300, 310)
	w.untilSealed(time.Minute)
	rewrite()
	held := w.view()
	w.expect(w.store.Put(t.Context(), view.HoldFileFrom(1, held.Number, w.now.Add(3*time.Minute), 7), nil) == nil, "cannot hold")
	w.insert(310, 320)
	w.untilSealed(time.Minute)
	rewrite()
	w.run(time.Minute)
	w.checkRows(held)
	w.expect(!slices.Contains(w.files(), earlier.Regions[0].File), "a file from before the held view is still there")
	w.untilTidy(2*time.Minute + 4*grace)
}

func TestADeleteIsErasedInTimeThoughItsLogIsAhead(t *testing.T) {
	w, marker := newWorld(t, 1), []float32{0.11, 0.22, 0.33, 0.44}
	w.policy.EraseWithin = 10 * time.Minute
	w.planners = nil
	w.elect()
	w.write(-1, marker)
	w.fill(1000)
	w.run(w.policy.EraseWithin)

	w.clock = hlc.At(w.now.Add(time.Hour))
	w.write(-1, nil)
	w.run(w.policy.EraseWithin / 4)
	w.expect(w.stores(marker), "something else erased it, so this proves nothing")
	w.until("the row is gone", w.policy.EraseWithin*3/4, func() bool { return !w.stores(marker) })
}

func TestAHoldLastsItsTermWhateverItsWritersClockSays(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		w := newWorld(t, 1)
		w.fill(300)
		held := w.view()
		hold := view.WithTerm(view.HoldFileFrom(1, held.Number, w.now.Add(skew), 7), 2*time.Minute)
		w.expect(w.store.Put(t.Context(), hold, nil) == nil, "cannot hold")
		w.delete(0, 200)
		w.run(time.Minute)
		w.expect(w.view().Region(held.Regions[0].ID) == nil, "the region should have been replaced")
		w.checkRows(held)
		w.untilTidy(2 * time.Minute)
	}
}

// legalHold is a store that refuses to delete one file.
type legalHold struct {
	blob.Store
	file string
}

func (s legalHold) Delete(ctx context.Context, name string) error {
	if name == s.file {
		return errors.New("access denied")
	}
	return s.Store.Delete(ctx, name)
}

func TestAFileThatCannotBeDeletedHoldsUpNoOther(t *testing.T) {
	store, files := legalHold{blob.NewMemory(), "f/a"}, []string{"f/a", "f/b", "f/c"}
	for _, file := range files {
		if err := store.Put(t.Context(), file, nil); err != nil {
			t.Fatal(err)
		}
	}
	err := deleteFiles(t.Context(), store, files, 1)
	if left, _ := store.List(t.Context(), "f/"); err == nil || len(left) != 1 {
		t.Fatalf("the files left are %v, and the error is %v", left, err)
	}
}
