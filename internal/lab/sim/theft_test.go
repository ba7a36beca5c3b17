package sim

import (
	"fmt"
	"testing"
	"time"
)

// evenOutLeads gives each of the three nodes one busy lead, of about the same size.
func (c *busyCluster) evenOutLeads() {
	c.insertWideRows()
	c.runFor(2 * time.Second)
	c.countEveryLeadAsBusy()
	c.forget()
}

func TestALeadLeavesAHostThatStealsTime(t *testing.T) {
	whileBusy(t, "and comes back", func(t *testing.T, c *busyCluster) {
		c.evenOutLeads()
		robbed, worse, better := c.leader(0), c.leader(1), c.leader(2)
		robbed.stolen, worse.stolen, better.stolen = 65, 20, 5
		c.runFor(450 * ms)
		if c.leader(0) != better {
			t.Errorf("%s leads", c.leader(0).addr)
		}
		robbed.stolen = 0
		c.runFor(3 * time.Second)
		if r := better.replicas[0]; c.counts["elections"] > 1 || r.Cede(better.clocks(), r.Log.Status().Term, robbed.addr) {
			c.fail("a lead went back just after the spell")
		}
		c.expect(t, within(50*ms))
		out, _ := linksOf(better.process, "gateway")
		setLinks(c.delays, out, 8*ms) // as on a link that cannot carry two leads
		c.runUntil("each node has a lead again", 4*time.Second, func() bool { return c.leader(0) == robbed || c.leader(2) == robbed })
	})
	whileBusy(t, "and comes back over healthy links", func(t *testing.T, c *busyCluster) {
		c.evenOutLeads()
		robbed, worse, better := c.leader(0), c.leader(1), c.leader(2)
		robbed.stolen, worse.stolen, better.stolen = 65, 20, 5
		c.runFor(450 * ms)
		robbed.stolen = 40
		c.runFor(3 * time.Second)
		robbed.stolen = 20
		c.runFor(29 * time.Second)
		if n := c.counts["elections"]; n != 1 || c.leader(0) != better {
			c.fail("there were %d elections within 30 s of the spell, and %s leads", n, c.leader(0).addr)
		}
		c.runUntil("each node has a lead again", 4*time.Second, func() bool { return c.leader(0) == robbed || c.leader(2) == robbed })
		c.expect(t, within(50*ms))
	})
	whileBusy(t, "unless all hosts steal", func(t *testing.T, c *busyCluster) {
		c.evenOutLeads()
		c.leader(0).stolen, c.leader(1).stolen, c.leader(2).stolen = 70, 55, 55
		c.runFor(2 * time.Second)
		if n := c.counts["elections"]; n > 0 {
			t.Errorf("there were %d elections", n)
		}
	})
	for stolen, want := range map[int]int{5: 3, 20: 2} {
		whileBusy(t, fmt.Sprint("for a node that loses ", stolen), func(t *testing.T, c *busyCluster) {
			c.evenOutLeads()
			first, second, refuge := c.leader(0), c.leader(1), c.leader(2)
			first.stolen, second.stolen, refuge.stolen = 65, 30, stolen
			c.runFor(time.Second)
			second.stolen = 65
			c.runFor(2 * time.Second)
			leads := 0
			for i, r := range refuge.replicas {
				if c.leader(i) != refuge {
					continue
				}
				leads++
				if r.Sealer() == "" {
					t.Errorf("it seals shard %d too", i)
				}
			}
			if leads != want || c.counts["elections"] != want-1 {
				t.Errorf("it has %d leads, after %d elections", leads, c.counts["elections"])
			}
		})
	}
}
