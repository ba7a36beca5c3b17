package sdkretry

import (
	"context"
	"net"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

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
		identifier := table.connect(context.Background(), Node, "", hlc.At(start.Add(skew)), "", arrival{at: start})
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

func TestAConnectThatWaitedForAPauseHidesNoDelay(t *testing.T) {
	const delay = 600 * time.Millisecond
	ctx, paused := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{}}), time.Now()
	woke := paused.Add(2 * time.Second)
	for _, skew := range []time.Duration{0, -7 * time.Second, 7 * time.Second} {
		var table clientTable
		identifier := table.connect(ctx, Node, "", hlc.At(paused.Add(time.Second+skew)), "", arrival{woke, paused})
		got := table.observe(ctx, strconv.FormatInt(identifier, 10), hlc.At(woke.Add(skew)), woke.Add(delay)).delay
		if got < delay-TransitJitter || skew == 0 && got > delay+TransitJitter {
			t.Errorf("skew %v: a write that was delayed by %v seems delayed by %v", skew, delay, got)
		}
	}
}

func TestAGoIdentifierWithNoDayDatesNothing(t *testing.T) {
	if since := connectedSince(strconv.FormatInt((offsetTag+int64(Go))<<offsetTagShift, 10)); since != 1 {
		t.Errorf("for an identifier of an earlier build, gaps count from %v", since)
	}
}
