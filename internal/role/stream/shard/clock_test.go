package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

func TestAnHeirsClockMustAgree(t *testing.T) {
	now := Now{Elapsed: time.Minute, Wall: time.Unix(1.8e9, 0)}
	for skew, want := range map[time.Duration]bool{0: true, maxSkew / 4: true, maxSkew: false, -maxSkew: false} {
		var c clock
		c.sample(now, "b", hlc.At(now.Wall.Add(skew)))
		if c.agrees(now, "b", now.Wall) != want || c.agrees(now, "c", now.Wall) {
			t.Errorf("wrong about a clock that is off by %v, or one never seen", skew)
		}
	}
}

// clockStory drives the clock of one of three members. Its times are offsets from the true time.
type clockStory struct {
	clock
	elapsed time.Duration
	newest  hlc.Timestamp
}

func (s *clockStory) trueTime() time.Time { return time.Unix(1.8e9, 0).Add(s.elapsed) }

// after lets time pass, and takes a sample from each peer that is given. It returns the error of the time believed.
func (s *clockStory) after(d, own time.Duration, peers ...time.Duration) time.Duration {
	s.elapsed += d
	now := Now{s.elapsed, s.trueTime().Add(own)}
	for i, offset := range peers {
		s.sample(now, []transport.Addr{"b", "c"}[i], hlc.At(s.trueTime().Add(offset)))
	}
	s.update(now, []raftlog.Member{{Addr: "a"}, {Addr: "b"}, {Addr: "c"}}, s.newest)
	return s.wall.Sub(s.trueTime())
}

// A replica that wakes from a pause first reads the messages that were sent as it began.
func TestMessagesThatWereHeldUpDoNotSetTheClockBack(t *testing.T) {
	for _, silence := range []time.Duration{0, 2 * stepTimeout} {
		var s clockStory
		s.after(time.Second, 0, 0, 0)
		s.newest = hlc.At(s.trueTime())
		errors := []time.Duration{s.after(5*time.Second, 0, -4*time.Second, -4*time.Second), s.after(silence, 0), s.after(time.Second, 0, 0, 0)}
		if !slices.Equal(errors, []time.Duration{0, 0, 0}) {
			t.Errorf("on waking, after a silence of %v, and with fresh samples, the clock is off by %v", silence, errors)
		}
	}
}

// The first messages that a new replica reads may have been held up too, and then outvote its own clock.
func TestFirstMessagesThatWereHeldUpDoNotKeepTheClockBack(t *testing.T) {
	var s clockStory
	s.after(time.Second, 0)
	s.after(5*time.Second, 0, -4*time.Second, -4*time.Second)
	if off := s.after(time.Second, 0, 0, 0); off != 0 {
		t.Errorf("with fresh samples, the clock is off by %v", off)
	}
}

func TestAReplicaThatStartsWithAWrongClockFollowsTheMajorityAtOnce(t *testing.T) {
	for _, wrong := range []time.Duration{-10 * time.Minute, 10 * time.Minute} {
		var s clockStory
		s.after(time.Second, wrong)
		if off := s.after(time.Second, wrong, 0, 0); off != 0 {
			t.Errorf("having started %v wrong, the clock is off by %v", wrong, off)
		}
		if off := s.after(2*time.Second, time.Hour, time.Hour, time.Hour); off != 0 {
			t.Errorf("a later jump of every clock moved it by %v at once", off)
		}
	}
}

func TestAForgottenRetryIDStaysExpiredWhileAStepForwardIsInDoubt(t *testing.T) {
	now := time.Unix(1.8e9, 0)
	l := leader{Replica: &Replica{clock: clock{median: now, wall: now.Add(-10 * time.Minute)}}}
	l.forgottenExpiry = hlc.At(now.Add(-time.Second))
	for expiry, want := range map[time.Duration]bool{-2 * time.Second: true, time.Minute: false} {
		attempt := protocol.Attempt{ClientExpiry: true, Expiry: hlc.At(now.Add(expiry))}
		if got := l.expired(&attempt, hlc.At(now)); got != want {
			t.Errorf("an ID that expires in %v counts as expired: %v", expiry, got)
		}
	}
}
