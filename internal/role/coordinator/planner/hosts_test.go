package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// fill seals n rows, and waits for compaction and placement to settle.
func (w *world) fill(n int64) {
	w.insert(0, n)
	w.untilSealed(time.Minute)
	w.run(30 * time.Second)
}

func TestASlowCopyHoldsTheFloorButNotTheFrontier(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2")
	w.fill(50)
	before := w.view()

	w.delay(protocol.KindPrepare, "query-2", 4*time.Second)
	w.insert(50, 60)
	w.untilSealed(2 * time.Second)
	w.expect(w.view().Oldest == before.Number && w.view().Floor == before.Frontier, "query-2 still needs the view before")

	w.until("the floor follows", 10*time.Second, func() bool { return w.view().Floor == w.view().Frontier })
}

func TestOneQueryNodeHoldsOneCopyUntilAnotherJoins(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1")
	w.fill(50)
	w.expect(len(w.view().Regions[0].Owners) == 1 && w.view().Oldest == w.view().Number, "one copy should be all")
	w.join("query-2")
	w.until("there are two", time.Second, w.replicated)
}

func TestADeadNodesCopiesAreRemadeWithoutStallingSeals(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(2000)
	w.delay(protocol.KindPreload, "", 20*time.Second)
	w.bury("query-1")
	for key := int64(2000); key < 2005; key++ {
		w.insert(key, key+1)
		w.untilSealed(2 * time.Second)
	}
	w.expect(!w.replicated() && w.view().Oldest == w.view().Number-1, "the loads should be running, and hold nothing back")
	w.until("every region has two copies", 5*time.Minute, w.replicated)
}

func TestANodeThatOnlyEtcdCanReachLosesItsRegions(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(500)
	w.node("query-2").dead = true
	w.insert(500, 501)
	w.until("every region has two copies", 2*downAfter, w.replicated)
}

func TestRegionsThatLoseBothOwnersAreLoadedFromTheStore(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2")
	w.fill(500)
	w.bury("query-1")
	w.bury("query-2")
	w.insert(500, 510)
	w.run(10 * time.Second)
	w.join("query-3")
	w.join("query-4")
	w.untilSealed(2 * time.Second)
	w.expect(w.replicated(), "regions are still on the dead")
}

func TestAJoiningNodeTakesItsShareAndLoadsItFirst(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(8000)
	before := w.view()

	w.delay(protocol.KindPreload, "", 10*time.Second)
	w.join("query-4")
	w.run(9 * time.Second)
	w.expect(w.view() == before, "a copy was dropped before its successor had loaded")

	w.run(10 * time.Minute)
	moved, total := 0, 0
	for _, r := range w.view().Regions {
		for _, owner := range r.Owners {
			if total += r.Rows; !slices.Contains(before.Region(r.ID).Owners, owner) {
				moved += r.Rows
			}
		}
	}
	share := w.loads()[transport.Addr("query-4")]
	w.expect(share > total/6 && moved < total/3, "of %d rows, %d moved and the new node has %d", total, moved, share)
}

func TestQueryNodesThatAllFailedTheFirstViewAreTriedAgain(t *testing.T) {
	w := newWorld(t, 1)
	pause := func(paused bool) {
		for _, addr := range []transport.Addr{"query-1", "query-2", "query-3"} {
			w.node(addr).paused = paused
		}
	}
	pause(true)
	w.insert(0, 50)
	w.run(30 * time.Second)
	pause(false)
	w.untilSealed(30 * time.Second)
}

func TestAStaleMoveNeverCostsACopy(t *testing.T) {
	for _, m := range []move{{from: "a"}, {from: "a", to: "b"}} {
		if got := m.apply([]transport.Addr{"a", "b"}); len(got) != 2 {
			t.Fatalf("%+v left %v", m, got)
		}
	}
}

func TestNodesThatOnlyEtcdHasLostKeepTheirRegions(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(500)
	before := w.view()
	w.node("query-1").unlisted, w.node("query-2").unlisted = true, true
	w.announce()
	w.run(time.Minute)
	w.expect(w.view() == before, "regions moved")
	w.node("query-1").dead = true
	w.until("every region has two copies", 2*heatEvery, w.replicated)
}

func TestAWholeClusterMayTakeMinutesToLoad(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(500)
	before, began := w.view(), w.now
	for i, name := range []string{"query-1", "query-2", "query-3"} {
		w.join(name)
		w.node(transport.Addr(name)).loading = began.Add(3*time.Minute + time.Duration(i)*20*time.Second)
	}
	w.elect()
	w.planners = w.planners[:1]
	w.run(5 * time.Minute)
	w.expect(w.view() == before, "the first to finish was given the others' regions")
}

func TestACutOfTenSecondsMovesNoRegion(t *testing.T) {
	for cut, moves := range map[time.Duration]bool{10 * time.Second: false, 20 * time.Second: true} {
		w := newWorld(t, 1)
		w.fill(500)
		before, n := w.loads(), w.node("query-2")
		n.paused = true
		for second := range int64(cut / time.Second) {
			n.unlisted = second >= 4
			w.announce()
			w.insert(500+second, 501+second)
			w.run(time.Second)
		}
		moved := w.loads()[n.addr] < before[n.addr]
		w.expect(moved == moves, "after a cut of %v, the node holds %d rows of its %d", cut, w.loads()[n.addr], before[n.addr])
		w.expect(w.view().Frontier > w.view().Floor || moves, "seals should have gone on without it")
		n.paused, n.unlisted = false, false
		w.announce()
		for range 20 {
			w.run(time.Second)
			w.expect(moves || w.loads()[n.addr] >= before[n.addr], "its regions moved after it had returned")
		}
		w.untilSealed(time.Minute)
	}
}

func TestASilentNodeIsAwaitedWhileARegionOfItsIsReplaced(t *testing.T) {
	g := newGrowth(t)
	g.run(downAfter)
	r := g.view.Regions[0]
	silent, partner := g.nodes.byAddr[r.Owners[0]], g.nodes.byAddr[r.Owners[1]]
	silent.err, silent.silent, silent.since = transport.ErrSilent, true, g.now
	delete(partner.loaded, r.ID) // It has prepared a view in which the region is compacted.
	if !g.nodes.awaitedHosts()[silent.addr] {
		t.Error("the node was given up, though its regions have working owners")
	}
	partner.err = transport.ErrSilent
	if g.nodes.awaitedHosts()[silent.addr] {
		t.Error("the node was waited for, though a region has no working owner")
	}
}
