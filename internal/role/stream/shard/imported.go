package shard

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
)

// A file never overrules a takedown. The leader checks a batch of an import at the moment that it stamps it, against the
// uncommitted writes, its tables and the durable record. See protocol.GuardFlags.AsOf, and journal/handoff/imports-and-takedowns.md.

// maxClearings bounds the list of those. A truncate adds one for each page of its keys.
const maxClearings = 1 << 14

// clearings has the times of the deletes that were no takedowns. A write has one cause, so the tombstones need not hold it.
type clearings struct {
	forgotten hlc.Timestamp // the list is complete after this
	times     []hlc.Timestamp
}

func (c *clearings) record(w *write) {
	if !w.Cause.Clears() || len(w.Deletes) == 0 {
		return
	}
	if len(c.times) == maxClearings {
		c.forgotten = c.times[maxClearings/2-1]
		c.times = slices.Delete(c.times, 0, maxClearings/2)
	}
	c.times = append(c.times, w.Time)
}

func (c *clearings) has(t hlc.Timestamp) bool {
	_, found := slices.BinarySearch(c.times, t)
	return found
}

// importNeedsRecord reports whether an attempt is a batch of an import that the tables may not settle.
func (l *leader) importNeedsRecord(a *protocol.Attempt) bool {
	asOf := a.Guard.AsOf
	return asOf != 0 && (l.tombstones.forgotten > asOf || l.mayInherit() && l.firstEntry() > asOf || l.mayPredateNamesake(a))
}

// mayPredateNamesake reports whether an import's data may be older than a takedown in an earlier collection of the name.
// This log's first entry says nothing about that, since the earlier log may have been ahead of it.
// A copy or a dry run asks about a time in this log, which follows all that was inherited.
func (l *leader) mayPredateNamesake(a *protocol.Attempt) bool {
	return l.mayInherit() && a.Guard.IsImport() && !a.Guard.Unkeyed && !a.Guard.DryRun
}

// judgeImport gives the last verdict on an attempt, which is Applied for any that is not an import's. It fills in c.leftOut.
func (c *lateCheck) judgeImport(a *protocol.Attempt) protocol.Verdict {
	asOf := a.Guard.AsOf
	c.leftOut = nil
	if asOf == 0 {
		return protocol.Applied
	}
	if a.Guard.Names != "" {
		return c.judgeNames(a)
	}
	which, since := deletedKeys, asOf
	if a.Guard.Unkeyed {
		which, since = appliedCalls, 0
	}
	if c.unread(which) > since || c.leader.mayPredateNamesake(a) && !c.coverage(which).Read {
		c.need(which, c.mark(which))
		return protocol.Busy
	}
	if a.Guard.Unkeyed {
		return protocol.Applied
	}
	var recorded []lastwrite.KeyPast
	if c.past != nil {
		recorded = c.past.Keys
		if max(min(c.past.PastDeletesLost, c.mark(deletedKeys)), min(c.past.InheritedLost, c.inheritedUpTo(deletedKeys))) > asOf {
			return protocol.Superseded
		}
	}
	verdict := protocol.Applied
	for i, key := range a.InsertedKeys() {
		var past lastwrite.KeyPast
		if recorded != nil {
			past = recorded[i]
		}
		if !c.leader.mayPredateNamesake(a) {
			past.Stamped = 0
		}
		down, known := c.isTakenDown(key, asOf, past)
		if known && !down && a.Guard.OfCopy && a.Guard.DryRun {
			down, known = c.isWritten(key, asOf, past)
		}
		if !known {
			verdict = protocol.Busy
		} else if down {
			c.leftOut = append(c.leftOut, key)
		}
	}
	return verdict
}

// isTakenDown reports whether a key's last change is a takedown after asOf, unless more of the record must be read first.
// What the record has lost for good leaves the key down.
func (c *lateCheck) isTakenDown(key schema.Key, asOf hlc.Timestamp, past lastwrite.KeyPast) (down, known bool) {
	remembered, _ := c.find(deletedKeys, key.Hash(), asOf)
	deleted := max(remembered.time, past.Deleted)
	if max(deleted, past.Stamped) <= asOf {
		return false, true
	}
	cleared := past.Cleared && past.Deleted == deleted || c.leader.clearings.has(deleted) || c.pending.clearings.has(deleted)
	_, relisted := c.find(insertedKeys, key.Hash(), deleted-1) // A write's rows follow its deletes.
	if cleared || relisted || past.Written >= deleted {
		return false, true
	}
	known = true
	if recorded := c.coverage(deletedKeys); deleted <= c.leader.clearings.forgotten && (!recorded.Read || recorded.Through < deleted) {
		c.need(deletedKeys, deleted)
		known = false
	}
	if c.unread(insertedKeys) >= deleted {
		c.need(insertedKeys, c.mark(insertedKeys))
		known = false
	}
	return true, known
}

// isWritten reports whether a key may have been written after asOf, unless more of the record must be read first.
func (c *lateCheck) isWritten(key schema.Key, asOf hlc.Timestamp, past lastwrite.KeyPast) (written, known bool) {
	if _, found := c.find(insertedKeys, key.Hash(), asOf); found || past.Written > asOf {
		return true, true
	}
	if c.unread(insertedKeys) > asOf {
		c.need(insertedKeys, c.mark(insertedKeys))
		return false, false
	}
	return c.lost(insertedKeys) > asOf, true
}

// trimImport takes from w the rows that judgeImport has left out, and returns the work done. If any row with an auto ID
// has been skipped, it skips them all and records no call, so that the batch can be sent again under its name.
func (c *lateCheck) trimImport(w *write, a *protocol.Attempt) (work int) {
	work = w.Rows.Len()
	if a.Guard.Unkeyed && len(w.skipped) > 0 {
		w.Write, w.skipped, w.fingerprint, w.Names = schema.Write{}, a.InsertedKeys(), 0, ""
	}
	if len(c.leftOut) == 0 {
		return work
	}
	down := keySet(c.leftOut)
	kept, skipped := partition(&w.Write, func(key schema.Key) bool { return !down[key] })
	w.Write, w.skipped = kept, append(w.skipped, skipped...)
	return work
}

// importWouldSkip answers a dry run that judgeImport has passed.
func (c *lateCheck) importWouldSkip(a *protocol.Attempt, p *proposal) []schema.Key {
	down, bans := keySet(c.leftOut), c.leader.bansBefore(p)
	return slices.DeleteFunc(slices.Clone(a.InsertedKeys()), func(key schema.Key) bool { return !down[key] && (a.Guard.Unkeyed || !bans.Banned(key)) })
}

func keySet(keys []schema.Key) map[schema.Key]bool {
	set := make(map[schema.Key]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	return set
}
