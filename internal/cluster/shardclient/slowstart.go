package shardclient

import (
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// slowStartFor is how long a slow start lasts after the leader last asked for inserts to be held.
const slowStartFor = time.Second

// slowStart paces one class of inserts after a shard has throttled it. The leader charges for an insert
// only when it arrives, so if all that were held began together, it would stop inserts until it had been paid for all.
// One goes first, and each that ends makes room for two, until the leader objects again.
type slowStart struct {
	until        time.Duration
	bytes, limit int // of the inserts that have begun and not ended
}

func (s *slowStart) restart(now time.Duration) { s.until, s.limit = now+slowStartFor, 0 }

func (s *slowStart) active(now time.Duration) bool { return now < s.until }

func (s *slowStart) holds(now time.Duration) bool { return s.active(now) && s.bytes > s.limit }

// pacing reports whether the next outcomes may let held inserts begin.
func (l *link) pacing(now time.Duration) bool {
	return l.smallStart.active(now) && !l.throttled || l.largeStart.active(now) && !l.largeThrottled
}

func (p *part) enterSlowStart() {
	if p.inserts() && !p.Guard.DryRun {
		p.slowStart = p.link.slowStartOf(p)
		p.slowStart.bytes += p.size
	}
}

func (p *part) leaveSlowStart() {
	if s := p.slowStart; s != nil {
		s.bytes, s.limit = s.bytes-p.size, s.limit+p.size
	}
}

func (l *link) slowStartOf(p *part) *slowStart {
	if p.largeInsert() {
		return &l.largeStart
	}
	return &l.smallStart
}

func (p *part) inserts() bool { return p.Write.Rows.Len() > 0 || p.Edit != nil }

func (p *part) largeInsert() bool { return p.inserts() && p.size > protocol.SmallInsertBytes }

func (p *part) throttled(now time.Duration) bool {
	l := p.link
	return !p.Guard.DryRun && (l.throttled || p.largeInsert() && l.largeThrottled || l.slowStartOf(p).holds(now))
}
