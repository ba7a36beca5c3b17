package shard

import (
	"iter"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
)

// Writes are taken in order of arrival, but each kind has its own limits. Inserts must fit the
// insertWindow, and edits and conditional writes only so much of a round's time. A kind that has reached its limit
// is left behind, and the others go ahead of it. That is safe because none has been acknowledged.

const (
	// maxEntryBytes is how much of each kind ends an entry. A larger insert is staged.
	maxEntryBytes = 4 << 20
	// maxQueueBytes bounds the writes of each kind that wait for a round.
	maxQueueBytes = 64 << 20
	// maxUncommittedInserts is the most log that may await a majority when an insert is added.
	// It bounds what a delete waits behind when inserts are staged, and allows 100 MB/s across a sync of 160 ms.
	maxUncommittedInserts = 16 << 20
	// attemptBytes is about what an attempt takes beside its write.
	attemptBytes = 64
)

// submission is an attempt that waits for a round.
type submission struct {
	*protocol.Attempt
	gateway *gateway
	size    int
	arrival uint64 // its place in the queue
	staged  bool   // earlier entries hold its rows
	// expedited says that a delete of one of its keys is behind it, so it does not wait for the window.
	expedited bool
	// past is what the durable record says of its keys and call, or nil. lookups counts the times that it was asked.
	past    *lastwrite.Answer
	lookups int
}

func (s *submission) inserts() bool { return s.Write.Rows.Len() > 0 || s.Edit != nil }

// isChecked reports whether s must be checked against the writes that follow its snapshot.
func (s *submission) isChecked() bool { return s.Edit != nil || s.Condition.Set() }

// queued counts the bytes of each kind in the leader's queue.
type queued struct{ inserts, deletes, largeDeletes int }

func (q *queued) of(s *submission) *int {
	if s.inserts() {
		return &q.inserts
	}
	if s.largeDelete() {
		return &q.largeDeletes
	}
	return &q.deletes
}

func (l *leader) submit(g *gateway, a *protocol.Attempt) {
	if l.passesBanCheck(a) {
		l.tell(g, protocol.Outcome{Number: a.Number, Verdict: protocol.Applied})
		return
	}
	s := submission{Attempt: a, gateway: g, size: attemptBytes + a.Size()}
	if *l.queued.of(&s)+*l.lookingUp.of(&s) > maxQueueBytes {
		l.tell(g, protocol.Outcome{Number: a.Number, Verdict: protocol.Busy})
		return
	}
	if l.lookUpFirst(s) {
		return
	}
	l.enqueue(s)
}

func (l *leader) enqueue(s submission) {
	*l.queued.of(&s) += s.size
	l.queue.push(s, l.large(&s))
}

// hasWrites reports whether the next entry would take anything from the queue.
func (l *leader) hasWrites() bool {
	return l.queued.deletes > 0 || l.hasInserts() || l.queued.largeDeletes > 0 && l.staging.remaining() == 0 && l.roomForKeys()
}

func (l *leader) hasInserts() bool {
	staging := l.staging.attempt != nil && !l.staging.deletes()
	return l.queued.inserts > 0 && l.proposedBytes < maxUncommittedInserts && (staging || l.window.room() > 0)
}

// batchable returns how many of the queued writes can share an entry. The pause after a round grows
// with that number, so that more can gather. Large inserts gain nothing from it, since they
// go one chunk at a time: counting them would make a backlog drain more slowly the longer it is.
func (l *leader) batchable() int { return l.queue.countSmall() }

// dequeue removes and yields the submissions that are to be judged for e at about t. It leaves those that need a check once
// mayCheck is false. It then adds to e the next chunk of the write that is being staged.
func (l *leader) dequeue(e *entry, t hlc.Timestamp, mayCheck func() bool) iter.Seq[submission] {
	return func(yield func(submission) bool) {
		open, room := l.proposedBytes < maxUncommittedInserts, l.window.room()
		if l.staging.attempt == nil {
			l.beginStaging(open, t)
		}
		if l.queued.inserts > room && l.queued.deletes+l.queued.largeDeletes > 0 {
			l.queue.expedite()
		}
		var taken queued
		ready := func(s *submission) bool {
			if s.isChecked() && !mayCheck() {
				return false
			}
			if s.Attempt == l.staging.attempt {
				return l.staging.complete()
			}
			return !l.needsStaging(s, t) && (!s.inserts() || open && (s.expedited || taken.inserts < room)) && *taken.of(s) < maxEntryBytes
		}
		for s := range l.queue.take(ready) {
			if s.Attempt == l.staging.attempt {
				// The next large write waits for the next entry, so that the log can be trimmed after this one.
				s.staged = true
				l.staging = staging{}
			} else {
				*taken.of(&s) += s.size
			}
			*l.queued.of(&s) -= s.size
			if !yield(s) {
				break
			}
		}
		if l.staging.deletes() {
			e.chunk = l.staging.nextKeys(l.roomForKeys())
			return
		}
		e.chunk = l.staging.next(open, l.ChunkBytes)
		l.budget.admitted[0] += len(e.chunk.data)
	}
}
