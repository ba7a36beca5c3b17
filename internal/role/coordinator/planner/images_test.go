package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestARestartedNodeGetsBackTheRegionsThatItHasImagesOf(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2", "query-3")
	w.fill(4000)
	w.run(time.Minute)
	var had []view.RegionID
	for _, r := range view.Shares(w.view().Regions)["query-1"] {
		had = append(had, r.ID)
	}

	// No other node finishes a copy while it is away, as when regions are large.
	w.delay(protocol.KindPreload, "", 25*time.Second)
	w.bury("query-1")
	w.until("it has lost its regions", time.Minute, func() bool { return w.loads()["query-1"] == 0 })
	w.run(10 * time.Second)
	underWay := map[view.RegionID]bool{}
	for _, b := range w.planner().placer.batches {
		for _, m := range b.moves {
			underWay[m.region] = true
		}
	}
	had = slices.DeleteFunc(had, func(id view.RegionID) bool { return underWay[id] })
	w.expect(len(had) > moveRegions, "set-up: only %d regions wait for a move", len(had))
	w.calls = nil
	w.join("query-1")
	w.node("query-1").images = had
	w.until("every region has its copies", 2*time.Minute, w.replicated)

	calls := slices.DeleteFunc(w.started(protocol.KindPreload), func(c Call) bool { return c.To != "query-1" })
	first := slices.DeleteFunc(calls[0].Request.(*view.View).Regions, func(r view.Region) bool { return !slices.Contains(had, r.ID) })
	w.expect(len(first) == len(had), "its first move has %d of its %d regions", len(first), len(had))
}

func TestMuchIsNotCopiedForANodeThatIsBrieflyAway(t *testing.T) {
	for _, regionBytes := range []int{1 << 10, graceBytes} {
		w := searchedWorld(t, 2000)
		for i := range w.view().Regions {
			w.view().Regions[i].Bytes = regionBytes
		}
		w.bury("query-1")
		w.until("it has lost its regions", time.Minute, func() bool { return w.loads()["query-1"] == 0 })
		w.run(maxGrace - time.Second)
		copying := len(w.started(protocol.KindPreload)) > 0
		w.expect(copying == (regionBytes < graceBytes), "regions of %d bytes: copying is %v", regionBytes, copying)
		w.until("every region has its copies", time.Minute, w.replicated)
	}
}

func TestABusyNodeIsRelievedAtOnceOfItsHottestRegions(t *testing.T) {
	w := searchedWorld(t, 6000)
	var hot view.Region // The last would otherwise be the last to be copied.
	for _, r := range view.Shares(w.view().Regions)["query-1"] {
		hot = r
	}
	began, usual := w.now, w.probes
	w.probes = func(r view.Region) uint64 {
		if r.ID == hot.ID {
			return usual(r) + uint64(1000*w.now.Sub(began).Seconds())
		}
		return usual(r)
	}
	w.node("query-2").busy, w.node("query-3").busy = true, true
	w.run(3 * heatEvery)
	w.expect(slices.Equal(w.view().Region(hot.ID).Owners, hot.Owners), "set-up: the hot region has moved")
	for i := range w.view().Regions {
		w.view().Regions[i].Bytes = graceBytes
	}
	w.calls = nil
	w.bury("query-1")
	w.until("it has lost its regions", time.Minute, func() bool { return w.loads()["query-1"] == 0 })
	w.until("copying begins", maxGrace/2, func() bool { return len(w.started(protocol.KindPreload)) > 0 })
	first := slices.ContainsFunc(w.started(protocol.KindPreload), func(c Call) bool { return c.Request.(*view.View).Regions[0].ID == hot.ID })
	w.expect(first, "region %d was not among the first", hot.ID)
}
