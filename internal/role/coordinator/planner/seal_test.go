package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

func TestAnIdleCollectionPublishesNothing(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Minute)
	w.expect(w.view().Number == 0, "an empty collection published")

	w.insert(0, 10)
	w.untilSealed(2 * time.Second)
	w.run(time.Minute)
	w.expect(w.view().Number == 2 && w.view().Oldest == 2, "one write should need one view, and one more to raise the floor")
}

func TestSealsWaitForAgeUnlessLargeOrFlushed(t *testing.T) {
	w := newWorld(t, 1)
	w.planner().policy.SealAge = time.Minute
	w.insert(0, 10)
	w.run(20 * time.Second)
	w.expect(w.view().Number == 0, "ten young rows were sealed")

	flush := protocol.Upkeep{Seal: w.clock}
	w.expect(!w.planner().Upkeep(flush).Sealed, "a flush was done before it began")
	w.think(w.planner())
	w.until("the flush is done", time.Second, func() bool { return w.planner().Upkeep(flush).Sealed })

	w.insert(10, 200)
	w.untilSealed(31 * time.Second)
}

func TestABacklogIsClearedInBoundedStepsWithoutPause(t *testing.T) {
	w := newWorld(t, 1)
	w.insert(0, 3000)
	w.untilSealed(3 * time.Second)
	w.expect(len(w.started(protocol.KindSealJob)) >= 7, "3000 rows took under 7 seals of 400")
}

// Bug 198. Polls of the shards' backlogs are slow on saturated cores, so each must be able to yield several intervals.
func TestSealsKeepUpWhilePollsAreSlow(t *testing.T) {
	const pause, batch, keys = 100 * time.Millisecond, 200, 600
	// lagAfter rewrites 2,000 rows a second for some time, and returns the age of the oldest unsealed write.
	lagAfter := func(length, pollTime time.Duration) time.Duration {
		w := newWorld(t, 1)
		w.delay(protocol.KindBacklog, "", pollTime)
		for i := range int64(length / pause) {
			first := i * batch % keys
			w.insert(first, first+batch)
			w.run(pause)
		}
		return w.now.Sub(w.view().Frontier.Time())
	}
	const length, limit = 8 * time.Second, 3 * time.Second
	if lag := lagAfter(length, 0); lag > limit {
		t.Fatalf("with quick polls, the seals were %v behind", lag)
	}
	if lag := lagAfter(length, 400*time.Millisecond); lag > limit {
		t.Fatalf("with polls of 400 ms, the seals were %v behind after %v of steady writes", lag, length)
	}
}

func TestAFlushOfTheFutureDoesNotDragTheLogs(t *testing.T) {
	w := newWorld(t, 1)
	w.insert(0, 10)
	w.planner().Upkeep(protocol.Upkeep{Seal: hlc.Max, Compact: hlc.Max})
	written := w.clock
	w.run(time.Minute)
	w.expect(w.clock == written && w.view().Number == 2, "the flush moved the clock, or kept the planner busy")
}

func TestPausedNodesAreWorkedAroundBeforeEtcdNotices(t *testing.T) {
	w := newWorld(t, 1)
	w.node("stream-1").paused, w.node("index-1").paused, w.node("query-1").paused = true, true, true
	w.insert(0, 50)
	w.untilSealed(5 * time.Second)

	w.insert(50, 100) // by now they are asked last
	w.untilSealed(2 * time.Second)
}

func TestSealsGoToTheFollowerThatALeaderNames(t *testing.T) {
	w := newWorld(t, 1)
	sealedBy := func(sealer transport.Addr) (nodes []transport.Addr) {
		for _, n := range w.nodes {
			n.sealer = sealer
		}
		w.calls = nil
		w.insert(0, 10)
		w.untilSealed(5 * time.Second)
		for _, call := range w.started(protocol.KindSeal) {
			nodes = append(nodes, call.To)
		}
		return slices.Compact(nodes)
	}
	leaders := sealedBy("")
	w.expect(slices.Equal(sealedBy("stream-3"), []transport.Addr{"stream-3"}), "another node sealed")
	w.expect(slices.Equal(sealedBy("a stranger"), leaders), "a node that is no member changed who seals")
	w.expect(slices.Equal(sealedBy(""), leaders), "the seals did not go back to the leaders")
	w.node("stream-3").dead = true
	w.expect(len(sealedBy("stream-3")) > 1, "no other node was asked")
}

