package fanout

import (
	"time"
)

// What one gateway does on its own account, hundreds may do at the same moment and to the same node.
// See journal/bugs/bug-340-test-reads-sustain-an-overload.md.
const (
	// Every gateway finds a busy node late at once, and their pings must not keep it busy. So together they
	// send it one in each pingGap, except that each sends one within maxPingPause, to have enough samples.
	pingGap, maxPingPause = 1500 * time.Microsecond, 450 * time.Millisecond
)

// Gateways returns how many gateways were alive a moment ago.
func (c *Client) Gateways() int { return int(c.gateways.Load()) }

func pingPause(gateways int64) time.Duration {
	return min(time.Duration(gateways)*pingGap, maxPingPause)
}
