package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
)

const ms = time.Millisecond

// busyCluster is under steady load, and times every call.
type busyCluster struct {
	*world
	took map[string][]time.Duration
}

// whileBusy plays a test on a cluster that takes 400 calls a second, or on one for every 200 seeds.
func whileBusy(t *testing.T, name string, play func(*testing.T, *busyCluster)) {
	whileBusyOn(t, 3, name, play)
}

// whileBusyOn is whileBusy with some number of stream nodes.
func whileBusyOn(t *testing.T, streams int, name string, play func(*testing.T, *busyCluster)) {
	if testing.Short() {
		t.Skip("the race detector makes thousands of calls take minutes")
	}
	for seed := range max(*seedCount/200, 1) {
		seed += *firstSeed
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
			t.Parallel()
			c := &busyCluster{newWorld(seed, nil), map[string][]time.Duration{}}
			err := func() (err error) {
				defer c.recoverViolation(seed, &err)
				c.build(shape{
					shards: 3, streams: streams, gateways: 4, keys: 40, latency: ms / 2, sync: 2 * ms, maxBacklog: 1 << 30, policy: planner.DefaultPolicy,
				})
				c.runUntil("the cluster has started", 2*time.Second, c.whole)
				c.call()
				c.runFor(4 * time.Second)
				c.forget()
				play(t, c)
				return nil
			}()
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func (c *busyCluster) call() {
	c.after(time.Duration(c.rand.ExpFloat64()*float64(2500*time.Microsecond)), c.call)
	g := pick(c.world, c.gateways...)
	c.callThrough(g, pick(c.world, "strong", "bounded", "insert", "insert", "delete"), c.someKeys)
}

// callThrough makes one call of a kind, and times it.
func (c *busyCluster) callThrough(g *gatewayNode, kind string, keys func() []schema.Key) {
	sent := c.now
	done := func(err error) {
		if err != nil {
			c.fail("a call (%s) failed: %v", kind, err)
		}
		if g.troubled < sent {
			c.took[kind] = append(c.took[kind], c.now-sent)
		}
	}
	switch kind {
	case "strong":
		g.query(strong, func(_ answer, err error) { done(err) })
	case "bounded":
		g.query(bounded, func(_ answer, err error) { done(err) })
	case "insert":
		g.write(c.model.newWrite(nil, keys()), done)
	default:
		g.write(c.model.newWrite(keys(), nil), done)
	}
}

func (c *busyCluster) forget() {
	clear(c.took)
	clear(c.counts)
}

// stop pauses some processes for a while. Calls through a gateway among them are not timed.
func (c *busyCluster) stop(length time.Duration, victims ...*process) {
	for _, p := range victims {
		p.troubled = c.now + length
		c.after(length, pause(p))
	}
}

// expect holds the slowest call of each kind to a limit.
func (c *busyCluster) expect(t *testing.T, limits map[string]time.Duration) {
	t.Helper()
	for _, kind := range []string{"strong", "bounded", "insert", "delete"} {
		took := c.took[kind]
		slices.Sort(took)
		slowest := took[len(took)-1]
		t.Logf("%-7s p50 %3d, p99 %3d, slowest %3d ms", kind, took[len(took)/2]/ms, took[len(took)*99/100]/ms, slowest/ms)
		if slowest > limits[kind] {
			t.Errorf("the slowest %s call took %v, and may take %v", kind, slowest, limits[kind])
		}
	}
	t.Logf("%d elections, %d suspicions, %d revocations", c.counts["elections"], c.counts[leadersSuspected], c.counts["revocations"])
}

func within(most time.Duration) map[string]time.Duration {
	return map[string]time.Duration{"strong": most, "insert": most, "delete": most, "bounded": 20 * ms}
}

func TestAStalledLeaderIsSoonReplaced(t *testing.T) {
	whileBusy(t, "stops", func(t *testing.T, c *busyCluster) {
		for i := range 6 {
			c.stop(150*ms, c.leader(i%3).process)
			c.runFor(4 * time.Second)
		}
		c.expect(t, within(100*ms))
	})
	for _, f := range []fault{{"kill", kill}, {"pause", pause}, {"isolate", isolate}} {
		whileBusy(t, f.name, func(t *testing.T, c *busyCluster) {
			undo := f.do(c.leader(0).process)
			c.runFor(2 * time.Second)
			undo()
			c.runFor(time.Second)
			c.expect(t, within(100*ms))
		})
	}
}

func TestAFollowerOnABusyHostHoldsUpNoElection(t *testing.T) {
	whileBusy(t, "kill", func(t *testing.T, c *busyCluster) {
		leader := c.leader(0)
		follower := c.streams[(slices.Index(c.streams, leader)+1)%len(c.streams)]
		for range 5 {
			c.stop(38*ms, follower.process)
			c.runFor(time.Second)
		}
		c.forget()
		kill(leader.process)
		c.runFor(time.Second)
		c.expect(t, within(90*ms))
	})
}

func TestAFollowerThatLacksTheStoreLeadsOnlyIfNoOtherWill(t *testing.T) {
	for _, lacking := range []int{1, 2} {
		whileBusy(t, fmt.Sprint(lacking), func(t *testing.T, c *busyCluster) {
			leader := c.leader(0)
			followers := slices.DeleteFunc(slices.Clone(c.streams), func(n *streamNode) bool { return n == leader })
			for _, n := range followers[:lacking] {
				n.replicas[0].HasStore = func() bool { return false }
			}
			kill(leader.process)
			c.runFor(time.Second)
			c.expect(t, within(120*ms))
			if lacking == 1 && c.leader(0) != followers[1] {
				t.Errorf("%s leads", c.leader(0).addr)
			}
		})
	}
}

func TestAStalledGatewayHoldsUpDeletesBriefly(t *testing.T) {
	whileBusy(t, "alone", func(t *testing.T, c *busyCluster) {
		for i := range 6 {
			c.stop(300*ms, c.gateways[i%2].process)
			c.runFor(3 * time.Second)
		}
		c.expect(t, map[string]time.Duration{"strong": 20 * ms, "insert": 20 * ms, "bounded": 20 * ms, "delete": 120 * ms})
	})
	whileBusy(t, "without waivers", func(t *testing.T, c *busyCluster) {
		for _, n := range c.streams {
			for _, r := range n.replicas {
				r.SteadyCalls = math.MaxInt
			}
		}
		for _, g := range c.gateways[:2] {
			c.runFor(4 * time.Second)
			c.stop(300*ms, g.process)
		}
		c.runFor(time.Second)
		c.expect(t, map[string]time.Duration{"strong": 20 * ms, "insert": 20 * ms, "bounded": 20 * ms, "delete": 220 * ms})
	})
	whileBusy(t, "with a leader", func(t *testing.T, c *busyCluster) {
		for i := range 3 {
			c.stop(300*ms, c.gateways[i].process, c.leader(i).process)
			c.runFor(4 * time.Second)
		}
		c.expect(t, map[string]time.Duration{"strong": 100 * ms, "insert": 100 * ms, "bounded": 20 * ms, "delete": 170 * ms})
	})
}

func TestABusyLeadGoesBackToALeaderThatOnlyStalled(t *testing.T) {
	whileBusy(t, "stops", func(t *testing.T, c *busyCluster) {
		for _, n := range c.streams {
			for _, r := range n.replicas {
				r.BusyBytes = 1
			}
		}
		for i := range 3 {
			c.runFor(3 * time.Second)
			leader := c.leader(i)
			c.stop(150*ms, leader.process)
			c.runFor(140 * ms)
			if c.leader(i) == leader {
				t.Errorf("%s was not replaced", leader.addr)
			}
			c.runFor(200 * ms)
			if c.leader(i) != leader {
				t.Errorf("%s does not have its lead back", leader.addr)
			}
		}
		c.expect(t, within(100*ms))
	})
}

func TestABusyLeadDoesNotGoBackToALeaderWhoseLinkIsSlow(t *testing.T) {
	whileBusy(t, "delay", func(t *testing.T, c *busyCluster) {
		c.countEveryLeadAsBusy()
		out, _ := linksOf(c.leader(0).process, "stream", "gateway")
		setLinks(c.delays, out, slowDelay)
		c.runFor(4 * time.Second)
		c.expect(t, within(100*ms))
	})
}

func TestANodeWithTwoBusyLeadsHasAFollowerSeal(t *testing.T) {
	whileBusy(t, "kill", func(t *testing.T, c *busyCluster) {
		c.evenOutLeads()
		sealers := func() (named []transport.Addr) {
			for i := range c.shape.shards {
				named = append(named, c.leader(i).replicas[i].Sealer())
			}
			return named
		}
		if named := sealers(); slices.Max(named) != "" {
			t.Errorf("with a lead on each node, the sealers are %q", named)
		}
		dead := c.leader(0)
		kill(dead.process)
		c.runFor(3 * time.Second)
		heir := c.leader(0)
		other := c.streams[slices.IndexFunc(c.streams, func(n *streamNode) bool { return n != dead && n != heir })]
		for i, named := range sealers() {
			if c.leader(i) == heir && named != other.addr || c.leader(i) == other && named != "" {
				t.Errorf("%s has two leads, and %s names %q for shard %d", heir.addr, c.leader(i).addr, named, i)
			}
		}
	})
}

// countEveryLeadAsBusy returns once the replicas have told each other their loads.
func (c *busyCluster) countEveryLeadAsBusy() {
	for _, n := range c.streams {
		for _, r := range n.replicas {
			r.BusyBytes = 1
		}
	}
	c.runFor(time.Second)
}

func TestStallsOnCappedLinks(t *testing.T) {
	capLinks := func(c *busyCluster, leads float64) {
		for _, n := range c.streams {
			for _, r := range n.replicas {
				r.BusyBytes = 500 << 10
			}
		}
		c.insertWideRows()
		c.runFor(2 * time.Second)
		sent := c.streams[0].uplink.sent
		c.runFor(time.Second)
		sent = c.streams[0].uplink.sent - sent
		for _, n := range c.streams {
			n.uplink.rate = int(float64(sent) * leads)
		}
	}
	stopLeaders := func(c *busyCluster) {
		c.forget()
		for i := range 3 {
			c.stop(150*ms, c.leader(i).process)
			c.runFor(3 * time.Second)
		}
	}
	whileBusy(t, "room for three leads", func(t *testing.T, c *busyCluster) {
		capLinks(c, 3)
		stopLeaders(c)
		c.expect(t, map[string]time.Duration{"strong": 130 * ms, "insert": 130 * ms, "delete": 130 * ms, "bounded": 40 * ms})
	})
	whileBusy(t, "no room for two", func(t *testing.T, c *busyCluster) {
		capLinks(c, 1.6)
		stopLeaders(c)
		stopLeaders(c)
		if n := c.counts["elections"]; n > 2 {
			t.Errorf("there were %d more elections, though the first had filled the links", n)
		}
	})
}

// The worst moment is between the pre-vote and the vote.
func TestALeaderMayWakeAtAnyMomentOfAnEarlyElection(t *testing.T) {
	for length := 36 * ms; length < 56*ms; length += 2 * ms {
		whileBusy(t, length.String(), func(t *testing.T, c *busyCluster) {
			c.stop(length, c.leader(0).process)
			c.runFor(time.Second)
			c.expect(t, within(110*ms))
		})
	}
}

func TestMovingALeadHardlyDelaysCalls(t *testing.T) {
	whileBusy(t, "cede", func(t *testing.T, c *busyCluster) {
		for range 10 {
			from := c.leader(0)
			heir, r := c.streams[(slices.Index(c.streams, from)+1)%len(c.streams)], from.replicas[0]
			c.runUntil("the leader cedes", time.Second, func() bool { return r.Cede(from.clocks(), r.Log.Status().Term, heir.addr) })
			from.wakeSoon()
			c.runFor(time.Second)
		}
		c.expect(t, within(50*ms))
	})
}

func TestNoEarlyElectionWhereNoneWouldHelp(t *testing.T) {
	// hiccups stops a process again and again, as a host with too few cores does.
	var hiccups func(c *busyCluster, p *process)
	hiccups = func(c *busyCluster, p *process) {
		length := min(time.Duration(c.rand.ExpFloat64()*float64(12*ms)), 90*ms)
		c.stop(length, p)
		c.after(length+c.upTo(150*ms), func() { hiccups(c, p) })
	}
	for name, trouble := range map[string]func(*busyCluster){
		"calm": func(*busyCluster) {},
		"a busy host": func(c *busyCluster) {
			for _, n := range c.streams {
				hiccups(c, n.process)
			}
			c.runFor(3 * time.Second)
			c.forget()
		},
		"the whole host stops": func(c *busyCluster) {
			for i := range 5 {
				c.after(time.Duration(3*i)*time.Second, func() { c.stop(200*ms, c.processes...) })
			}
		},
		"slow disks": func(c *busyCluster) {
			for _, n := range c.streams {
				n.slowness = 60 * ms
			}
			c.after(5*time.Second, func() { c.stop(150*ms, c.leader(0).process) })
		},
		"one follower is cut off": func(c *busyCluster) {
			leader := c.leader(0)
			follower := c.streams[(slices.Index(c.streams, leader)+1)%len(c.streams)]
			c.after(300*ms, setLinks(c.cuts, []link{{leader.process, follower.process}}, true))
		},
	} {
		whileBusy(t, name, func(t *testing.T, c *busyCluster) {
			trouble(c)
			c.runFor(15 * time.Second)
			if n := c.counts["elections"]; n > 0 {
				t.Errorf("there were %d elections", n)
			}
		})
	}
}

// A quota stops a process for most of each period. The lead must leave it for good, though a busy one may first be handed back.
func TestAStarvedLeaderIsSoonLeftOut(t *testing.T) {
	for busyBytes, most := range map[int]int{1: 4, 1 << 30: 2} {
		whileBusy(t, fmt.Sprint(busyBytes), func(t *testing.T, c *busyCluster) {
			for _, n := range c.streams {
				for _, r := range n.replicas {
					r.BusyBytes = busyBytes
				}
			}
			c.runFor(2 * time.Second)
			starved := c.leader(0)
			for range 100 {
				c.stop(80*ms, starved.process)
				c.runFor(100 * ms)
			}
			if n := c.counts["elections"]; n > most || c.leader(0) == starved {
				t.Errorf("there were %d elections, and %s leads", n, c.leader(0).addr)
			}
		})
	}
}

// Each stop is just long enough to cause an election, and too rare to count as jitter.
func TestElectionsThatDoNotHelpSoonStop(t *testing.T) {
	whileBusy(t, "stops", func(t *testing.T, c *busyCluster) {
		moves := 0
		for range 6 {
			leader := c.leader(0)
			c.stop(65*ms, leader.process)
			c.runFor(5 * time.Second)
			if c.leader(0) != leader {
				moves++
			}
		}
		if moves == 0 || moves > 3 {
			t.Errorf("six stops moved the lead %d times", moves)
		}
	})
}
