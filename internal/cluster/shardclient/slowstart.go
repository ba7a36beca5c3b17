package shardclient

import (
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// slowStartFor is how long a slow start lasts after the leader last asked for inserts to be held.
const slowStartFor = time.Second

// slowStart releases large inserts gradually after a shard has throttled them. The leader charges for an insert
// only when it arrives, so if all that were held began together, it would stop inserts until it had been paid for all.
// One goes first, and each that ends makes room for two.
type slowStart struct {
	until        time.Duration
	bytes, limit int // of the large inserts that have begun and not ended
}

func (s *slowStart) restart(now time.Duration) { s.until, s.limit = now+slowStartFor, 0 }

func (s *slowStart) active(now time.Duration) bool { return now < s.until }

func (s *slowStart) holds(now time.Duration) bool { return s.active(now) && s.bytes > s.limit }

func (s *slowStart) begin(p *part) {
	p.inSlowStart = p.largeInsert()
	if p.inSlowStart {
		s.bytes += p.size
	}
}

func (s *slowStart) end(p *part) {
	if p.inSlowStart {
		s.bytes, s.limit = s.bytes-p.size, s.limit+p.size
	}
}

func (p *part) inserts() bool { return p.Write.Rows.Len() > 0 || p.Edit != nil }

func (p *part) largeInsert() bool { return p.inserts() && p.size > protocol.SmallInsertBytes }

func (p *part) throttled(now time.Duration) bool {
	l := p.link
	return !p.Guard.DryRun && (l.throttled || p.largeInsert() && (l.largeThrottled || l.slowStart.holds(now)))
}
