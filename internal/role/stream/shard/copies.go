package shard

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// sendingGenerations bounds the table of attempts, to the last 56,000 at least. A proxy resends within seconds.
const sendingGenerations = 2

func hashSending(fingerprint uint64, sending uint32) uint64 {
	return fingerprint&^twinBit ^ codec.Mix(uint64(sending))
}

// recordSending notes which attempt made the next write in the log, if that has a send time.
func (r *recentWrites) recordSending(w *write) {
	if w.sending == 0 {
		return
	}
	r.sendings.add(tombstone{hashSending(w.fingerprint, w.sending), deleteTimes{w.Time, w.Time}})
	if len(r.sendings.generations) > sendingGenerations {
		r.sendings.dropOldest()
	}
}

// isHarmfulCopy reports whether this very attempt has applied before, and applying it again would undo a later write or add to its own effect.
// A client whose clock is coarse can send the same bytes for a new call, so a copy that would do no harm is let through.
func (c *lateCheck) isHarmfulCopy(a *protocol.Attempt) bool {
	g := &a.Guard
	if g.Sending == 0 || g.Fingerprint == 0 || isFilterStep(a) {
		return false
	}
	last, repeated := c.find(appliedCalls, g.Fingerprint, c.leader.sendings.forgotten)
	if !repeated || !c.hasSending(hashSending(g.Fingerprint, g.Sending)) {
		return false
	}
	c.concern(a)
	inserted, deleted := guardedKeys(a)
	return c.onlyOnce || c.changed(inserted, deleted, last.time)
}

func (c *lateCheck) hasSending(hash uint64) bool {
	for w := range c.leader.uncommitted(c.entry) {
		if w.sending != 0 && hashSending(w.fingerprint, w.sending) == hash {
			return true
		}
	}
	_, found := c.leader.sendings.find(hash, 0)
	return found
}
