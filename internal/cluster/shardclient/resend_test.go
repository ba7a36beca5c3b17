package shardclient

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bug 347: a leader that was two seconds behind was sent each write three times.
func TestOnlyALostWriteIsResentToALeaderThatIsBehind(t *testing.T) {
	const step, writes, lost = 10 * time.Millisecond, 300, 120
	var queue, received []uint64
	var probe time.Duration
	c := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
	m := NewMachine(c, 0, 1, func(_ transport.Addr, _ transport.Lane, _ transport.Kind, body []byte) {
		var req protocol.Request
		_ = codec.Unmarshal(body, &req)
		probe = max(probe, req.Probe)
		for _, a := range req.Attempts {
			if a.Number != lost || slices.Contains(received, lost) {
				queue = append(queue, a.Number)
			}
			received = append(received, a.Number)
		}
	})
	succeeded := 0
	for i := 1; i <= 3*writes; i++ {
		now := time.Duration(i) * step
		if i <= writes {
			m.Write(now, Write{Parts: []schema.Write{{Deletes: []schema.Key{{Int: 1}}}}}, func(_ hlc.Timestamp, err error) {
				if err == nil {
					succeeded++
				}
			})
		}
		m.Step(now)
		reply := &protocol.Reply{Holder: 1, Leader: "leader", Grant: protocol.Grant{Probe: probe}}
		if i%2 == 0 && len(queue) > 0 { // It answers at half the rate at which it is asked.
			reply.Outcomes, queue = []protocol.Outcome{{Number: queue[0], Verdict: protocol.Applied, Time: 2}}, queue[1:]
		}
		m.Reply(now, "leader", reply)
	}
	if succeeded != writes || len(received) != writes+1 {
		t.Errorf("%d of %d writes succeeded, after %d attempts", succeeded, writes, len(received))
	}
}
