package planner

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// searchedWorld returns a settled collection that is being searched, and that has almost no budget without writes.
func searchedWorld(t *testing.T, rows int64) *world {
	w := newWorld(t, 1)
	w.fill(rows)
	w.run(time.Minute)
	w.planner().policy.leastBudget = 1
	began := w.now
	w.probes = func(view.Region) uint64 { return uint64(1000 * w.now.Sub(began).Seconds()) }
	w.until("the searches are noticed", 3*heatEvery, func() bool { return w.planner().ingest.searched })
	w.calls = nil
	return w
}

// rewrittenRows counts the rows in w.compacted.
func (w *world) rewrittenRows() (rows int) {
	for _, result := range w.compacted {
		rows += result.Rows()
	}
	return rows
}

// insertLimit returns the limit that a shard was last given.
func (w *world) insertLimit() int {
	polls := w.started(protocol.KindBacklog)
	return polls[len(polls)-1].Request.(protocol.AskBacklog).InsertLimit
}

func TestASearchedCollectionRewritesAtMostItsBudget(t *testing.T) {
	w := searchedWorld(t, 2000)
	w.compacted = nil
	w.delete(0, 1000) // Every region is now due.
	w.run(time.Minute)
	oneRegion := 2 * w.policy.regionRows()
	w.expect(w.rewrittenRows() <= oneRegion && w.planner().DebtRows() > 800, "without writes it rewrote %d rows", w.rewrittenRows())

	w.compacted = nil
	const inserted = 150
	for key := int64(2000); key < 2000+inserted; key++ {
		w.insert(key, key+1)
		w.run(200 * time.Millisecond)
	}
	rows := w.rewrittenRows()
	w.expect(rows >= 2*inserted && rows <= mostRewrites*inserted+oneRegion, "it rewrote %d rows for %d inserted", rows, inserted)
}

func TestAPauseSavesUpNoBudgetAndIsNoBulkLoad(t *testing.T) {
	w := searchedWorld(t, 2000)
	const perSecond = 80
	key := int64(0)
	churn := func(seconds int) {
		for range 4 * seconds {
			w.insert(key%2000, key%2000+perSecond/4)
			key += perSecond / 4
			w.run(time.Second / 4)
			w.expect(!w.planner().ingest.bulkLoad(), "the backlog was taken for a bulk load")
		}
	}
	churn(5)
	w.node("index-1").paused, w.node("index-2").paused = true, true
	churn(30)
	w.node("index-1").paused, w.node("index-2").paused, w.compacted = false, false, nil
	stalled := w.view().Frontier
	churn(4)
	w.compacted = slices.DeleteFunc(w.compacted, func(c protocol.Compacted) bool { return c.Remnant.Base <= stalled }) // paid for earlier
	w.expect(w.now.Sub(w.view().Frontier.Time()) < 2*time.Second, "the seals have not caught up")
	most := int(mostRewrites*perSecond*(4+budgetCarryOver.Seconds())) + 2*w.policy.regionRows()
	w.expect(w.rewrittenRows() <= most, "it rewrote %d rows in 4 s, over its budget of %d", w.rewrittenRows(), most)
}

// lateSeal returns a world in which a seal is late and a compaction has just come due. Some nodes have said that they are busy.
func lateSeal(t *testing.T, busy ...transport.Addr) *world {
	w := settledWorld(t)
	sealed := w.clock
	for _, addr := range busy {
		w.node(addr).busy = true
	}
	w.insert(1, 2)
	w.untilSealed(time.Minute)
	w.delay(protocol.KindSealJob, "", 15*time.Second)
	w.insert(0, 1)
	w.until("the seal is late", 2*lateSealAfter, w.planner().ingest.sealsLate)
	w.calls = nil
	ask := protocol.Upkeep{Compact: sealed}
	w.planner().stats.of(w.view().Regions[0]).dead = 1000
	w.planner().Upkeep(ask)
	w.think(w.planner())
	return w
}

func TestNoCompactionStartsWhileASealIsLateOnBusyProcessors(t *testing.T) {
	for _, busy := range [][]transport.Addr{{"index-1", "index-2"}, {"query-1"}} {
		w := lateSeal(t, busy...)
		w.run(5 * time.Second)
		w.expect(len(w.started(protocol.KindCompactJob)) == 0, "a compaction competed with the late seal for %v", busy)
		w.until("it starts after the seal", 15*time.Second, func() bool { return len(w.started(protocol.KindCompactJob)) > 0 })
	}
}

func TestCompactionStartsWhileASealIsLateOnIdleProcessors(t *testing.T) {
	w := lateSeal(t)
	w.until("it starts", time.Second, func() bool { return len(w.started(protocol.KindCompactJob)) > 0 })
}

func TestCompactionsAreCommittedWhileEverySealIsLate(t *testing.T) {
	w := searchedWorld(t, 2000)
	w.delay(protocol.KindSealJob, "", lateSealAfter+time.Second)
	churn := func(seconds int64) {
		for i := range 4 * seconds {
			w.insert(10*i, 10*i+10)
			w.run(time.Second / 4)
		}
	}
	churn(10)
	before := w.view().LastRegion
	churn(15)
	w.expect(w.planner().ingest.behindFor() > 10*time.Second, "the seals were not late throughout")
	w.expect(w.view().LastRegion >= before+3, "only %d regions were committed", w.view().LastRegion-before)
}

