package raftlog

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// Raft's own election timer draws from a source that cannot be seeded, so only
// a leader ever ticks Raft. Followers keep the time here.
const (
	heartbeatEvery = 100 * time.Millisecond
	// loyalty is how long after a leader's last word a follower refuses to help
	// replace it. It ends two ticks before the first peer can campaign.
	loyalty = 400 * time.Millisecond
	// electionTimeout is the silence after which the first follower campaigns.
	electionTimeout = 500 * time.Millisecond
	// turn is how much longer each further follower waits, so that votes are
	// not split. It covers a tick and two syncs.
	turn = 100 * time.Millisecond
	// retryCampaign is the wait before a campaign is repeated, again in turn. It
	// doubles for each term spent in vain, in case the voters' disks are slow.
	retryCampaign = 150 * time.Millisecond
	maxDoublings  = 5
	// maxGrace bounds what one slow disk can add to an election whose messages were lost.
	maxGrace = electionTimeout
)

// election is a follower's timer.
type election struct {
	quiet, timeout time.Duration
	leader         uint64 // the last one heard
	candidacies    int    // since then
	// grace is how much longer the other voters' disks are waited for. They may be as slow as this replica's
	// has just been, and may have to finish one write before they can record a vote.
	grace time.Duration
}

// stagger returns this replica's extra wait before it campaigns. Founders go in
// their order, which spreads the leaders of many shards.
func (r *Replica) stagger() (wait time.Duration) {
	for _, m := range r.known.members {
		if m.ID == r.id {
			break
		}
		if m.Voter && m.ID != r.election.leader {
			wait += turn
		}
	}
	return wait
}

func (r *Replica) tickElection(elapsed time.Duration) {
	e := &r.election
	if r.syncingVote() {
		e.grace = min(e.grace+2*elapsed, maxGrace)
	}
	if r.leader == raft.None && len(r.disk.held) > 0 && r.disk.err == nil {
		return // The election is waiting for this replica's own disk.
	}
	if e.grace > 0 {
		e.grace -= elapsed
		return
	}
	e.quiet += elapsed
	if e.quiet >= loyalty && r.leader != raft.None {
		_ = r.node.ForgetLeader() // It cannot fail.
	}
	if e.quiet >= e.timeout {
		r.campaign()
		r.inquire() // It may have been removed, or its floor may be out of date.
	}
}

// syncingVote reports whether an election is waiting for this replica's disk to record its vote.
func (r *Replica) syncingVote() bool {
	isVote := func(m heldMessage) bool { return m.GetType() == pb.MsgVoteResp && !m.GetReject() }
	return r.leader == raft.None && r.disk.err == nil && slices.ContainsFunc(r.disk.held, isVote)
}

// awaitsDisks reports whether an election is waiting for this replica's disk, or probably for another voter's.
// The replica then neither begins another election nor helps to, since that would need all the syncs again.
func (r *Replica) awaitsDisks() bool {
	return r.syncingVote() || r.leader == raft.None && r.election.grace > 0
}

func (r *Replica) campaign() {
	if r.fitToLead() && !r.barred {
		_ = r.node.Campaign() // It cannot fail.
	}
	r.awaitVotes()
}

func (r *Replica) awaitVotes() {
	e := &r.election
	wait := retryCampaign + r.stagger() + time.Duration(r.cfg.Rand.Int64N(int64(TickEvery)))
	e.quiet, e.timeout = 0, wait<<min(max(e.candidacies-1, 0), maxDoublings)
	if r.opensTheShard() {
		e.timeout = 0 // The other founders will be up at any moment.
	}
}

// opensTheShard reports whether this is the first founder of a shard that has
// yet to hold an election.
func (r *Replica) opensTheShard() bool { return r.id == 1 && r.log.hard.term == origin.term }

func (r *Replica) fitToLead() bool {
	return r.barredFor == 0 && r.disk.err == nil && !r.disk.broken() && !r.log.last().behind(r.recovery.floor)
}

