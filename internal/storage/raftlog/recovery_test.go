package raftlog

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// diskLosses are the ways in which a stopped node's disk can forget.
var diskLosses = map[string]func(c *cluster, n *node, backup *MemFS){
	"old":     func(_ *cluster, n *node, backup *MemFS) { n.fs = backup },
	"empty":   func(_ *cluster, n *node, _ *MemFS) { n.fs = NewMemFS() },
	"damaged": func(c *cluster, n *node, _ *MemFS) { n.fs.Flip(c.rand) },
}

// The leader and a commit entries that b lacks. Then a forgets them, and the
// leader goes away. a and b are a majority, and must not act as one.
func TestForgetfulMajorityWaits(t *testing.T) {
	for name, lose := range diskLosses {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, 10, func(t *testing.T, seed uint64) {
				c := running(t, seed, 3, 0)
				leader, a, b := c.roles()
				backup := a.fs.Clone()
				c.isolate(b)
				c.commit(10)
				c.kill(a)
				lose(c, a, backup)
				c.start(a)
				if seed%2 == 0 { // a hears from both, but has no time to catch up.
					delete(c.cut, [2]*node{a, b})
					delete(c.cut, [2]*node{b, a})
					c.await("a to recover", func() bool { return a.Status().Phase != Recovering })
				}
				c.kill(leader)
				clear(c.cut)
				c.run(10 * time.Second)
				if n := c.leader(); n != nil && n.index < c.ledger.last() {
					c.fail("%s leads without what was committed", n.addr)
				}
				c.start(leader)
				c.awaitWhole(c.nodes...)
				c.commit(1)
			})
		})
	}
}

func TestLostDiskRejoinsUnderANewIdentity(t *testing.T) {
	for name, lose := range diskLosses {
		t.Run(name, func(t *testing.T) {
			c := running(t, 1, 3, 0)
			leader, a, _ := c.roles()
			backup, id, term := a.fs.Clone(), a.id, leader.Status().Term
			c.commit(50)
			c.kill(a)
			lose(c, a, backup)
			c.start(a)
			t.Log("whole again after", c.awaitWhole(c.nodes...))
			if a.id == id || leader.Status().Term != term {
				c.fail("a should have a new identity, and the leader its old term")
			}
		})
	}
}

func TestBlackoutWithOneLostDisk(t *testing.T) {
	for name, lose := range diskLosses {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, 12, func(t *testing.T, seed uint64) {
				c := running(t, seed, 3, 0)
				victim := c.nodes[seed%3]
				backup := victim.fs.Clone()
				c.commit(10)
				c.cutPower(c.nodes...)
				lose(c, victim, backup)
				c.start(c.nodes...)
				c.awaitWhole(c.nodes...)
				c.commit(1)
			})
		})
	}
}

// Of five, the leader, a and b hold entries that the rest lack. a and b both
// forget. Each can hear from three of the four others without learning of them.
func TestTwoOldDisksOfFiveDoNotVouchForEachOther(t *testing.T) {
	c := running(t, 0, 5, 0)
	leader, a, b := c.nodes[0], c.nodes[1], c.nodes[2]
	oldA, oldB := a.fs.Clone(), b.fs.Clone()
	c.isolate(c.nodes[3])
	c.isolate(c.nodes[4])
	c.commit(10)
	c.kill(a, b)
	clear(c.cut)
	c.isolate(leader)
	a.fs, b.fs = oldA, oldB
	c.start(a, b)
	c.run(10 * time.Second)
	clear(c.cut)
	c.awaitWhole(c.nodes...)
}

func TestRestartOfFiveDoesNotWaitForTheDead(t *testing.T) {
	c := running(t, 0, 5, 0)
	n := c.nodes[1]
	c.kill(n, c.nodes[2])
	c.start(n)
	c.await("it to serve", func() bool { return n.Status().Phase == Serving && n.Status().Voter })
}

