package raftlog

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// silence is how long a follower may miss heartbeats and still be counted on.
	silence = 3 * heartbeatEvery
	// snapshotTimeout is how long a snapshot may go unacknowledged before it is sent again.
	snapshotTimeout = 2 * time.Second
	// paceTicks is how far a learner may lag and still be given a vote.
	paceTicks = int(time.Second / TickEvery)
	// Under steady load it must draw level first, since commits may need it at once. One that cannot is given its vote after levelPatience ticks.
	levelPatience = 5 * paceTicks
	// lateTicks is how long a follower may lack committed entries before the rest are
	// marked Late. Going back costs a refused append, so a slow sync should not be enough.
	lateTicks = 4
)

// follower is what a leader knows of a member, or of a node that should be one.
type follower struct {
	addr transport.Addr
	id   uint64 // zero if it is not a member

	answered bool          // it has replied to Raft in this term
	quiet    time.Duration // since then, or since the term began
	offer    uint64        // the identity that the node last asked to be added under
	// stale is the last poll from before this identity was listed, or last replied. An offer that answers no later
	// poll may be a delayed one, from a process that has since died, and must not cost the present one its log.
	stale uint64

	match        uint64 // as of the last tick
	stalled      bool   // it is behind, and acknowledged nothing for a whole tick
	behind       int    // ticks since it last held all that had committed a tick before
	level, near  int    // ticks in a row for which behind has been zero, and ticks since it first lagged by under paceTicks
	toldCommit   uint64
	snapshotWait time.Duration
	catchUp
}

func (f *follower) silent() bool { return f.quiet >= silence }
func (f *follower) active() bool { return f.answered && !f.silent() }

// poll returns the nonce of the leader's hellos, which rises with each tick and each term.
func (o *office) poll() uint64 { return o.term<<32 + uint64(o.ticks) }

// noteOffer takes the identity that a node offers, if its hello answers a recent poll.
func (o *office) noteOffer(from transport.Addr, h *hello) {
	if f := o.follower(from); f.stale < h.answer && h.answer <= o.poll() {
		f.offer = h.offer
	}
}

// follower returns the record of addr, or a throwaway for a stranger.
func (o *office) follower(addr transport.Addr) *follower {
	for _, f := range o.followers {
		if f.addr == addr {
			return f
		}
	}
	return &follower{addr: addr}
}

// listFollowers keeps one record for each other member and wanted node.
func (r *Replica) listFollowers() {
	o := r.office
	o.followers = slices.DeleteFunc(o.followers, func(f *follower) bool {
		m, isMember := r.known.byAddr(f.addr)
		return m.ID != f.id || !isMember && !slices.Contains(r.wanted, f.addr)
	})
	add := func(addr transport.Addr, id uint64) {
		if addr != r.cfg.Self && !slices.ContainsFunc(o.followers, func(f *follower) bool { return f.addr == addr }) {
			f := &follower{addr: addr, id: id, stale: o.poll()}
			if o.loaded >= loadedTicks {
				f.behind = lateTicks // A new member would otherwise be sent a whole window before it was paced.
			}
			o.followers = append(o.followers, f)
		}
	}
	for _, m := range r.known.members {
		add(m.Addr, m.ID)
	}
	for _, addr := range r.wanted {
		add(addr, 0)
	}
}

func (r *Replica) tickOffice(elapsed time.Duration) {
	o := r.office
	for o.untold += elapsed; o.untold >= TickEvery; o.untold -= TickEvery {
		if r.node.BasicStatus().RaftState == raft.StateLeader { // Ticks would start a follower's timer.
			r.node.Tick()
		}
	}
	if o.yielding && r.node.BasicStatus().LeadTransferee == raft.None {
		o.yielding = false
	}
	if o.ticks%paceTicks == 0 {
		o.pace = r.log.hard.commit
	}
	o.ticks++
	o.tickLoad()
	o.share, o.review = true, true
	for _, f := range o.followers {
		f.quiet += elapsed
		if f.id != 0 {
			r.watch(f, elapsed)
		}
		if (f.id == 0 || f.quiet >= silence-heartbeatEvery) && o.ticks%2 == 0 {
			r.greet(f.addr, o.poll(), 0)
		}
	}
	if r.disk.broken() && r.log.hard.commit > o.ticked {
		// The followers are committing without this disk, so one of them is a better leader. If they
		// are not, this replica keeps the lead, because it can still confirm reads.
		r.StepDown()
	}
	o.ticked = r.log.hard.commit
	o.forsaken = !r.known.majority(func(m Member) bool { return o.follower(m.Addr).quiet <= electionTimeout })
}

// watch restarts replication that has stuck because a message was lost.
func (r *Replica) watch(f *follower, elapsed time.Duration) {
	p := r.progress(f.id)
	lags := p.Match < r.log.last().index || p.State == tracker.StateProbe
	f.stalled, f.match = lags && p.Match == f.match, p.Match
	if p.State == tracker.StateProbe && len(f.held) > 1 {
		f.held = slices.Delete(f.held, 0, len(f.held)-1) // Raft has gone back, and wants only its last message sent.
	}
	if f.behind++; p.Match >= r.office.ticked {
		f.behind = 0
	}
	f.level, f.near = countIf(f.behind == 0, f.level), countIf(f.near > 0 || p.Match >= r.office.pace, f.near)
	if p.State != tracker.StateSnapshot || len(f.held) > 0 {
		f.snapshotWait = 0
		return
	}
	if f.snapshotWait += elapsed; p.Match >= p.PendingSnapshot || f.snapshotWait >= snapshotTimeout {
		f.snapshotWait = 0
		r.node.ReportSnapshot(f.id, raft.SnapshotFailure) // Raft goes on from Match.
	}
}

func (r *Replica) progress(id uint64) (found tracker.Progress) {
	r.node.WithProgress(func(each uint64, _ raft.ProgressType, p tracker.Progress) {
		if each == id {
			found = p
		}
	})
	return found
}

// keepsPace reports whether a learner would hold up no commit if it could vote.
func (r *Replica) keepsPace(f *follower) bool {
	level := r.office.loaded < loadedTicks || f.level >= lateTicks || f.near >= levelPatience
	return level && f.active() && r.progress(f.id).Match >= max(r.office.pace, r.known.since.index)
}

// countIf lengthens a run, or ends it.
func countIf(holds bool, run int) int {
	if holds {
		return run + 1
	}
	return 0
}

// heir returns a wanted voter that is in touch, if any is: the favourite, or else the
// one with the longest log.
func (r *Replica) heir() (id uint64) {
	var longest uint64
	for _, f := range r.office.followers {
		switch match := r.progress(f.id).Match; {
		case !f.active() || !r.known.votes(f.id) || !r.wants(f.addr):
		case f.addr == r.office.favourite:
			return f.id
		case match > longest:
			id, longest = f.id, match
		}
	}
	return id
}
