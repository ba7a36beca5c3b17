package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The world checks each view's rows, so a story need only arrange the race.
func TestChangesDuringACompactionReachItsOutput(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(60)
	input := w.view().Regions[0].ID
	w.delay(protocol.KindCompactJob, "", 8*time.Second)
	w.delete(0, 30)
	w.untilSealed(2 * time.Second)

	w.delete(30, 35)
	w.insert(35, 40) // replacing rows that the job is copying
	w.insert(0, 5)   // bringing back keys that it is dropping
	w.untilSealed(2 * time.Second)
	w.expect(w.view().Region(input) != nil, "the compaction should still be running")

	w.until("it is done", 10*time.Second, func() bool { return w.view().Region(input) == nil })
}

func TestAManualCompactionLeavesNoTraceOfADeletedRow(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(300)
	w.delete(7, 8)
	ask := protocol.Upkeep{Compact: w.clock}
	w.until("it is done", 5*time.Second, func() bool { return w.planner().Upkeep(ask).Compacted })
	w.untilTidy(4 * grace)
	holdings, _ := w.replay(w.view(), w.view().Regions)
	for _, h := range holdings {
		w.expect(h.Dropped == 0, "a file still holds the row")
	}
}

func TestDeletingEverythingEmptiesTheStore(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(500)
	w.delete(0, 500)
	w.until("no file is left", time.Minute, func() bool { return len(w.files()) == 0 })
	w.insert(0, 10)
	w.untilSealed(2 * time.Second)
}

func TestRegionsAreRedrawnWhenTheMetricBecomesCosine(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(500)
	cosine := *w.collection
	cosine.Metric = vector.Cosine
	w.planner().SetCollection(&cosine)
	w.until("all are normalized", 5*time.Second, func() bool {
		return !slices.ContainsFunc(w.view().Regions, func(r view.Region) bool { return !r.Normalized })
	})
}

func TestARegionThatPredatesLineageIsDueForCompaction(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(500)
	w.run(time.Minute)
	p, r := w.planner(), w.view().Regions[0]
	known := p.stats.of(r)
	w.expect(p.compactor.pickerInput().assess(&r, known).score < 1, "a region that was just written is due")
	r.File = view.FilePrefix(1, 0, 7) + "-0.base"
	w.expect(p.compactor.pickerInput().assess(&r, known).score >= 1, "a region of an earlier version is not due")
}

func TestACompactionThatMiscountsIsRefused(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(60)
	w.delete(0, 30)
	w.until("a job is sent", 2*time.Second, func() bool { return len(w.started(protocol.KindCompactJob)) > 0 })
	w.planner().Done(w.now, w.started(protocol.KindCompactJob)[0].ID, protocol.Compacted{Dropped: 1}, nil)
	w.run(time.Minute) // the world would notice the lost rows
}

func TestARegionWhoseOwnersOnceDifferedIsRewrittenFromItsFiles(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(60)
	w.run(time.Minute)
	r := w.view().Regions[0]
	w.delay(protocol.KindCompactJob, "", 5*time.Second)
	w.node(r.Owners[0]).slips = map[view.RegionID]uint32{r.ID: 1}
	w.insert(60, 61)
	w.untilSealed(2 * time.Second)
	w.node(r.Owners[1]).slips = w.node(r.Owners[0]).slips // as if it had restarted, and borrowed
	w.until("a job is told", 2*time.Second, func() bool {
		return slices.ContainsFunc(w.started(protocol.KindCompactJob), func(c Call) bool { return c.Request.(protocol.CompactJob).Disputed })
	})
	w.until("it is replaced", 10*time.Second, func() bool { return w.view().Region(r.ID) == nil })
}

func TestAnOwnerCountsAsSwampedUntilItHasLoadedCommittedOutputs(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(600)
	slow := w.view().Regions[0].Owners[0]
	swamped := func() bool { return w.planner().compactor.swamps(view.Region{Owners: []transport.Addr{slow}}) }
	w.delay(protocol.KindPreload, slow, 30*time.Second)
	ask := protocol.Upkeep{Compact: w.clock}
	w.until("it is done", 20*time.Second, func() bool { return w.planner().Upkeep(ask).Compacted })
	w.expect(swamped(), "the slow owner should have outputs yet to load")
	w.until("it catches up", 2*time.Minute, func() bool { return !swamped() })
}
