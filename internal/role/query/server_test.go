package query

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

var count = read.Count(nil)

func startWithRows(t *testing.T) *harness {
	h := start(t, 1, schema.Int64, vector.L2)
	h.publish(h.seal(h.draft()))
	return h
}

func (h *harness) localFiles() []string {
	files, err := filepath.Glob(filepath.Join(h.node.Dir, "*.originals"))
	h.must(err)
	return files
}

func (h *harness) refuses(w *world, regions []view.RegionID, q read.Request) bool {
	_, err := h.read(w, regions, q)
	return errors.Is(err, failure.NotServed)
}

func (h *harness) setFailpoint(name, action string) {
	h.must(failpoint.Set(name, action))
	h.Cleanup(func() { h.must(failpoint.Set(name, "")) })
}

func TestRefusesWhatItDoesNotHave(t *testing.T) {
	h := startWithRows(t)
	if !h.refuses(h.draft(), h.now.owned(), count) || !h.refuses(h.now, []view.RegionID{99}, count) {
		t.Error("answered for an unknown view or region")
	}
	if _, err := h.read(h.now, []view.RegionID{1, 1}, count); !errors.Is(err, failure.Invalid) {
		t.Errorf("a region named twice: %v", err)
	}
	if _, err := h.read(h.now, h.now.owned(), read.Nearest(vector.L2, []float32{1}, 1)); !errors.Is(err, failure.Invalid) {
		t.Errorf("a query of the wrong dimension: %v", err)
	}
	for _, cells := range [][]uint32{{cellsPerRegion}, {1, 1}} {
		h.cells = map[view.RegionID][]uint32{1: cells}
		if _, err := h.read(h.now, h.now.owned(), read.Nearest(vector.L2, h.floats(dim), 1)); !errors.Is(err, failure.Invalid) {
			t.Errorf("cells %v: %v", cells, err)
		}
	}
	loser, winner := h.seal(h.draft()), h.seal(h.draft())
	h.prepare(loser)
	h.publish(winner)
	h.await("the loser to be dropped", func() bool { return h.refuses(loser, loser.owned(), count) })
	if _, err := h.askPrepare(loser); !errors.Is(err, failure.NotServed) {
		t.Errorf("preparing a view that has lost: %v", err)
	}
}

func TestADamagedLocalFileIsRefusedAndReloaded(t *testing.T) {
	h := startWithRows(t)
	for _, harm := range []func([]byte) []byte{
		func(b []byte) []byte { b[len(b)/2] ^= 1; return b },
		func(b []byte) []byte { return make([]byte, len(b)) },
		func(b []byte) []byte { return b[:len(b)/2] },
	} {
		h.await("the old copy to go", func() bool { return len(h.localFiles()) == 1 })
		data, err := os.ReadFile(h.localFiles()[0])
		h.must(err)
		h.must(os.WriteFile(h.localFiles()[0], harm(data), 0o644))
		if !h.refuses(h.now, h.now.owned(), read.Request{Source: read.Source{Vector: h.floats(dim), Exact: true}, Collector: read.Collector{Limit: 1}}) {
			t.Fatal("answered from a damaged file")
		}
		h.await("the reload", h.server.Ready)
		h.check(h.now)
	}
}

func TestARegionThatWillNotLoadDoesNotHoldUpTheOthers(t *testing.T) {
	h := startWithRows(t)
	old, next := h.now.owned(), h.seal(h.draft())
	h.setFailpoint("query/load", "fail")
	h.await("the old region to be prepared", func() bool {
		prepared, err := h.askPrepare(next)
		h.must(err)
		return len(prepared.Regions) == len(old)
	})
	h.node.State.Published(next.View)
	if h.server.Ready() || h.refuses(next, old, count) || !h.refuses(next, next.owned(), count) {
		t.Error("the node should serve the old region alone, and not be ready")
	}
	h.setFailpoint("query/load", "")
	h.publish(next)
	h.check(next)
}

func TestAFailedDeltaIsTriedAgain(t *testing.T) {
	h := startWithRows(t)
	before, next := h.now, h.seal(h.draft())
	h.setFailpoint("query/apply", "fail")
	h.node.State.Published(next.View)
	if !h.refuses(next, before.owned(), count) {
		t.Error("answered without the delta")
	}
	h.check(before)
	h.setFailpoint("query/apply", "")
	h.publish(next)
	h.check(next)
}

