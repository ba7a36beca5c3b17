package raftlog

import (
	"testing"
	"time"
)

const loadBytes, loadEvery = 8 << 10, 10 * time.Millisecond

// keepProposing gives a leader a steady load.
func (c *cluster) keepProposing(n *node) {
	c.after(loadEvery, func() { c.keepProposing(n) })
	c.tell(n, n.Replica, func() {
		data := make([]byte, loadBytes)
		if index, _ := n.Propose(data); index != 0 {
			c.ledger.proposed[position{n.Status().Term, index}] = data
		}
	})
}

func TestABusyLeaderPacesAFollowerThatItDoesNotNeed(t *testing.T) {
	const absence = 4 * time.Second
	forSeeds(t, 4, func(t *testing.T, seed uint64) {
		c := running(t, seed, 3, 0)
		leader, level, behind := c.roles()
		c.kill(behind)
		c.keepProposing(leader)
		c.run(absence)
		c.start(behind)
		c.run(absence / 4)
		if missed := leader.Status().Last - 50; leader.KeepsUp(behind.addr) || !leader.CatchingUpTo(missed) {
			c.fail("the follower was sent all that it had missed at once")
		}
		limit := absence / 2
		if needed := seed%2 == 0; needed {
			c.kill(level)
			limit = silence + 3*TickEvery
		}
		if !c.within(limit, func() bool { return leader.KeepsUp(behind.addr) }) {
			c.fail("the follower has not caught up in %v more", limit)
		}
	})
}

func TestABusyLeaderPacesANewMemberFromTheStart(t *testing.T) {
	const history = 4 * time.Second
	c := running(t, 1, 3, 1)
	leader, _, _ := c.roles()
	spare := c.nodes[3]
	c.keepProposing(leader)
	c.run(history)
	c.want(c.nodes...)
	c.run(history / 4)
	if !leader.CatchingUpTo(leader.Status().Last - 50) {
		c.fail("the new member was sent the whole log at once")
	}
	if !c.within(history, func() bool { return leader.KeepsUp(spare.addr) }) {
		c.fail("the new member has not caught up")
	}
}
