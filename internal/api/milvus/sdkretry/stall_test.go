package sdkretry

import (
	"context"
	"fmt"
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
			if got := call.Arrived.Sub(call.Received); err != nil || got < test.waited || got > test.waited+time.Millisecond {
				t.Errorf("%s: a call that waited for %v is taken to have waited for %v (%v)", name, test.waited, got, err)
			}
		})
	}
}

// Bug 2003. The gateway paused from 0 to 200 ms, and from 400 to 600. A call with no send time arrives at 700.
func TestACallWaitedOnlyForThePausesSinceItCanHaveBeenSent(t *testing.T) {
	const ms = time.Millisecond
	for notBefore, want := range map[time.Duration]time.Duration{-50 * ms: 0, 100 * ms: 100 * ms, 300 * ms: 400 * ms, 500 * ms: 500 * ms, 650 * ms: 700 * ms} {
		for _, evidence := range []string{"connection", "retry ID", "retry ID by a fast clock"} {
			synctest.Test(t, func(t *testing.T) {
				var tracker Tracker
				start, ctx := time.Now(), t.Context()
				if evidence == "connection" {
					ctx = context.WithValue(ctx, restArrivalKey{}, restArrival{started: start.Add(700 * ms), notBefore: start.Add(notBefore)})
				} else {
					clock := start
					if evidence != "retry ID" {
						clock = clock.Add(10 * time.Second)
					}
					identifier := tracker.Connect(ctx, "Python", "2.4.15", clock.UTC().Format(time.DateTime))
					id := fmt.Sprintf("%s%032x:%d:%d", RequestIDPrefix, 1, clock.Add(time.Minute).UnixMilli(), clock.Add(notBefore).UnixMilli())
					ctx = metadata.NewIncomingContext(ctx, metadata.Pairs("identifier", strconv.FormatInt(identifier, 10), "client_request_id", id))
				}
				for at := time.Duration(0); at <= 700*ms; at += beatEvery {
					if at == 0 || at >= 200*ms && at <= 400*ms || at >= 600*ms {
						time.Sleep(time.Until(start.Add(at)))
						tracker.pauses.beat(time.Now())
					}
				}
				call, err := tracker.Date(ctx, time.Hour)
				if got := call.Earliest.Sub(start); err != nil || got != want || call.Strict != (want < 600*ms) {
					t.Errorf("by its %s a call was not sent before %v; it is dated %v, and Strict is %v (%v)", evidence, notBefore, got, call.Strict, err)
				}
			})
		}
	}
}
