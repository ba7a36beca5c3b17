package shardclient

import (
	"errors"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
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

// Bug 55: a delete by filter stopped half done if sealing took over five seconds to make room for one of its pages.
func TestAConditionalDeleteWaitsForABusyShard(t *testing.T) {
	const step = 10 * time.Millisecond
	conditional := protocol.Condition{UnchangedSince: 1}
	for name, c := range map[string]struct {
		condition                protocol.Condition
		busyFor, silentAt, ended time.Duration
		succeeds                 bool
	}{
		"until there is room":   {conditional, 12 * time.Second, time.Hour, 12 * time.Second, true},
		"but not for ever":      {conditional, time.Hour, time.Hour, sealWait, false},
		"nor for a dead leader": {conditional, time.Hour, time.Second, 2 * writeWait, false},
		"and no other delete":   {protocol.Condition{}, time.Hour, time.Hour, writeWait, false},
	} {
		now, replies := step, []*protocol.Reply{{Holder: 1, Leader: "leader", Grant: protocol.Grant{Probe: 1}}}
		collection := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
		m := NewMachine(collection, 0, 1, func(_ transport.Addr, _ transport.Lane, _ transport.Kind, body []byte) {
			var req protocol.Request
			_ = codec.Unmarshal(body, &req)
			reply := &protocol.Reply{Holder: 1, Leader: "leader", Grant: protocol.Grant{Probe: req.Probe}}
			for _, a := range req.Attempts {
				outcome := protocol.Outcome{Number: a.Number, Verdict: protocol.Applied, Time: 2}
				if now < c.busyFor {
					outcome = protocol.Outcome{Number: a.Number, Verdict: protocol.Busy}
				}
				reply.Outcomes = append(reply.Outcomes, outcome)
			}
			if now < c.silentAt {
				replies = append(replies, reply)
			}
		})
		var err error
		ended := false
		page := Write{Parts: []schema.Write{{Deletes: []schema.Key{{Int: 1}}}}, Condition: c.condition}
		m.Write(now, page, func(_ hlc.Timestamp, why error) { ended, err = true, why })
		for ; !ended && now < time.Minute; now += step {
			for _, reply := range replies {
				m.Reply(now, "leader", reply)
			}
			replies = nil
			m.Step(now)
		}
		if now < c.ended || now > c.ended+time.Second || (err == nil) != c.succeeds {
			t.Errorf("%s: it ended after %v with %v", name, now, err)
		}
	}
}

// Bug 1930: if a refused delete's time ran out while a repeat of it was under way, its outcome was unknown.
func TestALargeDeleteThatIsAlwaysRefusedEndsAsRefused(t *testing.T) {
	const step = 10 * time.Millisecond
	type due struct {
		at    time.Duration
		reply *protocol.Reply
	}
	large := Write{Parts: []schema.Write{{Deletes: make([]schema.Key, 100_000)}}}
	for refusalTakes := step; refusalTakes <= 800*time.Millisecond; refusalTakes += 5 * step {
		now, replies := step, []due{{0, &protocol.Reply{Holder: 1, Leader: "leader", Grant: protocol.Grant{Probe: 1}}}}
		collection := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
		m := NewMachine(collection, 0, 1, func(_ transport.Addr, _ transport.Lane, _ transport.Kind, body []byte) {
			var req protocol.Request
			_ = codec.Unmarshal(body, &req)
			replies = append(replies, due{now, &protocol.Reply{Holder: 1, Leader: "leader", Grant: protocol.Grant{Probe: req.Probe}}})
			for _, a := range req.Attempts {
				busy := []protocol.Outcome{{Number: a.Number, Verdict: protocol.Busy}}
				replies = append(replies, due{now + refusalTakes, &protocol.Reply{Holder: 1, Leader: "leader", Outcomes: busy}})
			}
		})
		var err error
		m.Write(now, large, func(_ hlc.Timestamp, why error) { err = why })
		for ; err == nil && now < 2*writeWait; now += step {
			waiting := replies
			replies = nil
			for _, d := range waiting {
				if d.at <= now {
					m.Reply(now, "leader", d.reply)
				} else {
					replies = append(replies, d)
				}
			}
			m.Step(now)
		}
		if !errors.Is(err, failure.Overloaded) {
			t.Errorf("with refusals that take %v, it ended after %v with %v", refusalTakes, now, err)
		}
	}
}
