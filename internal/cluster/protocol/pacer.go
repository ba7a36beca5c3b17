package protocol

import "time"

const (
	// itemPause is the pause that each write or query in a round earns. Waiting
	// gathers nothing from a lone client, which so gets 400 rounds a second.
	itemPause = 2500 * time.Microsecond
	// credit is how much pause a lull pays for in advance: enough for a write and
	// then a strong query to go through at once.
	credit = 3 * itemPause
)

// Pacer spaces out a sender's rounds, so that work gathers into batches under
// load and leaves at once otherwise. A round costs about the same however much
// it carries. Times are elapsed, from any origin.
type Pacer struct {
	// Longest is the pause between rounds under load.
	Longest   time.Duration
	paidUntil time.Duration
}

// Next returns the earliest time of the next round.
func (p *Pacer) Next() time.Duration { return p.paidUntil - credit }

// Reset lets the next round start at once, as after a lull.
func (p *Pacer) Reset() { p.paidUntil = 0 }

// Take reports whether a round of so many items may start now, and counts it if so.
func (p *Pacer) Take(now time.Duration, items int) bool {
	if now < p.Next() {
		return false
	}
	p.paidUntil = max(p.paidUntil, now) + min(time.Duration(max(items, 1))*itemPause, p.Longest)
	return true
}
