package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
)

const slowDelay = 100 * time.Millisecond

// underLoad plays a test on a few calm clusters of three shards, each with its own seed.
func underLoad(t *testing.T, name string, play func(*world, *load)) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, nil)
			err := func() (err error) {
				defer w.recoverViolation(seed, &err)
				w.build(shape{
					shards: 3, streams: 3, gateways: 2 + int(seed%2), keys: 200, callEvery: 10 * time.Millisecond,
					latency: time.Millisecond, sync: 2 * time.Millisecond, maxBacklog: 1 << 30, policy: planner.DefaultPolicy,
				})
				w.runUntil("the cluster has started", 2*time.Second, w.whole)
				load := w.startLoad()
				w.runFor(3 * time.Second)
				play(w, load)
				return nil
			}()
			if err != nil {
				t.Error(err)
			}
		})
	}
}

// linksOf returns p's links to the nodes of some roles, and those from them.
func linksOf(p *process, roles ...string) (out, in []link) {
	for _, other := range p.processes {
		if other != p && slices.Contains(roles, other.role) {
			out, in = append(out, link{p, other}), append(in, link{other, p})
		}
	}
	return out, in
}

// expectPrompt gives the cluster 3 s, and then holds every call to promise 14's limits, with no election.
func (l *load) expectPrompt() {
	l.runFor(3 * time.Second)
	elections := l.counts["elections"]
	l.shape.gentle = true // Calls are timed only then.
	clear(l.slowest)
	l.runFor(5 * time.Second)
	l.shape.gentle = false
	for kind := range limits {
		limit := 80 * time.Millisecond
		if kind == "insert" || kind == "delete" {
			limit = 150 * time.Millisecond
		}
		if l.slowest[kind] == 0 || l.slowest[kind] > limit {
			l.fail("promise 14: the slowest %s call took %v", kind, l.slowest[kind])
		}
	}
	if l.counts["elections"] != elections {
		l.fail("promise 14: leaders were still changing after 3 s")
	}
}

func TestASlowLeaderHandsOver(t *testing.T) {
	for _, roles := range [][]string{{"stream"}, {"gateway"}, {"stream", "gateway"}} {
		for _, delay := range []time.Duration{15 * time.Millisecond, slowDelay, 300 * time.Millisecond} {
			underLoad(t, fmt.Sprint(roles, delay), func(w *world, l *load) {
				for range 4 { // The lead must move on each time, even to a node that gave it up earlier.
					out, in := linksOf(w.leader(0).process, roles...)
					undo := setLinks(w.delays, pick(w, out, in, slices.Concat(out, in)), delay)
					l.expectPrompt()
					undo()
					w.runFor(time.Second)
				}
			})
		}
	}
}

func TestASlowNodeIsGivenNoLead(t *testing.T) {
	underLoad(t, "delay", func(w *world, l *load) {
		slow := w.leader(0)
		cede := func() bool {
			n := w.leader(0)
			return n.replicas[0].Cede(n.clocks(), n.replicas[0].Log.Status().Term, slow.addr)
		}
		out, _ := linksOf(slow.process, "gateway") // The other replicas see nothing wrong with it.
		undo := setLinks(w.delays, out, slowDelay)
		l.expectPrompt()
		for range 100 {
			w.runFor(23 * time.Millisecond)
			if cede() || !slow.replicas[0].Slow(slow.clocks()) {
				w.fail("%s is not known to be slow", slow.addr)
			}
		}
		undo()
		w.runUntil("it may lead again", 15*time.Second, cede)
	})
}

func TestLeadersStayIfMovingCannotHelp(t *testing.T) {
	for name, slowDown := range map[string]func(*world){
		"every link": func(w *world) {
			for _, p := range w.processes {
				out, _ := linksOf(p, "stream", "gateway")
				setLinks(w.delays, out, slowDelay)
			}
		},
		"jitter": func(w *world) { w.jitter = 60 * time.Millisecond },
		"a gateway": func(w *world) {
			out, _ := linksOf(w.gateways[0].process, "stream")
			setLinks(w.delays, out, slowDelay)
		},
		"one stall": func(w *world) { w.after(300*time.Millisecond, pause(w.leader(0).process)) },
	} {
		underLoad(t, name, func(w *world, _ *load) {
			slowDown(w)
			w.runFor(20 * time.Second)
			if n := w.counts["slow leaders"]; n > 0 {
				w.fail("leaders handed over %d times", n)
			}
		})
	}
}

// In a saturated cluster it may be the work of leading that makes a node slow.
func TestSlownessThatFollowsTheLeadMovesItSeldom(t *testing.T) {
	underLoad(t, "delay", func(w *world, _ *load) {
		moves, last := 0, w.leader(0)
		for range 600 {
			clear(w.delays)
			if leader := w.leader(0); leader != nil && leader != last {
				moves, last = moves+1, leader
			}
			out, _ := linksOf(last.process, "stream", "gateway")
			setLinks(w.delays, out, 20*time.Millisecond)
			w.runFor(100 * time.Millisecond)
		}
		if moves > 4 {
			w.fail("the lead moved %d times in a minute", moves)
		}
	})
}

func TestASlowGatewayStopsHoldingUpDeletes(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond} {
		underLoad(t, delay.String(), func(w *world, l *load) {
			g := w.gateways[0]
			g.troubled = time.Hour
			out, in := linksOf(g.process, "stream")
			undo := setLinks(w.delays, pick(w, out, in), delay)
			l.expectPrompt()
			if g.machine.Ready(g.elapsed()) {
				w.fail("the slow gateway says that it is ready")
			}
			undo()
			w.runUntil("the gateway has its leases again", 6*time.Second, func() bool { return g.machine.Ready(g.elapsed()) })
		})
	}
}

func TestAGatewayThatWakesFromAPauseSoonHasItsLeases(t *testing.T) {
	underLoad(t, "pause", func(w *world, _ *load) {
		g := w.gateways[0]
		resume := pause(g.process)
		w.runFor(4 * time.Second)
		resume()
		w.runUntil("the gateway is ready", time.Second, func() bool { return g.machine.Ready(g.elapsed()) })
	})
}

// Five syncs lie between a leader's death and the next insert: two votes, the new
// leader's first entry, a tick that may just have begun, and the insert's own.
func TestAFailoverOnSlowDisksTakesFiveSyncs(t *testing.T) {
	const sync, besides = 150 * time.Millisecond, 650 * time.Millisecond
	underLoad(t, "kill", func(w *world, l *load) {
		for _, n := range w.streams {
			n.slowness = sync
		}
		w.runFor(time.Second + w.upTo(time.Second))
		kill(w.leader(0).process)
		killed, waiting := w.now, 0
		w.runFor(300 * time.Millisecond) // The gateways now hold back inserts until they have found a leader.
		for _, g := range w.gateways {
			waiting++
			g.write(w.model.newWrite(nil, []schema.Key{{Int: 0}, {Int: 1}, {Int: 2}, {Int: 3}, {Int: 4}, {Int: 5}}), func(err error) {
				waiting--
				if took := w.now - killed; err != nil || took > besides+5*sync {
					l.fail("promise 9: an insert ended %v after the leader died, with the error %v", took, err)
				}
			})
		}
		w.runUntil("the inserts have ended", 5*time.Second, func() bool { return waiting == 0 })
	})
}
