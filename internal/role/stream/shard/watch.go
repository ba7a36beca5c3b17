package shard

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// A follower whose leader has promised beats suspects it when they stop, and the log then holds an early election.
// How long it waits depends on what it has measured: how late its own steps and the leader's beats have lately been,
// and what an election would cost on its disk and links. So a busy host or a slow disk falls back to the log's own timers.

const (
	// leastSilence is three beats. With an election, a stall then costs about 55 ms.
	leastSilence = 3 * beatEvery
	// jitterFactor allows for the next delay being longer than those that were measured.
	jitterFactor = 3
	// An election and the first write after it take about so many syncs and round trips, one after another.
	electionSyncs, electionTrips = 4, 3
	// stall is the delay from which an election is the cure. A replica's own stalls do not count as jitter, since they say nothing about its leader.
	stall = 100 * time.Millisecond
	// canvassEvery is the pause between a candidate's requests for pre-votes.
	canvassEvery = 4 * time.Millisecond
	// reluctance is how long a replica that is slow, or lacks the store, waits for another to win. It is better than no leader.
	reluctance = 20 * time.Millisecond
	// An election has not helped if the old leader is back within helpfulMargin of being suspected. The wait then grows
	// by backoffStep, and by twice as much with each repeat. One repeat is forgiven in each backoffLife.
	helpfulMargin, backoffStep, backoffLife = 40 * time.Millisecond, 25 * time.Millisecond, 30 * time.Second
	// crowdedSilence is added on a node whose link cannot carry another lead. It is about what trying to would cost.
	crowdedSilence = 250 * time.Millisecond
	// maxBackoffs takes the wait past the log's own.
	maxBackoffs = 5
)

// watch is a follower's side of the promise.
type watch struct {
	leader      transport.Addr // who has promised beats in term, or empty
	term        uint64
	heir        transport.Addr
	heardAt     time.Duration
	silentSince time.Duration // heardAt, or the end of a later delay of this replica's own
	suspectedAt time.Duration // or zero
	reluctant   bool          // it has suspected, and is leaving the lead to a fitter follower
	canvassedAt time.Duration
	steadyAt    time.Duration // when this replica last heard or made the promise, or zero

	deposed   transport.Addr // the last leader that an early election replaced
	deposedAt time.Duration  // when it was suspected
	judged    bool           // it has been heard from since
	backoffs  int
	backedOff time.Duration // when backoffs last changed

	stepDue time.Duration // when the replica last asked to step, or zero
	jitter  jitter
	syncs   syncTimer
}

// jitter keeps the longest delay of each of the last few seconds.
type jitter struct {
	longest [10]time.Duration
	second  int64
}

func (j *jitter) note(now, delay time.Duration) {
	second, slots := int64(now/time.Second), int64(len(j.longest))
	for j.second = max(j.second, second-slots); j.second < second; j.second++ {
		j.longest[(j.second+1)%slots] = 0
	}
	j.longest[second%slots] = max(j.longest[second%slots], delay)
}

// usual leaves out the two worst seconds, since a stall brings a rush of work after it.
func (j *jitter) usual() time.Duration {
	sorted := j.longest
	slices.Sort(sorted[:])
	return sorted[len(sorted)-3]
}

// syncTimer keeps a moving average of how long the log's writes take.
type syncTimer struct {
	write       uint64 // the one that is out, or zero
	began, mean time.Duration
}

func (s *syncTimer) note(now time.Duration, write uint64) {
	if write == s.write {
		return
	}
	if s.write != 0 {
		s.mean += (min(now-s.began, stall) - s.mean) / 32
	}
	s.write, s.began = write, now
}

// hearBeat takes the promise, if any, that came with a peer's message.
func (r *Replica) hearBeat(now Now, from transport.Addr, beat protocol.Beat) {
	w := &r.watch
	if from == w.deposed && !w.judged {
		w.judged = true
		if now.Elapsed < w.deposedAt+helpfulMargin {
			w.backoffs, w.backedOff = min(w.backoffs+1, maxBackoffs), now.Elapsed
		}
	}
	switch status := r.Log.Status(); {
	case from == w.leader:
		if w.lateness(now) < beatEvery {
			w.jitter.note(now.Elapsed, now.Elapsed-w.silentSince-beatEvery)
		}
		if w.suspectedAt != 0 {
			r.Log.Acquit()
		}
	case from == status.Leader && beat.Promised:
		w.leader, w.term = from, status.Term
	default:
		return
	}
	w.heir, w.heardAt, w.silentSince, w.suspectedAt = beat.Heir, now.Elapsed, now.Elapsed, 0
	if beat.Promised {
		w.steadyAt = now.Elapsed
	} else {
		w.leader = ""
	}
}

