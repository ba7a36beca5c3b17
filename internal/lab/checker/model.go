package checker

import (
	"math"
	"slices"
	"time"
)

const never = time.Duration(math.MaxInt64)

// write is what one call did, or may have done, to one key.
type write struct {
	*Call
	// settled is a time by which it had surely applied: when it was
	// acknowledged, or first seen by a read.
	settled  time.Duration
	repeated bool
	vector   vector
}

// unwritten stands for a key's absence before its first write.
var unwritten = &write{Call: &Call{Kind: Delete, Sent: -2, Returned: -1, Outcome: OK}, settled: -1}

// precedes reports whether w surely applied before later, which did apply.
func (w *write) precedes(later *write) bool {
	// A delete by filter cannot remove a row that does not match, whenever it applies. This
	// relies on the clients never replacing such a row with one that matches.
	if w.spares(later) || later.spares(w) {
		return w.Kind == Delete
	}
	if w.settled < later.Sent {
		return true
	}
	if a, b := w.Origin, later.Origin; a != nil && b != nil && a.Part == b.Part && w.Outcome == OK && a.Returned < b.Sent {
		return true
	}
	// A call reports the highest timestamp of its shards, so only that of a
	// single key is exact. Any other is an upper bound.
	exact := later.Outcome == OK && len(later.Keys) == 1 && !later.ByFilter
	return exact && w.Outcome == OK && w.hasTimestamp() && w.Timestamp < later.Timestamp
}

// spares reports whether w is a delete by a filter that the inserted row does not pass.
func (w *write) spares(insert *write) bool {
	return w.Kind == Delete && isInsert(insert) && w.omits(insert)
}

// overtakingTime is how long after a stock client's insert was first sent a delete must
// be sent, for promise 11 to forbid the insert to apply after it. Closer calls are a race.
// Node's retry can reach a gateway that has not measured its clock, which allows it a little more.
// Both are the times in docs/guide/retries.md.
const overtakingTime, unmeasuredOvertakingTime = 200 * time.Millisecond, 250 * time.Millisecond

// life is all that happened to one key.
type life struct {
	writes []*write      // starting with unwritten; refused ones too
	born   time.Duration // when its first insert was sent
	gone   time.Duration // when a delete that follows all else was acknowledged
	// goneOverREST says that the delete has no timestamp.
	goneOverREST bool
}

// model holds every key's life. Keys are small numbers, so they index it.
type model []life

func newModel(calls []*Call) (m model) {
	for _, c := range calls {
		if c.isWrite() {
			for _, key := range c.Keys {
				m.add(key, c)
			}
		}
	}
	for _, c := range calls {
		for _, row := range c.Rows {
			if w := m.insert(row.Key, row.Version); w != nil {
				w.settled = min(w.settled, max(c.Returned, w.Sent))
			}
		}
		if c.Kind == Repeat {
			for _, key := range c.Keys {
				m.insert(key, c.Version).repeated = true
			}
		}
	}
	for i := range m {
		m[i].findEnd()
	}
	return m
}

func (m *model) add(key int64, c *Call) {
	for int64(len(*m)) <= key {
		*m = append(*m, life{writes: []*write{unwritten}, born: never, gone: never})
	}
	l, w := &(*m)[key], &write{Call: c, settled: never}
	if c.Outcome == OK {
		w.settled = c.Returned
	}
	if c.Kind == Insert && c.SDK == NodeSDK {
		w.settled = min(w.settled, c.Sent+unmeasuredOvertakingTime)
	} else if c.Kind == Insert && c.SDK != "" {
		w.settled = min(w.settled, c.Sent+overtakingTime)
	}
	if c.Kind == Insert {
		w.vector, l.born = vectorOf(key, c.Version), min(l.born, c.Sent)
	}
	l.writes = append(l.writes, w)
}

func (l *life) findEnd() {
	for _, d := range l.writes[1:] {
		outlives := func(w *write) bool { return w.Kind == Insert && w.Outcome != Refused && !w.precedes(d) }
		if d.Kind == Delete && d.Outcome == OK && !slices.ContainsFunc(l.writes, outlives) && d.Returned < l.gone {
			l.gone, l.goneOverREST = d.Returned, !d.hasTimestamp()
		}
	}
}

func (m model) writes(key int64) []*write {
	if key < 0 || key >= int64(len(m)) {
		return []*write{unwritten}
	}
	return m[key].writes
}

// insert returns the write that made a version of a key, or nil.
func (m model) insert(key, version int64) *write {
	for _, w := range m.writes(key) {
		if w.Kind == Insert && w.Version == version {
			return w
		}
	}
	return nil
}

// staleness returns how old a write must be before a Bounded read owes it.
func (c *Call) staleness() time.Duration {
	if c.Bound == 0 {
		return DefaultBound
	}
	return c.Bound
}

// seesTakedowns reports whether promise 6 covers the read.
func (c *Call) seesTakedowns() bool { return c.Level != Eventually && c.staleness() <= DefaultBound }

// owes returns the promises by which a read must reflect a write.
func (c *Call) owes(w *write) (by Promises) {
	if w.Outcome != OK || w == unwritten {
		return 0
	}
	if w.hasTimestamp() && w.Timestamp <= c.Timestamp {
		by |= Snapshots
	}
	if w.Returned >= c.Sent {
		return by
	}
	switch {
	case c.Audit:
		by |= Durability | StrongReads
	case c.Level == Strong:
		by |= StrongReads
	case c.Level == Bounded && w.Returned < c.Sent-c.staleness(), c.Level == Session && w.Client == c.Client:
		by |= BoundsAndSessions
	}
	if w.Kind == Delete && c.seesTakedowns() {
		by |= Takedowns
	}
	return by
}

// mayShow reports whether w could have applied before the read returned.
func (c *Call) mayShow(w *write) bool { return w.Outcome != Refused && w.Sent <= c.Returned }

// postdates reports whether w is an insert that was sent after the read's iterator had its snapshot.
func (w *write) postdates(read *Call) bool {
	return read.Level == LaterPage && isInsert(w) && w.Sent > read.Opened
}

// hides returns the promises that forbid a read to show w, since it owes one
// of the key's later writes.
func (c *Call) hides(w *write, writes []*write) (by Promises) {
	for _, later := range writes {
		if later != w && w.precedes(later) {
			by |= c.owes(later)
		}
	}
	return by
}

// states appends the writes that a read may show as the key's latest.
func (c *Call) states(to, writes []*write) []*write {
	for _, w := range writes {
		if c.mayShow(w) && c.hides(w, writes) == 0 {
			to = append(to, w)
		}
	}
	return to
}

// selects reports whether a write leaves a row that passes the read's sieve.
func (c *Call) selects(w *write) bool {
	return isInsert(w) && (c.Sieve.Modulus == 0 || w.Version%c.Sieve.Modulus == c.Sieve.Remainder)
}

func (c *Call) omits(w *write) bool { return !c.selects(w) }

func isInsert(w *write) bool { return w.Kind == Insert }
