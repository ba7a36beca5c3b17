package sim

import (
	"testing"
	"time"
)

// searchThrough keeps sending bounded queries that ask for their snapshots after a search, and returns the share of them that have had to wait.
func (c *busyCluster) searchThrough(g *gatewayNode, search time.Duration) (waitedShare func() float64) {
	const slowestMerge = 6 * ms
	answered, waited := 0, 0
	var send func()
	send = func() {
		c.after(c.upTo(10*ms), send)
		sent := c.now
		g.queryAfter(search, bounded, func(_ answer, err error) {
			answered++
			if err != nil || c.now > sent+search+slowestMerge {
				waited++
			}
		})
	}
	send()
	return func() float64 { return float64(waited) / float64(answered) }
}

// A host that steals time makes a gateway's grants and replication streams late, but not late enough for it to lose its waivers.
func TestBoundedQueriesSeldomWaitOnAGatewayThatIsALittleLate(t *testing.T) {
	whileBusy(t, "delay", func(t *testing.T, c *busyCluster) {
		g := c.gateways[0]
		out, in := linksOf(g.process, "stream")
		setLinks(c.delays, append(out, in...), 10*ms)
		share := c.searchThrough(g, 25*ms)
		c.runFor(3 * time.Second)
		t.Logf("%.1f%% waited, with %d revocations and %d vouchers", 100*share(), c.counts["revocations"], c.counts["vouchers"])
		if share() > 0.01 {
			t.Errorf("%.1f%% of the queries waited", 100*share())
		}
	})
}

func TestAQueryThatSearchesFirstMissesNoDelete(t *testing.T) {
	whileBusy(t, "cuts", func(_ *testing.T, c *busyCluster) {
		g := c.gateways[0]
		g.troubled = time.Hour
		c.searchThrough(g, 60*ms)
		_, in := linksOf(g.process, "stream")
		for range 4 {
			undo := setLinks(c.delays, in, 300*ms)
			c.runFor(300 * ms)
			undo()
			c.runFor(time.Second)
		}
		if c.counts["revocations"] == 0 {
			c.fail("no delete went ahead without the gateway")
		}
	})
}
