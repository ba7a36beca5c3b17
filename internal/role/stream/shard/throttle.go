package shard

import (
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// When sealing or compaction falls behind, the coordinator gives each leader a rate of inserts. The leader
// refuses nothing on that account. While it is over the rate, it asks the gateways to hold new inserts back,
// so that a call which spans shards waits as a whole. Deletes are neither counted nor held.
const (
	// throttleLife is how long a rate holds unless it is repeated, so a coordinator that dies leaves none behind.
	throttleLife = 5 * time.Second
	// throttleBurst is how far inserts may run ahead of the rate. It covers the time that a gateway takes to hear of a change.
	throttleBurst = 250 * time.Millisecond
)

// insertThrottle lets small inserts use the rate first, so that a load cannot shut out new listings.
// Those wait only for each other, and large ones get what is left.
type insertThrottle struct{ small, all leakyBucket }

func (t *insertThrottle) charge(now time.Duration, bytes int) {
	t.all.charge(now, bytes)
	if isSmallInsert(bytes) {
		t.small.charge(now, bytes)
	}
}

func isSmallInsert(bytes int) bool { return bytes <= attemptBytes+protocol.SmallInsertBytes }

// leakyBucket runs on the replica's elapsed time. Held calls may start
// together, so it counts a burst in full: that is what keeps many large callers to the rate.
type leakyBucket struct {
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
	r.throttle.small.renew(now.Elapsed, rate)
	r.throttle.all.renew(now.Elapsed, rate)
}

func (t *leakyBucket) renew(now time.Duration, rate int) {
	*t = leakyBucket{rate: float64(rate), expires: now + throttleLife, level: t.levelAt(now), updated: now}
}

func (t *leakyBucket) levelAt(now time.Duration) float64 {
	if now >= t.expires {
		return 0
	}
	return max(0, t.level-t.rate*(now-t.updated).Seconds())
}

func (t *leakyBucket) charge(now time.Duration, bytes int) {
	t.level, t.updated = t.levelAt(now)+float64(bytes), now
}

func (t *leakyBucket) exceeded(now time.Duration) bool {
	return t.levelAt(now) > t.rate*throttleBurst.Seconds()
}
