package transport

import (
	"testing"
	"time"
)

func TestDelaysFollowThePressureOfANodeAndOfThoseThatItCalls(t *testing.T) {
	caller, callee := unstartedConn(t), unstartedConn(t)
	var here, there float64
	caller.network.pressure.sample = func() float64 { return here }
	callee.network.pressure.sample = func() float64 { return there }
	for _, c := range []struct {
		here, there float64
		calls       bool
		want        time.Duration
	}{{0, 0, true, 0}, {0.5, 0, true, flushEvery / 2}, {0.5, 1, true, flushEvery}, {0, 1, false, 0}} {
		here, there = c.here, c.there
		for range 2 {
			if c.calls {
				callee.dispatch(frame{verb: verbRequest})
			}
			callee.reportPressure(callee.network.pressure.tick())
			if sent := callee.takeQueue(nil); len(sent) > 0 {
				report, _ := cutFrame(sent)
				caller.dispatch(report)
			}
			if own := caller.network.pressure.tick(); own != uint64(here*fullPressure) {
				t.Errorf("%+v: the caller would pass on a pressure of %d", c, own)
			}
		}
		n := caller.network
		if n.flushPeriod() != c.want || (n.lingerAfter(1) == 0) != (c.want == 0) {
			t.Errorf("%+v: it flushes every %v, and lingers for %v", c, n.flushPeriod(), n.lingerAfter(1))
		}
	}
}
