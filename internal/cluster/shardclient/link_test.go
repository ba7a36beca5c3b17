package shardclient

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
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

// The catalog drops a replica at once, but it votes until its successor has caught up.
func TestAReplicaThatIsBeingReplacedIsAskedToVouch(t *testing.T) {
	var asked []transport.Addr
	c := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader", "stays", "leaves"}}}}
	m := NewMachine(c, 0, 1, func(to transport.Addr, _ transport.Lane, kind transport.Kind, _ []byte) {
		if kind == protocol.KindAskVouch {
			asked = append(asked, to)
		}
	})
	m.Replicate(2, &protocol.Feed{Through: 1})
	m.Reply(2, "leader", &protocol.Reply{Holder: 1, Leader: "leader", Grant: protocol.Grant{Probe: 1, Leased: true}})
	for range 2 { // as any later catalog does
		m.SetMembers([]catalog.Shard{{Members: []transport.Addr{"leader", "stays", "learns"}}})
	}
	answered, now := false, time.Second
	m.Acquire(now, Freshness{Level: Bounded, Bound: DefaultBound}, func(_ Snapshot, err error) { answered = err == nil })
	m.Step(now)
	for _, from := range asked {
		if from == "stays" || from == "leaves" {
			m.Vouch(now, from, &protocol.Vouch{AskVouch: protocol.AskVouch{Holder: 1, Asked: now}, Electorate: protocol.Electorate{Voters: 3}})
		}
	}
	if !answered {
		t.Errorf("with the leader dead, a bounded query waits; the gateway asked %v", asked)
	}
}

// A new shard's first grant has no timestamp to give, and may arrive before its replication stream.
func TestTheFirstSnapshotWaitsForAnEntry(t *testing.T) {
	c := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
	m := NewMachine(c, 0, 1, func(transport.Addr, transport.Lane, transport.Kind, []byte) {})
	var got []Snapshot
	m.Acquire(1, Freshness{Level: Strong}, func(s Snapshot, _ error) { got = append(got, s) })
	m.Reply(3, "leader", &protocol.Reply{Holder: 1, Leader: "leader", Grant: protocol.Grant{Probe: 2}})
	m.Step(3)
	m.Replicate(4, &protocol.Feed{Through: 100})
	m.Step(4)
	if len(got) != 1 || got[0].Time != 100 {
		t.Errorf("the query got the snapshots %+v, want one at 100", got)
	}
}

func TestATokenFromAnOutageWaitsForTheNextTick(t *testing.T) {
	stopped := hlc.At(time.UnixMilli(1e12))
	clock := stopped.Add(5 * time.Second)
	c := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
	m := NewMachine(c, 0, 1, func(transport.Addr, transport.Lane, transport.Kind, []byte) {})
	var got []error
	m.Acquire(1, Freshness{Level: Session, Token: stopped.Add(4 * time.Second)}, func(_ Snapshot, err error) { got = append(got, err) })
	m.Replicate(3, &protocol.Feed{Through: stopped})
	m.Reply(3, "leader", &protocol.Reply{Holder: 1, Leader: "leader", Clock: clock, Grant: protocol.Grant{Probe: 2, Newest: stopped}})
	m.Step(3)
	m.Replicate(4, &protocol.Feed{After: stopped, Through: clock})
	m.Step(4)
	if len(got) != 1 || got[0] != nil {
		t.Errorf("the query got %v", got)
	}
}

// A token may come from a clock, or from an earlier collection of the same name.
func TestATokenAheadOfTheLog(t *testing.T) {
	newest := hlc.At(time.UnixMilli(1e12))
	for ahead, served := range map[time.Duration]bool{150 * time.Millisecond: true, time.Hour: false} {
		c := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
		m := NewMachine(c, 0, 1, func(transport.Addr, transport.Lane, transport.Kind, []byte) {})
		var got []error
		m.Acquire(1, Freshness{Level: Session, Token: newest.Add(ahead)}, func(_ Snapshot, err error) { got = append(got, err) })
		m.Replicate(3, &protocol.Feed{Through: newest})
		m.Reply(3, "leader", &protocol.Reply{Holder: 1, Leader: "leader", Grant: protocol.Grant{Probe: 2, Newest: newest}})
		m.Step(3)
		m.Replicate(4, &protocol.Feed{After: newest, Through: newest.Add(200 * time.Millisecond)})
		m.Step(4)
		if len(got) != 1 || (got[0] == nil) != served {
			t.Errorf("a query whose token is %v ahead got %v", ahead, got)
		}
	}
}

