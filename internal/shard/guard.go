package shard

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/schema"
)

const (
	// raceWindow is how long a write may be under way and still count as merely racing the
	// deletes that overtook it. Refusing those would fail ordinary concurrent calls.
	// Nearly every write is within it, and so costs no lookup.
	raceWindow = 200 * time.Millisecond
	// lateMargin is by how much an insert's sending must precede a delete's for it
	// to count as late. It allows for the skew between two clients that run NTP.
	lateMargin = 250 * time.Millisecond
)

// lateCheck applies protocol.Guard to the attempts of one entry.
type lateCheck struct {
	leader *leader
	entry  *entry
	// pending holds the tombstones of uncommitted writes, through indexed. They must not
	// enter the replica's table, since they may never commit. It is filled on demand.
	pending tombstones
	indexed hlc.Timestamp
}

// supersedes reports whether applying an attempt at t could undo a delete, or repeat a
// write, that the log took after the attempt's call was first sent.
func (c *lateCheck) supersedes(a *protocol.Attempt, t hlc.Timestamp) bool {
	keys, g := a.Write.Rows.Keys, &a.Guard
	if g.DryRun {
		keys = a.Write.Deletes
	}
	if g.Since != 0 && (g.Strict || t > g.Since.Add(raceWindow)) {
		if len(keys) > 0 && c.forgotten() > g.Since {
			return true
		}
		if g.Fingerprint != 0 {
			_, repeated := c.find(g.Fingerprint, g.Since)
			return repeated
		}
		if slices.ContainsFunc(keys, func(key schema.Key) bool { return c.overtaken(key, g, t) }) {
			return true
		}
	}
	sent := a.Sent.Add(lateMargin)
	if a.Sent == 0 || len(keys) == 0 || t <= sent {
		return false
	}
	// A send time older than any retry shows a slow clock. It is held only against the
	// deletes that are known, or such a client could never insert anything.
	oldest := t.Add(-protocol.SendTimeLife)
	return sent >= oldest && c.forgotten() > sent || c.anyDeleted(keys, max(sent, oldest), sent)
}

// overtaken reports whether a delete of key stops an insert that would apply at t.
//
// While a shard has no leader, inserts and deletes wait alike, and they reach the next leader in any
// order. So a delete that was sent at about the same time as the insert merely races it, provided that
// this leader has only just stamped the delete. An earlier leader may have acknowledged one long ago.
func (c *lateCheck) overtaken(key schema.Key, g *protocol.Guard, t hlc.Timestamp) bool {
	times, found := c.find(key.Hash(), g.Since)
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
		times, ok := c.find(key.Hash(), since)
		return ok && times.sent > sent
	})
}

func (c *lateCheck) find(hash uint64, since hlc.Timestamp) (deleteTimes, bool) {
	c.indexPending()
	if times, ok := c.pending.find(hash, since); ok {
		return times, true
	}
	return c.leader.tombstones.find(hash, since)
}

func (c *lateCheck) forgotten() hlc.Timestamp {
	c.indexPending()
	return max(c.pending.forgotten, c.leader.tombstones.forgotten)
}

func (c *lateCheck) indexPending() {
	if c.indexed == c.entry.time {
		return
	}
	for w := range c.leader.uncommitted(c.entry) {
		if w.Time > c.indexed {
			c.pending.record(w)
		}
	}
	c.indexed = c.entry.time
}
