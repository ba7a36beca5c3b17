package raftlog

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// An owner that expects to hear from the leader often can bring the election forward. Raft allows one at any moment, so
// safety depends on none of this. A pre-vote still needs a majority that suspects the leader, so one follower cannot unseat it.
//
// The followers come to suspect at about the same time, and so cannot take turns by the clock. They all ask for pre-votes,
// and each ignores the rivals that it outranks.

// suspicion is a follower's part in an early election.
type suspicion struct {
	left    time.Duration  // until the usual timers take over
	term    uint64         // in which it is asking for pre-votes, or zero
	willing bool           // to lead
	heir    transport.Addr // outranks the others whose logs are as good

	canvassed bool // a peer has asked for a pre-vote since the leader last spoke
}

// Suspect has a follower give up its loyalty to the leader at once, and stand against it if it is willing.
// All followers should name the same heir, who may be empty.
func (r *Replica) Suspect(heir transport.Addr, willing bool) {
	if r.phase() != Serving || r.office != nil || !r.known.votes(r.id) || r.raftTerm() != r.log.hard.term {
		return
	}
	r.suspicion = suspicion{left: loyalty, term: r.log.hard.term, willing: willing, heir: heir}
	_ = r.node.ForgetLeader() // It cannot fail.
}

// Acquit tells a follower that the leader which it suspected has spoken.
func (r *Replica) Acquit() { r.suspicion.term, r.suspicion.canvassed = 0, false }

// Canvassed reports whether a peer has asked for a pre-vote since the leader last spoke.
func (r *Replica) Canvassed() bool { return r.suspicion.canvassed }

// Canvassing reports whether this replica is standing in an early election, and needs pre-votes.
func (r *Replica) Canvassing() bool {
	s := &r.suspicion
	return s.left > 0 && s.willing && r.node != nil && s.term == r.raftTerm() && r.fitToLead() && !r.barred
}

// Canvass asks for pre-votes, if the replica is Canvassing. The owner repeats it, since a peer ignores the request until it suspects too.
func (r *Replica) Canvass() {
	if r.Canvassing() && !r.awaitsDisks() {
		_ = r.node.Campaign() // It cannot fail.
	}
}

// raftTerm is ahead of the log's between a message and the next Ready.
func (r *Replica) raftTerm() uint64 { return r.node.BasicStatus().GetTerm() }

// outranks reports whether this replica should win an early election against a rival whose log ends at last.
func (r *Replica) outranks(rival uint64, last position) bool {
	if own := r.log.last(); own != last {
		return last.behind(own)
	}
	heir, _ := r.known.byAddr(r.suspicion.heir)
	return heir.ID == r.id || heir.ID != rival && r.id < rival
}

// A leader may wake between the pre-vote and the vote. The candidate's new term unseats it all the same,
// so the next two methods see that some election then ends, and does not wait for the usual timers.

// heedCandidate has a follower that lately suspected the leader consider a request for its vote, even if it is loyal again.
func (r *Replica) heedCandidate(m *pb.Message) {
	r.suspicion.canvassed = r.suspicion.canvassed || m.GetType() == pb.MsgPreVote
	if r.suspicion.left > 0 && m.GetType() == pb.MsgVote && m.GetTerm() > r.raftTerm() {
		_ = r.node.ForgetLeader() // It cannot fail.
	}
}

// noteAnswer is given this replica's answer to a request for a vote or a pre-vote. It stands aside for a rival that it
// has helped. If it has refused a vote and given it to nobody else, it stands, even unwillingly, since the old leader's term is over.
func (r *Replica) noteAnswer(m *pb.Message) {
	switch {
	case m.GetTo() == r.id:
	case !m.GetReject():
		r.suspicion.term = 0
	case m.GetType() == pb.MsgVoteResp && r.leader == raft.None && (r.log.hard.vote == raft.None || r.log.hard.vote == r.id):
		r.suspicion.term, r.suspicion.willing = r.log.hard.term, true
	}
}

// Beat has a leader send a follower a small message that needs no reply.
func (r *Replica) Beat(to transport.Addr) {
	if r.office != nil {
		r.send(to, envelope{committed: r.log.at(r.log.hard.commit)})
	}
}

// Writing returns the number of the Write that is out, or zero if none is.
func (r *Replica) Writing() uint64 {
	if r.disk.synced == r.disk.issued {
		return 0
	}
	return r.disk.issued
}
