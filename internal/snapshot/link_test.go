package snapshot

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/transport"
)

func TestAGatewayThatIsOnlyBehindIsNotStranded(t *testing.T) {
	stranded := false
	c := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader", "follower"}}}}
	m := NewMachine(c, 0, 1, func(_ transport.Addr, _ transport.Lane, _ transport.Kind, body []byte) {
		var req protocol.Request
		stranded = stranded || codec.Unmarshal(body, &req) == nil && req.Stranded
	})
	now, reply := time.Duration(0), &protocol.Reply{Holder: 1, Leader: "leader"}
	search := func(times int) {
		for range times {
			now += time.Second // far longer than any leader waits
			m.Step(now)
			m.Reply(now, "follower", reply)
		}
	}
	for range 5 {
		search(strandedAfter / 2)
		m.Reply(now, "leader", reply)
	}
	if stranded {
		t.Fatal("it complained of a leader that it hears")
	}
	if search(strandedAfter); !stranded {
		t.Error("it did not complain of a leader that it does not hear")
	}
}
