package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// insertNear writes keys from..to-1 very close to one point.
func (w *world) insertNear(from, to int64, x float32) {
	for key := from; key < to; key++ {
		w.write(key, []float32{x + w.rand.Float32()/100, x, x, x})
	}
}

func (w *world) fullestCell() (fullest int) {
	holdings, _ := w.replay(w.view(), w.view().Regions)
	for _, h := range holdings {
		sizes := map[uint32]int{}
		for _, cell := range h.Cells {
			sizes[cell]++
			fullest = max(fullest, sizes[cell])
		}
	}
	return fullest
}

func TestACollectionGrowsFromOneRowWithoutTraining(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(1)
	w.insert(1, 5000)
	w.untilSealed(time.Minute)
	w.run(30 * time.Second)
	for _, r := range w.view().Regions {
		w.expect(r.Rows <= 2*w.policy.regionRows() && r.Added <= max(r.Rows/3, w.policy.cellRows()), "region %d is ill formed", r.ID)
	}
	w.expect(w.fullestCell() <= 5*w.policy.cellRows(), "a cell has %d rows", w.fullestCell())
}

func TestThinRegionsDissolve(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(2000)
	before := len(w.view().Regions)
	w.delete(100, 2000)
	w.until("few regions are left", time.Minute, func() bool { return len(w.view().Regions) < before/4 })
}

func TestACrowdedCellIsRedrawnEarly(t *testing.T) {
	w := newWorld(t, 1)
	w.policy.SealRows = 4000 // regions of 2560 rows, and cells of 256
	w.planner().policy = w.policy
	w.fill(2400)
	w.insertNear(2400, 3500, 3)
	w.untilSealed(2 * time.Second)
	w.expect(w.fullestCell() > 1100, "the burst should be in one cell")
	w.until("it is spread out", 2*time.Second, func() bool { return w.fullestCell() < 1000 })
}

func TestATrickleOfSealsLeavesFewDeltas(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(1000)
	for key := int64(1000); key < 1100; key++ {
		w.insert(key, key+1)
		w.untilSealed(2 * time.Second)
	}
	w.expect(len(w.view().Deltas) < 2*mergeFanIn, "100 seals left %d deltas", len(w.view().Deltas))
}

func TestColdRegionsDoNotKeepDeltasForEver(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(500)
	filled := w.view().Frontier
	for range 60 {
		w.insertNear(500, 550, 100)
		w.untilSealed(2 * time.Second)
	}
	w.expect(w.view().Deltas[0].Through > filled, "the first deltas are still there")
}

func TestNoMergeStraddlesACompaction(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(1000)
	trickle := func(from, to int64) {
		for key := from; key < to; key++ {
			w.insert(key, key+1)
			w.untilSealed(2 * time.Second)
		}
	}
	trickle(1000, 1008)
	w.delay(protocol.KindCompactJob, "", 40*time.Second)
	w.planner().Upkeep(protocol.Upkeep{Compact: w.clock})
	trickle(1008, 1060) // the world would find a row twice
}

func TestAHotRegionGainsCopiesUntilItCools(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2", "query-3", "query-4", "query-5")
	w.fill(1000)
	hot, start, end := w.view().Regions[0].ID, w.now, w.now.Add(time.Minute)
	w.probes = func(r view.Region) uint64 {
		if r.ID != hot {
			return 0
		}
		return uint64(20_000 * min(w.now.Sub(start), end.Sub(start)).Seconds())
	}
	owners := func() int { return len(w.view().Region(hot).Owners) }
	w.until("it has more", time.Minute, func() bool { return owners() > copies })
	w.expect(!slices.ContainsFunc(w.view().Regions[1:], func(r view.Region) bool { return len(r.Owners) != copies }), "so do others")
	w.until("it has two again", 3*time.Minute, func() bool { return owners() == copies })
}

func TestIdenticalRowsComeToRest(t *testing.T) {
	for _, metric := range []vector.Metric{vector.L2, vector.Cosine} {
		w := newWorld(t, 1)
		w.collection.Metric = metric
		for key := range int64(1500) {
			w.write(key, []float32{0.1, 0.7, 1.3, 5.9})
		}
		w.untilSealed(time.Minute)
		w.run(time.Minute)
		rested := w.view()
		w.run(time.Minute)
		w.expect(w.view() == rested, "%v: compaction goes on and on", metric)
	}
}

func TestRowsArePendingUntilTheLastSplitAfterALoad(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(1000)
	w.run(time.Minute)
	w.insert(1000, 1450) // enough to be redrawn when writes pause, and mostly not before
	w.untilSealed(time.Minute)
	pending := func() int { return w.planner().Upkeep(protocol.Upkeep{}).PendingRows }
	w.expect(pending() > 500, "only %d rows are pending", pending())
	w.until("none is pending", time.Minute, func() bool { return pending() == 0 })
	jobs := len(w.started(protocol.KindCompactJob))
	w.run(time.Minute)
	w.expect(len(w.started(protocol.KindCompactJob)) == jobs, "compaction went on after nothing was pending")
}

func TestUnderSteadyWritesOnlyWorkBeyondRoutineIsOverdue(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(1000)
	w.run(time.Minute)
	state := func() protocol.UpkeepState { return w.planner().Upkeep(protocol.Upkeep{}) }
	for key := int64(1000); state().PendingRows == 0; key += 4 {
		w.insert(key, key+4)
		w.run(time.Second)
	}
	w.expect(state().OverdueRows == 0 && !state().SealsLate, "routine work gives %+v", state())

	w.delay(protocol.KindSealJob, "", time.Minute)
	w.insert(0, 1)
	w.planner().Upkeep(protocol.Upkeep{Compact: w.clock})
	w.run(2*lateSealAfter + time.Second)
	w.expect(state().OverdueRows >= 1000 && state().SealsLate, "a stalled seal and a manual compaction give %+v", state())
}
