package shard

import (
	"testing"
	"time"
)

// Bug 491. Unbraked, this writer fills the backlog in under 9 s.
func TestInsertsSlowDownBeforeTheBacklogIsFull(t *testing.T) {
	const limit, size, every = 256 << 20, 750 << 10, 25 * time.Millisecond
	var b brake
	var now, last time.Duration
	for held := 0; held <= limit; now += every {
		if now-last > longestBrake {
			t.Fatalf("at %v, no insert had been taken since %v", now, last)
		}
		if !b.holds(now, held, limit) {
			b.charge(now, size, held, limit)
			held, last = held+size, now
		} else if held < limit*3/4 {
			t.Fatalf("an insert was held with only %d bytes unsealed", held)
		}
	}
	if now < 14*time.Second || now > 17*time.Second {
		t.Errorf("the backlog was full after %v", now)
	}
	b.charge(now, 64<<20, limit, limit)
	if b.holds(now, limit/2, limit) || b.holds(now+longestBrake, limit, limit) {
		t.Error("the brake outlasted a seal, or its own limit")
	}
}
