package shard

import (
	"iter"
	"slices"
	"sort"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// The leader checks a conditional write against the writes that follow its snapshot. The check runs on the Raft
// goroutine, so its cost has limits. A key that cannot be checked within them is skipped, which is always safe.
const (
	// maxCheckedKeys is how many later writes' keys one check may scan. A round takes no
	// more attempts that need a check once it has done that much work.
	maxCheckedKeys = 1 << 18
	// maxFilterWork bounds the filter evaluation in one check, in the units of filter.Expr.Work.
	maxFilterWork = 1 << 24
	// maxMeteredWork bounds it too, in the units of a filter.Meter. The cost of arithmetic depends on
	// the numbers, and so shows only as it runs.
	maxMeteredWork = 4 * maxFilterWork
)

// rowState is the newest change to a key that a conditional write names.
type rowState struct {
	changed, deleted bool
	attrs            []byte
}

// isFilterStep reports whether an attempt is one of the conditional deletes of a delete by filter. If the same call
// has ended since, the rows may be its caller's later writes, so the guard makes the step skip them, and never refuses it.
// The step does not end the call, so its fingerprint is not recorded.
func isFilterStep(a *protocol.Attempt) bool {
	return a.Takedown && a.Guard.Unkeyed && a.Condition.Set()
}

// precedesImport reports whether a snapshot lacks a bulk import's rows. No log has their keys, so any key may have changed.
func (c *lateCheck) precedesImport(snapshot hlc.Timestamp) bool {
	return c.flags.Imported != 0 && snapshot <= c.flags.Imported
}

// applyCondition removes from w the keys that do not meet a condition, and records them in w.skipped.
// It returns the work done, counted in keys.
func (c *lateCheck) applyCondition(w *write, condition *protocol.Condition) (work int) {
	since, orMatches := condition.UnchangedSince, condition.OrMatches
	if condition.AutoIDs && c.leader.upserts.covers(since) {
		return c.checkAutoIDs(w, since)
	}
	later, work, ok := c.lastChanges(since, maxCheckedKeys, w.Deletes, w.Rows.Keys)
	if !ok || c.precedesImport(since) && !condition.AutoIDs {
		w.Write, w.skipped = partition(&w.Write, func(schema.Key) bool { return false })
		return 0
	}
	states := newestStates(&w.Write, later)
	filterWork, workPerByte := 0, orMatches.Work()
	var meter filter.Meter
	meter.Pause = func() error {
		if meter.Work() > maxMeteredWork {
			return filter.ErrTooCostly
		}
		return nil
	}
	meets := func(key schema.Key) bool {
		state := states[key]
		if !state.changed {
			return true
		}
		cost := workPerByte * (1 + len(key.Str) + len(state.attrs))
		if orMatches == nil || state.deleted || filterWork+cost > maxFilterWork {
			return false
		}
		filterWork += cost
		return meter.Match(orMatches, key, state.attrs)
	}
	w.Write, w.skipped = partition(&w.Write, meets)
	filterWork = max(filterWork, int(meter.Work())/(maxMeteredWork/maxFilterWork))
	return work + len(states) + filterWork/(maxFilterWork/maxCheckedKeys)
}

// applyClientCondition is applyCondition for a snapshot that a client chose. The tables of recent writes
// reach further back than the log does, and a collision of their hashes only skips a key.
func (c *lateCheck) applyClientCondition(w *write, condition *protocol.Condition) (work int) {
	since := condition.UnchangedSince
	ours := c.leader.firstEntry() <= since && since < w.Time && !c.precedesImport(since)
	if ours && max(c.mark(insertedKeys), c.mark(deletedKeys)) > since {
		return c.applyCondition(w, condition)
	}
	work = len(w.Deletes) + w.Rows.Len()
	w.Write, w.skipped = partition(&w.Write, func(key schema.Key) bool {
		_, written := c.find(insertedKeys, key.Hash(), since)
		_, deleted := c.find(deletedKeys, key.Hash(), since)
		return ours && !written && !deleted
	})
	return work
}

// upsertLog has the latest keys that a leader has stamped in rows without auto IDs. Unlike the segment, it is neither trimmed by
// a seal nor filled by a bulk load with auto IDs. It is empty until the first insert with those, so other collections pay nothing.
type upsertLog struct {
	after hlc.Timestamp // it has every such key that is later; 0 until it has begun
	keys  []upsertedKey // oldest first, and at most maxCheckedKeys
}

type upsertedKey struct {
	time hlc.Timestamp
	hash uint64 // A collision only gets a row another ID.
}

// note takes each write that the leader stamps.
func (u *upsertLog) note(c *growing.Change, autoIDs bool) {
	if autoIDs && u.after == 0 {
		u.after = c.Time
	}
	if autoIDs || u.after == 0 {
		return
	}
	for _, key := range c.Rows.Keys {
		u.keys = append(u.keys, upsertedKey{c.Time, key.SeededHash()})
	}
	if excess := len(u.keys) - maxCheckedKeys; excess > 0 {
		u.after, u.keys = u.keys[excess-1].time, u.keys[excess:]
	}
}

func (u *upsertLog) covers(since hlc.Timestamp) bool { return u.after != 0 && since >= u.after }

// checkAutoIDs skips the rows of w whose keys have been upserted after a time that the upsertLog covers. It returns the work done.
func (c *lateCheck) checkAutoIDs(w *write, since hlc.Timestamp) (work int) {
	upserted := c.leader.upserts.keys
	later := upserted[sort.Search(len(upserted), func(i int) bool { return upserted[i].time > since }):]
	if len(later) == 0 {
		return 0
	}
	isWritten := func(key schema.Key) bool {
		_, found := c.find(insertedKeys, key.Hash(), since)
		return found
	}
	// The table of recent writes nearly always clears the rows, at a cost that does not grow while they wait.
	if len(later) > w.Rows.Len() && c.mark(insertedKeys) <= since && !slices.ContainsFunc(w.Rows.Keys, isWritten) {
		return w.Rows.Len()
	}
	taken, anyTaken := make(map[uint64]bool, w.Rows.Len()), false
	for _, key := range w.Rows.Keys {
		taken[key.SeededHash()] = false
	}
	for _, key := range later {
		if _, named := taken[key.hash]; named {
			taken[key.hash], anyTaken = true, true
		}
	}
	if anyTaken {
		w.Write, w.skipped = partition(&w.Write, func(key schema.Key) bool { return !taken[key.SeededHash()] })
	}
	return len(later) + len(taken)
}

// changesAfter returns the writes after t that precede the next one in the log, oldest first,
// and their number of keys. That includes the uncommitted ones: if the next write commits, so
// have they. It returns false if the log has been trimmed past t, or if they are too many.
func (l *leader) changesAfter(t hlc.Timestamp, e *entry) (changes []*growing.Change, keys int, ok bool) {
	return l.changesWithin(t, e, maxCheckedKeys)
}

// changesWithin is changesAfter with another bound on their keys, which also bounds the cost of failing.
func (l *leader) changesWithin(t hlc.Timestamp, e *entry, most int) (changes []*growing.Change, keys int, ok bool) {
	changes, err := l.segment.Changes(t, l.newest)
	if err != nil {
		return nil, 0, false
	}
	fits := func(c *growing.Change) bool {
		keys += len(c.Deletes) + c.Rows.Len()
		return keys <= most
	}
	for _, c := range changes {
		if !fits(c) {
			return nil, 0, false
		}
	}
	for w := range l.uncommitted(e) {
		if !fits(&w.Change) {
			return nil, 0, false
		}
		changes = append(changes, &w.Change) // The segment's slice has no spare capacity, so this makes a copy.
	}
	return changes, keys, true
}

// uncommitted yields the writes that this leader has stamped and not yet applied, oldest first.
func (l *leader) uncommitted(e *entry) iter.Seq[*write] {
	return func(yield func(*write) bool) {
		each := func(writes []write) bool {
			for i := range writes {
				if !yield(&writes[i]) {
					return false
				}
			}
			return true
		}
		for i := range l.proposals {
			if !each(l.proposals[i].writes) {
				return
			}
		}
		each(e.writes)
	}
}

// newestStates returns, for each key of w, what the changes last did to it.
func newestStates(w *schema.Write, changes []*growing.Change) map[schema.Key]rowState {
	states := make(map[schema.Key]rowState, len(w.Deletes)+w.Rows.Len())
	for _, key := range slices.Concat(w.Deletes, w.Rows.Keys) {
		states[key] = rowState{}
	}
	record := func(key schema.Key, state rowState) {
		if _, named := states[key]; named {
			states[key] = state
		}
	}
	for _, c := range changes {
		for _, key := range c.Deletes {
			record(key, rowState{changed: true, deleted: true})
		}
		for i, key := range c.Rows.Keys {
			record(key, rowState{changed: true, attrs: c.Rows.Attrs[i]})
		}
	}
	return states
}

// partition returns the part of w whose keys are to be kept, and the other keys.
func partition(w *schema.Write, keep func(schema.Key) bool) (kept schema.Write, skipped []schema.Key) {
	for _, key := range w.Deletes {
		if keep(key) {
			kept.Deletes = append(kept.Deletes, key)
		} else {
			skipped = append(skipped, key)
		}
	}
	for i, key := range w.Rows.Keys {
		if !keep(key) {
			skipped = append(skipped, key)
			continue
		}
		if kept.Rows.Vectors == nil { // Growing a large slice is a long copy, which cannot be preempted.
			kept.Rows.Vectors = make([]float32, 0, (w.Rows.Len()-i)*w.Rows.Dim())
		}
		kept.Rows.Append(w.Rows.Row(i))
		if len(w.Tags) > 0 {
			kept.Tags = append(kept.Tags, w.Tags[i])
		}
	}
	return kept, skipped
}

// skippedBy returns the keys that the write stamped t skipped, so that every attempt at a
// write gets the same answer, from any leader.
func (l *leader) skippedBy(t hlc.Timestamp, e *entry) []schema.Key {
	if x := l.retries.at(t); x != nil {
		return x.skipped
	}
	for w := range l.uncommitted(e) {
		if w.Time == t {
			return w.skipped
		}
	}
	return nil
}