func TestFewCompactionsAreInFlight(t *testing.T) {
	w := newWorld(t, 1)
	w.fill(3000)
	w.run(time.Minute)
	w.delay(protocol.KindPreload, "", 20*time.Second)
	w.delete(0, 1500)
	w.run(10 * time.Second)
	inFlight := len(w.planner().compactor.all)
	w.expect(len(w.view().Regions) > maxInFlight && inFlight == maxInFlight, "%d compactions are in flight", inFlight)
}

func TestDebtSlowsInsertsAndNeverSeals(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2")
	input := w.beginSlowCompaction()
	for key := int64(30); key < 35; key++ {
		w.delete(key, key+1)
		w.untilSealed(2 * time.Second)
	}
	w.expect(w.view().Region(input) != nil && w.insertLimit() > 0, "the shards were given no limit")
	w.until("the compaction is committed", time.Minute, func() bool { return w.view().Region(input) == nil })
	w.until("the limit is lifted", time.Second, func() bool { return w.insertLimit() == 0 })
}

func TestErasureKeepsItsDeadlineAtTheDebtLimit(t *testing.T) {
	w, marker := searchedWorld(t, 1000), []float32{0.11, 0.22, 0.33, 0.44}
	const limit = 4 * time.Minute
	w.planner().policy.EraseWithin = limit
	w.write(-1, marker)
	w.planner().policy.leastBudget = 0
	w.compactAll(time.Minute) // In a delta, the row would be erased by a merge.
	w.planner().policy.leastBudget = 1
	var home view.RegionID
	for _, r := range w.view().Regions {
		if data, _ := w.store.Get(t.Context(), r.File); bytes.Contains(data, codec.FloatBytes(marker)) {
			home = r.ID
		}
	}
	w.delay(protocol.KindCompactJob, "", 4*time.Second)
	w.write(-1, nil)
	seconds, throttled := 0, 0
	for ; w.stores(marker); seconds++ {
		w.expect(seconds < int(limit.Seconds()), "the row has outlived its deadline")
		// Every other region always has a far higher score, however often it is compacted.
		for i := range w.view().Regions {
			if r := &w.view().Regions[i]; r.ID != home {
				r.AddedBytes = max(r.AddedBytes, 100<<20)
			}
		}
		w.planner().compactor.debt = debt{}
		w.think(w.planner())
		if w.planner().InsertLimit() > 0 {
			throttled++
		}
		w.run(time.Second)
	}
	w.expect(throttled == seconds && seconds >= int(limit.Seconds())/2, "it took %d s, and the debt was at its limit for only %d", seconds, throttled)
}

func TestTheLimitOnInsertsFollowsTheDebtAndTheBacklog(t *testing.T) {
	const rate = 100 << 20
	in := newWorld(t, 1).planner().ingest
	in.sealedRate = rate
	var throttle throttle
	expect := func(when string, pressure float64, want int) {
		t.Helper()
		throttle.update(in, pressure)
		if throttle.limit != want {
			t.Errorf("%s the limit is %d, want %d", when, throttle.limit, want)
		}
	}
	expect("under the debt limit", 0.9, 0)
	expect("half as far again", 1.5, rate/2)
	in.sealedRate = rate / 2
	expect("once the writes have obeyed", 1.5, rate/2)
	expect("far over", 5, minInsertRate)

	publish := func(after time.Duration, backlogSeals int) {
		in.now = in.now.Add(after)
		in.oldestSeal, in.sealingBytes = in.now.Add(-2*lateSealAfter), backlogSeals*in.sealBytes()
		in.notePublished(rate * int(after.Seconds()))
	}
	in.searched = true
	publish(time.Second, 10)
	publish(2*backlogGrace, 5)
	expect("while the backlog shrinks", 0, 0)
	publish(time.Second, 11)
	expect("while it grows", 0, backlogShare*rate)
	publish(time.Second, 5)
	expect("until it is small", 0, backlogShare*rate)
	in.searched = false
	expect("in a bulk load", 0, 0)
}

func TestANewPlannerJustOverTheDebtLimitHardlySlowsInserts(t *testing.T) {
	w := newWorld(t, 1)
	w.planner().policy, w.collection.Schema.Dim = DefaultPolicy, 128
	var throttle throttle
	throttle.update(w.planner().ingest, 1.01)
	w.expect(throttle.limit > 30<<20, "the limit is %d bytes a second", throttle.limit)
}

func TestSealsAreLateUntilTheWritesOfAnOutageAreSealed(t *testing.T) {
	w := newWorld(t, 1, "index-1", "query-1", "query-2")
	w.fill(500)
	w.node("index-1").paused = true
	for key := range int64(10) {
		w.insert(500+key, 501+key)
		w.run(time.Second)
	}
	w.node("index-1").paused = false
	w.delay(protocol.KindSealJob, "", 500*time.Millisecond)
	written := w.clock
	w.until("the last of them is being sealed", time.Minute, func() bool {
		intervals := w.planner().sealer.intervals
		return len(intervals) > 0 && intervals[0].through >= written
	})
	w.expect(w.planner().ingest.sealsLate(), "compaction would not yield to a seal of writes that are several seconds old")
}
