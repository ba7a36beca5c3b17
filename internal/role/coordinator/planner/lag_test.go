package planner

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// trickle overwrites a row each second, and checks that it leaves the logs within limit.
func (w *world) trickle(seconds int, limit time.Duration) {
	w.t.Helper()
	for key := range int64(seconds) {
		w.insert(key, key+1)
		written, next := w.clock, w.now.Add(time.Second)
		w.until("the floor passes the write", limit, func() bool { return w.view().Floor >= written })
		w.run(max(0, next.Sub(w.now)))
	}
}

func TestTheFloorPassesALaggingCopyWhileTheLogsAreFilling(t *testing.T) {
	for name, fault := range map[string]func(*world, *node){
		"paused":      func(_ *world, n *node) { n.paused = true },
		"reloading":   func(w *world, n *node) { w.join(string(n.addr)); n.loading = w.now.Add(time.Hour) },
		"slow":        func(w *world, n *node) { w.delay(protocol.KindPrepare, n.addr, 4*time.Second) },
		"cannot load": func(_ *world, n *node) { n.failure = "no space left on device" },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, "index-1", "query-1", "query-2")
			w.fill(500)
			w.crowded = true
			fault(w, w.node("query-2"))
			w.trickle(20, 4*time.Second)
		})
	}
}

func TestTheFloorPassesALaggingCopyInTheEndThoughTheLogsHaveRoom(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2")
	w.fill(500)
	w.node("query-2").loading = w.now.Add(time.Hour)
	w.trickle(1, floorTimeout+5*time.Second)
}

func TestTheFloorNeverPassesTheOnlyCopy(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2")
	w.fill(500)
	before := w.view()
	w.crowded = true
	w.node("query-1").failure, w.node("query-2").failure = "no store", "no store"
	w.insert(500, 501)
	w.run(2 * floorTimeout)
	w.expect(w.view().Floor == before.Floor && w.view().Frontier == before.Frontier, "the logs were trimmed for a view that nobody serves")
	health := w.planner().Health()
	w.expect(w.now.Sub(health.Waiting) > floorTimeout && strings.Contains(health.Stage, "query nodes") && health.Err != nil, "its health is %+v", health)

	w.node("query-1").failure, w.node("query-2").failure = "", ""
	w.untilSealed(10 * time.Second)
	w.run(10 * time.Second)
	w.expect(w.planner().Health().Waiting.IsZero(), "it still says that it waits")
}

func TestANodeThatCannotLoadGivesUpItsRegionsAndIsTriedAgainLater(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(2000)
	w.crowded = true
	n := w.node("query-2")
	n.failure = "no space left on device"
	w.trickle(2, 4*time.Second)
	lagging := w.planner().Health().Lagging
	w.expect(len(lagging) == 1 && lagging[0].Node == n.addr && lagging[0].Err.Error() == n.failure, "it reports %+v", lagging)

	w.until("the others have both copies", impairedAfter+5*time.Second, func() bool { return w.loads()[n.addr] == 0 && w.replicated() })
	ask := protocol.Upkeep{Compact: w.clock}
	w.until("every region is rewritten", 20*time.Second, func() bool { return w.planner().Upkeep(ask).Compacted })
	w.expect(w.loads()[n.addr] == 0, "it was given new regions")

	n.failure = ""
	w.until("it has regions again", 2*firstProbation, func() bool { return w.loads()[n.addr] > 0 })
}

func TestNodesThatFailOneAfterAnotherDoNotAllGiveUpTheirRegions(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2", "query-3", "query-4", "query-5", "query-6")
	w.fill(4000)
	w.crowded = true
	for _, name := range []transport.Addr{"query-1", "query-2", "query-3"} {
		w.node(name).failure = "no space left on device"
		w.trickle(int(impairedAfter/time.Second)+5, 4*time.Second)
	}
	holders := len(w.view().Owners())
	w.expect(holders >= 4, "%d nodes of six hold every region", holders)
}

func TestASlowSealIsHedgedBeforeTheLogsFill(t *testing.T) {
	for kind, node := range map[transport.Kind]transport.Addr{protocol.KindSeal: "stream-1", protocol.KindSealJob: "index-1"} {
		w := newWorld(t, 1)
		w.fill(500)
		w.crowded = true
		w.delay(kind, node, time.Minute)
		w.insert(500, 501)
		w.until("the slow node is asked", 2*time.Second, func() bool {
			return slices.ContainsFunc(w.flights, func(f *flight) bool { return f.Kind == kind && f.To == node })
		})
		for _, e := range w.planner().calls.hedged {
			e.next = w.now.Add(time.Minute) // as for a seal of hundreds of megabytes
		}
		w.untilSealed(stragglerAfter + time.Second)
	}
}

func TestANodeThatIsSlowEveryTimeIsTriedLessOften(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(500)
	w.delay(protocol.KindSealJob, "index-1", time.Minute)
	w.calls = nil
	w.trickle(100, 5*time.Second)
	tries := slices.DeleteFunc(w.started(protocol.KindSealJob), func(c Call) bool { return c.To != "index-1" })
	w.expect(len(tries) > 1 && len(tries) <= 6, "it held up %d seals", len(tries))
}

// beginSlowCompaction has a region gain so many bytes during its compaction that inserts are slowed.
func (w *world) beginSlowCompaction() view.RegionID {
	w.fill(60)
	w.delay(protocol.KindCompactJob, "index-1", time.Minute)
	w.planner().calls.ejected["index-2"] = ejection{w.now.Add(5 * time.Second), ejectionTime}
	w.delete(0, 30)
	w.until("a job is sent", 3*time.Second, func() bool { return len(w.planner().compactor.all) > 0 })
	c := w.planner().compactor.all[0]
	c.input.AddedBytes -= maxRerouted + 1
	w.insert(100, 101)
	return c.input.ID
}

func TestACompactionThatSlowsInsertsIsHedgedOnAnIdleNode(t *testing.T) {
	w := newWorld(t, 1)
	input := w.beginSlowCompaction()
	w.until("the write is sealed and the compaction committed", stragglerAfter+2*time.Second, func() bool {
		return w.view().Frontier >= w.clock && w.view().Region(input) == nil
	})
}

func TestAStragglerIsNotHedgedOnANodeThatIsAsBusy(t *testing.T) {
	w := newWorld(t, 1)
	w.beginSlowCompaction()
	w.planner().calls.open[^CallID(0)] = openCall{to: "index-2", kind: protocol.KindCompactJob, began: w.now}
	w.calls = nil
	w.run(4 * stragglerAfter)
	w.expect(len(w.started(protocol.KindCompactJob)) == 0, "the work was done twice")
	w.expect(w.view().Frontier >= w.clock && w.planner().InsertLimit() > 0, "the seal waited, or no limit on inserts is reported")
}
