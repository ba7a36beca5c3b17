package sdkretry

import (
	"net"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
)

// Bug 2002. The gateway has just stalled for 100 ms.
func TestACallThatWasSentAfterAStallDidNotWaitForIt(t *testing.T) {
	const stall = 100 * time.Millisecond
	for name, test := range map[string]struct {
		skew, measuredLate, waited time.Duration
		undated                    bool
	}{
		"sent afterwards":             {},
		"by a fast clock":             {skew: time.Minute},
		"by a clock that is far off":  {skew: -time.Hour},
		"sent half way":               {waited: stall / 2},
		"half way, by a fast clock":   {waited: stall / 2, skew: time.Minute},
		"as late as its measurement":  {waited: stall / 2, measuredLate: stall / 2},
		"sent as the stall began":     {waited: stall},
		"with no send time to say so": {waited: stall, undated: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var tracker Tracker
			conn := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{Port: 1}})
			sentAgo := func(ago time.Duration) metadata.MD {
				return metadata.Pairs("client-request-unixmsec", strconv.FormatInt(time.Now().Add(test.skew-ago).UnixMilli(), 10))
			}
			tracker.Measure(metadata.NewIncomingContext(conn, sentAgo(test.measuredLate)))
			tracker.pauses.beat(time.Now())
			time.Sleep(stall)
			tracker.pauses.beat(time.Now())
			headers := sentAgo(test.waited)
			if test.undated {
				headers = nil
			}
			call, err := tracker.Date(metadata.NewIncomingContext(conn, headers), time.Hour)
			if got := call.Arrived.Sub(call.Received); err != nil || got < test.waited || got > test.waited+TransitJitter {
				t.Errorf("%s: a call that waited for %v is taken to have waited for %v (%v)", name, test.waited, got, err)
			}
		})
	}
}
