package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

// forSeeds runs a story with several timings. Durations in stories are
// simulated, so they do not depend on the machine.
func forSeeds(t *testing.T, count uint64, story func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { story(t, seed) })
	}
}

// roles returns the leader of three founders, and the followers.
func (c *cluster) roles() (leader, first, second *node) {
	leader = c.awaitLeader()
	rest := slices.DeleteFunc(slices.Clone(c.nodes[:3]), func(n *node) bool { return n == leader })
	return leader, rest[0], rest[1]
}

func TestNewShardIsLedAtOnceByItsFirstFounder(t *testing.T) {
	for _, size := range []int{1, 2, 3, 5} {
		c := newCluster(t, 0, size, 0)
		c.start(c.nodes[:size/2+1]...) // The rest are down.
		if c.awaitLeader() != c.nodes[0] || c.now > 100*time.Millisecond {
			c.fail("%s leads a shard of %d", c.leader().addr, size)
		}
		c.commit(3)
		c.start(c.nodes...)
		c.awaitWhole(c.nodes...)
	}
}

func TestNewShardStartsWithoutItsFirstFounder(t *testing.T) {
	c := newCluster(t, 0, 3, 0)
	c.start(c.nodes[1:]...)
	c.commit(3)
}

func TestFailover(t *testing.T) {
	faults := map[string]func(c *cluster, leader *node){
		"killed":   func(c *cluster, n *node) { c.kill(n) },
		"paused":   func(_ *cluster, n *node) { n.paused = true },
		"isolated": (*cluster).isolate,
		"mute": func(c *cluster, n *node) {
			for _, other := range c.nodes {
				c.cut[[2]*node{n, other}] = true
			}
		},
		"deaf": func(c *cluster, n *node) {
			for _, other := range c.nodes {
				c.cut[[2]*node{other, n}] = true
			}
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			var took []time.Duration
			for seed := range uint64(200) {
				c := running(t, seed, 3, 0)
				c.run(c.upTo(time.Second))
				old := c.awaitLeader()
				c.propose(old)
				c.run(c.upTo(c.delay))
				fault(c, old)
				took = append(took, c.await("another leader", func() bool { return c.leader() != nil && c.leader() != old }))
				c.commit(1)
			}
			slices.Sort(took)
			t.Logf("median %v, worst %v", took[len(took)/2], slices.Max(took))
			if slices.Max(took) > time.Second {
				t.Error("too slow")
			}
		})
	}
}

func TestNoNeedlessElections(t *testing.T) {
	forSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := running(t, seed, 3, 0)
		leader, a, b := c.roles()
		term := leader.Status().Term
		for _, stalled := range [][]*node{{a}, {leader, a, b}} {
			for _, n := range stalled {
				n.paused = true
			}
			c.run(10 * time.Second)
			for _, n := range stalled {
				c.after(c.upTo(100*time.Millisecond), func() { c.resume(n) })
			}
			c.run(2 * time.Second)
		}
		c.cut[[2]*node{leader, a}] = true
		c.run(5 * time.Second)
		clear(c.cut)
		c.cutPower(b)
		c.start(b)
		c.awaitWhole(c.nodes...)
		if c.leader() != leader || leader.Status().Term != term {
			c.fail("the term moved from %d", term)
		}
	})
}

// An election needs three syncs in a row: the candidate's vote, another voter's, and the new leader's first entry.
// If the old leader comes back meanwhile, that voter may learn the term from it, and sync the term before its vote.
func TestSlowDisksNeedOnlyOneElection(t *testing.T) {
	forSeeds(t, 120, func(t *testing.T, seed uint64) {
		sync, busy, restart := time.Duration(100+seed%3*50)*time.Millisecond, seed/3%2 == 1, seed/6%2 == 1
		c := running(t, seed, 3, 0)
		c.run(2*time.Second + c.upTo(time.Second))
		for _, n := range c.nodes {
			n.slowDisk = sync
		}
		old := c.awaitLeader()
		for i := 0; busy && i < 40; i++ {
			c.propose(old)
			c.run(10 * time.Millisecond)
		}
		term, limit := old.Status().Term, electionTimeout+2*TickEvery+3*sync
		c.kill(old)
		if restart {
			c.after(electionTimeout+c.upTo(2*sync), func() { c.start(old) })
			limit += sync
		}
		took := c.await("another leader", func() bool { return c.leader() != nil })
		if terms := c.leader().Status().Term - term; terms != 1 || took > limit {
			c.fail("with syncs of %v, the failover took %v and %d terms", sync, took, terms)
		}
	})
}

// A candidate with a quick disk gives up before the slow voter has answered. The second election
// must follow at once, and not wait until the voter has stopped protecting the first.
func TestASlowVoterHelpsItsCandidateToTryAgain(t *testing.T) {
	forSeeds(t, 20, func(t *testing.T, seed uint64) {
		c := running(t, seed, 3, 0)
		c.run(2*time.Second + c.upTo(time.Second))
		leader, _, voter := c.roles()
		voter.slowDisk = 250 * time.Millisecond
		c.kill(leader)
		limit := electionTimeout + 2*TickEvery + 3*voter.slowDisk // two votes and the new leader's first entry
		if took := c.await("another leader", func() bool { return c.leader() != nil }); took > limit {
			c.fail("the failover took %v", took)
		}
	})
}

func TestElectionOutlastsSlowDisks(t *testing.T) {
	forSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := running(t, seed, 3, 0)
		leader, a, b := c.roles()
		a.slowDisk, b.slowDisk = c.upTo(time.Second), time.Second
		c.kill(leader)
		c.awaitLeader()
	})
}

