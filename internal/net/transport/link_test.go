package transport

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"
)

// measure pings for 4 s on a link where the nth ping takes took(n).
func measure(took func(n int) time.Duration) (meter *LinkMeter, now time.Duration) {
	meter = new(LinkMeter)
	for n := 0; now < 4*time.Second; n++ {
		due := meter.NextPing(now)
		now = due + took(n)
		meter.Answered(due, now, false)
	}
	return meter, now
}

func TestALinkMeterTellsLossFromOneStall(t *testing.T) {
	const ms = time.Millisecond
	every := func(period int, late time.Duration) func(int) time.Duration {
		return func(n int) time.Duration {
			if n%period == period-1 {
				return late
			}
			return ms
		}
	}
	for name, c := range map[string]struct {
		took        func(int) time.Duration
		least, most time.Duration
	}{
		"healthy":   {every(1, ms), ms, ms},
		"delayed":   {every(1, 100*ms), 100 * ms, 100 * ms},
		"lossy":     {every(20, 200*ms), 9 * ms, 13 * ms},
		"one stall": {every(60, 500*ms), ms, 5 * ms},
	} {
		meter, now := measure(c.took)
		link := meter.Link(now)
		if !link.Up || link.Delay < c.least || link.Delay > c.most {
			t.Errorf("%s: got %+v", name, link)
		}
		if meter.Link(now+downAfter).Up || meter.Link(now+linkWindow) != (Link{}) {
			t.Errorf("%s: old samples still count", name)
		}
	}
}

func TestAWatchedLinkShowsDelayAndSilence(t *testing.T) {
	a, b := pair(t)
	ctx, cancel := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	watching.Go(func() { a.WatchLinks(ctx, func() []Addr { return []Addr{b.Self()} }) })
	defer watching.Wait()
	defer cancel()
	await := func(what string, done func(Link) bool) {
		for start := time.Now(); !done(a.Link(b.Self())); time.Sleep(10 * time.Millisecond) {
			if time.Since(start) > time.Minute {
				t.Fatalf("waiting for %s, the link is %+v", what, a.Link(b.Self()))
			}
		}
	}
	await("an answer", func(l Link) bool { return l.Up })
	setPoint(t, "link/to/"+string(b.Self()), "sleep 100ms")
	await("the delay", func(l Link) bool { return l.Delay >= 50*time.Millisecond })

	setPoint(t, "link/to/"+string(b.Self()), "fail")
	await("the peer to be listed", func(l Link) bool { return !l.Up && len(a.Unreachable()) == 1 })
	_, err := a.Call(t.Context(), b.Self(), Fast, echo, nil)
	if !errors.Is(err, ErrSilent) {
		t.Errorf("a call across a cut gave %v", err)
	}
	setPoint(t, "link/to/"+string(b.Self()), "")
	await("the link to heal", func(l Link) bool { return l.Up && len(a.Unreachable()) == 0 })
}

func TestAPeerThatRefusesIsNotSilent(t *testing.T) {
	a, b := pair(t)
	b.Close()
	_, err := a.Call(t.Context(), b.Self(), Fast, echo, nil)
	if err == nil || errors.Is(err, ErrSilent) {
		t.Errorf("got %v", err)
	}
}

func TestALatePingCountsAsLossOnlyIfItsSenderKeptRunning(t *testing.T) {
	for _, c := range []struct {
		took, loss time.Duration
		stalled    bool
	}{{maxSample, maxSample / minSamples, false}, {maxSample, 0, true}, {maxSample / 2, 0, false}} {
		var meter LinkMeter
		meter.Answered(0, c.took, c.stalled)
		if link := meter.Link(c.took); link.Loss != c.loss {
			t.Errorf("%+v: got %+v", c, link)
		}
	}
	a, _ := pair(t)
	ended := make(chan error, 1)
	ended <- nil
	if stalled, _ := a.awaitPing(t.Context(), a.elapsed()-stalledAfter, ended); !stalled {
		t.Error("a ping that left late did not show a stall")
	}
}
