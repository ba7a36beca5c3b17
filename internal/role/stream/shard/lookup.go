package shard

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
)

// What the tables have forgotten is in the shard's durable record (see package lastwrite). Reading that may take
// time, so a write whose verdict depends on it leaves the queue, and joins it again with the answer. If none
// comes, the write is judged by the tables' low-water marks alone, which is safe.

const (
	// insertPatience and takedownPatience are how long a lookup may wait for the object store. The
	// leader waits half as long again, in case the local disk hangs.
	insertPatience, takedownPatience = 2 * time.Second, 300 * time.Millisecond
	// maxLookupsPerWrite allows for tables that forget more between a lookup and the verdict.
	maxLookupsPerWrite = 4
	// maxLookups bounds those that a replica has running.
	maxLookups = 4096
)

// lookup is a submission that waits for the record. Once that has been queued again, its Attempt is nil until the next tick removes it.
type lookup struct {
	submission
	deadline time.Duration
}

// needs says what a verdict would have to know from the record.
type needs struct {
	any, written bool
	through      [tables]hlc.Timestamp
}

// mayInherit reports whether the record may have writes from an earlier collection of the same name.
func (r *Replica) mayInherit() bool { return r.LookUp != nil && !r.firstOfName }

// firstEntry returns the time of the log's first entry, which may not have committed yet.
func (l *leader) firstEntry() hlc.Timestamp {
	if l.newest == 0 {
		return l.elected
	}
	return l.began
}

// lookUpFirst starts a lookup for a write that is sure to need one, and reports whether it has.
// That saves it a round, and saves a large write from being staged twice.
func (l *leader) lookUpFirst(s submission) bool {
	if s.Guard.Names != "" {
		return l.timeOf(s.ID) == 0 && l.startLookup(s, needs{through: [tables]hlc.Timestamp{appliedCalls: l.newest}})
	}
	forgetful := l.tombstones.forgotten != 0 || l.calls.forgotten != 0 || l.mayInherit()
	return (s.Guard.ResentSince != 0 || s.Guard.Unique || l.importNeedsRecord(s.Attempt) || l.onlyRecordKnowsID(s.Attempt)) && forgetful && l.timeOf(s.ID) == 0 && l.startLookup(s, needs{})
}

// startLookup reports whether it has taken s, which is not in the queue.
func (l *leader) startLookup(s submission, n needs) bool {
	if l.LookUp == nil || s.lookups >= maxLookupsPerWrite || l.runningLookups >= maxLookups {
		return false
	}
	for which := range tables {
		n.through[which] = max(n.through[which], l.table(which).forgotten)
		if s.lookups > 1 { // The marks are moving fast.
			n.through[which] = max(n.through[which], l.newest)
		}
	}
	q := lastwrite.Query{
		Fingerprint: s.Guard.Fingerprint, Segment: l.segment, Began: l.firstEntry(), Patience: insertPatience,
		Need: max(n.through[deletedKeys], n.through[appliedCalls]), NeedWritten: n.through[insertedKeys], Written: n.written, Listed: s.Guard.Returned,
	}
	q.Inserted, q.Deleted = guardedKeys(s.Attempt)
	q.EachKey, q.Names, q.VersionField = s.Guard.AsOf != 0, s.Guard.Names, s.Guard.Version.Field
	if s.Takedown {
		// Past deletes matter only after a gap, so most takedowns ask for them only if the first answer did not settle the verdict.
		q.Patience, q.PastDeletes = takedownPatience, s.Guard.GapsSince != 0 || s.past != nil || s.Guard.Version.Absent
	}
	s.staged, s.lookups = false, s.lookups+1
	waiting := &lookup{s, l.ticked + q.Patience*3/2}
	l.lookups = append(l.lookups, waiting)
	*l.lookingUp.of(&s) += s.size
	l.runningLookups++
	l.LookUp(q, func(answer lastwrite.Answer) {
		l.runningLookups--
		l.firstOfName = l.firstOfName || answer.OfDeletesAndCalls.Read && !answer.Inherits && answer.InheritedLost == 0
		l.requeue(waiting, answer)
	})
	return true
}

// requeue ends a lookup, unless it has ended already.
func (l *leader) requeue(waiting *lookup, answer lastwrite.Answer) {
	s := waiting.submission
	if s.Attempt == nil {
		return
	}
	waiting.submission = submission{}
	if answer.OfDeletesAndCalls.Read {
		s.past = &answer
	}
	if answer.Failed {
		s.lookups = maxLookupsPerWrite
	}
	*l.lookingUp.of(&s) -= s.size
	l.enqueue(s)
}

// expireLookups stops waiting for those that are overdue.
func (l *leader) expireLookups(now Now) {
	l.lookups = slices.DeleteFunc(l.lookups, func(waiting *lookup) bool {
		if now.Elapsed >= waiting.deadline {
			l.requeue(waiting, lastwrite.Answer{Failed: true})
		}
		return waiting.Attempt == nil
	})
}

// abandonLookups sends their writes to the next leader.
func (l *leader) abandonLookups() {
	for _, waiting := range l.lookups {
		if waiting.Attempt != nil {
			l.tell(waiting.gateway, protocol.Outcome{Number: waiting.Number, Verdict: protocol.NotLeader})
			waiting.submission = submission{}
		}
	}
	l.lookups = nil
}
