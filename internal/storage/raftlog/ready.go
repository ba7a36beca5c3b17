package raftlog

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// quietRaft drops Raft's narration, which knows neither shards nor addresses.
// Its panics still carry their text.
var quietRaft = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// Ready returns the work that events have caused since the last Ready.
func (r *Replica) Ready() Ready {
	if r.node != nil {
		r.drain()
		if r.office != nil {
			r.govern()
		} else {
			r.follow()
		}
		r.drain()
	}
	if r.office != nil {
		r.finishGoverning()
	}
	r.checkCaughtUp()

	out := r.out
	out.Write = r.disk.next(r.identity, r.log)
	out.More = r.node != nil && r.node.HasReady()
	r.updateStatus()

	// The owner is done with the Ready before this one: reuse its slices.
	clear(r.handed.Messages)
	clear(r.handed.Committed)
	r.out = Ready{Messages: r.handed.Messages[:0], Committed: r.handed.Committed[:0], Reads: r.handed.Reads[:0]}
	r.handed, r.applying = out, 0
	return out
}

// drain does what Raft asks, until it is idle or this Ready is full.
func (r *Replica) drain() {
	for r.node.HasReady() {
		rd := r.node.Ready()
		// The log first: the other messages may speak of what is new in it.
		for _, m := range rd.Messages {
			if m.GetType() == pb.MsgStorageAppend {
				r.store(m)
			}
		}
		r.noteRole(rd.SoftState)
		for _, m := range rd.Messages {
			r.dispatch(m)
		}
		if r.office != nil {
			r.office.confirm(rd.ReadStates)
		}
		r.disk.release(r.route)
		r.learn(r.log.rosterAt(r.log.hard.commit))
		if r.applying >= maxApplyBytes {
			return
		}
	}
}

// store moves what Raft wants kept into the log, and schedules its writing.
func (r *Replica) store(m *pb.Message) {
	hard := r.log.hard
	if m.Term != nil {
		next := hardState{term: m.GetTerm(), vote: m.GetVote(), commit: m.GetCommit()}
		r.disk.due = r.disk.due || next.term != hard.term || next.vote != hard.vote
		hard = next
	}
	if m.Snapshot != nil {
		var base snapshot
		if err := codec.Unmarshal(m.Snapshot.Data, &base); err != nil {
			panic(fmt.Sprintf("raftlog: a snapshot that was checked on arrival: %v", err))
		}
		r.logger.Info("restoring the leader's snapshot", "index", base.through.index)
		r.reset(base)
		r.disk.due = true
	}
	if len(m.Entries) > 0 {
		r.append(m.Entries)
	}
	r.log.hard = hard
}

// dispatch sends one of Raft's messages, at once or when the disk allows.
func (r *Replica) dispatch(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgStorageAppend:
		for _, response := range m.Responses {
			r.dispatch(response)
		}
	case pb.MsgStorageApply:
		r.apply(m.Entries)
		r.route(m.Responses[0])
	case pb.MsgPreVoteResp:
		r.noteAnswer(m)
		r.route(m)
	case pb.MsgVoteResp:
		r.noteAnswer(m)
		r.voted(m)
		r.disk.hold(m)
	case pb.MsgAppResp, pb.MsgVote:
		// Raft would send MsgVote early. But a candidate that could forget its
		// term could win it twice, and could not vouch for a restarted voter.
		r.disk.hold(m)
	case pb.MsgApp, pb.MsgHeartbeat:
		if r.office != nil && r.prepareForFollower(m) {
			r.route(m)
		}
	case pb.MsgHeartbeatResp:
		if !bytes.Equal(m.Context, noReply) {
			r.route(m)
		}
	default:
		r.route(m)
	}
}

// entryOf returns e as the owner sees it.
func entryOf(e *pb.Entry) Entry {
	if e.GetType() == pb.EntryConfChange {
		return Entry{Index: e.GetIndex(), Term: e.GetTerm()}
	}
	return Entry{Index: e.GetIndex(), Term: e.GetTerm(), Data: e.Data}
}

// apply hands committed entries to the owner.
func (r *Replica) apply(entries []*pb.Entry) {
	for _, e := range entries {
		entry := entryOf(e)
		if e.GetType() == pb.EntryConfChange {
			r.log.rosterAt(entry.Index).enact(r.node, r.log.rosterAt(entry.Index-1))
			r.disk.due = true // After a restart it must not wait for former members.
		}
		if o := r.office; o != nil && entry.Term == o.term {
			o.backlog -= len(entry.Data)
		}
		r.out.Committed = append(r.out.Committed, entry)
		r.applied = positionOf(e)
	}
	r.applying += sizeOf(entries)
}

// Status describes the replica as of the last Ready. It does not allocate.
func (r *Replica) Status() Status { return r.status }

func (r *Replica) describe() Status {
	s := Status{
		Phase:         r.phase(),
		Term:          r.log.hard.term,
		Leading:       r.leading(),
		Voter:         r.known.votes(r.id),
		Members:       r.known.members,
		Applied:       r.applied.index,
		Last:          r.log.last().index,
		RetainedBytes: r.log.bytes,
		DiskError:     r.disk.err,
		DiskFailed:    r.disk.broken(),
	}
	if r.disk.synced >= r.recovery.muteUntil {
		s.Epoch = r.known.epoch
	}
	if r.leader != raft.None {
		s.Leader, _ = r.address(r.leader)
	}
	return s
}

// updateStatus also logs any change to more than indexes and sizes.
func (r *Replica) updateStatus() {
	was, is := r.status, r.describe()
	r.status = is
	if was.Phase == is.Phase && was.Term == is.Term && was.Leader == is.Leader && was.Leading == is.Leading &&
		was.Voter == is.Voter && slices.Equal(was.Members, is.Members) && (was.DiskError == nil) == (is.DiskError == nil) {
		return
	}
	r.logger.Info("log replica changed", "phase", is.Phase.String(), "term", is.Term, "leader", is.Leader,
		"leading", is.Leading, "members", is.Members, "applied", is.Applied)
}
