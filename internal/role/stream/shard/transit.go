package shard

import "time"

// transitMemory is at least how long the quickest message counts. It outlasts handBackFor.
const transitMemory = 4 * time.Second

// transit says how much longer a peer's latest message took than its quickest recent one. That tells a peer
// whose link is slow from one that has woken from a stall, at its first word. The two wall clocks need not agree.
type transit struct {
	latest, least, earlierLeast time.Duration // each includes the clocks' offset
	since                       time.Duration // from when least counts, or zero before the first message
}

// note takes the sender's wall clock from a message.
func (t *transit) note(now Now, sent time.Time) {
	t.latest = now.Wall.Sub(sent)
	if t.since == 0 || now.Elapsed >= t.since+2*transitMemory {
		t.least = t.latest
	}
	if t.since == 0 || now.Elapsed >= t.since+transitMemory {
		t.earlierLeast, t.least, t.since = t.least, t.latest, now.Elapsed
	}
	t.least = min(t.least, t.latest)
}

func (t *transit) excess() time.Duration { return t.latest - min(t.least, t.earlierLeast) }
