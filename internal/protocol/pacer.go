package protocol

import "time"

const (
	// pace is the time between rounds of messages under load. A strong query
	// waits for two or three rounds and a delete for four, well inside their 80
	// and 150 ms, and a round costs about the same however much it carries.
	pace = 5 * time.Millisecond
	// burst is how many rounds may follow one another at once after a lull:
	// enough for a write and then a strong query.
	burst = 4
)

// Pacer spaces out a sender's rounds, so that work gathers into batches under
// load and leaves at once otherwise. Times are elapsed, from any origin.
type Pacer struct{ paidUntil time.Duration }

// Next returns the earliest time of the next round.
func (p *Pacer) Next() time.Duration { return p.paidUntil - (burst-1)*pace }

// Take reports whether a round may start now, and counts it if so.
func (p *Pacer) Take(now time.Duration) bool {
	if now < p.Next() {
		return false
	}
	p.paidUntil = max(p.paidUntil, now) + pace
	return true
}
