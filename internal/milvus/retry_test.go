package milvus

import (
	"context"
	"errors"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/gateway"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/snapshot"
)

// The client here is pymilvus on a new connection, whose write conflicts with a recent delete.
func TestBackoffTellsARetryFromANewCall(t *testing.T) {
	for name, c := range map[string]struct {
		lost    int           // attempts that the gateway never saw
		delay   time.Duration // added to each sleep
		applied bool
	}{
		"a new call":            {0, 0, true},
		"a new call, very slow": {0, time.Second, true},
		"a retry":               {1, 0, false},
		"a retry, slow":         {1, 100 * time.Millisecond, false},
		"a tenth retry":         {10, 0, false},
	} {
		var table backoffTable
		var err error
		var absence time.Duration
		for failures := c.lost + 1; ; failures++ {
			call := writeCall{arrived: time.Now().Add(absence), python: &backoffTest{table: &table, suspect: true, window: time.Minute, maxWindow: time.Minute}}
			err = call.identify(keyedInsert, func() uint64 { return 1 })
			if err == nil && call.resent {
				err = call.finish(failure.Invalid.Errorf("%w", snapshot.ErrSuperseded))
			}
			if err == nil || statusOf(err, true).Code != milvusCodes[failure.Overloaded].code {
				break
			}
			absence = pythonBackoff(failures) + c.delay
		}
		if c.applied && err != nil || !c.applied && failure.CodeOf(err) != failure.Unknown {
			t.Errorf("%s ended with %v", name, err)
		}
	}
}

func TestAWriteMayRepeatOneThatWasRefusedUnread(t *testing.T) {
	_, s := newStub(t)
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("identifier", "7", "user-agent", "grpc-python/1"))
	ctx = peer.NewContext(ctx, &peer.Peer{Addr: &net.TCPAddr{}})
	s.clients.observe(ctx, "7", 0, time.Now().Add(-time.Hour))
	begin := func() writeCall {
		call, _ := s.beginWrite(ctx)
		call.identify(keyedInsert, func() uint64 { return 1 })
		return call
	}
	if call := begin(); call.Strict {
		t.Errorf("a write on an old connection is suspected: %+v", call)
	}
	refused := time.Now().Add(-time.Second)
	s.clients.refused("7", refused)
	if call := begin(); !call.Strict || !call.Earliest.Equal(refused) {
		t.Errorf("after a refusal at %v, a write is guarded as %+v", refused, call)
	}
}

func TestDelayIsMeasuredByAWrongClock(t *testing.T) {
	start := time.Now()
	for _, skew := range []time.Duration{0, 7 * time.Second, -3 * time.Hour, 50 * 365 * 24 * time.Hour} {
		// pymilvus connects with its local time, in a zone that it does not name.
		clock := clientClock{sent: start.Add(skew + 5*time.Hour + 45*time.Minute), arrived: start}
		delay := func(sent, arrived time.Duration) time.Duration {
			return clock.observe(start.Add(skew+sent), start.Add(skew+sent), start.Add(arrived)).Round(100 * time.Millisecond)
		}
		for i, c := range []struct{ sent, arrived, want time.Duration }{
			{1, 31, 30}, {2, 31, 29}, // Two requests were held up, and arrive together.
			{40, 40, 0},
			{-50, 50, 100}, {-49, 51, 100}, {-48, 52, 0}, // The clock has been set back.
			{-47, 58, 5},
		} {
			if got := delay(c.sent*time.Second, c.arrived*time.Second); got != c.want*time.Second {
				t.Errorf("skew %v, request %d: the delay is %v, want %d s", skew, i, got, c.want)
			}
		}

		var table clientTable
		identifier := table.connect(context.Background(), hlc.At(start.Add(skew)), "", arrival{at: start})
		got := correctSendTime(strconv.FormatInt(identifier, 10), hlc.At(start.Add(skew+time.Hour)), start.Add(time.Hour+time.Minute))
		if want := hlc.At(start.Add(time.Hour)); got != want || identifier >= 1<<53 {
			t.Errorf("skew %v: identifier %d corrects a send time to %v, want %v", skew, identifier, got, want)
		}
	}
}

func TestAPauseCountsUntilTheProcessHasRun(t *testing.T) {
	var d pauseDetector
	now := time.Now()
	run := func(beats int) {
		for range beats {
			now = now.Add(beatEvery)
			d.beat(now)
		}
	}
	expect := func(when string, want time.Time) {
		if began, _ := d.recent(now); !began.Equal(want) {
			t.Errorf("%s, requests may date from %v, want %v", when, began, want)
		}
	}
	run(3)
	expect("with no pause", time.Time{})
	first := now
	now = now.Add(time.Hour)
	expect("before the first beat", first)
	run(2)
	second := now
	now = now.Add(time.Hour)
	run(2)
	expect("after a second pause", first)
	run(drainBeats - 3)
	expect("once the first has been drained", second)
	run(2)
	expect("once both have", time.Time{})
}

func TestARetryThatIsHeldUpStillCountsAsOnANewConnection(t *testing.T) {
	var table clientTable
	ctx, start := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{}}), time.Now()
	identifier := strconv.FormatInt(table.connect(ctx, 0, start.UTC().Format("2006-01-02 15:04:05.000000"), arrival{at: start}), 10)
	arrived := start.Add(2 * newConnectionFor)
	if !table.observe(ctx, identifier, hlc.At(start.Add(firstBackoff)), arrived).newConnection {
		t.Error("a write that was sent just after Connect is not suspected of being a retry")
	}
	if table.observe(ctx, identifier, hlc.At(arrived), arrived).newConnection {
		t.Error("a write that was sent long after Connect is suspected")
	}
}

