package shardclient

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bug 491: held inserts all began together, and the leader then took none for seconds.
func TestHeldInsertsAreReleasedGradually(t *testing.T) {
	c := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
	m := NewMachine(c, 0, 1, func(transport.Addr, transport.Lane, transport.Kind, []byte) {})
	now, begun := time.Millisecond, m.links[0].parts
	reply := func(throttled, applyAll bool, wantBegun int) {
		t.Helper()
		now += time.Millisecond
		r := &protocol.Reply{Holder: 1, Leader: "leader", LargeThrottled: throttled}
		if applyAll {
			for number := range begun {
				r.Outcomes = append(r.Outcomes, protocol.Outcome{Number: number})
			}
		} else {
			r.Grant.Probe = now
		}
		m.Reply(now, "leader", r)
		if len(begun) != wantBegun {
			t.Fatalf("%d writes are under way, want %d", len(begun), wantBegun)
		}
	}
	write := func(w schema.Write) {
		m.Write(now, Write{Parts: []schema.Write{w}}, func(_ hlc.Timestamp, err error) {
			if err != nil {
				t.Error(err)
			}
		})
	}
	insert := func(dimensions int) {
		write(schema.Write{Rows: schema.Rows{Keys: []schema.Key{{Int: 1}}, Vectors: make([]float32, dimensions), Attrs: [][]byte{nil}}})
	}
	reply(true, false, 0)
	for range 20 {
		insert(protocol.SmallInsertBytes)
	}
	reply(false, false, 1)
	insert(1)
	write(schema.Write{Deletes: make([]schema.Key, protocol.SmallInsertBytes)})
	reply(false, false, 3) // Neither of those waits.
	reply(false, true, 2)
	reply(false, true, 4)
	reply(true, true, 0)
	reply(true, false, 0)
	reply(false, false, 1)
	now += slowStartFor
	reply(false, false, 13)
}
