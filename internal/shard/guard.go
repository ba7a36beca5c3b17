package shard

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/schema"
)

const (
	raceWindow = protocol.RaceWindow
	// lateMargin is by how much an insert's sending must precede a delete's for it
	// to count as late. It allows for the skew between two clients that run NTP.
	lateMargin = 250 * time.Millisecond
)

// lateCheck applies protocol.Guard to the attempts of one entry.
type lateCheck struct {
	leader *leader
	entry  *entry
	// pending holds the uncommitted writes, through indexed. They must not enter the
	// replica's tables, since they may never commit. It is filled on demand.
	pending recentWrites
	indexed [tables]hlc.Timestamp
	// restored is the flag of the guard that is being checked.
	restored bool
}

// supersedes reports whether applying an attempt at t could undo or repeat a write that
// the log took after the attempt's call was first sent.
func (c *lateCheck) supersedes(a *protocol.Attempt, t hlc.Timestamp) bool {
	guard, gaps := a.Guard, c.leader.gaps.with(c.leader.newest, c.leader.elected) // The first entry of this term may not have committed.
	g := &guard
	g.Since, g.ResentSince = gaps.rewind(g.Since, g.Watched), gaps.rewind(g.ResentSince, g.Watched)
	inserted, deleted := a.Write.Rows.Keys, a.Write.Deletes
	if g.DryRun && !a.Takedown {
		inserted, deleted = deleted, nil
	}
	if g.Unkeyed {
		inserted = nil // Auto IDs have no past.
	}
	c.restored = g.Restored
	if g.ResentSince != 0 {
		since := g.ResentSince
		if g.AnyAge {
			since = 0
		}
		if c.anyAfter(deletedKeys, inserted, since, g.ResentSince) || c.repeats(g, inserted, deleted, since, g.ResentSince) {
			return true
		}
	}
	if g.Since != 0 {
		if g.Late && c.changed(inserted, deleted, g.Since) || c.repeats(g, inserted, deleted, g.Since, g.Since) {
			return true
		}
		if len(inserted) > 0 && (g.Strict || t > g.Since.Add(raceWindow)) {
			if c.forgotten(deletedKeys) > g.Since || slices.ContainsFunc(inserted, func(key schema.Key) bool { return c.overtaken(key, g, t) }) {
				return true
			}
		}
	}
	sent := a.Sent.Add(lateMargin)
	if sent >= t.Add(-protocol.SendTimeLife) {
		sent = gaps.rewind(a.Sent, g.Watched).Add(lateMargin)
	}
	if a.Sent == 0 || len(inserted) == 0 || t <= sent {
		return false
	}
	// A send time older than any retry shows a slow clock. It is held only against the
	// deletes that are known, or such a client could never insert anything.
	oldest := gaps.rewind(t.Add(-protocol.SendTimeLife), hlc.Max)
	return sent >= oldest && c.forgotten(deletedKeys) > sent || c.anyDeleted(inserted, max(sent, oldest), sent)
}

// repeats reports whether the same call may have applied after since, so that applying it again would do
// harm. If its keys are as that call left them, it would do none. Calls forgotten before mark do not count.
func (c *lateCheck) repeats(g *protocol.Guard, inserted, deleted []schema.Key, since, mark hlc.Timestamp) bool {
	if g.Fingerprint == 0 || g.New {
		return false
	}
	if times, found := c.find(appliedCalls, g.Fingerprint, since); found {
		return g.Unkeyed || c.changed(inserted, deleted, times.time)
	}
	return c.forgotten(appliedCalls) > mark && (g.Unkeyed || c.changed(inserted, deleted, mark))
}

// changed reports whether a write may undo a change made after since. A delete undoes no other delete.
func (c *lateCheck) changed(inserted, deleted []schema.Key, since hlc.Timestamp) bool {
	return c.anyAfter(insertedKeys, inserted, since, since) || c.anyAfter(deletedKeys, inserted, since, since) ||
		c.anyAfter(insertedKeys, deleted, since, since)
}

// anyAfter reports whether a table has one of some keys after since, or may have forgotten one after mark.
func (c *lateCheck) anyAfter(which table, keys []schema.Key, since, mark hlc.Timestamp) bool {
	return len(keys) > 0 && c.forgotten(which) > mark || slices.ContainsFunc(keys, func(key schema.Key) bool {
		_, found := c.find(which, key.Hash(), since)
		return found
	})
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
	inserted := a.Write.Rows.Keys
	if a.Guard.DryRun && !a.Takedown {
		inserted = a.Write.Deletes
	}
	last, _ := c.find(appliedCalls, a.Guard.Fingerprint, 0)
	twin, found := c.find(appliedCalls, a.Guard.Fingerprint|twinBit, 0)
	return found && twin.time == last.time && c.anyDeleted(inserted, twin.time, 0)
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
	raced := bothWaited && times.sent <= g.Since.Add(raceWindow) && t <= times.time.Add(raceWindow)
	return !raced
}

// anyDeleted reports whether any key's last delete was stamped after since and sent after sent.
func (c *lateCheck) anyDeleted(keys []schema.Key, since, sent hlc.Timestamp) bool {
	return slices.ContainsFunc(keys, func(key schema.Key) bool {
		times, ok := c.find(deletedKeys, key.Hash(), since)
		return ok && times.sent > sent
	})
}

func (c *lateCheck) find(which table, hash uint64, since hlc.Timestamp) (deleteTimes, bool) {
	if times, ok := c.indexPending(which).find(hash, since); ok {
		return times, true
	}
	return c.leader.table(which).find(hash, since)
}

// forgotten returns a table's low-water mark.
func (c *lateCheck) forgotten(which table) hlc.Timestamp {
	mark := max(c.indexPending(which).forgotten, c.leader.table(which).forgotten)
	if c.restored && c.leader.newest == 0 { // The first entry has yet to commit.
		return c.leader.elected
	}
	if c.restored {
		return max(mark, c.leader.began)
	}
	return mark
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
