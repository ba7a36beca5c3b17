package sim

import (
	"slices"
	"testing"
	"time"
)

// Bug 1620. The fourth node leads nothing. It never comes back, or does so just as its replicas are being replaced, and stays behind.
func TestReplacingAReplicaStallsNoCall(t *testing.T) {
	for name, returns := range map[string]bool{"it returns": true, "it is gone": false} {
		whileBusyOn(t, 4, name, func(t *testing.T, c *busyCluster) {
			lost := c.streams[3]
			placed := func() bool { return slices.Contains(c.collection().Shards[1].Members, lost.addr) }
			c.insertWideRows()
			undo := kill(lost.process)
			c.runFor(2 * time.Second)
			sent := c.streams[1].uplink.sent
			c.runFor(time.Second)
			sent = c.streams[1].uplink.sent - sent
			for _, n := range c.streams {
				n.uplink.rate = 3 * sent
			}
			c.runUntil("the node has lost its place", time.Minute, func() bool { return !placed() })
			c.forget()
			if returns {
				lost.slowness = 3 * time.Second
				undo()
			}
			c.runUntil("its replicas have been replaced", 15*time.Second, c.whole)
			c.runFor(time.Second)
			c.expect(t, map[string]time.Duration{"strong": 80 * ms, "insert": 80 * ms, "delete": 80 * ms, "bounded": 40 * ms})
		})
	}
}

func TestAReplacementThatNeverDrawsLevelStillGetsItsVote(t *testing.T) {
	whileBusyOn(t, 4, "a slow disk", func(_ *testing.T, c *busyCluster) {
		c.insertWideRows()
		c.streams[0].slowness = 200 * ms // It is the only node that can join shard 1.
		kill(c.streams[3].process)
		c.runUntil("the node has lost its place", time.Minute, func() bool {
			return slices.Contains(c.collection().Shards[1].Members, c.streams[0].addr)
		})
		c.runUntil("its replicas have been replaced", 15*time.Second, c.whole)
	})
}