// voted gives a candidate, which may be this replica, time to win.
func (r *Replica) voted(vote *pb.Message) {
	switch {
	case vote.GetTo() == r.id:
		r.election.candidacies++
		r.awaitVotes()
	case !vote.GetReject():
		r.election.quiet, r.election.timeout = 0, electionTimeout+r.stagger()
	}
}

// heard notes a sign of life in one of Raft's messages.
func (r *Replica) heard(from transport.Addr, m *pb.Message) {
	switch {
	case m.GetTerm() < r.log.hard.term:
	case fromLeader(m):
		r.awaitLeader(m.GetFrom())
		r.Acquit()
		r.recovery.inquiry = nil
		if r.recovery.target == 0 {
			r.recovery.target = m.GetCommit()
		}
		if m.GetType() == pb.MsgHeartbeat {
			*m.Commit = min(m.GetCommit(), m.GetIndex()) // See prepareForFollower.
		}
	case r.office != nil && (m.GetType() == pb.MsgAppResp || m.GetType() == pb.MsgHeartbeatResp):
		if f := r.office.follower(from); f.id == m.GetFrom() {
			f.quiet, f.answered, f.offer, f.stale = 0, true, 0, r.office.poll()
		}
	}
}

// awaitLeader gives a leader a whole timeout to speak again.
func (r *Replica) awaitLeader(id uint64) {
	r.election = election{leader: id}
	r.election.timeout = electionTimeout + r.stagger()
}

func fromLeader(m *pb.Message) bool {
	return m.GetType() == pb.MsgApp || m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgSnap
}

// abdicate ends the term of a leader that cannot hear a majority. Its followers
// may still hear it, and Raft's own check can take two timeouts.
func (r *Replica) abdicate() {
	r.startRaft()
	r.awaitLeader(raft.None)
	r.announceResignation()
}

func (r *Replica) announceResignation() {
	for _, m := range r.known.members {
		r.greet(m.Addr, 0, 0)
	}
}

// noteResignation brings the election forward if the leader says that it no
// longer leads, because it has restarted or cannot hear a majority.
func (r *Replica) noteResignation(h *hello) {
	// A hello from its days as a candidate would show no entry of this term.
	if r.leader != raft.None && h.id == r.leader && !h.leads && h.last.term == r.log.hard.term {
		r.recovery.resigned = h.last.term
		_ = r.node.ForgetLeader() // It cannot fail.
		r.election.quiet = max(r.election.quiet, loyalty)
	}
}

// noteRole opens or closes the leader's office as Raft's state changes.
func (r *Replica) noteRole(state *raft.SoftState) {
	if state != nil {
		r.leader = state.Lead
	}
	if o := r.office; o != nil && (r.leader != r.id || o.term != r.log.hard.term) {
		r.office = nil
		r.awaitLeader(raft.None)
		if o.term == r.log.hard.term {
			r.announceResignation()
		}
	}
	if r.office == nil && r.leader == r.id {
		r.office, r.recovery.inquiry = &office{term: r.log.hard.term}, nil
	}
}

// follow is a follower's work before each Ready.
func (r *Replica) follow() {
	news := func(p position) bool { return p.index > r.log.hard.commit && r.log.holds(p) }
	switch {
	case r.leader != raft.None && news(r.committed):
		r.speakFor(r.leader, r.committed.index)
	case r.leader == raft.None && news(r.known.since) && !r.node.HasReady():
		// The election may depend on that roster, and no leader is left to tell of it.
		r.log.hard.commit = r.known.since.index
		r.startRaft()
	}
}

// speakFor gives Raft a heartbeat from the present term's leader, which is the
// only way to tell it who leads or what has committed.
func (r *Replica) speakFor(leader, commit uint64) {
	r.route(&pb.Message{
		Type: pb.MsgHeartbeat.Enum(), From: &leader, To: new(r.id),
		Term: new(r.log.hard.term), Commit: &commit, Context: noReply,
	})
}

// noReply marks a heartbeat that no leader sent.
var noReply = []byte{0}
