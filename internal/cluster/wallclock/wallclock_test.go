package wallclock

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

func TestTheTimeIsRightThoughSomeClocksAreNot(t *testing.T) {
	const hour, silent, down = time.Hour, time.Duration(1), time.Duration(2)
	all := func(d time.Duration) [4]time.Duration { return [4]time.Duration{d, d, d, d} }
	// Each step of a story has the errors of the gateway's clock and of three voters'.
	for name, story := range map[string][][4]time.Duration{
		"the gateway jumps and is mended":      {{}, {hour}, {-hour}, {}},
		"it is a little off when voters jump":  {{}, {-time.Second}, {-time.Second, -hour, -hour, -hour}, {0, -hour, -hour, -hour}, {}},
		"it starts off, and voters jump":       {{time.Second}, {time.Second, down, down, down}, {time.Second}, {time.Second, hour, hour, hour}, {time.Second}},
		"the gateway starts wrong":             {{-hour}, {-hour, silent}, {-hour, silent, silent, hour}},
		"one voter starts wrong":               {{0, hour}, {0, hour, silent}, {0, -hour, silent}, {0, hour, silent, silent}},
		"the voters jump and are mended":       {{}, {0, hour, hour, hour}, {0, -hour, -hour, -hour}, {}},
		"the gateway is mended while cut off":  {{0, 0, 0, hour}, {hour, 0, 0, hour}, {0, silent, silent, silent}},
		"the gateway is mended last":           {{}, all(-hour), {-hour}, {}},
		"it is mended last, from ahead":        {{}, all(hour), {hour}, {}},
		"it is mended last, after two steps":   {{}, all(-hour), all(-3 * hour), {-3 * hour}, {}},
		"the mending step is not exact":        {all(time.Second), all(-hour), {-hour}},
		"all were mended once before":          {all(9 * hour), {}, all(-hour), {-hour}},
		"the voters repeat a jump of all":      {{}, all(hour), {}, {0, hour, hour, hour}},
		"the voters jump after all are mended": {all(-hour), {}, {0, hour, hour, hour}, {0, -9 * hour, -9 * hour, -9 * hour}},
		"the voters jump and restart":          {{}, {0, hour, hour, hour}, {0, down, down, down}, {0, hour, hour, hour}, {0, -hour, -hour, -hour}, {}},
		"the gateway jumps and voters restart": {{}, {-hour}, {-hour, down, down, down}, {-hour}},
	} {
		var wrong, started [4]time.Duration
		var uptime time.Duration
		read := func(node int) protocol.ClockReading {
			return protocol.ClockReading{Wall: 1000*hour + uptime + wrong[node], Uptime: uptime - started[node]}
		}
		c := Clock{
			Own:    func() protocol.ClockReading { return read(0) },
			Voters: func() []transport.Addr { return []transport.Addr{"1", "2", "3"} },
			Ask: func(_ context.Context, voter transport.Addr) (protocol.ClockReading, error) {
				node := int(voter[0] - '0')
				if wrong[node] == down {
					started[node] = uptime
				}
				if wrong[node] == silent || wrong[node] == down {
					return protocol.ClockReading{}, context.DeadlineExceeded
				}
				return read(node), nil
			},
		}
		var shared time.Duration // an error of every clock, which only a vote after its end can show
		for _, wrong = range story {
			for range 2 { // before the next regular vote, and after it
				uptime += time.Second
				now, _ := c.Now()
				if off := time.Duration(now.UnixNano()) - 1000*hour - uptime; off != 0 && off != shared && wrong != all(off) {
					t.Errorf("%s: with the errors %v, the time is off by %v", name, wrong, off)
				}
				c.Vote()
				shared = 0
				if wrong == all(wrong[0]) {
					shared = wrong[0]
				}
			}
		}
	}
}

func TestAStepAheadThatOthersShareIsDoubted(t *testing.T) {
	// The voters are a, b and c. The witnesses are the gateway g, and x, y and z.
	for stepped, doubted := range map[string]bool{"abc": false, "abcx": false, "gxyz": false, "abcg": true, "abcxy": true, "abgxyz": true} {
		for _, step := range []time.Duration{time.Hour, -time.Hour} {
			var made time.Duration
			c := Clock{
				Own:       func() protocol.ClockReading { return protocol.ClockReading{Wall: 9 * time.Hour} },
				Voters:    func() []transport.Addr { return []transport.Addr{"a", "b", "c"} },
				Witnesses: func() (_, _ []transport.Addr) { return []transport.Addr{"g"}, []transport.Addr{"x", "y", "z"} },
				Ask: func(_ context.Context, node transport.Addr) (protocol.ClockReading, error) {
					return protocol.ClockReading{Wall: 9*time.Hour + made*time.Duration(strings.Count(stepped, string(node)))}, nil
				},
			}
			c.Vote()
			made = step
			c.Vote()
			var want time.Duration
			if doubted {
				want = max(step, 0)
			}
			if now, _ := c.Now(); c.Doubt() != want || now.UnixNano() != int64(9*time.Hour) {
				t.Errorf("after %s stepped by %v, the time is %v with a doubt of %v, not %v", stepped, step, now, c.Doubt(), want)
			}
		}
	}
}

func TestAStepAheadWhileNoWitnessAnswers(t *testing.T) {
	witness := []transport.Addr{"w"}
	for name, story := range map[string]struct {
		gateways, others []transport.Addr
		sharedAtFirst    bool
		want             time.Duration
	}{
		"there is no witness":            {},
		"another node is silent":         {others: witness},
		"it shared the step before that": {others: witness, sharedAtFirst: true, want: time.Hour},
		"a gateway is silent":            {gateways: witness, want: time.Hour},
	} {
		var step time.Duration
		answers := story.sharedAtFirst
		c := Clock{
			Own:       func() protocol.ClockReading { return protocol.ClockReading{Wall: 9 * time.Hour} },
			Voters:    func() []transport.Addr { return []transport.Addr{"a", "b", "c"} },
			Witnesses: func() (_, _ []transport.Addr) { return story.gateways, story.others },
			Ask: func(_ context.Context, node transport.Addr) (protocol.ClockReading, error) {
				if node == "w" && !answers {
					return protocol.ClockReading{}, context.DeadlineExceeded
				}
				return protocol.ClockReading{Wall: 9*time.Hour + step}, nil
			},
		}
		c.Vote()
		step = time.Hour
		c.Vote()
		answers = false
		c.Vote()
		if c.Doubt() != story.want {
			t.Errorf("%s: the doubt is %v, not %v", name, c.Doubt(), story.want)
		}
	}
}
