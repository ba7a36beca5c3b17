package milvus

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Bug 893. The gateway has stalled, and the client oversleeps its challenge by 40 ms. Times count from the reply to the delete.
func TestOnlyAClientsOwnAnsweredDeleteDatesItsRelisting(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		client               uint64
		key                  int64
		deleteSent, sent     time.Duration
		transit              time.Duration // of the second attempt
		unmeasured, followed bool
	}{
		"sent after the reply":            {deleteSent: -5 * ms, sent: 2 * ms, followed: true},
		"and slow to come back":           {deleteSent: -5 * ms, sent: 2 * ms, transit: 14 * ms, followed: true},
		"sent before the reply":           {deleteSent: -9 * ms, sent: -4 * ms},
		"before, and slow to come back":   {deleteSent: -9 * ms, sent: -4 * ms, transit: 14 * ms},
		"sent together with the delete":   {},
		"another client":                  {client: 1, deleteSent: -5 * ms, sent: 2 * ms},
		"another key":                     {key: 1, deleteSent: -5 * ms, sent: 2 * ms},
		"a clock that was never measured": {deleteSent: -5 * ms, sent: 2 * ms, unmeasured: true},
	} {
		now := time.Now().Truncate(ms)
		replied, s, target := now.Add(-400*ms), &server{}, &collection{}
		s.ownDeletes.put(ownDeleteKey{0, hashKeys(target, []schema.Key{{}})}, ownDelete{hlc.At(replied.Add(test.deleteSent)), replied})
		attempt := func(sent time.Time, transit time.Duration) *writeCall {
			facts := sdkretry.ClientFacts{Key: test.client, ClockMeasured: !test.unmeasured, SentAgo: transit}
			age := sdkretry.Age{SDK: sdkretry.Python, SendTime: hlc.At(sent), Arrived: sent.Add(transit), Client: facts}
			return &writeCall{Age: age, server: s, progress: &progress{}, target: target, keys: []schema.Key{{Int: test.key}}}
		}
		first := attempt(replied.Add(test.sent), 0)
		first.Earliest, first.StallsAt = replied.Add(-time.Second), first.Arrived
		second := attempt(now.Add(50*ms), test.transit)
		second.challenge, second.absence = first.nextRecord(), 50*ms+test.transit
		second.challenge.Soonest = protocol.FirstBackoff
		dated := second.verified().Earliest.Sub(replied)
		if dated > test.sent || dated >= 0 != test.followed {
			t.Errorf("%s: a call that was sent at %v is dated %v", name, test.sent, dated)
		}
	}
}
