package shardclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// This file records which shard a snapshot or a write waited for. No decision depends on it.

// Leader names a shard, and the node that led it as far as the replica knew.
type Leader struct {
	Shard string
	Node  transport.Addr
}

func (l *link) describe() Leader { return Leader{l.name, l.leader} }

// SnapshotWait divides a query's wait for its snapshot.
type SnapshotWait struct {
	// Probe lasts until the next probes had left, Grant until every leader had answered those or later ones,
	// and Replication until every replication stream had caught up. A query that needed no new barrier has only Replication.
	Probe, Grant, Replication time.Duration
	// Last is the shard that ended the longer of Grant and Replication.
	Last Leader
}

// Wait returns the zero value unless the snapshot was waited for in this process.
func (s *Snapshot) Wait() SnapshotWait { return s.wait }

// queryTimes says how far a waiting query has got. A time is zero until it has come.
type queryTimes struct {
	probed, granted time.Duration
	granter         Leader // whose grant came last
}

// noteProbed follows the sending of a probe.
func (m *Machine) noteProbed(now time.Duration) {
	for i := len(m.queries) - 1; i >= 0 && m.queries[i].probed == 0; i-- {
		m.queries[i].probed = now
	}
}

// noteGranted follows a link's grant that has completed those of a barrier.
func (m *Machine) noteGranted(now, began time.Duration, from *link) {
	for i := len(m.queries) - 1; i >= 0 && m.queries[i].granted == 0; i-- {
		if q := &m.queries[i]; q.arrived < began {
			q.granted, q.granter = now, from.describe()
		}
	}
}

// wait describes a query that a link's news has just served.
func (q *query) wait(now time.Duration, from *link) SnapshotWait {
	if q.granted == 0 {
		return SnapshotWait{Replication: now - q.arrived, Last: from.describe()}
	}
	w := SnapshotWait{Probe: q.probed - q.arrived, Grant: q.granted - q.probed, Replication: now - q.granted, Last: q.granter}
	if w.Replication > w.Grant {
		w.Last = from.describe()
	}
	return w
}

// WriteWait divides the time of a write, as its slowest part spent it.
type WriteWait struct {
	// Held lasts until the part was first sent. It covers the replica's mailbox, batching, a throttled shard and the search for a leader.
	Held time.Duration
	// Commit lasts until the leader answered, or for a delete until this replica's replication stream brought it.
	// Replicas is the rest of a delete's wait, in which the leader waited for every read replica to have it.
	Commit, Replicas time.Duration
	// Forwarded is all the time of a write that another node's replica made.
	Forwarded time.Duration
	Attempts  int
	Last      Leader
}

// Total returns the time of all the stages.
func (w *WriteWait) Total() time.Duration { return w.Held + w.Commit + w.Replicas + w.Forwarded }

// wait describes a call that was posted at one elapsed time, and has ended at another.
func (c *Call) wait(posted, now time.Duration) WriteWait {
	p := c.last
	if p == nil {
		return WriteWait{}
	}
	w := WriteWait{Held: now - posted, Attempts: p.attempts, Last: p.link.describe()}
	if p.attempts == 0 {
		return w
	}
	committed := now
	if p.Takedown && p.applied != 0 {
		for _, mark := range slices.Backward(p.link.takedowns) {
			if mark.have < p.applied || mark.at < p.firstSentAt {
				break
			}
			committed = mark.at
		}
	}
	w.Held, w.Commit, w.Replicas = p.firstSentAt-posted, committed-p.firstSentAt, now-committed
	return w
}

// WriteTimer adds up the waits of one client's call, which may make several writes. It is safe for concurrent use.
// A nil *WriteTimer records nothing.
type WriteTimer struct {
	mu      sync.Mutex // guards the rest
	began   time.Time  // of the first write
	sum     WriteWait  // whose Attempts and Last are those of the longest write
	longest time.Duration
}

// WriteTimerKey is the key under which a context may have a *WriteTimer.
type WriteTimerKey struct{}

// WriteTimerOf returns the context's timer, or nil.
func WriteTimerOf(ctx context.Context) *WriteTimer {
	t, _ := ctx.Value(WriteTimerKey{}).(*WriteTimer)
	return t
}

// Add takes a write that has ended.
func (t *WriteTimer) Add(began time.Time, w WriteWait) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.began.IsZero() {
		t.began = began
	}
	t.sum.Held += w.Held
	t.sum.Commit += w.Commit
	t.sum.Replicas += w.Replicas
	t.sum.Forwarded += w.Forwarded
	if w.Total() > t.longest {
		t.longest, t.sum.Attempts, t.sum.Last = w.Total(), w.Attempts, w.Last
	}
}

// Read returns when the first write began, or the zero time if there has been none, and the sum of the waits.
func (t *WriteTimer) Read() (time.Time, WriteWait) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.began, t.sum
}
