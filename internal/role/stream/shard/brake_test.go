package shard

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/growing"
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

// Bug 491. Beside 24 busy loops on three cores, seals came up to 15 s apart.
func TestTheBacklogLastsBetweenSlowSeals(t *testing.T) {
	const limit, size, lag = 256 << 20, 750 << 10, 15 * time.Second
	r := Replica{state: state{segment: growing.New(0)}}
	written := hlc.At(time.Unix(1e9, 0))
	r.segment.Append(&growing.Change{Time: written})
	r.segment.Advance(written.Add(lag))
	r.SetFloor(written)
	held := limit * 3 / 4
	for now := time.Duration(0); now < lag; now += 25 * time.Millisecond {
		if _, waits := r.brake.holds(now, held, limit); !waits {
			r.brake.charge(now, size, held, limit)
			held += size
		}
		if held > limit {
			t.Fatalf("the backlog was full after %v, and the last seal took %v", now, lag)
		}
	}
}