// lateness returns how long ago the replica should have stepped.
func (w *watch) lateness(now Now) time.Duration {
	if w.stepDue == 0 {
		return 0
	}
	return max(now.Elapsed-w.stepDue, 0)
}

// watchLeader suspects a leader that has broken its promise, and canvasses.
func (r *Replica) watchLeader(now Now) {
	w := &r.watch
	late := w.lateness(now)
	if late < stall {
		w.jitter.note(now.Elapsed, late)
	}
	if late >= beatEvery {
		w.silentSince = now.Elapsed // The leader's messages may be waiting to be read.
	}
	if w.backoffs > 0 && now.Elapsed >= w.backedOff+backoffLife {
		w.backoffs, w.backedOff = w.backoffs-1, now.Elapsed
	}
	if silence := now.Elapsed - w.silentSince; w.leader != "" && w.suspectedAt == 0 && silence >= leastSilence && silence >= r.allowedSilence(now) {
		w.suspectedAt = now.Elapsed
		w.reluctant = r.Slow(now) || !r.HasStore()
		r.Log.Suspect(w.heir, !w.reluctant)
		r.Observer.Suspecting(w.leader, now.Elapsed-w.heardAt)
	}
	if w.reluctant && w.suspectedAt != 0 && now.Elapsed >= w.suspectedAt+reluctance {
		w.reluctant = false
		r.Log.Suspect(w.heir, true)
	}
	if now.Elapsed >= w.canvassedAt+canvassEvery && r.Log.Canvassing() {
		w.canvassedAt = now.Elapsed
		r.Log.Canvass()
	}
}

// allowedSilence returns how long the leader may now be silent.
func (r *Replica) allowedSilence(now Now) time.Duration {
	w := &r.watch
	var trip time.Duration
	for _, c := range r.slowness.comparisons {
		trip = max(trip, r.Links.Link(c.peer).Delay) // A leader whose link is full shows in its own.
	}
	measured := beatEvery + electionSyncs*w.syncs.mean
	if !r.Log.Canvassed() { // The peer has allowed for the leader's jitter and link, so the rest is this replica's own.
		measured += jitterFactor*w.jitter.usual() + electionTrips*trip
	}
	if r.busy() && r.NodeLoad.crowded(now) {
		measured += crowdedSilence
	}
	return max(measured, leastSilence) + backoffStep<<w.backoffs - backoffStep
}

// endWatch stops watching a leader whose term is over.
func (w *watch) endWatch(term uint64) {
	if w.leader == "" || term == w.term {
		return
	}
	if w.suspectedAt != 0 {
		w.deposed, w.deposedAt, w.judged = w.leader, w.suspectedAt, false
	}
	w.leader, w.suspectedAt = "", 0
}

// Watching reports whether this replica follows a leader that is under steady load, and so may have to replace it at short notice.
func (r *Replica) Watching() bool { return r.watch.leader != "" }

// steadyLately reports whether the shard was under steady load until a moment ago.
func (w *watch) steadyLately(now Now) bool {
	return w.steadyAt != 0 && now.Elapsed < w.steadyAt+time.Second
}

// nextLook returns when the watch next needs a step, if that is before limit. It looks
// often once a beat is late, so that a delay of this replica's own does not go unnoticed.
func (r *Replica) nextLook(now Now, limit time.Duration) time.Duration {
	w := &r.watch
	switch {
	case r.Log.Canvassing():
		return min(limit, max(w.canvassedAt, now.Elapsed-canvassEvery/2)+canvassEvery)
	case w.reluctant && w.suspectedAt != 0:
		return min(limit, w.suspectedAt+reluctance)
	case w.leader == "" || w.suspectedAt != 0:
		return limit
	case now.Elapsed < w.silentSince+leastSilence-beatEvery:
		return min(limit, w.silentSince+leastSilence-beatEvery)
	case now.Elapsed < w.silentSince+leastSilence:
		return min(limit, w.silentSince+leastSilence)
	}
	return min(limit, now.Elapsed+canvassEvery)
}
