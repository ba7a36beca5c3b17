package shardclient

import (
	"errors"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bug 490: an insert that was held up for under protocol.RaceWindow could follow a delete that had passed it.
func TestAnInsertThatIsHeldUpRacesNoDelete(t *testing.T) {
	const start = 100 * time.Millisecond
	for _, cause := range []string{"none", "window", "throttle", "busy", "transit", "gateway"} {
		var last protocol.Attempt
		c := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
		m := NewMachine(c, 0, 1, func(_ transport.Addr, _ transport.Lane, _ transport.Kind, body []byte) {
			var req protocol.Request
			if codec.Unmarshal(body, &req) == nil && len(req.Attempts) > 0 {
				last = req.Attempts[0]
			}
		})
		reply := func(now time.Duration, throttled bool, outcomes ...protocol.Outcome) {
			m.Reply(now, "leader", &protocol.Reply{Holder: 1, Leader: "leader", Grant: protocol.Grant{Probe: now}, Throttled: throttled, Outcomes: outcomes})
		}
		reply(start, cause == "throttle")
		f := &Forwarded{Holder: 1, Started: start, Expiries: []hlc.Timestamp{1}}
		f.Parts = []schema.Write{{Rows: schema.Rows{Keys: []schema.Key{{Int: 1}}, Vectors: []float32{1}, Attrs: [][]byte{nil}}}}
		origin := time.Now()
		f.Retry.StallsAt = origin.Add(start + 1)
		switch cause {
		case "window":
			m.links[0].smallInserts.bytes = insertWindow - 1
			m.Write(start, f.Write, func(hlc.Timestamp, error) {})
		case "transit":
			f.Started -= protocol.MinStall
		case "gateway":
			f.Retry.StallsAt = origin
		}
		f.SetAges(origin, start)
		var err error
		m.WriteForwarded(start, f, func(_ hlc.Timestamp, why error) { err = why })
		m.Step(start + 1)
		switch cause {
		case "window":
			reply(start+2, false, protocol.Outcome{Number: last.Number})
		case "busy":
			reply(start+2, false, protocol.Outcome{Number: last.Number, Verdict: protocol.Busy})
		default:
			reply(start+2, false)
		}
		m.Step(start + 2*busyPause)
		if last.Guard.Strict != (cause != "none") {
			t.Errorf("%s: the attempt's guard is %+v", cause, last.Guard)
		}
		reply(start+3*busyPause, false, protocol.Outcome{Number: last.Number, Verdict: protocol.Superseded})
		if told := errors.Is(PartlyApplied(err), ErrStalled); !errors.Is(err, ErrSuperseded) || told != (cause != "none" && cause != "gateway") {
			t.Errorf("%s: the gateway is told of a stall: %v, by %v", cause, told, err)
		}
	}
}
