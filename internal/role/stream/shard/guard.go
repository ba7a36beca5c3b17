package shard

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
)

const raceWindow, lateMargin = protocol.RaceWindow, protocol.LateMargin

// lateCheck applies protocol.Guard to the attempts of one entry.
type lateCheck struct {
	leader *leader
	entry  *entry
	// pending holds the uncommitted writes, through indexed. They must not enter the
	// replica's tables, since they may never commit. It is filled on demand.
	pending recentWrites
	indexed [tables]hlc.Timestamp

	// The rest concerns the attempt that is being checked.
	flags     protocol.GuardFlags
	takedown  bool
	autoIDs   bool
	onlyOnce  bool              // any repetition would do harm, even if its keys have not changed
	past      *lastwrite.Answer // what the durable record says of it, or nil
	missed    hlc.Timestamp     // gateway.missed, of its sender
	sender    protocol.Holder
	leftOut   []schema.Key // see judgeImport
	versioned []schema.Key // see findDeleteVersions
	needs     needs        // what else the record could have settled
}

// guardedKeys returns the keys whose past matters to an attempt.
func guardedKeys(a *protocol.Attempt) (inserted, deleted []schema.Key) {
	inserted, deleted = a.InsertedKeys(), a.Write.Deletes
	if a.Guard.DryRun && !a.Takedown {
		deleted = nil
	}
	if a.Guard.Unkeyed {
		inserted = nil // Auto IDs have no past.
	}
	return inserted, deleted
}

// concern turns the check to an attempt.
func (c *lateCheck) concern(a *protocol.Attempt) {
	g := &a.Guard
	c.flags, c.takedown, c.autoIDs = g.GuardFlags, a.Takedown, g.Unkeyed && !a.Takedown
	c.onlyOnce = g.Unkeyed || a.Edit != nil && !a.Edit.Idempotent()
}

// supersedes reports whether applying an attempt at t could undo or repeat a write that
// the log took after the attempt's call was first sent.
func (c *lateCheck) supersedes(a *protocol.Attempt, t hlc.Timestamp) bool {
	guard, gaps := a.Guard, c.leader.gaps.with(c.leader.newest, c.leader.elected) // The first entry of this term may not have committed.
	g := &guard
	g.Since, g.ResentSince = gaps.rewind(g.Since, g.Watched), gaps.rewind(g.ResentSince, g.Watched)
	inserted, deleted := guardedKeys(a)
	inserted = without(schema.Write{Deletes: inserted}, c.versioned).Deletes
	c.concern(a)
	if g.Unique {
		if _, found := c.find(appliedCalls, g.Fingerprint, 0); found || c.recorded(appliedCalls) != 0 {
			return true
		}
	}
	if g.RepeatsOnly {
		if c.isRecordedRepeat(g, inserted, deleted) {
			return true
		}
	} else if g.ResentSince != 0 {
		since := g.ResentSince
		if g.AnyAge || c.onlyOnce {
			since = 0
		}
		if c.takenDown(inserted, since, g.ResentSince) || c.repeats(g, inserted, deleted, since, g.ResentSince) {
			return true
		}
	}
	if g.Since != 0 {
		if g.Began != 0 && g.DryRun && c.coverageUnknown(g) {
			g.Since = min(g.Since, g.Began)
		}
		if g.Late && c.changed(inserted, deleted, g.Since) || c.repeats(g, inserted, deleted, g.Since, g.Since) {
			return true
		}
		// A gateway that stalls while it holds an insert cannot always tell, and the short notice ends well within raceWindow.
		lapsed := g.Lapsed || t > g.Since.Add(protocol.MinStall) && c.leader.revokedAfter(c.sender, g.Since.Add(-protocol.ShortNotice))
		g.Strict = g.Strict || lapsed && c.mayHaveAcknowledged(inserted, g.Since)
		if len(inserted) > 0 && (g.Strict || t > g.Since.Add(raceWindow)) {
			if c.forgotten(deletedKeys, g.Since) || slices.ContainsFunc(inserted, func(key schema.Key) bool { return c.overtaken(key, g, t) }) {
				return true
			}
		}
	}
	if c.sentBeforeDelete(inserted, g.Stated) {
		return true
	}
	sent := a.Sent.Add(lateMargin)
	if sent >= t.Add(-protocol.SendTimeLife) {
		sent = gaps.rewind(a.Sent, g.Watched).Add(lateMargin)
	}
	if a.Sent == 0 || len(inserted) == 0 || t <= sent {
		return false
	}
	recent := gaps.rewind(t.Add(-protocol.SendTimeLife), hlc.Max)
	if sent < recent && sent < t.Add(-protocol.MaxSendAge) {
		// This is a wrong clock. Only recent deletes count, or such a client could never list a key again.
		return c.anyDeleted(inserted, recent, sent)
	}
	if sent >= recent {
		return c.forgotten(deletedKeys, sent) || c.anyDeleted(inserted, sent, sent)
	}
	// This may be a slow clock, so only the deletes that are known count. Those that the
	// tables have forgotten are looked up, but a gap in the record does not stop every insert.
	if c.anyDeleted(inserted, sent, sent) || max(c.mark(deletedKeys), c.inheritedUpTo(deletedKeys)) > sent && c.recorded(deletedKeys) > sent {
		return true
	}
	if c.unread(deletedKeys) <= sent {
		return false
	}
	c.need(deletedKeys, c.mark(deletedKeys))
	return true
}

