package protocol

import "time"

const (
	// itemPause is the pause that each write or query in a round earns. Waiting
	// gathers nothing from a lone client, which so gets 400 rounds a second even if processors are scarce.
	itemPause = 2500 * time.Microsecond
	// credit is how much pause a lull pays for in advance: enough for a write and
	// then a strong query to go through at once.
	credit = 3 * itemPause
	// leastShare of each pause remains when there is processor time to spare, since every round also costs three disks a sync.
	leastShare = 0.15
)

// Pacer spaces out a sender's rounds, so that work gathers into batches under
// load and leaves at once otherwise. A round costs about the same however much
// it carries. Times are elapsed, from any origin.
type Pacer struct {
	// Longest is the pause between rounds under load.
	Longest time.Duration
	// Plenty, unless zero, is how many items pay for a round. The pause shrinks as rounds carry more, down to half of Longest.
	Plenty    int
	slack     float64
	paidUntil time.Duration
}

// SetSlack says how much processor time there is to spare, from 0 to 1. It shortens the pauses.
func (p *Pacer) SetSlack(slack float64) { p.slack = slack }

// Next returns the earliest time of the next round.
func (p *Pacer) Next() time.Duration { return p.paidUntil - credit }

// Reset lets the next round start at once, as after a lull.
func (p *Pacer) Reset() { p.paidUntil = 0 }

// Take reports whether a round of so many items may start now, and counts it if so.
func (p *Pacer) Take(now time.Duration, items int) bool {
	if now < p.Next() {
		return false
	}
	pause := min(time.Duration(max(items, 1))*itemPause, p.Longest)
	if p.Plenty > 0 && items > p.Plenty {
		pause = max(pause*time.Duration(p.Plenty)/time.Duration(items), pause/2)
	}
	p.paidUntil = max(p.paidUntil, now) + pause - time.Duration(float64(pause)*p.slack*(1-leastShare))
	return true
}
