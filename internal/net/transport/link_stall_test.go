package transport

import (
	"testing"
	"time"
)

// Bug 2000.
func TestALinkIsNotBlamedForThisNodesStall(t *testing.T) {
	for stalled, want := range map[bool]time.Duration{true: 0, false: maxSample / minSamples} {
		var meter LinkMeter
		meter.Answered(0, time.Second, stalled)
		if link := meter.Link(time.Second); link.Delay-link.Own != want {
			t.Errorf("after a late ping (stalled: %v) the link is %+v", stalled, link)
		}
		meter.Answered(time.Minute, time.Minute, false)
		if link := meter.Link(time.Minute); link.Own != 0 {
			t.Errorf("a minute later the link is %+v", link)
		}
	}
}
