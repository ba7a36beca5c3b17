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
)

// insertThrottle is a leaky bucket on the replica's elapsed time. Held calls all start
// together, so it counts a burst in full: that is what keeps many large callers to the rate.
type insertThrottle struct {
	rate    float64 // bytes a second
	expires time.Duration
	level   float64 // bytes, as of updated
	updated time.Duration
}

// LimitInserts sets the bytes of inserts that this replica should take in a second while it leads. Zero lifts the limit.
func (r *Replica) LimitInserts(now Now, rate int) {
	if rate <= 0 {
		r.throttle = insertThrottle{}
		return
	}
	r.throttle = insertThrottle{rate: float64(rate), expires: now.Elapsed + throttleLife, level: r.throttle.levelAt(now.Elapsed), updated: now.Elapsed}
}

func (t *insertThrottle) levelAt(now time.Duration) float64 {
	if now >= t.expires {
		return 0
	}
	return max(0, t.level-t.rate*(now-t.updated).Seconds())
}

func (t *insertThrottle) charge(now time.Duration, bytes int) {
	t.level, t.updated = t.levelAt(now)+float64(bytes), now
}

func (t *insertThrottle) exceeded(now time.Duration) bool {
	return t.levelAt(now) > t.rate*throttleBurst.Seconds()
}