func TestMessagesPerCommit(t *testing.T) {
	c := running(t, 0, 3, 0)
	c.sent = 0
	began := c.now
	c.commit(1000)
	// An append and its acknowledgement for each follower, and what the ticks send.
	if limit := 4*1000 + 4*int((c.now-began)/TickEvery); c.sent > limit {
		t.Errorf("1000 commits took %d messages; want at most %d", c.sent, limit)
	}
	t.Logf("%d messages in %v", c.sent, c.now-began)
}

func TestATickSharesTheCommit(t *testing.T) {
	c := running(t, 0, 3, 0)
	leader, a, b := c.roles()
	for range 20 {
		c.commit(1)
		c.tell(leader, leader.Replica, func() { leader.Tick(0) })
		if !c.within(3*c.delay, func() bool { return a.index == leader.index && b.index == leader.index }) {
			c.fail("the followers have not heard of the commit")
		}
	}
}

func TestSlowOrFullDiskHoldsUpOnlyItself(t *testing.T) {
	c := running(t, 0, 3, 0)
	leader, a, _ := c.roles()
	leader.fs.FailAfter(0)
	c.commit(5)
	if leader.Status().DiskError == nil {
		c.fail("the full disk is not reported")
	}

	a.slowDisk = time.Second
	index := c.propose(leader)
	c.read(leader)
	c.run(900 * time.Millisecond)
	if c.ledger.last() >= index || len(leader.reads) > 0 {
		c.fail("with one working disk, reads should go on and commits wait")
	}

	a.slowDisk = 0
	leader.fs.FailAfter(-1)
	c.awaitWhole(c.nodes...)
	c.cutPower(c.nodes...)
	c.start(c.nodes...)
	c.commit(1)
}

func TestRefusals(t *testing.T) {
	c := running(t, 0, 3, 0)
	leader, a, b := c.roles()
	if _, err := a.Propose([]byte("x")); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a follower took a proposal: %v", err)
	}
	c.kill(a, b)
	big := make([]byte, maxBacklog/2+1)
	_, first := leader.Propose(big)
	if _, second := leader.Propose(big); first != nil || !errors.Is(second, ErrBusy) {
		t.Errorf("filling the backlog: %v, then %v", first, second)
	}
	c.run(time.Second)
	if _, err := leader.Propose([]byte("x")); !errors.Is(err, ErrNotLeader) || leader.ReadIndex(1) == nil {
		t.Errorf("a leader without a majority carries on: %v", err)
	}
}

func TestReplacement(t *testing.T) {
	forSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := running(t, seed, 3, 4)
		leader, a, b := c.roles()
		c.commit(20)
		c.trim(leader)
		c.kill(b)
		for _, members := range [][]*node{
			{leader, a, c.nodes[3]}, // for the dead
			c.nodes[4:7],            // all at once, the leader too
			c.nodes[4:5],
			{leader, a, c.nodes[3], c.nodes[4], c.nodes[5]}, // with some that had left
		} {
			c.want(members...)
			c.awaitWhole(members...)
			c.commit(3)
			c.cutPower(members...)
			c.start(members...)
			c.commit(3)
		}
	})
}

// A member that was only cut off can still save a shard that loses a disk while
// its successor is on the way.
func TestVoterStaysUntilItsSuccessorVotes(t *testing.T) {
	c := running(t, 0, 3, 1)
	leader, a, b := c.roles()
	spare := c.nodes[3]
	c.isolate(a)
	c.isolate(spare)
	c.want(leader, b, spare)
	c.run(5 * time.Second)
	c.kill(b)
	b.fs = NewMemFS()
	c.start(b)
	clear(c.cut)
	c.awaitWhole(leader, b, spare)
}

func TestOnlyAFollowerThatHoldsAllIsLevel(t *testing.T) {
	forSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := running(t, seed, 3, 1)
		leader, slow, quick := c.roles()
		slow.slowDisk = time.Minute
		c.commit(1)
		if leader.Level(slow.addr) || leader.Level(c.nodes[3].addr) || !leader.Level(quick.addr) || quick.Level(leader.addr) {
			c.fail("only %s is level with %s", quick.addr, leader.addr)
		}
	})
}

func TestAnUnwantedLeaderHandsOverToTheFirstWantedMember(t *testing.T) {
	forSeeds(t, 12, func(t *testing.T, seed uint64) {
		c := running(t, seed, 3, 1)
		_, first, second := c.roles()
		wanted := []*node{first, second, c.nodes[3]}
		wanted[0], wanted[seed%3] = wanted[seed%3], wanted[0]
		c.want(wanted...)
		if c.awaitWhole(wanted...); c.leader() != wanted[0] {
			c.fail("%s leads, and not %s", c.leader().addr, wanted[0].addr)
		}
	})
}

func TestOnlyAFollowerThatIsBehindIsSentLateMessages(t *testing.T) {
	forSeeds(t, 10, func(t *testing.T, seed uint64) {
		c := running(t, seed, 3, 0)
		_, level, behind := c.roles()
		c.kill(behind)
		c.commit(20)
		c.run(time.Second)
		behind.late = 0
		c.start(behind)
		c.awaitWhole(c.nodes...)
		c.run(2 * TickEvery)
		caughtUp := behind.late
		if c.commit(20); caughtUp == 0 || behind.late != caughtUp || level.late != 0 {
			t.Fatalf("%d late messages to catch up, %d since, and %d to the other", caughtUp, behind.late-caughtUp, level.late)
		}
	})
}
