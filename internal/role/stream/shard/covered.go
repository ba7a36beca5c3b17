package shard

import (
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A delete by filter must remove each row that matches from its first snapshot to its end. Once it has ended,
// no key has matched throughout that stretch of the log.
//
// Suppose that an identical call ends while an attempt is running. The attempt then still owes only those keys that were
// written after the other call's first snapshot and by its own, and that have not been deleted since. Every other key is
// covered: it failed to match at some point since the attempt began. The attempt leaves those alone, since the other call may
// have been its retry, and their rows the caller's later writes. So nobody has to know whose the other call was.

// identicalCall reports whether a call with g's fingerprint has ended since its attempt may have arrived, which is up to raceWindow
// before g.Began. It returns the latest snapshot at which one of those that have ended began, or zero if that is not known.
func (c *lateCheck) identicalCall(g *protocol.Guard) (began hlc.Timestamp, ended bool) {
	for _, calls := range []*tombstones{c.indexPending(appliedCalls), &c.leader.calls} {
		if times, found := calls.find(g.Fingerprint, g.Began.Add(-raceWindow)); found {
			began, ended = max(began, times.callBegan()), true
		}
	}
	return began, ended
}

// splitCovered divides an attempt's deletes into those that it owes and those that are covered. A key is owed
// unless the log shows otherwise. It also returns the work done, counted in keys.
func (c *lateCheck) splitCovered(a *protocol.Attempt) (owed, covered []schema.Key, work int) {
	if a.Guard.Began == 0 || !isFilterStep(a) {
		return a.Write.Deletes, nil, 0
	}
	otherBegan, _ := c.identicalCall(&a.Guard)
	if otherBegan == 0 {
		return a.Write.Deletes, nil, 0
	}
	if otherBegan >= a.Guard.Began {
		return nil, a.Write.Deletes, 0
	}
	changes, work, ok := c.leader.changesAfter(otherBegan, c.entry)
	if !ok {
		return a.Write.Deletes, nil, 0
	}
	isOwed := make(map[schema.Key]bool, len(a.Write.Deletes))
	for _, key := range a.Write.Deletes {
		isOwed[key] = false
	}
	mark := func(keys []schema.Key, owed bool) {
		for _, key := range keys {
			if _, named := isOwed[key]; named {
				isOwed[key] = owed
			}
		}
	}
	for _, change := range changes {
		mark(change.Deletes, false)
		if change.Time <= a.Guard.Began {
			mark(change.Rows.Keys, true)
		}
	}
	kept, covered := partition(&a.Write, func(key schema.Key) bool { return isOwed[key] })
	return kept.Deletes, covered, work + len(isOwed)
}

// coverageUnknown reports whether an identical call may have ended, and splitCovered cannot tell
// which keys it covers. Such a call must stop the attempt, even if it ended before g.Since.
func (c *lateCheck) coverageUnknown(g *protocol.Guard) bool {
	otherBegan, ended := c.identicalCall(g)
	if !ended {
		// Unless the table has forgotten that much, the attempt's earlier questions have seen whatever it has forgotten.
		return c.mark(appliedCalls) > g.Since
	}
	if otherBegan >= g.Began {
		return false
	}
	_, _, ok := c.leader.changesAfter(otherBegan, c.entry)
	return otherBegan == 0 || !ok
}
