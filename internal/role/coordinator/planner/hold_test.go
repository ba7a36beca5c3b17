package planner

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// hold stores a hold as a backup does.
func (w *world) hold(holder uint64, term time.Duration, list []byte) {
	name := view.WithTerm(view.HoldFile(1, w.now.Add(term+time.Duration(len(list))*time.Second), holder), term)
	w.expect(w.store.Put(w.t.Context(), name, list) == nil, "cannot hold")
}

func (w *world) rewriteAll() {
	w.untilSealed(time.Minute)
	ask := protocol.Upkeep{Compact: w.clock}
	w.until("all are rewritten", time.Minute, func() bool { return w.planner().Upkeep(ask).Compacted })
}

func TestABackupHoldsOnlyItsOwnFiles(t *testing.T) {
	w, marker := newWorld(t, 1), []float32{0.11, 0.22, 0.33, 0.44}
	w.fill(300)
	held := w.view()
	w.hold(7, time.Hour, nil)
	w.hold(7, time.Hour, held.ListOfFiles())
	w.write(-1, marker)
	for key := int64(300); w.view().Number < held.Number+200; key++ {
		w.insert(key, key+1)
		w.untilSealed(time.Minute)
	}
	w.expect(w.stores(marker), "the row was never stored")
	w.write(-1, nil)
	w.rewriteAll()
	w.planners, w.flights = nil, nil // The next coordinator has only the list to go by.
	w.elect()
	w.run(time.Minute)
	w.checkRows(held)
	w.expect(!w.stores(marker), "a row that came and went during the backup is still stored")
	_, err := view.Get(t.Context(), w.store, 1, held.Number)
	w.expect(errors.Is(err, blob.ErrPruned), "the views are not being pruned: %v", err)
	w.untilTidy(time.Hour + time.Minute)
}

func TestAListEndsNoOtherHoldAndADamagedOneSparesAll(t *testing.T) {
	for name, list := range map[string]func(*view.View) []byte{
		"another reader's empty hold": func(*view.View) []byte { return nil },
		"a damaged list":              func(v *view.View) []byte { return v.ListOfFiles()[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.fill(300)
			w.hold(7, time.Hour, w.view().ListOfFiles())
			w.delete(0, 10)
			w.rewriteAll()
			held := w.view()
			w.hold(8, time.Hour, list(held))
			w.delete(10, 20)
			w.rewriteAll()
			w.run(time.Minute)
			w.checkRows(held)
		})
	}
}

func TestAHoldsTermBeginsAfterTheListingThatFoundIt(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	held := w.view()
	w.delete(0, 10)
	w.hold(7, 30*time.Second, nil)
	w.slow = func(c Call) time.Duration {
		if isWork[Collect](c) {
			return 25 * time.Second
		}
		return 0
	}
	collecting := func() bool {
		return slices.ContainsFunc(w.flights, func(f *flight) bool { return isWork[Collect](f.Call) })
	}
	w.rewriteAll()
	w.until("a round has begun", 2*time.Minute, collecting)
	w.slow = func(Call) time.Duration { return 0 }
	w.until("the round has ended", time.Minute, func() bool { return !w.planner().gc.running })
	w.run(25 * time.Second)
	w.checkRows(held)
}
