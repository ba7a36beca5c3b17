package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// lightChurn replaces one of the first thousand rows and deletes another, in each of some seals.
// The world checks every view that results against a map.
func (w *world) lightChurn(seals int) {
	for range seals {
		replaced, deleted := w.rand.Int64N(1000), w.rand.Int64N(1000)
		w.insert(replaced, replaced+1)
		w.delete(deleted, deleted+1)
		w.delete(5000, 5015) // These have no rows, and give the deltas weight without making any region due.
		w.untilSealed(time.Minute)
	}
}

// fakeCheckpoint answers a job in a test that has no files, with what the owners say of each region.
func fakeCheckpoint(job protocol.CheckpointJob, state func(*view.Region) protocol.RegionState) protocol.Checkpointed {
	v := job.View
	result := protocol.Checkpointed{Checkpoint: view.Checkpoint{
		File: job.Prefix, Through: v.Frontier, Earliest: v.Deltas[0].Earliest, Bytes: checkpointBytes, Regions: slices.Sorted(slices.Values(job.Regions)),
	}}
	for _, id := range job.Regions {
		result.Regions = append(result.Regions, state(v.Region(id)))
	}
	return result
}

func checkpointedWorld(t *testing.T) *world {
	w := newWorld(t, 1)
	w.fill(1000)
	w.lightChurn(32)
	w.expect(len(w.view().Checkpoints) > 0, "no checkpoint was made")
	return w
}

func TestCheckpointsKeepTheDeltasFewWithoutMerges(t *testing.T) {
	w := checkpointedWorld(t)
	merges := len(w.started(protocol.KindMergeJob)) // of the first load's deltas
	for range 40 {
		w.lightChurn(1)
		w.expect(len(w.view().Deltas) < 2*mergeFanIn, "there are %d deltas", len(w.view().Deltas))
	}
	w.expect(len(w.started(protocol.KindMergeJob)) == merges, "rows were written again by a merge")
	w.expect(w.planner().miscounts == 0, "a checkpoint differed from the owners")

	ask := protocol.Upkeep{Compact: w.clock}
	w.until("all are rewritten", time.Minute, func() bool { return w.planner().Upkeep(ask).Compacted })
	w.expect(len(w.view().Checkpoints) == 0, "checkpoints outlive their regions")
	w.untilTidy(time.Minute)
}

func TestACheckpointMustMatchBothOwners(t *testing.T) {
	for name, slipping := range map[string][]int{"the first": {0}, "the second": {1}, "both": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, "index-1", "query-1", "query-2")
			w.fill(1000)
			w.run(time.Minute)
			w.fails = func(c Call) bool { return c.Kind == protocol.KindCompactJob } // so the region stays
			r := w.view().Regions[0]
			for _, i := range slipping {
				w.node(r.Owners[i]).slips = map[view.RegionID]uint32{r.ID: 1}
			}
			slipped := w.view().Frontier
			w.lightChurn(40)
			w.expect(slices.Max(w.view().AllCheckpointed()) > slipped, "the other regions got no checkpoint")
			for _, v := range w.published {
				w.expect(v.Checkpointed(&r) <= slipped, "view %d has a checkpoint of the region", v.Number)
			}
		})
	}
}

func TestACheckpointWaitsForASlowOwner(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2")
	w.fill(1000)
	w.run(time.Minute)
	w.calls, w.node("query-2").loading = nil, w.now.Add(time.Hour)
	for len(w.view().Regions[0].Owners) == copies && len(w.view().Deltas) < 2*mergeFanIn {
		w.expect(len(w.started(protocol.KindCheckpointJob)) == 0, "one of two owners was believed")
		w.lightChurn(1)
	}
	w.expect(len(w.view().Deltas) > w.policy.maxTail(), "set-up: no checkpoint came due")
}

func TestASlowCompactionOutlastsCheckpoints(t *testing.T) {
	w := checkpointedWorld(t)
	w.delay(protocol.KindCompactJob, "", 70*time.Second)
	ask := protocol.Upkeep{Compact: w.clock}
	w.planner().Upkeep(ask)
	jobs, last := len(w.started(protocol.KindCheckpointJob)), w.view().LastRegion
	for w.view().LastRegion == last {
		w.lightChurn(1)
	}
	w.expect(len(w.started(protocol.KindCheckpointJob)) > jobs, "set-up: no checkpoint was made meanwhile")
}

func TestADamagedCheckpointIsReplaced(t *testing.T) {
	w := checkpointedWorld(t)
	file := w.view().Checkpoints[0].File
	w.planner().Upkeep(protocol.Upkeep{Damaged: []string{file}})
	w.planner().wake = w.now
	w.until("no view names it", 30*time.Second, func() bool { return !w.view().Files()[file] })
}

func TestErasureKeepsItsDeadlineOnceTheDeltaHasGone(t *testing.T) {
	w, marker := newWorld(t, 1), []float32{0.11, 0.22, 0.33, 0.44}
	w.policy.EraseWithin = 10 * time.Minute
	w.planners = nil
	w.elect()
	w.write(-1, marker)
	w.fill(1000)
	w.run(w.policy.EraseWithin)

	w.write(-1, nil)
	deleted, deadline := w.clock, w.now.Add(w.policy.EraseWithin)
	replaced := false
	for w.stores(marker) {
		w.expect(w.now.Before(deadline), "the row is still in the store")
		replaced = replaced || w.view().DeltasBegin() > deleted
		w.delete(5000, 5015)
		w.run(4 * time.Second)
	}
	w.expect(replaced, "set-up: no checkpoint replaced the delete's delta")
}

func TestQueryNodesLearnOfCheckpointsFromPatches(t *testing.T) {
	w := checkpointedWorld(t)
	w.lightChurn(32)
	known := &view.View{}
	for i := 1; i < len(w.published); i++ {
		v := w.published[i]
		known = view.NewPatch(w.published[i-1], v).Apply(known, view.View{})
		same := func(a, b view.Checkpoint) bool { return a.File == b.File && slices.Equal(a.Regions, b.Regions) }
		w.expect(slices.EqualFunc(known.Checkpoints, v.Checkpoints, same), "view %d gives %v", v.Number, known.Checkpoints)
	}
	stored, err := view.Latest(t.Context(), w.store, 1)
	w.expect(err == nil, "reading the view: %v", err)
	w.checkRows(stored)
}

func TestOnlyALoadsTailGetsLargerGroups(t *testing.T) {
	const deltaBytes = 80 << 20
	for name, test := range map[string]struct{ rows, deltas, want int }{
		"three minutes of the full load": {300e6, 70, checkpointBytes},
		"after a load of 300M rows":      {300e6, 750, longTailFactor * checkpointBytes},
		"routine at 4 billion rows":      {4e9, 900, checkpointBytes},
	} {
		v := &view.View{Regions: []view.Region{{Rows: test.rows}}, Deltas: slices.Repeat([]view.Delta{{Bytes: deltaBytes}}, test.deltas)}
		shared := &env{view: v, policy: DefaultPolicy, collection: &catalog.Collection{Schema: schema.Schema{Dim: 128}}}
		c := checkpointer{env: shared, compactor: &compactor{env: shared, debt: debt{view: v, stored: 520 * test.rows}}}
		if got := c.maxGroupBytes(); got != test.want {
			t.Errorf("%s: a group may have %d bytes, want %d", name, got, test.want)
		}
	}
}
