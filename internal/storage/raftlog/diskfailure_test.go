package raftlog

import (
	"testing"
	"time"
)

// diskFailures break a node's disk for at least a minute, and return what heals it.
var diskFailures = map[string]func(*node) (heal func()){
	"writes fail": func(n *node) func() {
		n.fs.FailAfter(0)
		return func() { n.fs.FailAfter(-1) }
	},
	"writes hang": func(n *node) func() {
		n.slowDisk = time.Minute
		return func() { n.slowDisk = 0 }
	},
}

func TestLeaderWithAFailedDiskHandsOver(t *testing.T) {
	for name, breakDisk := range diskFailures {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, 10, func(t *testing.T, seed uint64) {
				c := running(t, seed, 3, 0)
				leader, _, _ := c.roles()
				heal := breakDisk(leader)
				for end := c.now + DiskTimeout + time.Second; c.now < end; c.run(100 * time.Millisecond) {
					c.commit(1)
				}
				if !leader.Status().DiskFailed || c.awaitLeader() == leader {
					c.fail("%s should report its disk, and have handed over", leader.addr)
				}
				heal()
				c.run(time.Minute)
				c.awaitWhole(c.nodes...)
				if leader.Status().DiskFailed {
					c.fail("%s still reports a disk that works", leader.addr)
				}
			})
		})
	}
}

func TestLeaderKeepsConfirmingReadsWhenEveryDiskHasFailed(t *testing.T) {
	c := running(t, 0, 3, 0)
	leader, _, _ := c.roles()
	for _, n := range c.nodes {
		n.fs.FailAfter(0)
	}
	c.propose(leader)
	c.run(2 * DiskTimeout)
	c.read(leader)
	c.run(100 * time.Millisecond)
	if !leader.Status().Leading || len(leader.reads) > 0 {
		c.fail("the read was not confirmed")
	}
}

func TestSlowDiskHasNotFailed(t *testing.T) {
	c := running(t, 0, 3, 0)
	leader, _, _ := c.roles()
	leader.slowDisk = DiskTimeout / 2
	for end := c.now + 4*DiskTimeout; c.now < end; c.run(100 * time.Millisecond) {
		if leader.Status().DiskFailed {
			c.fail("a disk that completes every write is reported as failed")
		}
		c.commit(1)
	}
}
