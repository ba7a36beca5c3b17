package shard

import (
	"cmp"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

const (
	// maxRetryLife is the longest that a retry ID is remembered.
	maxRetryLife = protocol.MaxRetryLife
	// maxRetryIDs bounds the IDs that clients can make a shard remember, at about 100 MB. It is over
	// 15,000 calls a second from Node, or from the Go client. Those that are to live for
	// longer than usualRetryLife, which is all that the documents offer, may fill only half.
	maxRetryIDs, usualRetryLife = 1 << 20, 2 * time.Minute
	// briefRetryLife covers the IDs that gateways give to all other writes. Those are never refused.
	briefRetryLife = 10 * time.Second
	// Deletes are slowed and never stopped, or one client could block everybody's takedowns. Those that find no
	// room are taken at a pace that adds about pacedRetryIDs, and up to pacedBurst's worth at once.
	pacedRetryIDs, pacedBurst = maxRetryIDs / 2, 100 * time.Millisecond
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
	wall, overfull, checked := l.logClock(now), l.overfull(), 0
	late := lateCheck{leader: l, entry: e}
	attempts, writes := 0, 0
	for s := range l.queue.first(expectedIDs) {
		l.ids.expect(s.ID)
		attempts++
		if !s.Guard.DryRun {
			writes++
		}
	}
	e.writes, p.waiters = make([]write, 0, writes), make([]waiter, 0, attempts)
	mayCheck := func() bool { return checked < maxCheckedKeys }
	for s := range l.dequeue(e, l.stamped.Next(wall), mayCheck) {
		outcome := protocol.Outcome{Number: s.Number, Time: l.timeOf(s.ID)}
		if outcome.Time == 0 {
			t := e.time.Next(wall)
			late.past, late.missed, late.sender, late.needs, late.versioned = s.past, s.gateway.missed, s.gateway.id, needs{}, nil
			var edit rebasedEdit
			if s.Edit != nil {
				edit, outcome.Verdict = late.judgeEdit(s.Attempt, p, t, overfull)
				outcome.Skipped = edit.skipped
				checked += edit.work
			} else {
				outcome.Verdict, outcome.Skipped = l.judgeWithBans(s.Attempt, p, t, overfull, &late)
			}
			if outcome.Verdict != protocol.Applied && late.needs.any && l.startLookup(s, late.needs) {
				continue
			}
			if outcome.Verdict == protocol.Applied {
				outcome.Verdict = l.takeRoom(now, &s)
			}
			owed, covered, work := late.splitCovered(s.Attempt)
			checked += work
			if outcome.Verdict == protocol.Applied && s.Guard.DryRun {
				outcome.Skipped = append(covered, edit.skipped...)
				if s.Guard.AsOf != 0 {
					outcome.Skipped = late.importWouldSkip(s.Attempt, p)
				} else if s.Guard.Version.Absent {
					outcome.Skipped = late.finallyDeleted(s.Attempt)
				}
			} else if outcome.Verdict == protocol.Applied {
				outcome.Time, l.proposedIDs[s.ID] = t, t
				w := write{Change: growing.Change{Time: t, Write: s.Write, Cause: s.Guard.Cause, Audit: s.Audit, Names: s.Guard.Names}, id: s.ID, expiry: s.Expiry, sent: s.Sent, clientExpiry: s.ClientExpiry}
				condition := s.Condition
				if !isFilterStep(s.Attempt) {
					w.fingerprint, w.sent = late.fingerprintOf(&s.Guard), cmp.Or(s.Guard.Began, s.Sent)
					w.sending = s.Guard.Sending
				} else if late.supersedes(s.Attempt, t) {
					condition.OrMatches = nil
				}
				w.Deletes = owed
				if s.Guard.AuditOnly {
					w.Deletes, w.AuditOnly = nil, owed
				}
				if len(owed) > 0 && isAhead(s.Guard.Stated, t) {
					w.sent = s.Guard.Stated
				}
				if s.Edit != nil {
					w.Write, w.skipped, w.amendment = edit.write, edit.skipped, new(edit.amendment)
					w.Edit = l.notesEdits() && !s.Edit.Inherits
				} else if s.Guard.Returned {
					checked += late.spareRelisted(&w, condition.UnchangedSince)
				} else if s.Guard.Version.Absent && condition.Set() {
					checked += late.skipListed(&w, &condition)
				} else if condition.FromClient {
					checked += late.applyClientCondition(&w, &condition)
				} else if condition.Set() {
					checked += late.applyCondition(&w, &condition)
				}
				w.skipped = append(w.skipped, covered...)
				l.enforceBans(&w, s.Attempt, p)
				if s.Guard.AsOf != 0 {
					checked += late.trimImport(&w, s.Attempt)
				}
				if s.Edit != nil && s.Edit.Inherits {
					w.amendment.leaveOut(w.skipped)
				}
				if s.Edit == nil || s.Edit.Inherits && !s.Guard.IsImport() {
					w.listedAtAttr = s.Guard.ListedAtAttr
					w.dateListings()
				}
				w.Versions, w.Carried = late.versionsOf(w.Deletes, s.Guard.Version), s.Guard.Carried.Entries
				deletes := w.DeleteMemory()
				p.deletes += deletes
				l.proposedDeletes += deletes
				l.upserts.note(&w.Change, s.Condition.AutoIDs)
				w.staged = s.staged && (len(w.skipped) == 0 || w.Rows.Len() > 0) // If every row is skipped, the chunks are not needed.
				// The entry reaches t only with the write in it, since indexPending takes all that it has up to its time as read.
				e.time, e.writes, outcome.Skipped = t, append(e.writes, w), w.skipped
			}
		} else if s.Condition.Set() || s.Edit != nil || s.BanMode != protocol.RefuseBanned {
			outcome.Skipped = l.skippedBy(outcome.Time, e)
		}
		p.waiters = append(p.waiters, waiter{s.gateway, outcome, s.Takedown && !s.Guard.DryRun && outcome.Verdict == protocol.Applied})
	}
}

// judgeWithBans puts the bans ahead of the guard, so that the caller of a banned write is never challenged. An expired
// attempt may repeat one that applied before the ban, so it is not called refused.
func (l *leader) judgeWithBans(a *protocol.Attempt, p *proposal, t hlc.Timestamp, overfull bool, late *lateCheck) (protocol.Verdict, []schema.Key) {
	verdict, banned := l.judgeBans(a, p)
	if verdict != protocol.Applied && !l.dropping() && !l.expired(a, t) {
		return verdict, banned
	}
	return l.judge(a, t, overfull, late), nil
}

// judge says whether a write that has not been seen before may apply at t.
func (l *leader) judge(a *protocol.Attempt, t hlc.Timestamp, overfull bool, late *lateCheck) protocol.Verdict {
	if l.dropping() {
		return protocol.Dropped
	}
	if l.expired(a, t) || late.past != nil && late.past.Applied != 0 && l.onlyRecordKnowsID(a) {
		return protocol.Expired
	}
	if before := a.Guard.BeforeEpoch; before != 0 && max(l.epoch, l.publishedEpoch) >= before {
		return protocol.Redefined
	}
	if overfull && (a.Write.Rows.Len() > 0 || a.Edit != nil) || !l.roomForDeletes(a) || !l.canRemember(a, t) {
		return protocol.Busy
	}
	if !late.knowsVersions(a) {
		return protocol.Busy
	}
	if a.Guard.Returned && !late.knowsListings(a) {
		return protocol.Superseded
	}
	if late.isHarmfulCopy(a) {
		return protocol.Copied
	}
	if isFilterStep(a) || !late.supersedes(a, t) {
		return late.judgeImport(a)
	}
	if late.hasTwins(a) {
		return protocol.SupersededTwins
	}
	return protocol.Superseded
}

// expired reports whether an attempt's ID may have been forgotten, or would have to be
// remembered for too long.
func (l *leader) expired(a *protocol.Attempt, t hlc.Timestamp) bool {
	if !a.ClientExpiry {
		return t > a.Expiry || a.Expiry > t.Add(maxRetryLife)
	}
	wall := hlc.At(l.clock.wall)
	latest := max(wall, hlc.At(l.clock.median)).Add(maxRetryLife)
	// The wall clock can go back, so it alone does not show that an ID is still remembered.
	// A mark beyond every valid expiry was left by clients whose own clocks had jumped.
	forgotten := a.Expiry <= l.forgottenExpiry && l.forgottenExpiry <= latest
	if !forgotten && a.Expiry < l.newest {
		// Timestamps never fall, so only such an ID can have been forgotten under a mark that no longer counts.
		_, forgotten = l.calls.find(hashID(a.ID), 0)
	}
	return wall > a.Expiry || forgotten || a.Expiry > latest
}

// onlyRecordKnowsID reports whether a client's ID is valid only because the clocks have gone back, and may have
// been forgotten by the table of calls too. The durable record has the call's fingerprint, which depends on the ID.
func (l *leader) onlyRecordKnowsID(a *protocol.Attempt) bool {
	return a.ClientExpiry && a.Expiry < l.newest && l.calls.forgotten >= a.Expiry.Add(-maxRetryLife) && !l.expired(a, l.newest)
}

// canRemember reports whether there is room for an attempt's ID. None can be forgotten
// early to make room, since the low-water mark would then refuse the new ones.
func (l *leader) canRemember(a *protocol.Attempt, t hlc.Timestamp) bool {
	from := t
	if a.ClientExpiry {
		from = hlc.At(l.clock.median)
	}
	held, life := l.retries.count+len(l.proposedIDs), a.Expiry.Time().Sub(from.Time())
	hasRoom := held < maxRetryIDs/2 || life <= briefRetryLife || held < maxRetryIDs && life <= usualRetryLife
	return hasRoom || a.Takedown && l.paceDelete(t.Time(), life)
}

// paceDelete is a token bucket, in which an ID costs in proportion to its life. It reports whether one may be added now.
func (l *leader) paceDelete(now time.Time, life time.Duration) bool {
	if l.deletesPacedTo.After(now) {
		return false
	}
	if full := now.Add(-pacedBurst); l.deletesPacedTo.Before(full) {
		l.deletesPacedTo = full
	}
	l.deletesPacedTo = l.deletesPacedTo.Add(life / pacedRetryIDs)
	return true
}

// timeOf returns the time of the committed or proposed write that has an ID, or 0.
func (l *leader) timeOf(id [16]byte) hlc.Timestamp { return max(l.ids.get(id), l.proposedIDs[id]) }