func TestNoRowOfAnUndoneViewIsServedAgain(t *testing.T) {
	for _, hearsOfTheRevert := range []bool{true, false} {
		h := startWithRows(t)
		before := h.now
		h.publish(h.seal(h.draft()))
		reverted := &world{h.now.Revert(before.View, h.rand.Uint64()), before.rows}
		h.now = reverted
		if hearsOfTheRevert {
			h.publish(reverted)
			h.check(reverted)
		}
		next := h.seal(h.draft())
		if _, err := h.askPrepare(next); !hearsOfTheRevert && !errors.Is(err, failure.NotServed) {
			t.Errorf("preparing a view from regions that have been undone: %v", err)
		}
		h.publish(next)
		h.check(next)
	}
}

func TestRevertsInARowAreEachServedWithoutAPause(t *testing.T) {
	h := startWithRows(t)
	for range 12 {
		before := h.now
		h.publish(h.seal(h.draft()))
		reverted := &world{h.now.Revert(before.View, h.rand.Uint64()), before.rows}
		h.now = reverted
		h.publish(reverted)
		h.check(reverted)
	}
}

func TestAReplacedRegionGoesWithItsLastViewAndRead(t *testing.T) {
	h := startWithRows(t)
	before, next := h.now, h.compact(h.draft())
	pinned := h.server.follower(h.def.ID).views.pin(before.Stamp)
	next.Oldest, next.Floor = next.Number, next.Frontier
	h.publish(next)
	h.await("the grace period", func() bool { return h.refuses(before, before.owned(), count) })
	if len(h.localFiles()) != 2 {
		t.Error("a pinned region was closed")
	}
	pinned.unpin()
	h.await("the region to be closed", func() bool { return len(h.localFiles()) == 1 })
	if all, _ := os.ReadDir(h.node.Dir); len(all) != 3 {
		t.Errorf("one region has the files %v", all)
	}
	h.check(next)

	h.must(h.node.State.Update(t.Context(), func(c *catalog.Catalog) error { c.Collections = nil; return nil }))
	h.await("the dropped collection to go", func() bool { return len(h.localFiles()) == 0 })
}

func TestANewMetricIsServedAtOnceAndThenEncodedFor(t *testing.T) {
	h := startWithRows(t)
	old := h.localFiles()[0]
	h.must(h.node.State.Update(t.Context(), func(c *catalog.Catalog) error {
		h.def = c.Collections[0]
		h.def.Metric = vector.IP
		return nil
	}))
	h.await("the region to be loaded again", func() bool {
		q := read.Nearest(vector.IP, h.floats(dim), 5)
		got, err := h.read(h.now, h.now.owned(), q)
		h.must(errors.Join(err, compare(&q, got, h.matching(h.now, h.now.owned(), &q))))
		return !slices.Contains(h.localFiles(), old)
	})
	h.check(h.now)
}

func TestOverloadIsRefused(t *testing.T) {
	h := startWithRows(t)
	h.setFailpoint("query/read", "sleep 100ms")
	calls := 2 * cap(h.server.reads.quick)
	outcomes := make(chan error, calls)
	body := codec.Marshal(&protocol.ReadSealed{Collection: h.def.ID, Stamp: h.now.Stamp, Request: count})
	for range calls {
		h.node.Net.Go(h.node.Net.Self(), transport.Fast, protocol.KindReadSealed, body, func(_ []byte, err error) { outcomes <- err })
	}
	refused := 0
	for range calls {
		if err := <-outcomes; errors.Is(err, failure.Overloaded) {
			refused++
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if refused < calls*9/10 {
		t.Errorf("only %d of %d reads were refused", refused, calls)
	}
}

func TestADeltaThatIsStillBeingUploadedIsNotDamaged(t *testing.T) {
	h := startWithRows(t)
	next := h.seal(h.draft())
	file := next.Deltas[len(next.Deltas)-1].File
	data, err := h.node.Store.Get(h.Context(), file)
	h.must(errors.Join(err, h.node.Store.Delete(h.Context(), file)))
	h.await("the node to miss the delta", func() bool {
		ask := protocol.Prepare{View: *next.View, Uploading: []string{file}}
		prepared, err := protocol.PrepareMethod.Call(h.Context(), h.node.Net, h.node.Net.Self(), ask)
		h.must(err)
		if len(prepared.Damaged) > 0 {
			t.Fatalf("it reports %v as damaged", prepared.Damaged)
		}
		return prepared.Failure != ""
	})
	h.must(h.node.Store.Put(h.Context(), file, data))
	h.prepare(next)
	h.publish(next)
	h.check(next)
}
