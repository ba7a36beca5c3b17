package snapshot

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/transport"
)

func TestDeletesGoAheadOfInsertsThatAShardHasNotAnswered(t *testing.T) {
	var inserts []uint64
	var deleteLanes []transport.Lane
	c := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
	m := NewMachine(c, 0, 1, func(_ transport.Addr, lane transport.Lane, _ transport.Kind, body []byte) {
		var req protocol.Request
		_ = codec.Unmarshal(body, &req)
		for _, a := range req.Attempts {
			if a.Takedown {
				deleteLanes = append(deleteLanes, lane)
			} else {
				inserts = append(inserts, a.Number)
			}
		}
	})
	m.Reply(2, "leader", &protocol.Reply{Holder: 1, Leader: "leader", Grant: protocol.Grant{Probe: 1}})
	const size = 4 << 20
	write := func(w schema.Write) { m.Write(3, Write{Parts: []schema.Write{w}}, func(hlc.Timestamp, error) {}) }
	for range 2 * insertWindow / size {
		write(schema.Write{Rows: schema.Rows{Keys: []schema.Key{{Int: 1}}, Vectors: []float32{1}, Attrs: [][]byte{make([]byte, size)}}})
	}
	write(schema.Write{Deletes: []schema.Key{{Int: 2}}})
	m.Step(time.Millisecond)
	if len(inserts) != insertWindow/size || len(deleteLanes) != 1 || deleteLanes[0] != transport.Fast {
		t.Fatalf("sent inserts %v, and deletes on lanes %v", inserts, deleteLanes)
	}
	m.Reply(10*time.Millisecond, "leader", &protocol.Reply{Holder: 1, Leader: "leader", Outcomes: []protocol.Outcome{{Number: inserts[0]}}})
	m.Step(20 * time.Millisecond)
	if len(inserts) != insertWindow/size+1 {
		t.Errorf("after one answer, sent inserts %v", inserts)
	}
}
