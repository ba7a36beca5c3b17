package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestADrainMovesEveryRegionAndNeverCostsACopy(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(1000)
	w.until("every region has two copies", time.Minute, w.replicated)
	holds := func() bool {
		return slices.ContainsFunc(w.view().Regions, func(r view.Region) bool { return slices.Contains(r.Owners, "query-1") })
	}
	drain := func(nodes ...transport.Addr) {
		w.planner().SetDrained(nodes)
		w.planner().wake = w.now
	}
	began := w.view().Number
	drain("query-1")
	w.insert(1000, 2000)
	w.until("it is empty", time.Minute, func() bool { return !holds() })
	drain("query-1", "query-2") // too many: two copies matter more
	w.run(time.Minute)
	drain()
	w.until("it has regions again", time.Minute, holds)
	for _, v := range w.published[began:] {
		w.expect(!slices.ContainsFunc(v.Regions, func(r view.Region) bool { return len(r.Owners) < copies }), "view %d lacks a copy", v.Number)
	}
}
