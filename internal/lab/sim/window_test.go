package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
)

// These tests have one shard and five read replicas, at a tenth of full size. The leader's link carries 2 MB of rows a second.
const (
	wideRowBytes, wideRowsPerSecond = 4 << 10, 500
	windowTestCopies                = 2 + 5
)

func withFullLink(t *testing.T, play func(*world, *load)) {
	t.Parallel()
	const seed = 1
	w := newWorld(seed, nil)
	err := func() (err error) {
		defer w.recoverViolation(seed, &err)
		w.build(shape{
			shards: 1, streams: 3, gateways: 5, keys: 200, callEvery: 10 * time.Millisecond, windowBytes: 26 << 10,
			latency: time.Millisecond, sync: 2 * time.Millisecond, maxBacklog: 1 << 30, policy: planner.DefaultPolicy,
		})
		w.runUntil("the cluster has started", 2*time.Second, w.whole)
		for _, n := range w.streams {
			n.uplink.rate = windowTestCopies * wideRowBytes * wideRowsPerSecond
		}
		l := w.startLoad()
		w.runFor(2 * time.Second)
		w.shape.gentle = true // Calls are timed only then.
		play(w, l)
		return nil
	}()
	if err != nil {
		t.Error(err)
	}
}

func wideKey(n int) schema.Key {
	return schema.Key{Str: fmt.Sprint(n, strings.Repeat("k", wideRowBytes))}
}

// insertAtOnce sends so many wide rows through the first gateway, each in a call, and returns a count of those that have applied.
func (w *world) insertAtOnce(rows int) *int {
	applied := new(int)
	for i := range rows {
		w.gateways[0].write(w.model.newWrite(nil, []schema.Key{wideKey(i)}), func(err error) {
			if err != nil {
				w.fail("an insert failed: %v", err)
			}
			*applied++
		})
	}
	return applied
}

func (l *load) expectWithin(limit time.Duration, kinds ...string) {
	for _, kind := range kinds {
		if l.slowest[kind] == 0 || l.slowest[kind] > limit {
			l.fail("the slowest %s call took %v", kind, l.slowest[kind])
		}
	}
}

func TestABurstOfInsertsFillsTheLinkAndDelaysNoDeleteOrStrongRead(t *testing.T) {
	withFullLink(t, func(w *world, l *load) {
		began, applied := w.now, w.insertAtOnce(wideRowsPerSecond)
		w.runUntil("a second's worth has applied", 1400*time.Millisecond, func() bool { return *applied == wideRowsPerSecond })
		t.Log("the burst took", w.now-began)
		w.runFor(time.Second)
		t.Log(l.slowest)
		l.expectWithin(150*time.Millisecond, "strong", "delete")
	})
}

func TestStalledReadReplicasStopNoInserts(t *testing.T) {
	for _, stalled := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(stalled), func(t *testing.T) {
			withFullLink(t, func(w *world, l *load) {
				l.stop()
				for _, g := range w.gateways[1:][:stalled] {
					pause(g.process)
				}
				limit := 700 * time.Millisecond
				if stalled > 2 {
					limit += 250 * time.Millisecond // Most are, so the leader waits once to find that out.
				}
				began, applied := w.now, w.insertAtOnce(wideRowsPerSecond/2)
				w.runUntil("half a second's worth has applied", limit, func() bool { return *applied == wideRowsPerSecond/2 })
				t.Log(w.now - began)
			})
		})
	}
}

func TestANewLeaderTakesTheFullRateAtOnce(t *testing.T) {
	withFullLink(t, func(w *world, l *load) {
		l.stop()
		const rowsPerTick, tick = 5, 5 * time.Millisecond
		for _, n := range w.streams {
			n.uplink.rate *= 4 // Only the window can then hold inserts back.
		}
		var slowest time.Duration
		insertFor := func(span time.Duration) {
			for range span / tick {
				began := w.now
				for i := range rowsPerTick {
					w.gateways[i].write(w.model.newWrite(nil, []schema.Key{wideKey(i)}), func(error) { slowest = max(slowest, w.now-began) })
				}
				w.runFor(tick)
			}
		}
		insertFor(2 * time.Second)
		old := w.leader(0)
		heir := w.streams[(slices.Index(w.streams, old)+1)%len(w.streams)]
		old.run(func() { old.replicas[0].Log.HandOver(heir.addr) })
		slowest = 0
		insertFor(time.Second)
		t.Log(slowest)
		if w.leader(0) != heir || slowest > 100*time.Millisecond {
			w.fail("the lead moved: %v; an insert took %v", w.leader(0) == heir, slowest)
		}
	})
}

func TestADeleteOvertakesNoInsertOfItsOwnKey(t *testing.T) {
	withFullLink(t, func(w *world, l *load) {
		w.insertAtOnce(wideRowsPerSecond / 5)
		w.runFor(20 * time.Millisecond)
		keys, ended := []schema.Key{wideKey(-1)}, 0
		insert, takedown := w.model.newWrite(nil, keys), w.model.newWrite(keys, nil)
		w.gateways[1].write(insert, func(error) { ended++ })
		w.runFor(20 * time.Millisecond)
		if ended > 0 {
			w.fail("the insert did not wait for the window")
		}
		w.gateways[2].write(takedown, func(error) { ended++ })
		w.runUntil("both have ended", time.Second, func() bool { return ended == 2 })
		if insert.applied[0] == 0 || insert.applied[0] > takedown.applied[0] {
			w.fail("promise 11: an insert that reached the leader before a delete of its key applied at %v, and the delete at %v", insert.applied[0], takedown.applied[0])
		}
	})
}

func TestThrottledInsertsArePaced(t *testing.T) {
	withFullLink(t, func(w *world, l *load) {
		for _, c := range w.coordinators {
			kill(c.process) // It would lift the limit.
		}
		l.stop()
		w.runFor(100 * time.Millisecond)
		const allowed = wideRowsPerSecond / 5
		leader, applied := w.leader(0), 0
		leader.replicas[0].LimitInserts(leader.clocks(), allowed*wideRowBytes)
		var counts []int // for each half second
		for i := range 8 * allowed {
			pick(w, w.gateways...).write(w.model.newWrite(nil, []schema.Key{wideKey(i)}), func(err error) {
				if err == nil {
					applied++
				}
			})
			w.runFor(time.Second / (2 * allowed))
			if i%allowed == allowed-1 {
				counts, applied = append(counts, applied), 0
			}
		}
		t.Log(counts)
		for _, n := range counts[1:] {
			if n < allowed/2*7/10 || n > allowed/2*13/10 {
				w.fail("with %d allowed in each half second, %v applied", allowed/2, counts)
			}
		}
	})
}
