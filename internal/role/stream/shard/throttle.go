package shard

import "time"

// When sealing or compaction falls behind, the coordinator gives each leader a rate of inserts. The leader
// refuses nothing on that account. While it is over the rate, it asks the gateways to hold new inserts back,
// so that a call which spans shards waits as a whole. Deletes are neither counted nor held.
const (
	// throttleLife is how long a rate holds unless it is repeated, so a coordinator that dies leaves none behind.
	throttleLife = 5 * time.Second
	// throttleBurst is how far inserts may run ahead of the rate. It covers the time that a gateway takes to hear of a change.
	throttleBurst = 250 * time.Millisecond
	// maxThrottleDelay bounds the wait that any burst of inserts can cause for the next.
	maxThrottleDelay = 2 * time.Second
)

// insertThrottle is a leaky bucket on the replica's elapsed time.
type insertThrottle struct {
	rate    int // bytes a second
	expires time.Duration
	drained time.Duration // when the inserts so far would have ended at that rate
}

// LimitInserts sets the bytes of inserts that this replica should take in a second while it leads. Zero lifts the limit.
func (r *Replica) LimitInserts(now Now, rate int) {
	if rate <= 0 {
		r.throttle = insertThrottle{}
		return
	}
	r.throttle.rate, r.throttle.expires = rate, now.Elapsed+throttleLife
}

func (t *insertThrottle) charge(now time.Duration, bytes int) {
	if now < t.expires {
		cost := time.Duration(bytes) * time.Second / time.Duration(t.rate)
		t.drained = min(max(t.drained, now)+cost, now+maxThrottleDelay)
	}
}

func (t *insertThrottle) exceeded(now time.Duration) bool { return t.drained > now+throttleBurst }
