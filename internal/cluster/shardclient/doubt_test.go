package shardclient

import (
	"errors"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bug 710. A full disk may have room when the unanswered attempt arrives, but an epoch never comes back.
func TestOnlyANewEpochSettlesAnUnansweredAttempt(t *testing.T) {
	for verdict, unknown := range map[protocol.Verdict]bool{protocol.Redefined: false, protocol.DiskFull: true} {
		const start = 100 * time.Millisecond
		c := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
		m := NewMachine(c, 0, 1, func(transport.Addr, transport.Lane, transport.Kind, []byte) {})
		reply := func(now time.Duration, outcomes ...protocol.Outcome) {
			m.Reply(now, "leader", &protocol.Reply{Holder: 1, Leader: "leader", Grant: protocol.Grant{Probe: now}, Outcomes: outcomes})
			m.Step(now + 1)
		}
		reply(start)
		var err error
		call := m.Write(start+1, Write{Parts: []schema.Write{{Deletes: []schema.Key{{Int: 1}}}}}, func(_ hlc.Timestamp, why error) { err = why })
		now := start
		for ; call.parts[0].attempts < 2 && now < writeWait; now += busyPause {
			reply(now + 2)
		}
		reply(now+2, protocol.Outcome{Number: call.parts[0].Number, Verdict: verdict})
		if err == nil || errors.Is(err, failure.Unknown) != unknown {
			t.Errorf("verdict %v on the second attempt gave %v", verdict, err)
		}
	}
}

// Of a write with two parts, the error tells only what became of one.
func TestANewEpochSettlesAnUnansweredCopyOfOnePart(t *testing.T) {
	for _, twoParts := range []bool{false, true} {
		f := Forward(0, Write{Parts: []schema.Write{{Deletes: []schema.Key{{Int: 1}}}, {}}, Confirm: twoParts}, [16]byte{1})
		refusal := failure.Unavailable.Errorf("%w", ErrRedefined)
		for _, err := range []error{PartlyApplied(ErrClosed), refusal} {
			f.Copy(&Remote{}, &Suspensions{})
			f.Failed(err)
		}
		if err := f.GiveUp(refusal); errors.Is(err, failure.Unknown) != twoParts {
			t.Errorf("with two parts %v, the write ended with %v", twoParts, err)
		}
	}
}
