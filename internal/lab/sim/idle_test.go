package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// idleSoon has every replica and gateway, restarted or not, go idle after a time that the caller may change.
func (w *world) idleSoon(after *time.Duration) {
	for _, n := range w.streams {
		for _, r := range n.replicas {
			if r != nil {
				r.IdleAfter = *after
			}
		}
	}
	for _, g := range w.gateways {
		if g.machine != nil {
			g.machine.IdleAfter = *after
		}
	}
	w.after(100*time.Millisecond, func() { w.idleSoon(after) })
}

func (w *world) quiesced() bool {
	for _, n := range w.streams {
		if slices.ContainsFunc(n.replicas, func(r *replica) bool { return r != nil && !r.Quiet() }) {
			return false
		}
	}
	return true
}

// callInBursts runs loads with lulls between them, some long enough for the shards to quiesce, until stop is called.
func (w *world) callInBursts() (stop func()) {
	stopped := false
	var burst func()
	burst = func() {
		if !stopped {
			w.after(w.upTo(300*time.Millisecond), w.startLoad().stop)
			w.after(w.upTo(15*time.Second), burst)
		}
	}
	w.after(w.upTo(3*time.Second), burst)
	return func() { stopped = true }
}

func TestIdleCollectionsKeepThePromises(t *testing.T) {
	seeds := *seedCount / 10
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(*firstSeed+seed), func(t *testing.T) {
			t.Parallel()
			if err := runIdle(*firstSeed + seed); err != nil {
				t.Error(err)
			}
		})
	}
}

// runIdle begins each of a few storms when every shard has quiesced.
func runIdle(seed uint64) (err error) {
	w := newWorld(seed, nil)
	defer w.recoverViolation(seed, &err)
	w.build(w.drawShape(false))
	w.runUntil("the cluster has started", 2*time.Second, w.whole)
	after := time.Second
	w.idleSoon(&after)
	for range 2 {
		w.runUntil("every shard has quiesced", healTime+time.Minute, w.quiesced)
		w.runFor(w.upTo(5 * time.Second))
		stop := w.callInBursts()
		w.storm()
		stop()
		load := w.startLoad()
		w.runUntil("the cluster has healed", healTime, w.whole)
		load.stop()
	}
	w.runUntil("every shard has quiesced", healTime+time.Minute, w.quiesced)
	after = 0 // The last check wants every gateway to stay registered.
	w.checkProgress()
	return nil
}

// Promise 9's limits hold although nobody has noticed the fault before the call.
func TestACallWakesAShardThatHasLostANode(t *testing.T) {
	for seed := range uint64(12) {
		if err := wakeAfterAFault(seed); err != nil {
			t.Error(err)
		}
	}
}

func wakeAfterAFault(seed uint64) (err error) {
	w := newWorld(seed, nil)
	defer w.recoverViolation(seed, &err)
	w.build(w.drawShape(true))
	w.runUntil("the cluster has started", 2*time.Second, w.whole)
	w.idleSoon(new(time.Second))
	w.runUntil("every shard has quiesced", time.Minute, w.quiesced)
	w.runFor(time.Minute)
	if !w.quiesced() {
		w.fail("a shard woke by itself")
	}
	w.streams[seed%replicas].kill()
	g, done := w.gateways[0], false
	succeed := func(err error) {
		done = true
		if err != nil {
			w.fail("the call failed: %v", err)
		}
	}
	if seed%2 == 0 {
		g.write(w.model.newWrite(w.someKeys(), w.someKeys()), succeed)
	} else {
		g.query(bounded, func(_ answer, err error) { succeed(err) })
	}
	w.runUntil("the call has ended", limits["strong"], func() bool { return done })
	return nil
}

// Nobody calls, and the node is back before anyone could take it for dead.
func TestAQuietShardMendsAReplicaThatLostItsDisk(t *testing.T) {
	for seed := range uint64(6) {
		if err := loseADiskWhileQuiet(seed); err != nil {
			t.Error(err)
		}
	}
}

func loseADiskWhileQuiet(seed uint64) (err error) {
	w := newWorld(seed, nil)
	defer w.recoverViolation(seed, &err)
	w.build(w.drawShape(true))
	w.runUntil("the cluster has started", 2*time.Second, w.whole)
	w.idleSoon(new(time.Second))
	w.runUntil("every shard has quiesced", time.Minute, w.quiesced)
	w.runFor(5 * time.Second)
	n := w.streams[seed%replicas]
	n.kill()
	w.damaged = n
	clear(n.disks)
	n.start()
	w.runUntil("the cluster has healed", healTime, w.whole)
	return nil
}

func TestAQuietReplicaThatWasReplacedIsDismissed(t *testing.T) {
	for seed := range uint64(6) {
		if err := replaceWhileQuiet(seed); err != nil {
			t.Error(err)
		}
	}
}

func replaceWhileQuiet(seed uint64) (err error) {
	w := newWorld(seed, nil)
	defer w.recoverViolation(seed, &err)
	shape := w.drawShape(true)
	shape.streams = replicas + 1
	w.build(shape)
	w.runUntil("the cluster has started", 2*time.Second, w.whole)
	w.idleSoon(new(time.Second))
	w.runUntil("every shard has quiesced", time.Minute, w.quiesced)
	w.runFor(5 * time.Second)
	n := w.streams[seed%replicas]
	rejoin := isolate(n.process)
	w.gateways[0].write(w.model.newWrite(w.someKeys(), w.someKeys()), func(error) {})
	w.runUntil("the replica has been replaced", 5*time.Minute, func() bool {
		return !slices.Contains(w.collection().Shards[0].Members, n.addr) && w.whole()
	})
	rejoin()
	w.runUntil("its log has been removed", time.Minute, func() bool { return n.disks[0] == nil })
	return nil
}
