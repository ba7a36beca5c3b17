package fanout

import (
	"math/rand/v2"
	"time"
)

// What one gateway does on its own account, hundreds may do at the same moment and to the same node.
// See journal/cluster/hundreds-of-gateways.md.
const (
	// Every gateway finds a busy node late at once, and their pings must not keep it busy. So together they
	// send it one in each pingGap, except that each sends one within maxPingPause, to have enough samples.
	pingGap, maxPingPause = 1500 * time.Microsecond, 450 * time.Millisecond
	// When traffic begins, every gateway wants to sample its recall by a search of all rows. They spread
	// their first samples over sampleGap for each gateway beyond fewGateways, and meanwhile learn from one another.
	fewGateways, sampleGap = 8, 100 * time.Millisecond
)

// Gateways returns how many gateways were alive a moment ago.
func (c *Client) Gateways() int { return int(c.gateways.Load()) }

func pingPause(gateways int64) time.Duration {
	return min(time.Duration(gateways)*pingGap, maxPingPause)
}

// MaySample reports whether this gateway's turn to begin sampling has come. The wait starts at the first call.
func (c *Client) MaySample(now time.Duration) bool {
	others := c.Gateways() - fewGateways
	if others > 0 && c.firstSample.Load() == 0 {
		c.firstSample.CompareAndSwap(0, int64(now+rand.N(time.Duration(others)*sampleGap)))
	}
	return int64(now) >= c.firstSample.Load()
}
