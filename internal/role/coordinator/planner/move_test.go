package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// movingToNewNode returns a world in which a new query node is loading regions, and that load.
func movingToNewNode(t *testing.T, takes time.Duration) (*world, *flight) {
	w := newWorld(t, 1)
	w.fill(3000)
	w.run(time.Minute)
	w.delay(protocol.KindPreload, "query-4", takes)
	w.join("query-4")
	isLoad := func(f *flight) bool { return f.Kind == protocol.KindPreload && f.To == "query-4" }
	w.until("a move begins", time.Minute, func() bool { return slices.ContainsFunc(w.flights, isLoad) })
	return w, w.flights[slices.IndexFunc(w.flights, isLoad)]
}

func TestMoveToANodeThatIsDownIsCancelled(t *testing.T) {
	w, load := movingToNewNode(t, time.Hour)
	w.run(time.Second)
	w.expect(!load.orphan, "a move to a live node was cancelled")
	w.bury("query-4")
	w.until("the move is cancelled", 5*time.Second, func() bool { return load.orphan })
}

func TestMoveOfRegionsThatAreGoneIsFutile(t *testing.T) {
	w, _ := movingToNewNode(t, time.Hour)
	p := w.planner()
	gone, kept := move{region: view.RegionID(1 << 30), to: "query-4"}, move{region: p.view.Regions[0].ID, to: "query-4"}
	w.expect(p.placer.futile(&moveBatch{to: "query-4", moves: []move{gone}}), "a load of nothing but compacted regions goes on")
	w.expect(!p.placer.futile(&moveBatch{to: "query-4", moves: []move{gone, kept}}), "a load that is still of use was given up")
}

func TestLoadedMoveIsRenewedBeforeItsNodeLetsItGo(t *testing.T) {
	w, _ := movingToNewNode(t, time.Hour)
	p := w.planner()
	b := &moveBatch{to: "query-4", moves: []move{{region: p.view.Regions[0].ID, to: "query-4"}}, loaded: true, loadedAt: p.now}
	w.expect(!p.placer.futile(b), "a move that has just loaded was given up")
	b.loadedAt = p.now.Add(-renewLoadedAfter)
	w.expect(p.placer.futile(b), "a move that has waited long for a view was not planned again")
	b.proposed = true
	w.expect(!p.placer.futile(b), "a move that a view already names was given up")
}
