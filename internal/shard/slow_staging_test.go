package shard

import (
	"testing"
	"time"
)

func TestStagingExcusesABusyLeaderButNotASlowOne(t *testing.T) {
	const follower, busy, slow = 4 * time.Millisecond, 21 * time.Millisecond, 100 * time.Millisecond
	s := slowness{stagedUntil: stagingEffect}
	during, after := Now{Elapsed: time.Second}, Now{Elapsed: stagingEffect}
	if farWorse(s.discounted(during, busy), follower) {
		t.Error("a leader that is busy staging counts as slow")
	}
	if !farWorse(s.discounted(during, slow), follower) {
		t.Error("staging hides a delay of 100 ms")
	}
	if !farWorse(s.discounted(after, busy), follower) {
		t.Error("the allowance outlasts the staging")
	}
}

func TestStagingDoesNotExcuseLostPackets(t *testing.T) {
	const follower, lossy = 2 * time.Millisecond, 21 * time.Millisecond
	s, during := slowness{stagedUntil: stagingEffect}, Now{Elapsed: time.Second}
	if !farWorse(s.judged(during, lossy, lossy-follower), follower) {
		t.Error("staging hides the loss of one packet in twenty")
	}
	if farWorse(s.judged(during, lossy, 0), follower) {
		t.Error("a leader that is merely busy counts as slow")
	}
}
