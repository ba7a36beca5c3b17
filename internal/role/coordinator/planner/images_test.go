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
