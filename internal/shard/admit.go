package shard

import (
	"time"

	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/schema"
)

const (
	// maxRetryLife is the longest that a retry ID is remembered.
	maxRetryLife = 5 * time.Minute
	// lateMargin is by how much an insert's sending must precede a delete's for it
	// to count as late. It allows for the skew between two clients that run NTP.
	lateMargin = 250 * time.Millisecond
)

// full reports whether gateways should refuse inserts.
func (l *leader) full() bool { return l.segment.Size() > l.MaxBacklog }

// overfull reports whether the leader refuses inserts. Its limit is above the one that gateways
// are told, so that calls already on their way are not applied on some shards and refused on others.
func (l *leader) overfull() bool { return l.segment.Size() > l.MaxBacklog+l.MaxBacklog/4 }

// admit judges submissions, and stamps those that are to apply into an entry.
// Repeats and refusals wait for the entry too, since the original, or the delete
// that supersedes an insert, may itself be uncommitted.
func (l *leader) admit(now Now, e *entry, p *proposal) {
	wall, overfull, checked := l.wall(now), l.overfull(), 0
	e.writes, p.waiters = make([]write, 0, len(l.queue)), make([]waiter, 0, len(l.queue))
	for s := range l.dequeue(e) {
		outcome := protocol.Outcome{Number: s.Number, Time: l.ids[s.ID]}
		if outcome.Time == 0 {
			t := e.time.Next(wall)
			outcome.Verdict = l.judge(s.Attempt, t, overfull)
			if outcome.Verdict == protocol.Applied {
				outcome.Verdict = l.takeRoom(now, &s)
			}
			if outcome.Verdict == protocol.Applied {
				outcome.Time, e.time, l.ids[s.ID] = t, t, t
				w := write{Change: growing.Change{Time: t, Write: s.Write}, id: s.ID, expiry: s.Expiry, sent: s.Sent}
				if s.Condition.Set() {
					checked += l.applyCondition(&w, &s.Condition, e)
				}
				w.staged = s.staged && w.Rows.Len() == s.Write.Rows.Len() // The chunks hold every row.
				e.writes, outcome.Skipped = append(e.writes, w), w.skipped
			}
		} else if s.Condition.Set() {
			outcome.Skipped = l.skippedBy(outcome.Time, e)
		}
		p.waiters = append(p.waiters, waiter{s.gateway, outcome, s.Takedown && outcome.Verdict == protocol.Applied})
		if checked >= maxCheckedKeys {
			break
		}
	}
}

// judge says whether a write that has not been seen before may apply at t.
func (l *leader) judge(a *protocol.Attempt, t hlc.Timestamp, overfull bool) protocol.Verdict {
	if l.dropping() {
		return protocol.Dropped
	}
	if t > a.Expiry || a.Expiry > t.Add(maxRetryLife) {
		return protocol.Expired
	}
	if overfull && a.Write.Rows.Len() > 0 {
		return protocol.Busy
	}
	if a.Sent != 0 {
		for _, key := range a.Write.Rows.Keys {
			if l.deleted[key] > a.Sent.Add(lateMargin) {
				return protocol.Superseded
			}
		}
	}
	return protocol.Applied
}

func (l *leader) noteDeletes(keys []schema.Key, sent hlc.Timestamp) {
	for _, key := range keys {
		l.deleted[key] = sent
	}
}

func (l *leader) forgetDeletion(d deletion) {
	for _, key := range d.keys {
		if l.deleted[key] == d.sent {
			delete(l.deleted, key)
		}
	}
}

func (l *leader) forgetRetry(x retry) {
	if l.ids[x.id] == x.time {
		delete(l.ids, x.id)
	}
}
