package shard

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// Bug 347: the shards of a node that was slow from its own load all moved at once, to a node that had as much to do.
func TestBusyLeadsDoNotMoveTogether(t *testing.T) {
	const rate, never = 2 * defaultBusyBytes, time.Minute
	for name, c := range map[string]struct {
		ours, theirs  int // leads
		thirdIsAbsent bool
		first, second time.Duration
	}{
		"to an idle node":                      {2, 0, false, 0, stagingEffect},
		"to a busy node":                       {2, 1, false, 0, moveGap},
		"to an idle node, with the third away": {2, 0, true, 0, stagingEffect},
		"to a busy node, with the third away":  {2, 1, true, never, never},
	} {
		heir := &comparison{load: protocol.Load{Bytes: c.theirs * rate}}
		l := &leader{Replica: &Replica{
			Config: Config{NodeLoad: new(NodeLoad), BusyBytes: defaultBusyBytes}, load: protocol.Load{Bytes: c.ours * rate},
			slowness: slowness{sendRate: rate, comparisons: []*comparison{heir, {absent: c.thirdIsAbsent}}},
		}}
		var now Now
		for _, want := range []time.Duration{c.first, c.second} {
			for now.Elapsed < never && !l.takeTurnToYield(now, heir) {
				now.Elapsed += 50 * time.Millisecond
			}
			if now.Elapsed != want {
				t.Errorf("%s: a lead moved after %v, want %v", name, now.Elapsed, want)
			}
		}
	}
}