// A log that has lagged, because its replicas' clocks were set back, leaps when they are put right.
func TestALeapOfTheLogDoesNotHideDeletesFromADelayedWrite(t *testing.T) {
	const ms = time.Millisecond
	start := hlc.At(time.Unix(1_800_000_000, 0))
	l := &link{leader: "leader"}
	hear := func(now, logTime time.Duration) {
		l.hear(now, "leader", &protocol.Reply{Leader: "leader", Clock: start.Add(logTime)})
	}
	hear(1000*ms, 0)
	hear(1600*ms, 300*ms)
	hear(1610*ms, 1000*ms)
	hear(1700*ms, 1090*ms)
	got := l.logTimeAt(1000 * ms)
	if got > start {
		t.Errorf("a write sent when the log was at %v is guarded only from %v", start, got)
	}
	got, want := l.logTimeAt(1650*ms), start.Add(1040*ms)
	if got != want {
		t.Errorf("a write sent after the leap is guarded from %v, want %v", got, want)
	}
}

// The first grant after an outage names an entry from before it.
func TestASnapshotAfterAnOutageWaitsForATick(t *testing.T) {
	c := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
	m := NewMachine(c, 0, 1, func(transport.Addr, transport.Lane, transport.Kind, []byte) {})
	newest := hlc.At(time.UnixMilli(1e12))
	clock := newest.Add(6 * time.Second)
	var got []hlc.Timestamp
	m.Acquire(1, Freshness{Level: Bounded, Bound: DefaultBound}, func(s Snapshot, _ error) { got = append(got, s.Time) })
	m.Replicate(3, &protocol.Feed{Through: newest})
	m.Reply(3, "leader", &protocol.Reply{Holder: 1, Leader: "leader", Clock: clock, Grant: protocol.Grant{Probe: 2, Newest: newest, Leased: true}})
	m.Step(3)
	m.Replicate(4, &protocol.Feed{After: newest, Through: clock})
	m.Step(4)
	if len(got) != 1 || got[0] < clock.Add(-time.Second) {
		t.Errorf("with the leader's clock at %v, the query got the snapshots %v", clock, got)
	}
}

// The log's clock is a minute slow, so a send time by a right clock is after all of its deletes.
func TestASendTimeIsCountedBackFromASlowLog(t *testing.T) {
	var sent []hlc.Timestamp
	c := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
	m := NewMachine(c, 0, 1, func(_ transport.Addr, _ transport.Lane, _ transport.Kind, body []byte) {
		var req protocol.Request
		if codec.Unmarshal(body, &req) == nil && len(req.Attempts) > 0 {
			sent = append(sent, req.Attempts[0].Sent)
		}
	})
	const now, age = time.Hour, 2 * time.Second
	clock, rows := hlc.At(time.UnixMilli(1e12)), schema.Rows{Keys: []schema.Key{{Int: 1}}, Vectors: []float32{1}, Attrs: [][]byte{nil}}
	m.Reply(now, "leader", &protocol.Reply{Holder: 1, Leader: "leader", Clock: clock, Grant: protocol.Grant{Probe: now}})
	m.Write(now, Write{Parts: []schema.Write{{Rows: rows}}, Retry: Retry{Sent: clock.Add(time.Minute - age)}, SentAge: age}, func(hlc.Timestamp, error) {})
	m.Step(now)
	if len(sent) != 1 || sent[0] != clock.Add(-age) {
		t.Errorf("with the log at %v, an insert that is %v old is dated %v", clock, age, sent)
	}
}