func TestASlowJobsFilesAreCollected(t *testing.T) {
	w := newWorld(t, 1)
	w.delay(protocol.KindSealJob, "index-1", 15*time.Second)
	w.insert(0, 50)
	w.untilSealed(5 * time.Second)
	w.run(16 * time.Second)
	w.untilTidy(0) // its inputs are gone, but a job that had read them would now write:
	slow := w.started(protocol.KindSealJob)[0].Request.(protocol.SealJob)
	w.expect(w.store.Put(t.Context(), slow.Prefix+".delta", []byte("late")) == nil, "cannot write it")
	w.expect(len(w.files()) > len(w.view().Files()), "the slow job should have left orphans")
	w.untilTidy(2 * sweepEvery)
}

func TestADamagedSealFileIsSealedAgain(t *testing.T) {
	w := newWorld(t, 1)
	w.insert(0, 50)
	w.until("the job is sent", 2*time.Second, func() bool { return len(w.started(protocol.KindSealJob)) > 0 })
	file := w.started(protocol.KindSealJob)[0].Request.(protocol.SealJob).Seals[0]
	w.expect(w.store.Delete(t.Context(), file) == nil && w.store.Put(t.Context(), file, []byte("rubbish")) == nil, "cannot spoil it")
	w.untilSealed(time.Second)
	w.untilTidy(3 * grace)
}

func TestADeposedCoordinatorIsFenced(t *testing.T) {
	w := newWorld(t, 1)
	old := w.planner()
	w.insert(0, 50)
	w.until("it is about to publish", 2*time.Second, func() bool { return old.publisher.putting })
	old.paused = true

	w.elect()
	w.insert(50, 100)
	w.untilSealed(2 * time.Second)
	w.untilTidy(3 * grace) // the files of the old one's view are gone
	newest := w.view()

	old.paused = false
	w.until("it learns", time.Second, old.Deposed)
	w.expect(w.view() == newest, "it published")
}

func TestACoordinatorCarriesOnAfterItsPredecessorsLatePut(t *testing.T) {
	w := newWorld(t, 1)
	old := w.planner()
	w.insert(0, 50)
	w.until("it is about to publish", 2*time.Second, func() bool { return old.publisher.putting })
	w.elect() // from view 0
	w.until("the put lands", time.Second, func() bool { return w.view().Number == 1 })
	old.paused = true

	w.insert(50, 100)
	w.untilSealed(2 * time.Second)
}

func TestABulkLoadIsIndexedInWaves(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(1500)
	w.delay(protocol.KindSealJob, "", time.Second)
	w.insert(1000, 5000)
	w.delete(0, 1200) // of rows in the same wave, and in earlier ones
	w.insert(1100, 4000)
	w.untilSealed(8 * time.Second) // about 19 cuts
}

func TestAnIdleCollectionStillShedsADeadCoordinatorsFiles(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(50)
	orphan := view.FilePrefix(1, w.view().Number, 7) + ".seal"
	w.expect(w.store.Put(t.Context(), orphan, []byte("never used")) == nil, "cannot write it")
	w.untilTidy(2 * sweepEvery)
}

