package coordinator

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
)

func TestATaskFailsItsJobOnlyIfItsNodesStayDownOrKeepEnding(t *testing.T) {
	a1, a2, a3, a4, b1 := process{"a", 1}, process{"a", 2}, process{"a", 3}, process{"a", 4}, process{"b", 1}
	for name, c := range map[string]struct {
		lost, alive  []process
		first, later string
	}{
		"one node is down":           {[]process{a1}, nil, "wait", "retry"},
		"two nodes are down":         {[]process{a1, b1}, nil, "wait", "fail"},
		"one of two has restarted":   {[]process{a1, b1}, []process{a2}, "wait", "retry"},
		"both have restarted":        {[]process{a1, b1}, []process{a2, {"b", 2}}, "retry", "retry"},
		"only connections broke":     {[]process{a1, b1, a1, b1}, []process{a1, b1}, "wait", "retry"},
		"one node has ended twice":   {[]process{a1, a2}, nil, "wait", "retry"},
		"one node ends at each task": {[]process{a1, a2, a3, a4}, []process{{"a", 5}}, "fail", "fail"},
	} {
		var losses taskLosses
		var members []meta.Member
		began := time.Unix(1000, 0)
		for _, p := range c.lost {
			losses.add(p, began)
		}
		for _, p := range c.alive {
			members = append(members, meta.Member{Addr: p.addr, Incarnation: p.incarnation, Alive: true})
		}
		for after, want := range map[time.Duration]string{0: c.first, lossPatience: c.later} {
			got := "wait"
			if retry, err := losses.mayRetry(members, began.Add(after)); err != nil {
				got = "fail"
			} else if retry {
				got = "retry"
			}
			if got != want {
				t.Errorf("%s: after %v the answer is %s, want %s", name, after, got, want)
			}
		}
	}
}

func TestOnlyAPeerThatClosesACallsConnectionHasHungUp(t *testing.T) {
	for err, want := range map[error]bool{
		failure.Unavailable.Errorf("call interrupted: lost a: %w", io.EOF):                 true,
		failure.Unavailable.Errorf("call interrupted: lost a: %w", os.ErrDeadlineExceeded): false,
		failure.Unavailable.Errorf("cannot reach a: %w", io.EOF):                           false,
		context.Canceled: false,
	} {
		if hungUp(err) != want {
			t.Errorf("hungUp(%v) is %t", err, !want)
		}
	}
}
