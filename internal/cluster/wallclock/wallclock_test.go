package wallclock

import (
	"context"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

func TestTheTimeIsRightThoughSomeClocksAreNot(t *testing.T) {
	const hour, silent = time.Hour, time.Duration(1)
	// Each step of a story has the errors of the gateway's clock and of three voters'.
	for name, story := range map[string][][4]time.Duration{
		"the gateway jumps and is mended":     {{}, {hour}, {-hour}, {}},
		"the gateway starts wrong":            {{-hour}, {-hour, silent}, {-hour, silent, silent, hour}},
		"one voter starts wrong":              {{0, hour}, {0, hour, silent}, {0, -hour, silent}, {0, hour, silent, silent}},
		"the voters jump and are mended":      {{}, {0, hour, hour, hour}, {0, -hour, -hour, -hour}, {}},
		"the gateway is mended while cut off": {{0, 0, 0, hour}, {hour, 0, 0, hour}, {0, silent, silent, silent}},
	} {
		var wrong [4]time.Duration
		var uptime time.Duration
		read := func(node int) protocol.ClockReading {
			return protocol.ClockReading{Wall: 1000*hour + uptime + wrong[node], Uptime: uptime}
		}
		c := Clock{
			Own:    func() protocol.ClockReading { return read(0) },
			Voters: func() []transport.Addr { return []transport.Addr{"1", "2", "3"} },
			Ask: func(_ context.Context, voter transport.Addr) (protocol.ClockReading, error) {
				node := int(voter[0] - '0')
				if wrong[node] == silent {
					return protocol.ClockReading{}, context.DeadlineExceeded
				}
				return read(node), nil
			},
		}
		for _, wrong = range story {
			for range 2 { // before the next regular vote, and after it
				uptime += time.Second
				if off := time.Duration(c.Now().UnixNano()) - 1000*hour - uptime; off != 0 {
					t.Errorf("%s: with the errors %v, the time is off by %v", name, wrong, off)
				}
				c.Vote()
			}
		}
	}
}
