package shard

import "time"

// Seals free the backlog in large steps, which come seconds apart when processor time is short. Inserts at full speed
// would fill it between two steps, and be refused until the next. So a leader spreads out its last quarter.
const (
	// brakeHorizon is how long the room that is left would last at the rate allowed. The rate falls with the room.
	brakeHorizon = 2 * time.Second
	// leastBrakeRate, in bytes a second, lets a backlog that is not being sealed at all become full, and be reported.
	leastBrakeRate = 1 << 20
	// longestBrake is well below the time for which a gateway holds an insert, so that braking refuses none.
	longestBrake = time.Second
)

// brake slows inserts as a backlog nears its limit. Gateways are told as for the coordinator's throttle.
type brake struct {
	paidAt time.Duration // when the inserts so far will have been within the rate
}

func nearlyFull(held, limit int) bool { return held > limit-limit/4 }

// charge counts an insert into a backlog that holds so many bytes.
func (b *brake) charge(now time.Duration, bytes, held, limit int) {
	if nearlyFull(held, limit) {
		rate := max(float64(limit-held)/brakeHorizon.Seconds(), leastBrakeRate)
		cost := time.Duration(float64(bytes) / rate * float64(time.Second))
		b.paidAt = min(max(b.paidAt, now)+cost, now+longestBrake)
	}
}

// holds reports whether large inserts should wait.
func (b *brake) holds(now time.Duration, held, limit int) bool {
	return nearlyFull(held, limit) && b.paidAt > now+throttleBurst
}
