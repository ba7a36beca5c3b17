package shard

import (
	"testing"
	"time"
)

func TestTransitShowsALastingDelayAndForgetsASteppedClock(t *testing.T) {
	const delay = 100 * time.Millisecond
	for began := time.Second; began < 3*transitMemory; began += 700 * time.Millisecond {
		var tr transit
		now := Now{Elapsed: 1, Wall: time.Unix(1e9, 0)}
		hear := func(length, offset time.Duration) time.Duration {
			for end := now.Elapsed + length; now.Elapsed < end; {
				now = Now{now.Elapsed + 10*time.Millisecond, now.Wall.Add(10 * time.Millisecond)}
				tr.note(now, now.Wall.Add(time.Hour-offset))
			}
			return tr.excess()
		}
		if hear(began, 0) != 0 || hear(handBackFor, delay) != delay || hear(1, 0) != 0 {
			t.Errorf("after %v, a delay was not seen for as long as it lasted", began)
		}
		if excess := hear(2*transitMemory+time.Second, time.Minute); excess != 0 {
			t.Errorf("a clock that was set back still shows as a delay of %v", excess)
		}
	}
}
