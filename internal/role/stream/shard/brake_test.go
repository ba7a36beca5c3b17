package shard

import (
	"testing"
	"time"
)

// Bug 491. Unbraked, these writers fill the backlog in under 9 s.
func TestInsertsSlowDownBeforeTheBacklogIsFull(t *testing.T) {
	t.Run("large", func(t *testing.T) { fillBacklog(t, 750<<10, 25*time.Millisecond) })
	t.Run("small", func(t *testing.T) { fillBacklog(t, 30<<10, time.Millisecond) })
}

func fillBacklog(t *testing.T, size int, every time.Duration) {
	const limit = 256 << 20
	var b brake
	var now, last time.Duration
	for held := 0; held <= limit; now += every {
		if now-last > longestBrake {
			t.Fatalf("at %v, no insert had been taken since %v", now, last)
		}
		small, waits := b.holds(now, held, limit)
		if isSmallInsert(size) {
			waits = small
		} else if small {
			t.Fatal("a small insert would wait for large ones")
		}
		if !waits {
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
	_, afterSeal := b.holds(now, limit/2, limit)
	_, afterLimit := b.holds(now+longestBrake, limit, limit)
	if afterSeal || afterLimit {
		t.Error("the brake outlasted a seal, or its own limit")
	}
}