// isAhead reports whether a client's send time shows that the log's clock may be slow. A greater lead is taken for the client's error.
func isAhead(sent, stamped hlc.Timestamp) bool {
	return stamped < sent && sent <= stamped.Add(protocol.SendTimeLife)
}

// sentBeforeDelete compares an insert's protocol.GuardFlags.Stated with those of its keys' deletes.
func (c *lateCheck) sentBeforeDelete(keys []schema.Key, stated hlc.Timestamp) bool {
	return stated != 0 && slices.ContainsFunc(keys, func(key schema.Key) bool {
		times, found := c.find(deletedKeys, key.Hash(), stated.Add(-protocol.SendTimeLife))
		return found && times.sent > max(times.time, stated.Add(lateMargin))
	})
}

// takenDown reports whether one of some keys may have been deleted after likely, or else after since and not written again.
// An attempt that replaces a row which has been listed again undoes no takedown. If it had applied before, repeats stops it.
func (c *lateCheck) takenDown(keys []schema.Key, since, likely hlc.Timestamp) bool {
	if len(keys) == 0 {
		return false
	}
	relisted := func(hash uint64, deleted hlc.Timestamp) bool {
		_, found := c.find(insertedKeys, hash, deleted)
		return found
	}
	if c.past != nil && (c.past.Deleted > likely || slices.ContainsFunc(c.past.Down, func(x lastwrite.Tombstone) bool {
		return x.Time > since && !relisted(x.Hash, x.Time)
	})) {
		return true
	}
	recorded, down := c.coverage(deletedKeys), false
	for _, key := range keys {
		times, found := c.find(deletedKeys, key.Hash(), since)
		switch {
		case !found:
		case times.time > likely:
			return true
		case relisted(key.Hash(), times.time):
		case recorded.Lost < times.time && times.time <= recorded.Through: // Down has allowed for this delete.
		case c.mark(insertedKeys) < times.time:
			return true
		default: // Only the record can say whether the key was written again.
			down = true
			c.need(deletedKeys, times.time)
		}
	}
	return c.unknown(deletedKeys, since, likely) || down
}

// repeats reports whether the same call may have applied after since, so that applying it again would
// do harm. If its keys are as that call left them, it would do none. See unknown for likely.
func (c *lateCheck) repeats(g *protocol.Guard, inserted, deleted []schema.Key, since, likely hlc.Timestamp) bool {
	if g.Fingerprint == 0 || g.New {
		return false
	}
	if times, found := c.find(appliedCalls, g.Fingerprint, since); found {
		return c.onlyOnce || c.changed(inserted, deleted, times.time)
	}
	unknown := c.unknown(appliedCalls, since, likely)
	if applied := c.recorded(appliedCalls); applied > since {
		return c.onlyOnce || c.changed(inserted, deleted, applied)
	}
	if g.AnyAge && c.unread(appliedCalls) > since {
		likely = since
	}
	return unknown && (c.onlyOnce || c.changed(inserted, deleted, likely) && !c.isFirstTakedown(deleted, likely)) || c.mayRepeatFromGap(deleted)
}

// isRecordedRepeat is repeats for a call that is taken to be new unless an identical one is on record.
func (c *lateCheck) isRecordedRepeat(g *protocol.Guard, inserted, deleted []schema.Key) bool {
	remembered, _ := c.find(appliedCalls, g.Fingerprint, 0)
	applied := max(remembered.time, c.recorded(appliedCalls))
	return applied != 0 && (c.onlyOnce || c.changed(inserted, deleted, applied))
}

