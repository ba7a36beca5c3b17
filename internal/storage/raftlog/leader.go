package raftlog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// maxBacklog bounds the bytes proposed and not yet committed.
	maxBacklog = 64 << 20
	// levelBacklog is as many of them as a follower can take and sync in about 10 ms.
	levelBacklog = 1 << 20
)

// office is the state of one term's leader. It is dropped, with its queues,
// when the term ends.
type office struct {
	term      uint64
	followers []*follower
	favourite transport.Addr // to succeed it, or empty

	proposals []*pb.Entry // accepted, and yet to be given to Raft
	backlog   int
	proposed  int // bytes since the last tick
	loaded    int // see loadedTicks

	// Reads are numbered in order of arrival. reads[0] has number answered.
	reads                      []Read
	answered, confirmed, asked uint64

	share    bool // followers are owed the commit index
	review   bool // the membership is due a look
	resign   bool // the owner has asked it to step down
	forsaken bool // it has not heard from a majority for an election timeout
	yielding bool // Raft is handing over, and takes no proposals

	untold   time.Duration // elapsed time that Raft has yet to be told of
	ticks    int
	retiring int    // reviews that found it unwanted; see retire
	pace     uint64 // the commit index a moment ago; see keepsPace
	ticked   uint64 // and at the last tick
}

// leading reports whether this replica leads, and has applied every earlier term.
func (r *Replica) leading() bool { return r.office != nil && r.applied.term == r.office.term }

// Propose appends data, which is not empty. It has committed if the entry later
// handed out at index has the Term of the present Status.
func (r *Replica) Propose(data []byte) (index uint64, err error) {
	o := r.office
	if !r.leading() || o.resign || o.yielding {
		return 0, ErrNotLeader
	}
	if o.backlog > 0 && o.backlog+len(data) > maxBacklog {
		return 0, ErrBusy
	}
	o.backlog += len(data)
	o.noteProposed(len(data))
	o.proposals = append(o.proposals, &pb.Entry{Data: data})
	return r.log.last().index + uint64(len(o.proposals)), nil
}

// ReadIndex asks a majority to confirm that this replica still leads. All the
// calls before one Ready share one round.
func (r *Replica) ReadIndex(token uint64) error {
	if !r.leading() {
		return ErrNotLeader
	}
	r.office.reads = append(r.office.reads, Read{Token: token})
	return nil
}

// StepDown hands the lead to the best-placed follower, if there is one.
func (r *Replica) StepDown() { r.HandOver("") }

// HandOver is StepDown in favour of one follower, if that is fit to lead.
func (r *Replica) HandOver(to transport.Addr) {
	if r.office != nil {
		r.office.resign, r.office.favourite = true, to
	}
}

// Level reports whether a follower could take over at once: it votes, is in touch,
// holds all that has committed, and has little more on its way.
func (r *Replica) Level(addr transport.Addr) bool {
	return r.CaughtUp(addr) && !r.office.yielding && r.office.backlog <= levelBacklog
}

// HandingOver reports whether this replica is refusing proposals while it passes on the lead.
func (r *Replica) HandingOver() bool { return r.office != nil && r.office.yielding }

// CaughtUp reports whether a follower votes, is in touch, and holds all that has committed.
func (r *Replica) CaughtUp(addr transport.Addr) bool {
	if !r.leading() {
		return false
	}
	f := r.office.follower(addr)
	return f.active() && r.known.votes(f.id) && r.wants(addr) && r.progress(f.id).Match >= r.log.hard.commit
}

// govern gives Raft what the leader has queued since the last Ready.
func (r *Replica) govern() {
	o := r.office
	if o.forsaken || r.barredFor > 0 || r.barred {
		r.abdicate()
		return
	}
	r.listFollowers()
	if n := o.answered + uint64(len(o.reads)); n > o.asked {
		o.asked = n
		r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, n))
	}
	// Nothing follows a roster until it commits. So whoever holds an entry that
	// new voters helped to commit knows who they are; recovery relies on that.
	if !r.leading() || r.log.lastRoster().since.index > r.applied.index {
		return
	}
	if o.review && !o.yielding {
		o.review = false
		if members := r.nextMembers(); members != nil {
			r.logger.Info("changing the shard's members", "from", r.known.members, "to", members)
			o.proposals = append(o.proposals, roster{epoch: r.known.epoch, members: members}.entry())
			// The next step follows as soon as this one commits. A log with a voter too many needs more of them for a majority.
			o.review = true
		}
	}
	if len(o.proposals) > 0 {
		proposal := &pb.Message{Type: pb.MsgProp.Enum(), From: new(r.id), Entries: o.proposals}
		if err := r.node.Step(proposal); err != nil { // Their indexes are promised.
			panic(fmt.Sprintf("raftlog: the leader of term %d dropped proposals: %v", o.term, err))
		}
		o.proposals = slices.Delete(o.proposals, 0, len(o.proposals))
	}
	if o.resign {
		o.resign = false
		if heir := r.heir(); heir != raft.None {
			r.logger.Info("handing over the lead", "heir", heir, "favourite", o.favourite)
			r.node.TransferLeader(heir)
			o.yielding = true
		}
	}
}

// confirm records the index of each read that a majority has now vouched for.
func (o *office) confirm(states []raft.ReadState) {
	for _, s := range states {
		for upTo := binary.LittleEndian.Uint64(s.RequestCtx); o.confirmed < upTo; o.confirmed++ {
			o.reads[o.confirmed-o.answered].Index = s.Index
		}
	}
}

// finishGoverning is the leader's work once Raft is drained.
func (r *Replica) finishGoverning() {
	o := r.office
	n := 0
	for ; o.answered < o.confirmed && o.reads[n].Index <= r.applied.index; o.answered++ {
		n++
	}
	r.out.Reads = append(r.out.Reads, o.reads[:n]...)
	o.reads = slices.Delete(o.reads, 0, n)

	for _, f := range o.followers {
		r.releaseHeld(f)
		f.lastAppend = [2]uint64{}
	}
	if o.share {
		o.share = false
		for _, f := range o.followers {
			if commit := r.log.hard.commit; f.active() && f.toldCommit < commit {
				f.toldCommit = commit
				r.send(f.addr, envelope{committed: r.log.at(commit)})
			}
		}
	}
}

// prepareForFollower readies an append or a heartbeat, and reports whether it
// is worth sending.
func (r *Replica) prepareForFollower(m *pb.Message) bool {
	to, _ := r.address(m.GetTo())
	f, commit := r.office.follower(to), m.GetCommit()
	switch {
	case m.GetType() == pb.MsgHeartbeat:
		// Raft's heartbeat commits whatever the follower holds, trusting that
		// it still holds what it acknowledged. Say what that was, so that it
		// can check, and let it take the lesser of that and the commit index.
		match := r.progress(m.GetTo()).Match
		if m.Commit = new(r.log.hard.commit); match >= r.log.base.through.index {
			m.Index, m.LogTerm = new(match), new(r.log.at(match).term)
		}
		commit = min(m.GetCommit(), m.GetIndex())
	case len(m.Entries) > 0:
		if !r.admitAppend(f, m) {
			return false
		}
	case f.stalled:
		f.stalled = false
	default:
		// An empty append only bears the commit index, or looks for lost ones.
		// Its round trip would double the messages that a commit costs.
		return false
	}
	f.toldCommit = max(f.toldCommit, commit)
	return true
}
