package planner

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/zone"
)

// expectTwoCopiesSince checks every view from the one with that number.
func (w *world) expectTwoCopiesSince(first int) {
	w.t.Helper()
	for _, v := range w.published[first:] {
		for _, r := range v.Regions {
			w.expect(len(r.Owners) >= copies && !w.zones.Confined(r.Owners), "in view %d, region %d is only on %v", v.Number, r.ID, r.Owners)
		}
	}
}

func (w *world) compactAll(limit time.Duration) {
	w.t.Helper()
	ask := protocol.Upkeep{Compact: w.clock}
	w.until("every region is compacted", limit, func() bool { return w.planner().Upkeep(ask).Compacted })
}

func TestACompactionDuringABriefFaultKeepsEveryCopy(t *testing.T) {
	for name, c := range map[string]struct {
		zones zone.Map
		nodes []string
	}{
		"one node is left": {nil, []string{"index-1", "query-1", "query-3"}},
		"one zone is left": {zone.Map{"query-1": "a", "query-2": "a", "query-3": "b"}, []string{"index-1", "query-1", "query-2", "query-3"}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, c.nodes...)
			w.zones = c.zones
			w.announce()
			w.fill(200)
			w.run(time.Minute)
			first := len(w.published)
			w.node("query-3").dead = true
			w.insert(0, 1)
			w.compactAll(downAfter - time.Second)
			w.expectTwoCopiesSince(first)
		})
	}
}

func TestTheFirstRegionsHaveTwoCopiesDespiteABriefFault(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2")
	w.fill(10)
	w.delete(0, 10)
	w.until("no region is left", time.Minute, func() bool { return len(w.view().Regions) == 0 })
	first := len(w.published)
	w.node("query-2").dead = true
	w.delete(0, 1)
	w.untilSealed(2 * time.Second)
	w.insert(0, 10)
	w.untilSealed(2 * time.Second)
	w.expectTwoCopiesSince(first)
}

func TestACompactionsOutputGainsANodeThatReturnedBeforeItsCommit(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2")
	w.fill(50)
	w.bury("query-2")
	w.until("the region has one copy", time.Minute, func() bool { return len(w.view().Regions[0].Owners) == 1 })
	input := w.view().Regions[0].ID
	w.slow = func(c Call) time.Duration {
		if c.Kind == protocol.KindPreload && c.To == "query-1" {
			return 10 * time.Second
		}
		return 0
	}
	loads := len(w.started(protocol.KindPreload))
	w.delete(0, 30)
	w.until("the output is being loaded", 5*time.Second, func() bool { return len(w.started(protocol.KindPreload)) > loads })
	w.join("query-2")
	w.until("the input has two copies again", 5*time.Second, w.replicated)
	first := len(w.published)
	w.until("it is replaced", time.Minute, func() bool { return w.view().Region(input) == nil })
	w.expectTwoCopiesSince(first)
}