// isFirstTakedown reports whether a takedown has a key with no delete on record, and every delete after likely is on record.
// A shard applies all of a call's keys or none, so the call then cannot have applied since, even if the record lacks some calls.
func (c *lateCheck) isFirstTakedown(deleted []schema.Key, likely hlc.Timestamp) bool {
	if !c.takedown || len(deleted) == 0 {
		return false
	}
	if c.past == nil || len(c.past.PastDeletes) != len(deleted) || c.unread(deletedKeys) != 0 {
		c.need(deletedKeys, c.mark(deletedKeys))
		return false
	}
	if c.lostGiven(deletedKeys, c.past.PastDeletesLost) > likely {
		return false
	}
	for i, key := range deleted {
		if _, remembered := c.find(deletedKeys, key.Hash(), 0); !remembered && c.past.PastDeletes[i] == 0 {
			return true
		}
	}
	return false
}

// mayRepeatFromGap reports whether a takedown may have applied in a gap, and would now erase a later write. The record lacks
// the gap's calls, but has its deletes as far as they could be recovered. Had the call applied, all its keys would be among them.
func (c *lateCheck) mayRepeatFromGap(deleted []schema.Key) bool {
	began := c.flags.GapsSince
	if began == 0 || c.past == nil || len(c.past.PastDeletes) != len(deleted) || c.lost(appliedCalls) <= began {
		return false
	}
	earliest := hlc.Max
	for i, key := range deleted {
		remembered, _ := c.find(deletedKeys, key.Hash(), 0)
		earliest = min(earliest, max(remembered.time, c.past.PastDeletes[i]))
	}
	return earliest > began && c.anyAfter(insertedKeys, deleted, earliest)
}

// changed reports whether a write may undo a change made after since. A delete undoes no other delete.
func (c *lateCheck) changed(inserted, deleted []schema.Key, since hlc.Timestamp) bool {
	if c.flags.Imported != 0 && since <= c.flags.Imported && len(inserted)+len(deleted) > 0 {
		return true
	}
	return c.anyAfter(insertedKeys, inserted, since) || c.anyAfter(deletedKeys, inserted, since) || c.anyAfter(insertedKeys, deleted, since)
}

// anyAfter reports whether a table has one of some keys after since, or may have forgotten one.
func (c *lateCheck) anyAfter(which table, keys []schema.Key, since hlc.Timestamp) bool {
	return slices.ContainsFunc(keys, func(key schema.Key) bool {
		_, found := c.find(which, key.Hash(), since)
		return found
	}) || len(keys) > 0 && c.forgotten(which, since)
}

// fingerprintOf returns what the log records of a write that is to apply.
func (c *lateCheck) fingerprintOf(g *protocol.Guard) uint64 {
	if g.Fingerprint == 0 || g.ResentSince == 0 || g.New {
		return g.Fingerprint
	}
	if _, found := c.find(appliedCalls, g.Fingerprint, g.ResentSince); found {
		return g.Fingerprint | twinBit
	}
	return g.Fingerprint
}

// hasTwins reports whether the last write with an attempt's fingerprint had twinBit, and a key that it inserted has been deleted since.
func (c *lateCheck) hasTwins(a *protocol.Attempt) bool {
	inserted := a.InsertedKeys()
	last, _ := c.find(appliedCalls, a.Guard.Fingerprint, 0)
	twin, found := c.find(appliedCalls, a.Guard.Fingerprint|twinBit, 0)
	return found && twin.time == last.time && c.anyDeleted(inserted, twin.time, 0)
}

// mayHaveAcknowledged reports whether a delete of one of some keys, stamped after since, may have been acknowledged.
// The tables have only a key's last delete, so any that was acknowledged without the attempt's gateway counts too.
func (c *lateCheck) mayHaveAcknowledged(keys []schema.Key, since hlc.Timestamp) bool {
	return max(c.missed, c.leader.elected) > since || c.forgotten(deletedKeys, since) || slices.ContainsFunc(keys, func(key schema.Key) bool {
		times, found := c.leader.table(deletedKeys).find(key.Hash(), since)
		return found && times.time <= c.leader.acknowledged
	})
}

// overtaken reports whether a delete of key stops an insert that would apply at t.
//
// While a shard has no leader, inserts and deletes wait alike, and they reach the next leader in any
// order. So a delete that was sent at about the same time as the insert merely races it, provided that
// this leader has only just stamped the delete. An earlier leader may have acknowledged one long ago.
func (c *lateCheck) overtaken(key schema.Key, g *protocol.Guard, t hlc.Timestamp) bool {
	times, found := c.find(deletedKeys, key.Hash(), g.Since)
	if !found || g.Strict {
		return found
	}
	elected := c.leader.elected
	bothWaited := g.Since < elected && times.time >= elected
	raced := bothWaited && min(times.sent, times.time) <= g.Since.Add(raceWindow) && t <= times.time.Add(raceWindow)
	return !raced
}

