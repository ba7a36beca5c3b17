package shard

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Seals free the backlog in large steps, which come seconds apart when processor time is short. Inserts at full speed
// would fill it between two steps, and be refused until the next. So a leader spreads out its last quarter.
const (
	// The horizon is how long the room that is left would last at the rate allowed. The rate falls with the room,
	// so the room lasts about three horizons. Between these bounds, it is half as long as the last seal took.
	leastHorizon, mostHorizon = 2 * time.Second, 15 * time.Second
	// leastBrakeRate, in bytes a second, lets a backlog that is not being sealed at all become full, and be reported.
	leastBrakeRate = 1 << 20
	// longestBrake is well below the time for which a gateway holds an insert, so that a lone caller is not refused.
	longestBrake = time.Second
)

// brake slows inserts as a backlog nears its limit. Gateways are told as for the coordinator's throttle,
// and small inserts likewise wait only for each other.
type brake struct {
	smallPaidAt, allPaidAt time.Duration // when those inserts so far will have been within the rate
	sealLag                time.Duration // how long the oldest write that the last seal freed had waited
}

// noteFloor is called before a segment is trimmed.
func (b *brake) noteFloor(segment *growing.Segment, floor hlc.Timestamp) {
	oldFloor, newest := segment.Bounds()
	held := segment.Since(oldFloor)
	if len(held) > 0 && held[0].Time <= floor {
		b.sealLag = newest.Time().Sub(held[0].Time.Time())
	}
}

func nearlyFull(held, limit int) bool { return held > limit-limit/4 }

// charge counts an insert into a backlog that holds so many bytes.
func (b *brake) charge(now time.Duration, bytes, held, limit int) {
	if nearlyFull(held, limit) {
		horizon := min(max(b.sealLag/2, leastHorizon), mostHorizon)
		rate := max(float64(limit-held)/horizon.Seconds(), leastBrakeRate)
		cost := time.Duration(float64(bytes) / rate * float64(time.Second))
		pay := func(paidAt *time.Duration) { *paidAt = min(max(*paidAt, now)+cost, now+longestBrake) }
		pay(&b.allPaidAt)
		if isSmallInsert(bytes) {
			pay(&b.smallPaidAt)
		}
	}
}

// holds reports whether small and large inserts should wait.
func (b *brake) holds(now time.Duration, held, limit int) (small, large bool) {
	if !nearlyFull(held, limit) {
		return false, false
	}
	return b.smallPaidAt > now+throttleBurst, b.allPaidAt > now+throttleBurst
}