func TestAConnectThatWaitedForAPauseHidesNoDelay(t *testing.T) {
	const delay = 600 * time.Millisecond
	ctx, paused := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{}}), time.Now()
	woke := paused.Add(2 * time.Second)
	for _, skew := range []time.Duration{0, -7 * time.Second, 7 * time.Second} {
		var table clientTable
		identifier := table.connect(ctx, hlc.At(paused.Add(time.Second+skew)), "", arrival{woke, paused})
		got := table.observe(ctx, strconv.FormatInt(identifier, 10), hlc.At(woke.Add(skew)), woke.Add(delay)).delay
		if got < delay-transitJitter || skew == 0 && got > delay+transitJitter {
			t.Errorf("skew %v: a write that was delayed by %v seems delayed by %v", skew, delay, got)
		}
	}
}

// unreadable is a gateway whose query nodes are all down.
type unreadable struct{ *stub }

func (unreadable) Read(context.Context, catalog.ID, gateway.Query) (gateway.Answer, error) {
	return gateway.Answer{}, failure.Unavailable
}

func TestAResentDeleteIsNotRepeatedIfItsRowsCannotBeRead(t *testing.T) {
	g, s := newStub(t)
	s.gateway = unreadable{g}
	g.onWrite = func(m gateway.Mutation) error {
		if !m.Retry.Strict {
			t.Error("the delete was repeated, though its key may have been inserted again")
		}
		return snapshot.ErrSuperseded
	}
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("x-retry-attempty", "1"))
	_, err := s.delete(ctx, &milvuspb.DeleteRequest{CollectionName: g.catalog.Collections[0].Name, Expr: "id in [1]"})
	if !errors.Is(err, failure.Unknown) {
		t.Errorf("the delete ended with %v, want an unknown outcome", err)
	}
}

// oldPythonClient returns the context of a pymilvus call that was sent some time ago on an old connection.
func oldPythonClient(t *testing.T, s *server) func(delay time.Duration) context.Context {
	from := &peer.Peer{Addr: &net.TCPAddr{}}
	connected := time.Now().Add(-time.Hour)
	s.clients.observe(peer.NewContext(t.Context(), from), "7", hlc.At(connected), connected)
	return func(delay time.Duration) context.Context {
		sent := strconv.FormatInt(time.Now().Add(-delay).UnixMilli(), 10)
		headers := metadata.Pairs("identifier", "7", "user-agent", "grpc-python/1", "client-request-unixmsec", sent)
		return peer.NewContext(metadata.NewIncomingContext(t.Context(), headers), from)
	}
}

func TestWhichWritesOnAnOldConnectionAreSuspected(t *testing.T) {
	for name, c := range map[string]struct {
		contents []uint64
		delay    time.Duration
	}{
		"one that was held up for less than a race lasts": {[]uint64{1}, 50 * time.Millisecond},
		"an insert that repeats the last write":           {[]uint64{1, 2, 2}, 0},
	} {
		_, s := newStub(t)
		sentAgo := oldPythonClient(t, s)
		var call writeCall
		for _, content := range c.contents {
			call, _ = s.beginWrite(sentAgo(c.delay))
			call.identify(keyedInsert, func() uint64 { return content })
		}
		if !call.Strict || !call.python.call.suspect || time.Since(call.Earliest) > time.Minute {
			t.Errorf("%s is guarded as %+v", name, call)
		}
	}
}

// Two threads resend the same write. The second is answered later, which must not make the first look prompt.
func TestIdenticalRetriesDoNotPassForEachOther(t *testing.T) {
	var table backoffTable
	key, start := throttledKey{1, 1}, time.Now()
	answeredAt := func(ms time.Duration) throttledCall {
		return throttledCall{answered: start.Add(ms * time.Millisecond), answers: 1, suspect: true}
	}
	table.calls.put(key, []throttledCall{answeredAt(0)})
	if _, returned := table.take(key, start.Add(time.Millisecond)); returned {
		t.Error("an attempt that came before any backoff could have ended was taken for the same call")
	}
	table.calls.put(key, []throttledCall{answeredAt(15), answeredAt(0)})
	for _, ms := range []time.Duration{31, 46} {
		if call, returned := table.take(key, start.Add(ms*time.Millisecond)); !returned || !call.suspect {
			t.Errorf("the retry that returned at %d ms was cleared", ms)
		}
	}
	// Two new calls both pass, though one of them is slow.
	table.calls.put(key, []throttledCall{answeredAt(0), answeredAt(1)})
	for _, ms := range []time.Duration{11, 50} {
		if call, returned := table.take(key, start.Add(ms*time.Millisecond)); !returned || call.suspect {
			t.Errorf("the new call that returned at %d ms is still suspected", ms)
		}
	}
}

func TestAClearedCallMayRaceADeleteUnlessPartOfItHasApplied(t *testing.T) {
	for _, conflict := range []failure.Code{failure.Invalid, failure.Unknown} {
		var table backoffTable
		var call writeCall
		for attempt := range 2 {
			call = writeCall{arrived: time.Now(), python: &backoffTest{table: &table, suspect: true}}
			if attempt == 1 {
				call.arrived = table.calls.newer[throttledKey{0, 1}][0].due()
			}
			call.identify(keyedInsert, func() uint64 { return 1 })
			call.finish(conflict.Errorf("%w", snapshot.ErrSuperseded))
		}
		if call.Strict != (conflict == failure.Unknown) {
			t.Errorf("after the outcome %q, the new call is guarded as %+v", conflict, call)
		}
	}
}