// anyDeleted reports whether any key's last delete was stamped after since and sent after sent.
func (c *lateCheck) anyDeleted(keys []schema.Key, since, sent hlc.Timestamp) bool {
	return slices.ContainsFunc(keys, func(key schema.Key) bool {
		times, ok := c.find(deletedKeys, key.Hash(), since)
		return ok && min(times.sent, times.time) > sent
	})
}

func (c *lateCheck) find(which table, hash uint64, since hlc.Timestamp) (deleteTimes, bool) {
	if times, ok := c.indexPending(which).find(hash, since); ok {
		return times, true
	}
	return c.leader.table(which).find(hash, since)
}

// mark returns a table's low-water mark.
func (c *lateCheck) mark(which table) hlc.Timestamp {
	return max(c.indexPending(which).forgotten, c.leader.table(which).forgotten)
}

// inheritedUpTo returns the time up to which an earlier collection may have had writes that matter, or zero. Its rows do not.
func (c *lateCheck) inheritedUpTo(which table) hlc.Timestamp {
	if which == insertedKeys || !c.leader.mayInherit() {
		return 0
	}
	return c.leader.firstEntry()
}

// forgotten reports whether a table may lack a write after since of one of the attempt's keys, or of its call.
func (c *lateCheck) forgotten(which table, since hlc.Timestamp) bool {
	return max(c.mark(which), c.inheritedUpTo(which)) > since && c.recorded(which) > since || c.unknown(which, since, since)
}

// unknown reports whether some writes after since are neither in a table nor in the record's answer. Those that the record has lost
// for good count only after likely, the earliest time at which the call is likely to have begun, or no write could ever pass again.
// If something does date the call, they count from then, except against a takedown (see mayRepeatFromGap).
func (c *lateCheck) unknown(which table, since, likely hlc.Timestamp) bool {
	lost := c.lost(which)
	if lost > likely || c.flags.GapsSince != 0 && !c.takedown && lost > max(c.flags.GapsSince, since) {
		return true
	}
	unread := c.unread(which)
	if unread <= since {
		return false
	}
	c.need(which, c.mark(which))
	return c.flags.AnyAge || unread > likely
}

// lost returns the time up to which a table and the record may both lack writes for good, or zero.
func (c *lateCheck) lost(which table) hlc.Timestamp {
	return c.lostGiven(which, c.coverage(which).Lost)
}

// lostGiven is lost, given the time up to which this collection's own record may lack those writes.
func (c *lateCheck) lostGiven(which table, unrecorded hlc.Timestamp) hlc.Timestamp {
	lost := min(unrecorded, c.mark(which))
	if c.past != nil {
		lost = max(lost, min(c.past.InheritedLost, c.inheritedUpTo(which)))
	}
	if c.flags.Restored {
		lost = max(lost, c.leader.firstEntry())
	}
	return lost
}

// unread returns the time up to which a table lacks writes that the record's answer does not allow for, or zero.
func (c *lateCheck) unread(which table) hlc.Timestamp {
	recorded, mark := c.coverage(which), c.mark(which)
	switch {
	case !recorded.Read:
		return max(mark, c.inheritedUpTo(which))
	case recorded.Through < mark:
		return mark
	}
	return 0
}

// need notes that the verdict might change if the record were read up to some time.
func (c *lateCheck) need(which table, through hlc.Timestamp) {
	c.needs.any, c.needs.written = true, c.needs.written || which == insertedKeys
	c.needs.through[which] = max(c.needs.through[which], through)
}

func (c *lateCheck) coverage(which table) lastwrite.Coverage {
	switch {
	case c.past == nil:
		return lastwrite.Coverage{}
	case which == insertedKeys:
		return c.past.OfWritten
	}
	return c.past.OfDeletesAndCalls
}

// recorded returns the latest time that the record has for the attempt, of the kind that a table holds.
func (c *lateCheck) recorded(which table) hlc.Timestamp {
	switch {
	case c.past == nil:
		return 0
	case which == deletedKeys:
		return c.past.Deleted
	case which == insertedKeys:
		return c.past.Written
	case c.autoIDs: // Loading the same rows into a new collection stores them once, and brings back no takedown.
		return c.past.Applied
	}
	return max(c.past.Applied, c.past.AppliedHarmlessly)
}

// indexPending brings one of the pending tables up to date, and returns it.
func (c *lateCheck) indexPending(which table) *tombstones {
	if c.indexed[which] != c.entry.time {
		for w := range c.leader.uncommitted(c.entry) {
			if w.Time > c.indexed[which] {
				c.pending.recordIn(which, w)
			}
		}
		c.indexed[which] = c.entry.time
	}
	return c.pending.table(which)
}
