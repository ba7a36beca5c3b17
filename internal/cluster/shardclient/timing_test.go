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

// twoShards is a Machine whose leaders, a and b, say only what a test has them say.
type twoShards struct{ *Machine }

var twoLeaders = [...]transport.Addr{"a", "b"}

func newTwoShards() twoShards {
	c := &catalog.Collection{Name: "c", Shards: []catalog.Shard{{Members: twoLeaders[:1]}, {Members: twoLeaders[1:]}}}
	m := twoShards{NewMachine(c, 0, 1, func(transport.Addr, transport.Lane, transport.Kind, []byte) {})}
	for shard := range twoLeaders {
		m.replicate(1, shard, 1)
		m.reply(2, shard, protocol.Grant{Probe: 1, Newest: 1})
	}
	return m
}

func (m twoShards) reply(now time.Duration, shard int, grant protocol.Grant, outcomes ...protocol.Outcome) {
	leader := twoLeaders[shard]
	m.Reply(now, leader, &protocol.Reply{Shard: catalog.ShardID{Index: shard}, Holder: 1, Leader: leader, Grant: grant, Outcomes: outcomes})
}

func (m twoShards) replicate(now time.Duration, shard int, through hlc.Timestamp) {
	m.Replicate(now, &protocol.Feed{Shard: catalog.ShardID{Index: shard}, Through: through, Urgent: true})
}

func TestASnapshotSaysWhichLeaderItWaitedFor(t *testing.T) {
	const ms = time.Millisecond
	for fed, want := range map[time.Duration]SnapshotWait{
		63 * ms:  {Probe: ms, Grant: 51 * ms, Replication: ms, Last: Leader{"c/1", "b"}},
		162 * ms: {Probe: ms, Grant: 51 * ms, Replication: 100 * ms, Last: Leader{"c/0", "a"}},
	} {
		m := newTwoShards()
		var got SnapshotWait
		ask := func(done func(Snapshot, error), at time.Duration) {
			m.Acquire(at-ms, Freshness{Level: Strong}, done)
			m.Step(at)
			m.reply(at+ms, 0, protocol.Grant{Probe: at, Newest: 5})
		}
		ask(func(s Snapshot, _ error) { got = s.Wait() }, 11*ms)
		ask(func(Snapshot, error) {}, 60*ms)
		m.reply(62*ms, 1, protocol.Grant{Probe: 60 * ms, Newest: 5}) // It has stalled, and answers only the later probe.
		m.replicate(62*ms, 1, 5)
		m.replicate(fed, 0, 5)
		if got != want {
			t.Errorf("the wait was %+v, want %+v", got, want)
		}
	}
}

func TestADeleteTellsItsCommitFromItsWaitForOtherReplicas(t *testing.T) {
	const ms = time.Millisecond
	m, deletes := newTwoShards(), schema.Write{Deletes: []schema.Key{{Int: 1}}}
	call := m.Write(10*ms, Write{Parts: []schema.Write{deletes, deletes}}, func(hlc.Timestamp, error) {})
	m.Step(12 * ms)
	m.replicate(13*ms, 0, 4)
	m.reply(14*ms, 1, protocol.Grant{}, protocol.Outcome{Number: 2, Verdict: protocol.Applied, Time: 5})
	m.replicate(17*ms, 0, 5)
	m.replicate(30*ms, 0, 6)
	m.reply(57*ms, 0, protocol.Grant{}, protocol.Outcome{Number: 1, Verdict: protocol.Applied, Time: 5})
	want := WriteWait{Held: 3 * ms, Commit: 5 * ms, Replicas: 40 * ms, Attempts: 1, Last: Leader{"c/0", "a"}}
	if got := call.wait(9*ms, 57*ms); got != want {
		t.Errorf("the wait was %+v, want %+v", got, want)
	}
}
