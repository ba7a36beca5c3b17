package sim

import (
	"slices"
	"testing"
	"time"
)

// Bug 2021. A replica that has handed over after a brief stall counts as slow for the next minute.
func TestALeaderThatLacksTheStoreCedesToAnHeirThatWasSlow(t *testing.T) {
	underLoad(t, "stall", func(w *world, _ *load) {
		stalled := w.leader(0)
		out, _ := linksOf(stalled.process, "gateway")
		undo := setLinks(w.delays, out, slowDelay)
		w.runUntil("the lead has moved", 3*time.Second, func() bool { return w.leader(0) != nil && w.leader(0) != stalled })
		undo()
		w.runFor(time.Second)

		leader := w.leader(0)
		replica := leader.replicas[0]
		cede := func() bool { return replica.Cede(leader.clocks(), replica.Log.Status().Term, stalled.addr) }
		third := slices.IndexFunc(w.streams, func(n *streamNode) bool { return n != leader && n != stalled })
		kill(w.streams[third].process)
		for range 40 {
			w.runFor(23 * time.Millisecond)
			if cede() {
				w.fail("%s was given the lead while the leader had the store", stalled.addr)
			}
		}
		replica.HasStore = func() bool { return false }
		w.runUntil("the leader cedes", 2*time.Second, cede)
	})
}
