package shard

import (
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/raftlog"
)

// A shard that nobody uses quiesces: its replicas stop telling the log the time, so there are no heartbeats, ticks or
// elections. The leader proposes that by marking its messages as quiet, and each follower agrees by marking its own.
// Any other message, or any work, wakes a replica. Raft's safety does not depend on the passing of time.

const (
	// quiesceWithin is how long a leader marks its heartbeats before it stops. Followers must agree in the first half.
	quiesceWithin = time.Second
	// quietStepEvery is the pause between the steps of a replica that has quiesced. Its owner must be able to tell it from a stall.
	quietStepEvery = time.Second
	// askToJoinEvery is how long a replica that is not a member waits for a leader's call before it wakes the others.
	askToJoinEvery = 500 * time.Millisecond
)

// quiescence is how far a replica is from quiescing.
type quiescence struct {
	woken       bool           // since the last step
	busyAt      time.Duration  // when it last was
	leader      transport.Addr // under which it is quiet, or empty
	quietSince  time.Duration
	askedToJoin time.Duration
}

func (q *quiescence) quiet() bool { return q.leader != "" }

// Wake has the replica keep time again, at least until IdleAfter has passed.
func (r *Replica) Wake() {
	if r.Quiet() {
		r.ticked -= raftlog.TickEvery // The next step must bring the log up to the present before it answers a barrier.
	}
	r.quiescence.woken, r.quiescence.leader = true, ""
}

// Quiet reports whether the log has stopped ticking because it is not being used.
func (r *Replica) Quiet() bool { return r.quiescence.quiet() }

// mayQuiesce reports whether this replica has nothing left to do. Deleted rows must have left its files.
// One that was replaced while it was cut off must keep time to find that out.
func (r *Replica) mayQuiesce() bool {
	status := r.Log.Status()
	return r.IdleAfter > 0 && r.Log.Erased(r.lastWrite) && r.Log.Wanted() &&
		status.Phase == raftlog.Serving && status.DiskError == nil && !status.DiskFailed
}

// hearQuiet takes the mark of a peer's message.
func (r *Replica) hearQuiet(now Now, from transport.Addr, quiet bool) {
	q := &r.quiescence
	switch {
	case r.leader != nil:
		if !quiet && q.quiet() && now.Elapsed > q.quietSince+quiesceWithin/2 {
			r.Wake()
		}
	case !quiet:
		r.Wake()
	case from == r.Log.Status().Leader && r.mayQuiesce():
		q.leader = from
	}
}

// wakePeers speaks up for a replica that has lost its log. A quick restart shows in nothing else, so quiet peers would never mend it.
func (r *Replica) wakePeers(now Now) {
	if now.Elapsed >= max(r.called, r.quiescence.askedToJoin)+askToJoinEvery {
		r.quiescence.askedToJoin = now.Elapsed
		r.Log.AskToJoin()
	}
}

// quiesce moves the replica towards or out of quiescence, and reports whether time stands still for the log.
func (r *Replica) quiesce(now Now) bool {
	q, l := &r.quiescence, r.leader
	if l != nil && len(l.gateways) > 0 || q.quiet() && (!r.mayQuiesce() || l != nil && !l.settled()) {
		r.Wake()
	}
	if q.woken {
		q.woken, q.busyAt = false, now.Elapsed
	}
	if l != nil && !q.quiet() && now.Elapsed >= q.busyAt+r.IdleAfter && r.mayQuiesce() && l.settled() {
		q.leader, q.quietSince = r.Self, now.Elapsed
	}
	return q.quiet() && (l == nil || now.Elapsed >= q.quietSince+quiesceWithin) && r.Log.Synced()
}

func (l *leader) settled() bool {
	return !l.hasWork() && len(l.proposals)+len(l.takedowns)+len(l.lookups) == 0 && l.Log.Settled()
}
