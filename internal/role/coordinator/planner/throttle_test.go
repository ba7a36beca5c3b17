package planner

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// writeUntilSlowed writes a quarter of the largest seal each second, and reports whether inserts were slowed within a time.
func (w *world) writeUntilSlowed(limit time.Duration) bool {
	for end := w.now.Add(limit); w.now.Before(end) && w.planner().InsertLimit() == 0; {
		from := w.rand.Int64N(1000)
		w.insert(from, from+int64(w.policy.SealRows)/2)
		w.run(time.Second / 2)
	}
	return w.planner().InsertLimit() > 0
}

// starve has the seals' files share one slow link to the store.
func (w *world) starve(perFile time.Duration) {
	free := w.now
	w.slow = func(c Call) time.Duration {
		if c.Kind != protocol.KindSeal && c.Kind != protocol.KindSealJob {
			return 0
		}
		if free.Before(w.now) {
			free = w.now
		}
		free = free.Add(perFile)
		return free.Sub(w.now)
	}
}

func TestAStarvedStoreSlowsInsertsThoughViewsAreFarApart(t *testing.T) {
	w := searchedWorld(t, 2000)
	w.starve(2500 * time.Millisecond)
	w.expect(w.writeUntilSlowed(20*time.Second), "inserts were not slowed")
	w.slow = func(Call) time.Duration { return 0 }
	w.until("the limit is lifted", 2*time.Minute, func() bool { return w.planner().InsertLimit() == 0 })
}

func TestInsertsStaySlowedThroughALongWaitForAStarvedStoreButNotThroughAnOutage(t *testing.T) {
	w := searchedWorld(t, 2000)
	w.starve(2500 * time.Millisecond)
	w.expect(w.writeUntilSlowed(20*time.Second), "inserts were not slowed")
	for _, n := range w.nodes {
		n.paused = true
	}
	w.run(starvedStoppedAfter / 2)
	w.expect(w.planner().InsertLimit() > 0, "the limit was lifted")
	w.run(starvedStoppedAfter)
	w.expect(w.planner().InsertLimit() == 0, "the limit outlasted the seals")
}

func TestInsertsAreSlowedWhenSlowUploadsGiveWayToOnesThatTimeOut(t *testing.T) {
	w := searchedWorld(t, 2000)
	slowUntil := w.now.Add(2 * time.Second)
	w.slow = func(c Call) time.Duration {
		switch {
		case c.Kind != protocol.KindSeal && c.Kind != protocol.KindSealJob:
			return 0
		case c.Kind == protocol.KindSeal && w.now.Before(slowUntil):
			return lateSealAfter + time.Second
		}
		return time.Hour
	}
	w.expect(w.writeUntilSlowed(15*time.Second), "inserts were not slowed")
}

func TestCompactionYieldsAStarvedStoreToTheSeals(t *testing.T) {
	w := searchedWorld(t, 2000)
	w.starve(2500 * time.Millisecond)
	w.writeUntilSlowed(6 * time.Second)
	w.expect(w.planner().compactor.yieldsToSeals(), "it does not yield")
}

func TestAnOutageOfTheIndexNodesDoesNotSlowInserts(t *testing.T) {
	w := searchedWorld(t, 2000)
	w.node("index-1").paused, w.node("index-2").paused = true, true
	w.expect(!w.writeUntilSlowed(time.Minute), "inserts were slowed")
}

func TestUploadsAreNotHedgedWhileAllAreSlow(t *testing.T) {
	w := searchedWorld(t, 2000)
	w.delay(protocol.KindSeal, "", 5*replicaHedgeDelay)
	attempts := func() int {
		w.calls = nil
		w.insert(0, 1)
		w.untilSealed(time.Minute)
		return len(w.started(protocol.KindSeal)) / len(w.collection.Shards)
	}
	first, second := attempts(), attempts()
	w.expect(first == 2 && second == 1, "each shard made %d attempts, and then %d", first, second)

	w.delay(protocol.KindSeal, "", 0)
	attempts()
	w.delay(protocol.KindSeal, "", 5*replicaHedgeDelay)
	w.expect(attempts() == 2, "a slow upload was not hedged after quick ones")
}

func TestOneSlowAttemptIsNoStarvedStore(t *testing.T) {
	w := searchedWorld(t, 2000)
	w.delay(protocol.KindSeal, "", 3*replicaHedgeDelay) // The first attempt is late, but wins before the second is.
	w.insert(0, 1)
	w.untilSealed(time.Minute)
	w.expect(!w.planner().calls.storeIsStarved(), "the store was blamed")
}