// The world checks every view, so a remnant's row that outlived a change to its key
// in an earlier cut of the same wave would show, as would one lost with a failed job.
func TestAWavesJobsShareTheRemnants(t *testing.T) {
	for _, spoil := range []bool{false, true} {
		w := newWorld(t, 1)
		w.fill(3000)
		w.delay(protocol.KindSealJob, "", 2*time.Second)
		later := func() (jobs []protocol.SealJob) {
			for _, call := range w.started(protocol.KindSealJob) {
				if job := call.Request.(protocol.SealJob); len(job.Earlier) > 0 {
					jobs = append(jobs, job)
				}
			}
			return jobs
		}
		before := len(later())
		for range 8 {
			w.insert(0, 3000)
		}
		w.until("a later job has remnants", time.Minute, func() bool { return len(later()) > before })
		if spoil {
			w.expect(w.store.Delete(t.Context(), later()[before].Remnants[0].File) == nil, "cannot spoil it")
		}
		w.untilSealed(2 * time.Minute)
	}
}

func TestALoadThatASlowCopyHoldsUpIsNotTakenToHaveEnded(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2")
	w.fill(1500)
	w.delay(protocol.KindPrepare, "query-2", 4*time.Second)
	w.insert(1500, 5000)
	w.untilSealed(time.Minute)
	p := w.planner()
	for w.view().Floor < w.clock {
		w.expect(p.ingest.bulkLoad() && w.now.Sub(p.ingest.written) < quietSeals*w.policy.SealAge, "it should still be loading")
		w.run(100 * time.Millisecond)
	}
	w.until("the load is over", time.Minute, func() bool { return !p.ingest.bulkLoad() })
}

func TestARegionOfWideVectorsComesDueBeforeItHoldsUpALoad(t *testing.T) {
	w := newWorld(t, 1)
	p := w.planner()
	p.policy, p.ingest.flooded = DefaultPolicy, w.now
	for _, dim := range []int{128, 768, 4096} {
		w.collection.Schema.Dim = dim
		rows := min(p.policy.regionRows(), p.policy.regionBytes()/(4*dim))
		r := view.Region{File: "f", Rows: rows, Bytes: rows * 4 * dim, Added: maxOverfill / (4 * dim), AddedBytes: maxOverfill}
		w.expect(p.compactor.pickerInput().assess(&r, p.stats.of(r)).score >= 1, "at %d dimensions it is overfull but not due", dim)
		r.Added = 100
		w.expect(p.compactor.pickerInput().assess(&r, p.stats.of(r)).score >= 1, "at %d dimensions a few wide rows make it overfull but not due", dim)
	}
}

func TestALoadsSealFilesGoAsSoonAsTheirViewIsPublished(t *testing.T) {
	w := newWorld(t, 1)
	w.insert(0, 200)
	w.untilSealed(2 * time.Second)
	w.run(time.Second)
	for _, call := range w.started(protocol.KindSeal) {
		file := call.Request.(protocol.Seal).File
		w.expect(!slices.Contains(w.files(), file), "%s is still in the store", file)
	}
}

func TestCompactionsOnOneMachineAreBoundedInBytes(t *testing.T) {
	p := newWorld(t, 1).planner()
	large := view.Region{Bytes: inputPerMachine, AddedBytes: 1}
	if !p.compactor.hasMemoryFor(large) {
		t.Error("a region must be compacted however large it is")
	}
	p.compactor.all = []*compaction{{input: large}}
	if p.compactor.hasMemoryFor(view.Region{Bytes: 1}) {
		t.Error("one machine was given more than its share")
	}
	p.machines = 3
	if !p.compactor.hasMemoryFor(large) {
		t.Error("three machines have room for two such regions")
	}
}

func TestIntervalsEndWhereTheBusiestShardHasUsedItsBudget(t *testing.T) {
	early := protocol.Backlog{Marks: []hlc.Timestamp{1, 2, 3, 4, 5, 5, 5, 5, 5, 30}}
	late := protocol.Backlog{Marks: []hlc.Timestamp{3, 10, 11, 12, 13, 14, 15}}
	if got, want := fullIntervals([]protocol.Backlog{early, late, {}}), []hlc.Timestamp{4, 5, 13}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