// a restarts, and hears of entries that the leader has not synced. The leader
// then loses them, so no candidate will ever reach a's floor.
func TestFloorFallsWhenItsTailIsLost(t *testing.T) {
	c := running(t, 0, 2, 0)
	leader, a := c.nodes[0], c.nodes[1]
	c.kill(a)
	leader.fs.FailAfter(0)
	c.propose(leader)
	c.run(10 * time.Millisecond)
	c.start(a)
	c.await("a to recover", func() bool { return a.Status().Phase != Recovering })
	c.cutPower(leader)
	c.run(time.Second)
	leader.fs.FailAfter(-1)
	c.start(leader)
	c.commit(1)
}

func TestForce(t *testing.T) {
	forSeeds(t, 20, func(t *testing.T, seed uint64) {
		c := running(t, seed, 3, 1)
		leader, survivor, other := c.roles()
		c.isolate(survivor)
		c.commit(10) // These will be lost.
		c.cutPower(leader, other)
		clear(c.cut)
		if seed%2 == 0 {
			c.cutPower(survivor)
			c.start(survivor)
		}
		c.run(time.Second)
		if _, err := c.nodes[3].Force(1, nil); err == nil {
			t.Error("forced a node that holds nothing")
		}

		// The ledger forgives only what the survivor never had, whatever Force says.
		held := survivor.Status().Last
		loss, err := survivor.Force(1, nil)
		if err != nil || held >= c.ledger.last() || loss.Kept != held || loss.Committed < survivor.index || loss.Committed > held ||
			!slices.Equal(loss.Fenced, addrs(leader, other)) {
			c.fail("Force = %+v, %v; the survivor held %d and had applied %d", loss, err, held, survivor.index)
		}
		c.ledger.entries = c.ledger.entries[:held+1]
		survivor.owed = min(survivor.owed, held)
		clear(c.ledger.leaders)
		c.commit(3)

		c.start(leader, other) // They are a majority of the old shard.
		c.want(c.nodes[:3]...)
		c.await("the old members to be fenced", func() bool { return leader.id > 3 && other.id > 3 })
		c.awaitWhole(c.nodes[:3]...)
		c.cutPower(c.nodes...)
		c.start(c.nodes...)
		c.commit(3)
	})
}

// If the survivor dies before its disk has the new epoch, the others must not
// have dropped their logs.
func TestForceFencesNobodyUntilItIsDurable(t *testing.T) {
	c := running(t, 0, 3, 0)
	_, survivor, _ := c.roles()
	survivor.fs.FailAfter(0)
	if _, err := survivor.Force(1, nil); err != nil {
		t.Fatal(err)
	}
	for range 20 {
		survivor.Tick(TickEvery)
		survivor.greet(c.nodes[0].addr, 0, 0)
		if out := survivor.Ready(); len(out.Messages) > 0 || survivor.Status().Leading {
			t.Fatal("the survivor spoke before its disk had the new epoch")
		}
	}
}

// unsureStore loses the reply to each Put.
type unsureStore struct{ blob.Store }

func (s unsureStore) Put(ctx context.Context, name string, data []byte) error {
	return errors.Join(s.Store.Put(ctx, name, data), context.DeadlineExceeded)
}

func TestBootstrapSurvivesACrashAtEveryStep(t *testing.T) {
	for step := range 16 {
		forSize := func(size int) {
			c := newCluster(t, uint64(step), size, 0)
			store := c.store
			if step == 15 {
				c.store = unsureStore{store}
			}
			for _, n := range c.nodes {
				n.fs.FailAfter(step)
				c.start(n)
				n.fs.FailAfter(-1)
			}
			c.cutPower(c.nodes...)
			c.store = store
			c.start(c.nodes...)
			c.commit(1)
		}
		forSize(1)
		forSize(3)
	}
}

func TestBootstrapHappensOnce(t *testing.T) {
	c := running(t, 0, 3, 0)
	c.kill(c.nodes...)
	for _, n := range c.nodes {
		n.fs = NewMemFS()
	}
	c.start(c.nodes...)
	if c.run(10 * time.Second); c.leader() != nil {
		c.fail("an empty shard took the place of the lost one")
	}
}

func TestRestartNeedsNoObjectStore(t *testing.T) {
	c := running(t, 0, 3, 0)
	c.cutPower(c.nodes...)
	c.store = nil
	c.start(c.nodes...)
	c.commit(1)
}
